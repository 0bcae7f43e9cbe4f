#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "client/codec.h"
#include "daemon/cli/meeting_wording.h"
#include "daemon/cli/wording.h"
#include "daemon/process.h"
#include "daemon/store/state_folder.h"
#include "platform/udp_socket.h"
#include "session/meeting_json.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;
using testing::Not;

void expect_one_line(const std::string& command, const std::string& words) {
  const Outcome outcome = run(command);
  EXPECT_THAT(outcome.exit_code, testing::AnyOf(1, 2)) << command;
  EXPECT_THAT(outcome.err, HasSubstr(words)) << command;
  EXPECT_EQ(std::ranges::count(outcome.err, '\n'), 1) << outcome.err;
}

// A package can be upgraded while its node runs. Version 0.1.0 says "done" before it has saved an order.
TEST(CommandLine, ANodeOfAnOlderVersionIsGivenNoOrderAndIsNamedAsSuch) {
  const ScratchFolder folder;
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  (folder / "api.sock").copy(address.sun_path, sizeof address.sun_path - 1);
  const int door = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  ASSERT_EQ(bind(door, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  ASSERT_EQ(listen(door, 1), 0);
  for (const char* command : {"chat", "attendance", "chair new-link", "chair remove Mal"}) {
    std::string heard;
    std::thread older{[&] {
      const int client = accept4(door, nullptr, nullptr, SOCK_CLOEXEC);
      Bytes answers;
      api::encode(api::Notice{api::Welcome{}}, answers);
      api::encode(api::Notice{api::MeetingState{R"({"standing":"admitted","people":[]})"}}, answers);
      std::ignore = send(client, answers.data(), answers.size(), MSG_NOSIGNAL);
      for (char byte = 0; !heard.ends_with("remove") && read(client, &byte, 1) == 1;) heard += byte;
      close(client);
    }};
    expect_one_line(fmt::format("tidemesh {} --socket {}", command, address.sun_path), "an older version");
    older.join();
    EXPECT_THAT(heard, Not(HasSubstr("remove")));
  }
  close(door);
}

TEST(CommandLine, HelpNamesEveryCommandAndVersionIsOneLine) {
  const Outcome help = run("tidemesh --help");
  for (const char* command : {"host", "join", "status", "invite", "leave", "netcheck"})
    EXPECT_THAT(help.out, HasSubstr(command));
  EXPECT_THAT(run("tidemesh --version").out, testing::MatchesRegex("tidemesh [0-9.]+ [^\n]*\n"));
}

TEST(CommandLine, BadInputGivesOneLineThatSaysWhatToDo) {
  expect_one_line("tidemesh dance", "--help");
  expect_one_line("tidemesh host --colour" + kLocal, "tidemesh host --help");
  expect_one_line("tidemesh host --listen nowhere", "such as 0.0.0.0:7400");
  expect_one_line("tidemesh host --deadline-ms nan" + kLocal, "a number from");
  expect_one_line("tidemesh host --state /proc/tidemesh" + kLocal, "choose another with --state");
  expect_one_line("tidemesh host --socket /proc/api.sock" + kLocal, "--socket");
  expect_one_line("tidemesh join hello" + kLocal, "not an invitation");
  expect_one_line("tidemesh join ''" + kLocal, "not an invitation");
  expect_one_line("tidemesh join tidemesh1_AAAAAAAAAAAA" + kLocal, "copy all of it");
  expect_one_line("tidemesh join --invitation-file /nonexistent" + kLocal, "cannot read");
  expect_one_line("tidemesh join" + kLocal, "tidemesh join INVITATION");
  expect_one_line("tidemesh status", "tidemesh host");
  expect_one_line("tidemesh invite --guest-page http://example.org/call.html", "https://");
}

TEST(CommandLine, AMeetingFromTheStartPageHasTheSettingsOfTheConfigFile) {
  const ScratchFolder folder;
  const std::string state = folder / "state";
  const auto choose = [&](const std::string& settings, const std::string& choice) {
    write_file(folder / "config.toml", settings);
    Process start{
        fmt::format("tidemesh start --config {} --state {}{}", folder / "config.toml", state, kLocal)};
    EXPECT_TRUE(eventually([&] { return start.out().find("/\n") != std::string::npos; }));
    const std::string out = start.out();
    const size_t at = out.find("http://");
    run(fmt::format("curl --noproxy '*' -d '{}' {}form", choice, out.substr(at, out.find('\n', at) - at)));
    EXPECT_EQ(run("tidemesh leave --state " + state).exit_code, 0);
    start.wait();
    return StateFolder::known_meetings(state).at(0).invitation;
  };
  const Invitation begun =
      choose("deadline-ms = 300\nprove-deadline = true\ndoor = ['localhost:7400']", R"({"host":"Daily"})");
  EXPECT_EQ(begun.deadline, 300ms);
  EXPECT_TRUE(begun.proves_deadline);
  EXPECT_EQ(begun.names.size(), 1);
  EXPECT_EQ(choose("deadline-ms = 200", R"({"rejoin":0})" + std::string(50'000, ' ')).deadline, 300ms);
}

TEST(CommandLine, ABusyPortFolderOrSocketIsLeftToItsOwner) {
  const ScratchFolder folder;
  const RunningNode owner{kHost + kLocal, folder / "owner"};
  const UdpSocket busy = UdpSocket::open(Address::parse("127.0.0.1:0")).value();
  expect_one_line("tidemesh host --listen " + busy.bound().to_string(), "choose another with --listen");
  expect_one_line("tidemesh host --state " + owner.state() + kLocal, "another node is using");
  expect_one_line("tidemesh host --socket " + socket_in(owner.state()).native() + kLocal,
                  "another node answers");
  EXPECT_TRUE(owner.status().joined);
}

TEST(CommandLine, ANodeWithTooFewDescriptorsSaysSo) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "UBSan reads an object's type through a pipe, and calls it invalid if it can open none";
#endif
  const Outcome outcome = run("ulimit -n 10; tidemesh host" + kLocal);
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr("Too many open files"));
}

TEST(CommandLine, TheLineThatHostPrintsJoinsTheMeetingAndStaysOutOfLogsAndTheProcessList) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  ASSERT_TRUE(
      eventually([&] { return host.out().find("Nobody outside this machine") != std::string::npos; }));
  const std::string printed = host.out().substr(host.out().find("tidemesh join "));
  const RunningNode guest{printed.substr(0, printed.find('\n')) + kLocal, folder / "guest"};
  EXPECT_TRUE(guest.comes_to_know(2));
  EXPECT_THAT(
      host.err() + guest.err() + guest.out() + read_file(fmt::format("/proc/{}/cmdline", guest.pid())),
      Not(HasSubstr("tidemesh1_")));
}

TEST(CommandLine, AnInvitationMayComeByFileStandardInputOrEnvironment) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const std::string file = folder / "invitation";
  ASSERT_EQ(run(fmt::format("tidemesh invite --state {} >{}", host.state(), file)).exit_code, 0);
  const RunningNode by_file{"tidemesh join --invitation-file " + file + kLocal, folder / "file"};
  const RunningNode by_input{"tidemesh join - <" + file + kLocal, folder / "input"};
  const RunningNode by_variable{"env TIDEMESH_INVITATION=" + host.invitation() + " tidemesh join" + kLocal,
                                folder / "variable"};
  EXPECT_TRUE(host.comes_to_know(4));
}

TEST(CommandLine, AnInvitationMayBeWrappedOrInUtf16AndItsInputMayStayOpen) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const std::string mail = fmt::format("echo 'Dear all,\ntidemesh join {}.' | fold -w 30", host.invitation());
  const std::string file = folder / "invitation";
  ASSERT_EQ(run(fmt::format("{} | iconv -t UTF-16 >{}", mail, file)).exit_code, 0);
  const RunningNode by_file{"tidemesh join --invitation-file " + file + kLocal, folder / "file"};
  ASSERT_EQ(run(fmt::format("{1} >{0}.txt && mkfifo {0}.pipe {0}.open", file, mail)).exit_code, 0);
  const Process writer{fmt::format("exec cat {0}.txt - <>{0}.pipe >{0}.open", file)};
  const RunningNode by_input{fmt::format("tidemesh join - <{}.open {}", file, kLocal), folder / "input"};
  const RunningNode unquoted{
      fmt::format("tidemesh join $(echo {} | fold -w 30){}", host.invitation(), kLocal), folder / "unquoted"};
  EXPECT_TRUE(host.comes_to_know(4));
}

TEST(CommandLine, AGuestsLinkIsAnInvitationToo) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const RunningNode member{"tidemesh join https://example.org/call.html#" + host.invitation() + kLocal,
                           folder / "member"};
  EXPECT_TRUE(host.comes_to_know(2));
}

TEST(CommandLine, TheConfigFileGivesDefaultsAndFlagsWin) {
  const ScratchFolder folder;
  const std::string file = folder / "config.toml";
  write_file(file,
             "name = 'Filed'\ncap_kbps = 900\nlisten = '127.0.0.1:0'\npage = false\nquiet = true\nadvertise "
             "= ['127.0.0.1:9']\n");
  const RunningNode host{kHost + " --name Typed --config " + file, folder / "host"};
  EXPECT_EQ(host.status().name, "Typed");
  EXPECT_EQ(host.status().cap, Rate::from_kbps(900));
  EXPECT_EQ(host.out(), "");
  write_file(file, fmt::format("state = '{}'\nname = 'Not for status'\n", host.state()));
  EXPECT_THAT(run("tidemesh status --config " + file).out, HasSubstr("Typed"));

  for (const auto& [text, words] : {std::pair{"nmae = 'x'", "no setting 'nmae'"},
                                    {"\nname = ", "config.toml:2"},
                                    {"cap-kbps = 1", "a number from"},
                                    {"[page]", "a string"}}) {
    write_file(file, text);
    expect_one_line("tidemesh host --listen 127.0.0.1:0 --config " + file, words);
  }
}

TEST(CommandLine, ATitleInTheConfigFileDoesNotChooseWhatToRejoin) {
  const ScratchFolder folder;
  const std::string file = folder / "config.toml", state = folder / "node";
  write_file(file, "title = 'Mine'");
  const auto meeting_of = [&](const std::string& command) {
    RunningNode node{command + kLocal + " --config " + file, state};
    const std::string meeting = node.status().meeting;
    EXPECT_EQ(run("tidemesh leave --state " + state).exit_code, 0);
    node.wait();
    return meeting;
  };
  const std::string mine = meeting_of(kHost);
  const std::string last = meeting_of(kHost + " --new --title Other");
  EXPECT_EQ(meeting_of("tidemesh join"), last);
  EXPECT_EQ(meeting_of(kHost), mine);
}

TEST(CommandLine, WholeNumbersAreDecimal) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const std::string state = " --state " + host.state();
  EXPECT_EQ(run("tidemesh chair places 010" + state).exit_code, 0);
  EXPECT_EQ(nlohmann::json::parse(run("tidemesh chair show --json" + state).out)["places"], 10);
  for (const char* words : {"chair places 0x10", "chair places ''", "chair admit --all --days 0x10",
                            "watch Nobody --video 0x1400 --ivf", "publish --ivf --kbps 0x100",
                            "record a.txt --height 0x168", "host --guests 1.5", "host --page-port 0x2000"})
    expect_one_line(fmt::format("tidemesh {}{}", words, state), "whole number");
}

TEST(CommandLine, MetricsPassPromtool) {
  if (run("command -v promtool").exit_code != 0)
    GTEST_SKIP() << "promtool is not on the path; ./dev test fetches it";
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const RunningNode guest{"tidemesh join " + host.invitation() + kLocal, folder / "guest"};
  Client viewer = guest.connect();
  viewer.send(Watch{.all_others = true});
  Camera camera{host};
  ASSERT_TRUE(camera.is_seen_by(viewer));

  const std::string metrics = "tidemesh status --prometheus --state " + guest.state();
  EXPECT_THAT(run(metrics).out, HasSubstr("\ntidemesh_members 2\n"));
  const Outcome check = run(metrics + " | promtool check metrics");
  EXPECT_EQ(check.exit_code, 0) << check.err;
  EXPECT_EQ(run("tidemesh status --json --state " + guest.state() + " | jq .members").out, "2\n");
}

TEST(CommandLine, AChairIsToldOfOrdersThatHaveCrossed) {
  meeting::View view;
  view.people.emplace_back();
  const auto described = [&] { return describe_meeting(nlohmann::json::parse(view_to_json(view))); };
  EXPECT_THAT(described(), Not(HasSubstr("two chairs")));
  view.unsure_orders = {"the door"};
  EXPECT_THAT(described(), HasSubstr("two chairs' orders on the door have crossed"));
  view.lost_removals = {"Mal, says Di"};
  EXPECT_THAT(described(), HasSubstr("a dismissed chair had removed Mal"));
}

TEST(CommandLine, StatusWarnsOfMorePeopleThanANodeCanList) {
  EXPECT_THAT(describe_status({.joined = true, .members = 7936}, {}), Not(HasSubstr("fall short")));
  EXPECT_THAT(describe_status({.joined = true, .members = 7937}, {}), HasSubstr("may fall short"));
}

TEST(CommandLine, AMembersNameCannotSendCommandsToTheTerminal) {
  const std::string text = describe_status({.streams = {{.source = {}}}}, {{.name = "\x1b[2J\xc2\x9bZoë"}});
  EXPECT_THAT(text, HasSubstr("?[2J?Zoë"));
}

}  // namespace
}  // namespace tidemesh
