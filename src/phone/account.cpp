#include "phone/account.h"

#include <algorithm>
#include <fstream>

#include "platform/network.h"
#include "platform/socket_address.h"
#include "wire/invitation.h"

namespace tidemesh::phone {
namespace {

Result<std::string> read_password(const std::string& file) {
  const char* variable = std::getenv(media::kSipPasswordVariable);
  std::string password = file.empty() && variable != nullptr ? variable : "";
  if (!file.empty() && !std::getline(std::ifstream{file}, password))
    return fail("cannot read a password from {}", file);
  if (password.ends_with('\r')) password.pop_back();
  if (password.empty())
    return fail("give the account's password with --password-file, or in ${}", media::kSipPasswordVariable);
  return password;
}

std::optional<DoorName> parse_server(const std::string& text) {
  const std::optional<DoorName> with_port = DoorName::parse(text);
  return with_port ? with_port : DoorName::parse(fmt::format("{}:{}", text, int{SIP_PORT}));
}

bool is_user_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char each) {
    return std::isalnum(each) != 0 ||
           std::string_view{"+-._*~"}.find(static_cast<char>(each)) != std::string_view::npos;
  });
}

Result<sa> local_address(const std::string& given, const std::optional<Address>& provider) {
  const Address anywhere = Address::v4(0xc0000201, SIP_PORT);  // only the route to it is looked up
  const std::optional<Address> own =
      given.empty() ? source_towards(provider.value_or(anywhere)) : Address::parse(given);
  if (!own && given.empty())
    return fail("this machine has no route to the provider; see its network, or use --sip-address");
  if (!own || is_any(*own))
    return fail("--sip-address takes one of this machine's addresses, as in 192.0.2.7:5060");
  const SocketAddress address = to_socket_address(*own, own->is_v4() ? AF_INET : AF_INET6);
  sa local{};
  sa_set_sa(&local, &address.any);
  return local;
}

}  // namespace

// NOLINTNEXTLINE(readability-make-member-function-const): kHandler takes no such function
int Account::give_credentials(char** name, char** secret, const char* /*realm*/) {
  return str_dup(name, auth_user.c_str()) | str_dup(secret, password.c_str());
}

Result<Account> Account::from(const media::PhoneOptions& options) {
  const std::string text = options.account.substr(options.account.starts_with("sip:") ? 4 : 0);
  const size_t at = text.rfind('@');
  Account account{.user = text.substr(0, at), .domain = text.substr(at + 1)};
  if (at != std::string::npos && account.user.find(':') != std::string::npos)
    return fail(
        "other users of this machine can read a command line; put the password in a file, and use "
        "--password-file");
  if (at == std::string::npos || !is_user_name(account.user) || !parse_server(account.domain))
    return fail("an account is written USER@HOST or USER@HOST:PORT, as in 5550100@sip.example.org");

  const std::string& first_hop = options.proxy.empty() ? account.domain : options.proxy;
  const std::optional<DoorName> server = parse_server(first_hop);
  if (!server) return fail("--sip-proxy takes HOST or HOST:PORT");
  const std::optional<Address> literal = Address::parse(fmt::format("{}:{}", server->host, server->port));
  if (options.transport != "tls")
    account.transport = options.transport == "udp" ? SIP_TRANSP_UDP : SIP_TRANSP_TCP;
  if (literal && account.transport == SIP_TRANSP_TLS)
    return fail("TLS needs the provider's name, to check its certificate; give that, or use --transport udp");
  account.route = fmt::format("sip:{};transport={}", first_hop, options.transport);
  account.server_name = server->host;
  account.auth_user = options.auth_user.empty() ? account.user : options.auth_user;
  return read_password(options.password_file)
      .and_then([&](const std::string& password) {
        account.password = password;
        return local_address(options.sip_address, literal);
      })
      .map([&](const sa& local) {
        account.local = local;
        return account;
      });
}

}  // namespace tidemesh::phone
