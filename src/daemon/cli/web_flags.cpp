#include "daemon/cli/web_flags.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

namespace tidemesh {

void add_web_flags(CLI::App& command, NodeOptions& options) {
  const auto take_name = [&](const std::string& text) {
    options.https = DoorName::parse_url(text);
    if (!options.https) throw CLI::ValidationError{"--https", "write a DNS name, such as call.example.org"};
  };
  const auto take_proxy = [&](const std::string& text) {
    options.proxy = https::Proxy::parse(text);
    if (!options.proxy) throw CLI::ValidationError{"--proxy", "write it as http://[USER:PASSWORD@]HOST:PORT"};
  };
  command
      .add_option_function<std::string>(
          "--https", take_name,
          "Serve the guests' page under this machine's DNS name, on port 443, and let people in there")
      ->option_text("NAME[:PORT]");
  command
      .add_option("--certificate", options.certificate.chain, "For --https: the certificate and its chain")
      ->option_text("PATH");
  command.add_option("--certificate-key", options.certificate.key, "Its key (default: in the same file)")
      ->option_text("PATH");
  command
      .add_option_function<std::string>(
          "--proxy", take_proxy, "The web proxy to use if UDP does not get out (default: $https_proxy)")
      ->option_text("URL");
}

std::optional<https::Proxy> proxy_of(const NodeOptions& options) {
  if (options.proxy) return options.proxy;
  for (const char* variable : {"https_proxy", "HTTPS_PROXY"}) {
    const char* url = std::getenv(variable);
    if (!url || !*url) continue;
    std::optional<https::Proxy> proxy = https::Proxy::parse(url);
    if (!proxy) spdlog::warn("${} is not of the form http://HOST:PORT, so no proxy is used", variable);
    for (const char* list : {"NO_PROXY", "no_proxy"}) {
      if (const char* names = std::getenv(list); proxy && names && *names) proxy->exceptions = names;
    }
    return proxy;
  }
  return std::nullopt;
}

}  // namespace tidemesh
