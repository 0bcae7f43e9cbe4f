#include "daemon/command_line.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "client/client.h"
#include "daemon/commands.h"
#include "daemon/config_file.h"
#include "daemon/daemon.h"
#include "daemon/media_flags.h"

namespace tidemesh {
namespace {

constexpr const char* kInvitationVariable = "TIDEMESH_INVITATION";

Address to_address(const std::string& flag, const std::string& text) {
  const std::optional<Address> address = Address::parse(text);
  if (!address)
    throw CLI::ValidationError{flag, "write an IP address and a port, such as 0.0.0.0:7400 or [::]:7400"};
  return *address;
}

CLI::Validator between(double low, double high) {
  const auto check = [=](const std::string& text) {
    double value = 0;
    const bool fits = CLI::detail::lexical_cast(text, value) && value >= low && value <= high;
    return fits ? std::string{} : fmt::format("give a number from {} to {}", low, high);
  };
  return {check, ""};
}

std::string default_name() {
  const char* user = std::getenv("USER");
  return std::string{user ? user : ""}.substr(0, api::kMaxNameBytes);
}

// Also takes the whole `tidemesh join ...` line, as pasted from a message.
std::string last_word_of_first_line(std::istream& in) {
  std::array<char, 8192> line{};
  in.getline(line.data(), line.size());
  std::istringstream words{line.data()};
  std::string word;
  while (words >> word) {
  }
  return word;
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version",
                          fmt::format("tidemesh {} (API version {})", TIDEMESH_VERSION, api::kVersion));
    app_.footer(
        "To begin, one person runs `tidemesh host` and passes on the line that it prints.\n"
        "`tidemesh COMMAND --help` lists a command's flags.");
    app_.require_subcommand(0, 1);
    add_host();
    add_join();
    add_status();
    add_command("invite", "Print a fresh invitation to the running node's meeting",
                [this] { return print_invitation(options_.socket); });
    add_command("leave", "Make the running node hand over its duties and stop",
                [this] { return ask_to_leave(options_.socket); });
    add_publish_flags(add_command("publish", "Send a feed from ffmpeg or GStreamer into the meeting",
                                  [this] { return media::run_publish(options_.socket, publish_); }),
                      publish_);
    add_watch_flags(add_command("watch", "Pass a member's camera and speech to ffmpeg or GStreamer",
                                [this] { return media::run_watch(options_.socket, watch_); }),
                    watch_);
    add_network_flags(add_command("netcheck", "Say who can reach this machine, and what to do about it",
                                  [this] { return check_network(options_); }));
  }

  int run(int argc, char** argv) {
    try {
      app_.parse(argc, argv);
      if (app_.get_subcommands().empty()) throw CLI::CallForHelp{};
      apply_config_file(*app_.get_subcommands().front());
    } catch (const CLI::Success& done) {
      return app_.exit(done);
    } catch (const CLI::Error& error) {
      const auto chosen = app_.get_subcommands();
      return complain(fmt::format("{}; see `tidemesh {}--help`", error.what(),
                                  chosen.empty() ? "" : chosen.front()->get_name() + " "),
                      2);
    }
    for (char* argument : std::span{argv, static_cast<size_t>(argc)}) {
      if (argument == invitation_) std::memset(argument, 'x', invitation_.size());
    }
    if (options_.socket.empty()) options_.socket = socket_in(options_.state);
    spdlog::set_default_logger(spdlog::stderr_logger_mt("tidemesh"));
    spdlog::set_pattern("%T %l: %v");
    spdlog::set_level(spdlog::level::from_str(log_level_));
    const Result<> done = actions_.at(app_.get_subcommands().front())();
    return done ? 0 : complain(done.error().message, 1);
  }

 private:
  static int complain(const std::string& message, int exit_code) {
    fmt::print(stderr, "tidemesh: {}\n", message);
    return exit_code;
  }

  CLI::App& add_command(const std::string& name, const std::string& purpose,
                        std::function<Result<>()> action) {
    CLI::App& command = *app_.add_subcommand(name, purpose);
    command.footer("");
    actions_[&command] = std::move(action);
    command.add_option("--state", options_.state, "The node's folder (default: ~/.local/state/tidemesh)")
        ->type_name("DIR");
    command
        .add_option("--socket", options_.socket, "The node's API socket (default: api.sock in its folder)")
        ->type_name("PATH");
    command
        .add_option("--config", config_, "Defaults for these flags (default: ~/.config/tidemesh/config.toml)")
        ->type_name("FILE");
    return command;
  }

  void add_network_flags(CLI::App& command) {
    command
        .add_option_function<std::string>(
            "--listen", [this](const std::string& text) { options_.listen = to_address("--listen", text); },
            "Where to listen for UDP (default: everywhere, on port 7400 if that is free)")
        ->type_name("ADDR:PORT");
    command.add_flag("--port-mapping,!--no-port-mapping", options_.port_mapping,
                     "Ask the router to open the port, by NAT-PMP or UPnP (default: yes)");
  }

  void add_node_flags(CLI::App& command) {
    const auto short_enough = [](const std::string& name) {
      return name.size() <= api::kMaxNameBytes ? "" : fmt::format("use at most {} bytes", api::kMaxNameBytes);
    };
    command.add_option("--name", options_.name, "What others see you as (default: your user name)")
        ->check(short_enough);
    command
        .add_option_function<double>(
            "--cap-kbps", [this](double kbps) { options_.cap = Rate::from_kbps(kbps); },
            "Never upload more than this (default: find out what the link can spare)")
        ->type_name("N")
        ->check(between(api::kMinCap.kbps(), 1e8));
    add_network_flags(command);
    command
        .add_option_function<std::vector<std::string>>(
            "--advertise",
            [this](const std::vector<std::string>& texts) {
              for (const std::string& text : texts)
                options_.advertise.push_back(to_address("--advertise", text));
            },
            "Where others reach this node, if you forward a port to it; may be repeated")
        ->type_name("ADDR:PORT")
        ->allow_extra_args(false);
    command.add_flag("--page,!--no-page", options_.page,
                     "Serve the meeting's page to this machine (default: yes)");
    command.add_option("--page-port", options_.page_port, "The page's port")
        ->type_name("PORT")
        ->check(between(0, 65535));
    command
        .add_option_function<double>(
            "--batch-ms", [this](double ms) { options_.batch = from_ms(ms); },
            fmt::format("Under load, wake this often: more saves CPU, less saves delay (default: {})",
                        to_ms(options_.batch)))
        ->type_name("MS")
        ->check(between(0, 5));
    command.add_flag("--quiet", options_.quiet,
                     "Print neither the invitation nor the page's address, as for a service");
    command.add_option("--log-level", log_level_, "What to log to standard error (default: info)")
        ->type_name("")
        ->check(CLI::IsMember({"info", "warn", "off"}));
  }

  void add_host() {
    CLI::App& host =
        add_command("host", "Start a meeting, and print the line by which others join it", [this] {
          options_.found_meeting = true;
          return run_node(options_);
        });
    host.add_option_function<double>(
            "--deadline-ms", [this](double ms) { options_.deadline = from_ms(ms); },
            "Frames later than this are dropped; raise it for a worldwide meeting (default: 150)")
        ->type_name("MS")
        ->check(between(20, 2000));
    add_node_flags(host);
  }

  void add_join() {
    CLI::App& join = add_command("join", "Join a meeting, or rejoin the last one", [this] {
      return read_invitation().and_then([this] { return run_node(options_); });
    });
    auto* word = join.add_option("invitation", invitation_,
                                 fmt::format("From any member; - reads it from standard input (default: ${})",
                                             kInvitationVariable))
                     ->type_name("");
    join.add_option("--invitation-file", invitation_file_,
                    "Read the invitation from a file, out of other users' sight")
        ->type_name("FILE")
        ->excludes(word);
    add_node_flags(join);
  }

  void add_status() {
    CLI::App& status = add_command("status", "Show how the running node is doing",
                                   [this] { return print_status(options_.socket, format_); });
    auto* json = status.add_flag_callback(
        "--json", [this] { format_ = StatusFormat::json; }, "As JSON");
    status
        .add_flag_callback(
            "--prometheus", [this] { format_ = StatusFormat::prometheus; }, "As Prometheus metrics")
        ->excludes(json);
  }

  Result<> read_invitation() {
    if (invitation_ == "-") {
      invitation_ = last_word_of_first_line(std::cin);
    } else if (!invitation_file_.empty()) {
      std::ifstream file{invitation_file_};
      if (!file)
        return fail("cannot read {} ({}); check --invitation-file", invitation_file_.native(), errno_text());
      invitation_ = last_word_of_first_line(file);
    } else if (!app_.get_subcommand("join")->count("invitation")) {
      const char* variable = std::getenv(kInvitationVariable);
      if (!variable || !*variable) return {};
      invitation_ = variable;
    }
    return Invitation::parse(invitation_).map([this](Invitation invitation) {
      options_.invitation = std::move(invitation);
    });
  }

  // The file's values go through the same checks as flags, and flags win.
  void apply_config_file(CLI::App& command) {
    std::error_code unreadable;
    if (config_.empty() && !std::filesystem::exists(default_config_file(), unreadable)) return;
    const std::filesystem::path path = config_.empty() ? default_config_file() : config_;
    const Result<Settings> settings = read_config_file(path);
    if (!settings) throw CLI::ValidationError{settings.error().message};
    for (const auto& [key, values] : *settings) {
      if (!app_.get_subcommand("host")->get_option_no_throw("--" + key)) {
        throw CLI::ValidationError{path.native(), fmt::format("there is no setting '{}'", key)};
      }
      CLI::Option* option = command.get_option_no_throw("--" + key);
      if (!option || option->count() > 0) continue;
      try {
        for (const std::string& value : values) option->add_result(option->get_flag_value(key, value));
        option->run_callback();
      } catch (const CLI::Error& error) {
        throw CLI::ValidationError{path.native(), error.what()};
      }
    }
  }

  CLI::App app_{"Tidemesh carries a live meeting between its members' own machines, with no server.\n",
                "tidemesh"};
  std::map<const CLI::App*, std::function<Result<>()>> actions_;
  NodeOptions options_{.state = default_state_folder(), .name = default_name()};
  std::string invitation_;
  std::filesystem::path invitation_file_;
  std::filesystem::path config_;
  std::string log_level_ = "info";
  StatusFormat format_ = StatusFormat::text;
  media::PublishOptions publish_;
  media::WatchOptions watch_;
};

}  // namespace

int run_command_line(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);  // a closed pipe is an error to handle, and no reason to drop out of a call
  return CommandLine{}.run(argc, argv);
}

}  // namespace tidemesh
