#include "daemon/cli/command_line.h"
#include "base/algorithms.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "client/client.h"
#include "daemon/api/page_files.h"
#include "daemon/cli/commands.h"
#include "daemon/cli/config_file.h"
#include "daemon/cli/far_command.h"
#include "daemon/cli/invitation_input.h"
#include "daemon/cli/media_flags.h"
#include "daemon/cli/meeting_commands.h"
#include "daemon/cli/node_flags.h"
#include "daemon/cli/phone_flags.h"
#include "daemon/cli/start_page.h"
#include "daemon/cli/verdicts.h"
#include "daemon/daemon.h"
#include "platform/output.h"
#include "wire/pasted_invitation.h"

namespace tidemesh {
namespace {

constexpr const char* kInvitationVariable = "TIDEMESH_INVITATION";

CLI::Option* add_path(CLI::App& command, const char* flag, std::filesystem::path& path,
                      const std::string& help) {
  return command.add_option(flag, path, help)->option_text("PATH");
}

// The last first, as CLI11 wants them. It would take `[a,b]` in a message for a list, and `++` for its end.
std::vector<std::string> arguments_to_parse(int argc, char** argv) {
  std::vector<std::string> arguments;
  for (int place = argc - 1; place > 0; --place) {
    const std::string word = argv[place];
    const bool follows_flags = contains(std::span{argv, static_cast<size_t>(place)}, std::string_view{"--"});
    const bool is_path =
        !follows_flags &&
        contains(std::array<std::string_view, 3>{"--state", "--socket", "--config"}, argv[place - 1]);
    const bool takes_texts =
        argv[1] == std::string_view{"chat"} || argv[1] == std::string_view{"whisper"} ||
        (argv[1] == std::string_view{"chair"} && place > 2 && argv[2] == std::string_view{"ask"});
    const bool needs_mark = takes_texts && !is_path && (word.starts_with('[') || word == "++");
    arguments.push_back(needs_mark ? kLiteralMark + word : word);
  }
  return arguments;
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version",
                          fmt::format("tidemesh {} (API version {})", TIDEMESH_VERSION, api::kVersion));
    if (const std::optional<std::string_view> notices = page_file("NOTICES.txt"))
      app_.add_flag_callback(
          "--notices",
          [notices] {
            throw CLI::CallForVersion{std::string{*notices}, 0};
          },
          "Print the notices of the libraries in this program");
    app_.footer(
        "To begin, one person runs `tidemesh host` and passes on the line that it prints.\n"
        "`tidemesh COMMAND --help` lists a command's flags.");
    app_.require_subcommand(0, 1);
    app_.allow_windows_style_options(false);  // a message or a path may begin with a slash
    add_host();
    add_join();
    add_start();
    add_status();
    add_command("invite", "Print a fresh invitation to the running node's meeting",
                [this] { return print_invitation(options_.socket, guest_page_); })
        .add_option("--guest-page", guest_page_,
                    "Make it a link for browsers, to the guests' page at this address")
        ->option_text("URL");
    add_command("guest-page", "Write the one file with which guests join from a browser", [this] {
      return write_guest_page(guest_file_);
    }).add_option("FILE", guest_file_, "Where to (default: tidemesh-guest.html)");
    add_command("leave", "Make the running node hand over its duties and stop",
                [this] { return ask_to_leave(options_.socket); });
    add_meeting_commands(
        [this](CLI::App* parent, auto name, auto purpose, auto action) -> CLI::App& {
          return add_command(name, purpose, std::move(action), parent);
        },
        {options_.state, options_.socket});
    add_publish_flags(
        add_command("publish", "Send a stream, or a feed from ffmpeg or GStreamer, into the meeting",
                    [this] { return media::run_publish(options_.socket, publish_); }),
        publish_);
    add_watch_flags(add_command("watch", "Pass a member's camera and speech to ffmpeg or GStreamer",
                                [this] { return media::run_watch(options_.socket, watch_); }),
                    watch_);
    add_record_flags(add_command("record", "Record the meeting's sound and picture in one file, or stream it",
                                 [this] { return media::run_record(options_.socket, record_); }),
                     record_);
    add_phone_flags(add_command("phone", "Let people join by telephone, through a SIP provider",
                                [this] { return media::run_phone(options_.socket, options_.state, phone_); }),
                    phone_);
    add_command("pin", "Print the PIN that callers key in", [this] { return print_pin(options_.socket); });
    add_network_flags(add_command("netcheck", "Say who can reach this machine, and what to do about it",
                                  [this] { return check_network(options_); }),
                      options_);
  }

  int run(int argc, char** argv) {
    std::string joined;
    std::vector<char*> given{argv, argv + argc};
    if (argc > 1 && argv[1] == std::string_view{"join"}) join_pieces(given, joined);
    argc = static_cast<int>(given.size());
    argv = given.data();
    try {
      argc == 1 && kStartsByDoubleClick ? app_.parse("start") : app_.parse(arguments_to_parse(argc, argv));
      if (app_.get_subcommands().empty()) throw CLI::CallForHelp{};
      apply_config_file(chosen_commands());
    } catch (const CLI::Success& done) {
      app_.exit(done);
      return conclude(flush_output());
    } catch (const CLI::Error& error) {
      std::string words;
      for (const CLI::App* command : chosen_commands()) words += command->get_name() + " ";
      const bool has_address =
          std::ranges::any_of(std::span{argv, static_cast<size_t>(argc)}, media::names_a_stream);
      // One of them may be the stream's key.
      const std::string why =
          has_address && dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr
              ? "a word or flag is not expected; give a stream's address and key as one word, in quotes"
              : media::up_to_stream_address(error.what());
      return complain(fmt::format("{}; see `tidemesh {}--help`", why, words), 2);
    }
    for (char* argument : std::span{argv, static_cast<size_t>(argc)}) {
      if (argument == invitation_) std::memset(argument, 'x', invitation_.size());
    }
    if (options_.socket.empty()) options_.socket = socket_in(options_.state);
    spdlog::set_default_logger(spdlog::stderr_logger_mt("tidemesh"));
    spdlog::set_pattern("%T %l: %v");
    spdlog::set_level(spdlog::level::from_str(log_level_));
    return conclude(with_checked_output(actions_.at(chosen_commands().back())));
  }

 private:
  static int conclude(const Result<>& done) {
    if (done) return 0;
    const Error& error = done.error();
    return complain(error.message, error.message.starts_with(kHasTwin) ? 4 : exit_code_of(error));
  }

  // Not by fmt::print, which throws if this cannot be written either.
  static int complain(const std::string& message, int exit_code) {
    std::fprintf(stderr, "tidemesh: %s\n", without_invitations(message).c_str());
    let_last_words_be_read();
    return exit_code;
  }

  // Such as `chair`, and then `mute`.
  std::vector<CLI::App*> chosen_commands() const {
    std::vector<CLI::App*> chosen = app_.get_subcommands();
    if (!chosen.empty()) std::ranges::copy(chosen.front()->get_subcommands(), std::back_inserter(chosen));
    return chosen;
  }

  CLI::App& add_command(const std::string& name, const std::string& purpose, std::function<Result<>()> action,
                        CLI::App* parent = nullptr) {
    CLI::App& command = *(parent ? parent : &app_)->add_subcommand(name, purpose);
    command.require_subcommand(0, 1);
    command.footer("");
    actions_[&command] = std::move(action);
    add_path(command, "--state", options_.state,
             fmt::format("The node's folder (default: {})", kUsualStateFolder));
    add_path(command, "--socket", options_.socket, "The node's API socket (default: api.sock in its folder)");
    add_path(command, "--config", config_, fmt::format("Defaults for flags (default: {})", kUsualConfigFile));
    return command;
  }

  void add_running_flags(CLI::App& command) {
    add_node_flags(command, options_);
    command.add_option("--log-level", log_level_, "What to log: info (default), warn or off")
        ->option_text("LEVEL")
        ->check(CLI::IsMember({"info", "warn", "off"}));
  }

  void add_host() {
    CLI::App& host = add_command(
        "host", "Start a meeting or go back to it, and print the line by which others join", [this] {
          options_.hosts = true;
          return run_node(options_);
        });
    add_title_flag(host, options_, "The meeting's name: for a new one, or to choose among those hosted here");
    host.add_flag("--new", options_.new_meeting,
                  "Start a new meeting, with a new link, instead of going back");
    add_meeting_flags(host, options_);
    add_running_flags(host);
  }

  void add_join() {
    CLI::App& join = add_command("join", "Join a meeting, or rejoin the last one", [this] {
      return read_invitation().and_then(
          [this] { return is_far_ ? join_from_far(options_) : run_node(options_); });
    });
    const std::string help =
        fmt::format("From any member; - reads it from standard input (default: ${})", kInvitationVariable);
    CLI::Option* word = join.add_option("invitation", invitation_, help)->option_text(" ");
    add_path(join, "--invitation-file", invitation_file_, "Read the invitation from a file")->excludes(word);
    add_title_flag(join, options_, "Go back to this meeting instead of the last; see `tidemesh meetings`");
    join.add_flag("--far", is_far_, "From too far away for the deadline: join in a browser, with more time");
    add_running_flags(join);
  }

  void add_start() {
    CLI::App& start = add_command("start", "Open a page on which to paste an invitation, or start a meeting",
                                  [this] { return run_from_start_page(options_); });
    add_meeting_flags(start, options_);
    add_running_flags(start);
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
    const auto take = [this](Invitation invitation) { options_.invitation = std::move(invitation); };
    if (invitation_ == "-") return read_invitation_from_input().map(take);
    if (!invitation_file_.empty()) return read_invitation_file(invitation_file_).map(take);
    if (!app_.get_subcommand("join")->count("invitation")) {
      const char* variable = std::getenv(kInvitationVariable);
      if (!variable || !*variable) return {};
      invitation_ = variable;
    }
    return find_invitation(invitation_).map(take);
  }

  // The file's values go through the same checks as flags, and flags win.
  void apply_config_file(const std::vector<CLI::App*>& commands) {
    std::error_code unreadable;
    if (config_.empty() && !std::filesystem::exists(default_config_file(), unreadable)) return;
    const std::filesystem::path path = config_.empty() ? default_config_file() : config_;
    const Result<Settings> settings = read_config_file(path);
    if (!settings) throw CLI::ValidationError{settings.error().message};
    for (const auto& [key, values] : *settings) {
      if (!app_.get_subcommand("host")->get_option_no_throw("--" + key)) {
        throw CLI::ValidationError{
            path.string(), fmt::format("there is no setting '{}', as `tidemesh host` has no such flag", key)};
      }
      // A second command has flags of its own, such as the name in `chair admit`, which are no settings.
      const auto is_given = [&, flag = "--" + key](const CLI::App* command) {
        return command->get_option_no_throw(flag) && command->count(flag) > 0;
      };
      // A host's title names its own meeting. That of `join` is a choice, which is made anew each time.
      if (key == "title" && commands.front()->get_name() == "join") continue;
      CLI::Option* option = commands.front()->get_option_no_throw("--" + key);
      if (!option || std::ranges::any_of(commands, is_given)) continue;
      options_.title_is_a_setting |= key == "title";
      try {
        for (const std::string& value : values) option->add_result(option->get_flag_value(key, value));
        option->run_callback();
      } catch (const CLI::Error& error) {
        throw CLI::ValidationError{path.string(), error.what()};
      }
    }
  }

  CLI::App app_{"Tidemesh carries a live meeting between its members' own machines, with no server.\n",
                "tidemesh"};
  std::map<const CLI::App*, std::function<Result<>()>> actions_;
  // --far lets a member be a far partner: with partners 230 and 300 ms away, a simulated call served all its
  // pairs, and half without. Off, because that person is then later than the deadline, and only a guest. Use
  // it where the page says that the others are too far away. See journal/far-partners.md.
  bool is_far_ = false;
  std::string guest_page_;
  std::string guest_file_ = "tidemesh-guest.html";
  NodeOptions options_{.state = default_state_folder()};
  std::string invitation_;
  std::filesystem::path invitation_file_;
  std::filesystem::path config_;
  std::string log_level_ = "info";
  StatusFormat format_ = StatusFormat::text;
  media::PublishOptions publish_;
  media::WatchOptions watch_;
  media::RecordOptions record_;
  media::PhoneOptions phone_;
};

}  // namespace

int run_command_line(int argc, char** argv) {
  prepare_process();
  return CommandLine{}.run(argc, argv);
}

}  // namespace tidemesh
