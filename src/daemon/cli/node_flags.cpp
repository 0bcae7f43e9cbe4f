#include "daemon/cli/node_flags.h"

#include <CLI/CLI.hpp>

#include "base/text.h"
#include "client/messages.h"
#include "daemon/cli/web_flags.h"
#include "daemon/cli/whole_number.h"
#include "overview/digest.h"
#include "platform/udp_socket.h"

namespace tidemesh {
namespace {

struct Limits {
  double low;
  double high;
};

CLI::Option* add_number(CLI::App& command, const char* flag, Limits limits, const std::string& help,
                        const std::function<void(double)>& take) {
  const auto check = [limits](const std::string& text) {
    double value = 0;
    const bool fits = text.find_first_of("xX") == text.npos && CLI::detail::lexical_cast(text, value) &&
                      value >= limits.low && value <= limits.high;
    return fits ? std::string{} : fmt::format("give a number from {} to {}", limits.low, limits.high);
  };
  return command.add_option_function<double>(flag, take, help)->type_name("N")->check(check);
}

// `take` is called for each address given.
void add_addresses(CLI::App& command, const char* flag, const char* help, std::function<void(Address)> take) {
  const auto parse = [=](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const std::optional<Address> address = Address::parse(text);
      if (!address)
        throw CLI::ValidationError{flag, "write an IP address and a port, such as 0.0.0.0:7400 or [::]:7400"};
      take(*address);
    }
  };
  CLI::Option* option = command.add_option_function<std::vector<std::string>>(flag, parse, help);
  option->option_text("ADDR:PORT")->allow_extra_args(false);
}

// A pair, so that either can overrule the config file.
void add_switch(CLI::App& command, const std::string& name, bool& value, const std::string& help) {
  command.add_flag(fmt::format("--{0},!--no-{0}", name), value, help + " (default: yes)");
}

std::string check_text(const std::string& text, size_t most_bytes) {
  const std::string typed = as_typed(text);
  if (typed.size() > most_bytes) return fmt::format("use at most {} bytes", most_bytes);
  return printable(typed) == typed ? "" : "use plain text";
}

std::string check_name(const std::string& name) { return check_text(name, api::kMaxNameBytes); }

}  // namespace

void add_network_flags(CLI::App& command, NodeOptions& options) {
  add_addresses(command, "--listen", "Where to listen for UDP (default: everywhere, on port 7400 if free)",
                [&](Address address) { options.listen = address; });
  add_switch(command, "port-mapping", options.port_mapping,
             "Ask the router to open the port, by NAT-PMP, PCP or UPnP");
}

void add_node_flags(CLI::App& command, NodeOptions& options) {
  command
      .add_option_function<std::string>(
          "--name", [&](const std::string& name) { options.name = as_typed(name); },
          "What others see you as (default: as last time, or your user name)")
      ->check(check_name);
  command
      .add_option_function<std::string>(
          "--place", [&](const std::string& place) { options.place = as_typed(place); },
          "Where this machine is, such as Miami. The chairs see the members near it under that name")
      ->check([](const std::string& place) { return check_text(place, overview::kMaxPlaceBytes); });
  add_number(command, "--cap-kbps", {api::kMinCap.kbps(), 1e8},
             "Never upload more than this (default: as set on the page, or what the link can spare)",
             [&](double kbps) { options.cap = Rate::from_kbps(kbps); });
  add_number(
      command, "--guests", {0, 128},
      "Take in at most this many guests, who join from a browser (default: as many as the upload bears, "
      "up to 128)",
      [&](double count) { options.most_guests = static_cast<size_t>(count); })
      ->transform(whole_number());
  add_network_flags(command, options);
  add_addresses(command, "--advertise",
                "Where others reach this node, if you forward a port; may be repeated",
                [&](Address address) { options.advertise.push_back(address); });
  add_web_flags(command, options);
  add_switch(command, "page", options.page, "Serve the meeting's page to this machine");
  add_number(command, "--page-port", {0, UINT16_MAX}, "The page's port", [&](double port) {
    options.page_port = static_cast<uint16_t>(port);
  })->transform(whole_number());
  add_number(command, "--batch-ms", {0, 5},
             fmt::format("Under load, wake this often; more saves CPU (default: {})", to_ms(options.batch)),
             [&](double ms) { options.batch = from_ms(ms); });
  command.add_flag("--flows", options.flows)->group("");
  command.add_flag("--relay", options.is_relay,
                   "Only lend this machine's upload; it is not counted as a person");
  command.add_flag("--quiet", options.quiet, "Print neither the invitation nor the page's address");
}

void add_title_flag(CLI::App& command, NodeOptions& options, const char* help) {
  command
      .add_option_function<std::string>(
          "--title", [&](const std::string& title) { options.title = as_typed(title); }, help)
      ->check(check_name);
}

void add_meeting_flags(CLI::App& command, NodeOptions& options) {
  const auto take_doors = [&](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      options.drops_earlier_doors |= text == "none";
      if (text == "none") continue;
      const std::optional<DoorName> web =
          text.starts_with("https://") ? DoorName::parse_url(text) : std::nullopt;
      const std::optional<DoorName> name = web ? DoorName{web->host, kUsualPort} : DoorName::parse(text);
      if (!name || options.doors.size() == DoorName::kMostInLink) {
        throw CLI::ValidationError{"--door",
                                   fmt::format("write a DNS name and a port, such as call.example.org:7400 "
                                               "or https://call.example.org, up to {} times",
                                               DoorName::kMostInLink)};
      }
      options.doors.push_back(*name);
      if (web) options.web_doors.push_back(*web);
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--door", take_doors,
          "A DNS name of a member that can be reached, so that the link outlasts addresses; https://NAME if "
          "it runs with --https; may be repeated; `none` drops those that the link had")
      ->option_text("NAME:PORT")
      ->allow_extra_args(false);
  add_number(command, "--deadline-ms", {kDeadlinesMs.first, kDeadlinesMs.second},
             "Frames later than this are dropped; raise it for a worldwide meeting (default: 150)",
             [&](double ms) { options.deadline = from_ms(ms); });
  command.add_flag("--prove-deadline", options.proves_deadline,
                   "Assume nothing of the network or the wall clocks; a frame then needs a whole round trip, "
                   "so raise the deadline");
}

}  // namespace tidemesh
