#pragma once

#include <CLI/CLI.hpp>

#include "media/phone.h"

namespace tidemesh {

inline void add_phone_flags(CLI::App& command, media::PhoneOptions& options) {
  command.add_option("account", options.account, "At a SIP provider: USER@HOST, or USER@HOST:PORT")
      ->type_name("")
      ->required();
  command
      .add_option("--password-file", options.password_file,
                  fmt::format("Holds the account's password (default: ${})", media::kSipPasswordVariable))
      ->option_text("PATH");
  command
      .add_option(
          "--transport", options.transport,
          "To the provider: tls (default), or udp or tcp, which encrypt neither calls nor their sound")
      ->option_text("NAME")
      ->check(CLI::IsMember({"tls", "udp", "tcp"}));
  command
      .add_option("--auth-user", options.auth_user, "The name that goes with the password (default: USER)")
      ->option_text("NAME");
  command.add_option("--sip-proxy", options.proxy, "The provider's outbound proxy, if it names one")
      ->option_text("HOST[:PORT]");
  command
      .add_option("--sip-address", options.sip_address,
                  "This machine's address for calls (default: its usual one, and any port)")
      ->option_text("IP:PORT");
  command
      .add_option("--language", options.languages, "Spoken to callers: en (default), es, or both, as es,en")
      ->option_text("LIST")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"en", "es"}));
  command.footer("Example: tidemesh phone 5550100@sip.example.org --password-file sip-password");
}

}  // namespace tidemesh
