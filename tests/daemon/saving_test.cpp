#include <nlohmann/json.hpp>
#include <thread>

#include "daemon/namespaces.h"
#include "daemon/store/state_folder.h"
#include "meeting/saved.h"

// What is confirmed is safe, and what could not be saved is reported and tried again.
namespace tidemesh {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

Outcome tell(const RunningNode& node, const std::string& words) {
  return run(fmt::format("tidemesh {} --state {}", words, node.state()));
}

Json state_of(const RunningNode& node) {
  return Json::parse(node.connect().ask<api::MeetingState>(api::FollowMeeting{}, kPatience).value().json);
}

bool has_met(const RunningNode& node, size_t members) {
  return node.comes_to_know(members) && eventually([&] { return state_of(node)["standing"] == "admitted"; });
}

int stop(RunningNode& node, int signal) {
  node.signal(signal);
  return node.wait();
}

void expect_complaint(const Outcome& outcome, const char* words) {
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr(words));
  EXPECT_EQ(std::ranges::count(outcome.err, '\n'), 1) << outcome.err;
}

// Signed with made-up keys, as a flood is.
Bytes records_of_messages(const Invitation& meeting, size_t count, const std::string& text) {
  const Key key = meeting::Log{meeting.secret}.key();
  Bytes records;
  for (size_t number = 0; number < count; ++number) {
    const Identity author{derive_key({}, std::to_string(number / 1000))};
    meeting::append_record(records, key,
                           meeting::Entry::sign(author, key, number + 1, meeting::Chat{1, "", text}));
  }
  return records;
}

// As 0.2.0 has it.
void write_old_file(const StateFolder& folder, const Invitation& meeting, const char* suffix,
                    const Bytes& contents) {
  write_file(StateFolder::history_path(folder.path(), meeting).replace_extension(suffix),
             std::string(contents.begin(), contents.end()));
}

std::string on_slow_disk(const std::string& setting, const std::string& command) {
  return fmt::format("env {} LD_PRELOAD={} ASAN_OPTIONS=verify_asan_link_order=0 {}", setting,
                     TIDEMESH_SLOW_DISK, command);
}

TEST(SlowDisk, ANewLinkIsNotConfirmedBeforeItsKeyIsSaved) {
  const ScratchFolder folder;
  const std::string stuck = folder / "stuck";
  const RunningNode host{on_slow_disk("STUCK_WHILE=" + stuck + " SYNC_MS=100", kHost + kLocal),
                         folder / "host"};
  const RunningNode member{"tidemesh join " + host.invitation() + kLocal, folder / "member"};
  write_file(stuck, "");
  ASSERT_TRUE(has_met(host, 2));
  Client chair = host.connect();
  chair.send(api::Act{R"({"do":"say","text":"this write is under way"})"});
  chair.send(api::Act{R"({"do":"new_link","now":true})"});
  ASSERT_TRUE(chair.ask<api::ClockReading>(api::GetClock{}, kPatience));
  std::this_thread::sleep_for(4s);  // the doors are refreshed meanwhile
  std::filesystem::remove(stuck);
  std::string link;
  ASSERT_TRUE(eventually([&] {
    const std::optional<api::Notice> notice = chair.wait(10ms).value();
    if (const auto* done = notice ? std::get_if<api::Done>(&*notice) : nullptr)
      link = Json::parse(done->json).value("link", "");
    return !link.empty();
  }));
  host.signal(SIGKILL);
  EXPECT_EQ(StateFolder::known_meetings(host.state()).front().invitation.ticket,
            Invitation::parse(link).value().ticket);
}

TEST(SlowDisk, ANodeThatWaitsForItAsItLeavesStillAnswersAndCanBeStopped) {
  const ScratchFolder folder;
  RunningNode host{on_slow_disk("STUCK_WHILE=" + folder / "stuck", kHost + kLocal), folder / "host"};
  ASSERT_TRUE(host.connect().ask_while_alive<api::Done>(api::Act{R"({"do":"say","text":"hello"})"}));
  write_file(folder / "stuck", "");
  host.signal(SIGINT);
  ASSERT_TRUE(eventually([&] { return host.err().find("waiting for the disk") != std::string::npos; }));
  EXPECT_TRUE(host.connect().ask<api::ClockReading>(api::GetClock{}, kPatience));
  EXPECT_EQ(stop(host, SIGINT), 1);
  EXPECT_THAT(host.err(), HasSubstr("may be lost"));
}

TEST(DamagedFiles, AreToldOfAndDoNotKeepAMemberOut) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  RunningNode member{"tidemesh join " + host.invitation() + kLocal, folder / "member"};
  ASSERT_TRUE(has_met(member, 2));
  ASSERT_TRUE(
      eventually([&] { return run("test -s " + member.state() + "/store/*.history").exit_code == 0; }));
  stop(member, SIGINT);
  ASSERT_EQ(run("cd " + member.state() + "/store; truncate -s -1 *.history").exit_code, 0);
  expect_complaint(tell(member, "chat --saved"), "only a part of the chat");
  ASSERT_EQ(
      run("cd " + member.state() + "/store; echo x >meeting; yes | head -c 900 | tee *.history >$(ls *.log)")
          .exit_code,
      0);
  expect_complaint(tell(member, "chat --saved"), "only a part of the chat");
  const RunningNode back{"tidemesh join" + kLocal, member.state()};
  EXPECT_TRUE(has_met(back, 2));
  EXPECT_THAT(back.err(), HasSubstr("900 of the 900 bytes"));
}

TEST(DamagedFiles, ASectorThatCannotBeReadCostsOnlyWhatWasInIt) {
  const ScratchFolder folder;
  RunningNode host{kHost + kLocal, folder / "host"};
  const auto say = [&](const std::string& text) {
    return host.connect().ask_while_alive<api::Done>(api::Act{Json{{"do", "say"}, {"text", text}}.dump()});
  };
  for (int count = 0; count < 12; ++count) ASSERT_TRUE(say(std::string(900, 'x')));
  ASSERT_TRUE(say("beyond"));
  for (int count = 1; count <= 70; ++count)
    ASSERT_TRUE(
        host.connect().ask_while_alive<api::Done>(api::Act{Json{{"do", "places"}, {"count", count}}.dump()}));
  ASSERT_EQ(tell(host, "chair door locked").exit_code, 0);
  stop(host, SIGINT);

  const Outcome saved = run(on_slow_disk("BAD_SECTOR_IN=$(ls " + host.state() + "/store/*.history)",
                                         "tidemesh chat --saved --state " + host.state()));
  EXPECT_THAT(saved.out, HasSubstr("beyond"));
  EXPECT_EQ(saved.exit_code, 1);
  const std::string fault = "BAD_SECTOR_IN=$(ls " + host.state() + "/store/*.log)";
  RunningNode back{on_slow_disk(fault, kHost + kLocal), host.state()};
  ASSERT_TRUE(has_met(back, 1));
  EXPECT_EQ(state_of(back)["door"], "locked");
  ASSERT_EQ(tell(back, "chair title Later").exit_code, 0);
  stop(back, SIGINT);
  const RunningNode again{on_slow_disk(fault, kHost + kLocal), host.state()};
  EXPECT_EQ(state_of(again)["title"], "Later");
}

TEST(DamagedFiles, AKeyThatIsImportedIsWrittenThoughTheNodeStillHasItInMemory) {
  for (const char* damage : {"rm *.key", "echo x >$(ls *.key)"}) {
    const ScratchFolder folder;
    RunningNode host{kHost + kLocal, folder / "host"};
    write_file(folder / "backup", tell(host, "chair export-key").out);
    ASSERT_EQ(run("cd " + host.state() + "/store; " + damage).exit_code, 0);
    ASSERT_EQ(tell(host, "chair import-key <" + folder / "backup").exit_code, 0);
    stop(host, SIGKILL);
    const RunningNode back{"tidemesh join" + kLocal, host.state()};
    EXPECT_EQ(state_of(back)["organiser"], true) << damage;
  }
}

TEST(DamagedFiles, AnImportThatIsRefusedLeavesTheKeysFileAlone) {
  const ScratchFolder folder;
  RunningNode host{kHost + kLocal, folder / "host"};
  ASSERT_EQ(stop(host, SIGINT), 0);
  const std::string in_state = "cd " + host.state() + "/store; ";
  ASSERT_EQ(run(in_state + "mkdir ../safe; mv *.key ../safe").exit_code, 0);
  RunningNode back{"tidemesh join" + kLocal, host.state()};
  ASSERT_EQ(run(in_state + "cp ../safe/*.key .").exit_code, 0);
  EXPECT_EQ(tell(back, "chair import-key </dev/null").exit_code, 1);
  ASSERT_EQ(stop(back, SIGINT), 0);
  EXPECT_EQ(run(in_state + "cmp *.key ../safe/*.key").exit_code, 0);
}

TEST(DamagedFiles, ALogThatIsTakenFromARunningNodeIsWrittenAgainBeforeAnOrderIsDone) {
  for (const char* damage : {"rm *.log", "truncate -s 0 *.log"}) {
    const ScratchFolder folder;
    RunningNode host{kHost + kLocal, folder / "host"};
    ASSERT_EQ(tell(host, "chair title First").exit_code, 0);
    ASSERT_EQ(run("cd " + host.state() + "/store; " + damage).exit_code, 0);
    ASSERT_EQ(tell(host, "chair places 7").exit_code, 0);
    stop(host, SIGKILL);
    EXPECT_THAT(host.err(), HasSubstr("removed or cut short"));
    const RunningNode back{"tidemesh join" + kLocal, host.state()};
    EXPECT_EQ(state_of(back)["places"], 7) << damage;
    EXPECT_EQ(state_of(back)["title"], "First") << damage;
  }
}

TEST(DamagedFiles, AndAlsoAsTheNodeLeaves) {
  const ScratchFolder folder;
  RunningNode host{kHost + kLocal, folder / "host"};
  ASSERT_EQ(tell(host, "chair places 7").exit_code, 0);
  ASSERT_EQ(run("cd " + host.state() + "/store; rm *.log").exit_code, 0);
  EXPECT_EQ(stop(host, SIGINT), 0);
  const RunningNode back{"tidemesh join" + kLocal, host.state()};
  EXPECT_EQ(state_of(back)["places"], 7);
}

TEST(Saving, ARecordingUnderNohupGoesOnWhenItsTerminalCloses) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const std::string file = folder / "call.mp4";
  Process recorder{fmt::format("nohup tidemesh record {} --state {}", file, host.state())};
  ASSERT_TRUE(eventually([&] { return !read_file(file).empty(); })) << recorder.err();
  recorder.signal(SIGHUP);
  for (int count = 0; count < 3; ++count) {
    const size_t size = read_file(file).size();
    ASSERT_TRUE(eventually([&] { return read_file(file).size() > size; }));
  }
  recorder.signal(SIGINT);
  EXPECT_EQ(recorder.wait(), 0) << recorder.err();
}

TEST(Saving, WhoeverSendsAMessageAsTheNodeDiesIsToldThatItMayHaveBeenSaved) {
  const ScratchFolder folder;
  const std::string stuck = folder / "stuck";
  RunningNode host{on_slow_disk("STUCK_WHILE=" + stuck, kHost + kLocal), folder / "host"};
  write_file(stuck, "");
  Process sender{"tidemesh chat Hello --state " + host.state()};
  ASSERT_TRUE(eventually([&] { return tell(host, "chat").out.find("Hello") != std::string::npos; }));
  stop(host, SIGKILL);
  EXPECT_EQ(sender.wait(), 1);
  EXPECT_THAT(sender.err(), HasSubstr("before you send it again"));
}

TEST(SlowDisk, SubtitlesThatWaitForItHoldUpNoPicture) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  ASSERT_EQ(tell(host, "chair captioner " + host.status().id.to_string()).exit_code, 0);
  Process recorder{on_slow_disk(
      "STUCK_WHILE=" + folder / "stuck" + " STUCK_WRITE_OF=WEBVTT",
      fmt::format("tidemesh record {} --height 360 --state {}", folder / "a.mp4", host.state()))};
  ASSERT_TRUE(eventually([&] { return !recorder.out().empty(); })) << recorder.err();
  write_file(folder / "stuck", "");
  ASSERT_EQ(run("echo Hello | tidemesh caption --state " + host.state()).exit_code, 0);
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(folder / "a.vtt"); }));
  for (int count = 0; count < 3; ++count) {
    const size_t size = read_file(folder / "a.mp4").size();
    ASSERT_TRUE(eventually([&] { return read_file(folder / "a.mp4").size() > size; }));
  }
  std::filesystem::remove(folder / "stuck");
  EXPECT_TRUE(eventually([&] { return read_file(folder / "a.vtt").ends_with("Hello\n"); }));
}

TEST(Saving, ARecorderSaysThatItsNodeWasRemoved) {
  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const RunningNode other{"tidemesh join --name Rec " + host.invitation() + kLocal, folder / "other"};
  ASSERT_TRUE(has_met(other, 2) && has_met(host, 2));
  Process recorder{
      fmt::format("tidemesh record {} --height 360 --state {}", folder / "a.mp4", other.state())};
  ASSERT_TRUE(eventually([&] { return !recorder.out().empty(); })) << recorder.err();
  ASSERT_EQ(tell(host, "chair remove Rec").exit_code, 0);
  EXPECT_TRUE(eventually([&] { return recorder.err().find("out of the meeting") != std::string::npos; }));
}

// To the recorder's node, a member who is paused is one beyond a cut which it shares with another.
class ARecorderInASharedCut : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(has_met(own, 3) && has_met(beyond, 3) && has_met(host, 3));
    recorder.emplace(
        fmt::format("tidemesh record {} --height 360 --state {}", folder / "a.mp4", own.state()));
    ASSERT_TRUE(eventually([&] { return !recorder->out().empty(); })) << recorder->err();
  }
  bool has_warned() { return recorder->err().find("lost touch") != std::string::npos; }

  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const RunningNode own{"tidemesh join " + host.invitation() + kLocal, folder / "own"};
  RunningNode beyond{"tidemesh join " + host.invitation() + kLocal, folder / "beyond"};
  std::optional<Process> recorder;
};

TEST_F(ARecorderInASharedCut, SaysThatItHasLostTouch) {
  beyond.signal(SIGSTOP);
  std::this_thread::sleep_for(10s);  // nobody is suspected sooner
  EXPECT_TRUE(eventually([&] { return has_warned(); })) << recorder->err();
  beyond.signal(SIGCONT);
}

TEST_F(ARecorderInASharedCut, AlsoIfItIsShort) {
  beyond.signal(SIGSTOP);
  std::this_thread::sleep_for(4s);
  beyond.signal(SIGCONT);
  std::this_thread::sleep_for(2s);
  EXPECT_TRUE(has_warned());
}

TEST(Saving, ALoneNodeWithNoChatSaysThatItsHistoryIsDamaged) {
  const ScratchFolder folder;
  {
    RunningNode host{kHost + kLocal, folder / "host"};
    ASSERT_EQ(tell(host, "chair title Daily").exit_code, 0);
    stop(host, SIGINT);
  }
  for (const auto& file : std::filesystem::directory_iterator{folder / "host/store"}) {
    if (file.path().extension() == ".history")
      write_file(file.path(), read_file(file.path()) + std::string(4096, '\0'));
  }
  const RunningNode host{kHost + kLocal, folder / "host"};
  expect_complaint(tell(host, "chat"), "damaged");
}

class SmallDisk : public testing::Test {
 protected:
  void SetUp() override {
    if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
    ASSERT_EQ(run("mkdir /run/disk && mount -t tmpfs -o size=1m,nr_inodes=64 none /run/disk").exit_code, 0);
  }

  // Again and again, until no draft holds room that will come free.
  static void fill() {
    ASSERT_TRUE(eventually([] {
      return run("cat /dev/zero >>/run/disk/filler; ! ls /run/disk/node/store/*.new && ! echo "
                 ">/run/disk/filler2")
                 .exit_code == 0;
    }));
  }
  static void free() { run("rm -f /run/disk/filler*"); }
  static bool key_file_comes_to_hold(const char* pattern) {
    return eventually(
        [&] { return run(fmt::format("grep -E '{}' /run/disk/node/store/*.key", pattern)).exit_code == 0; });
  }
  static bool catches_up(const Process& node) {
    return eventually([&] { return node.err().find("has now been saved") != std::string::npos; });
  }

  ScratchFolder folder;
  const std::string state = "/run/disk/node";
};

TEST_F(SmallDisk, IsNotSaidToHoldEverythingWhileAMessageIsUnsaved) {
  RunningNode host{kHost + kLocal, state};
  ASSERT_EQ(tell(host, "chair title Daily").exit_code, 0);
  fill();
  Client client = host.connect();
  const api::Act say{Json{{"do", "say"}, {"text", std::string(900, 'x')}}.dump()};
  ASSERT_TRUE(eventually([&] { return !client.ask<api::Done>(say, kPatience); }));
  EXPECT_THAT(host.err(), testing::Not(HasSubstr("has now been saved")));
  free();
  EXPECT_TRUE(catches_up(host));
}

TEST_F(SmallDisk, AMeetingFoundedWhileItIsFullIsSavedOnceThereIsRoom) {
  run("cat /dev/zero >/run/disk/filler");
  RunningNode host{kHost + kLocal, state};
  const PeerId id = host.status().id;
  free();
  ASSERT_TRUE(catches_up(host));
  stop(host, SIGKILL);
  const RunningNode again{"tidemesh join" + kLocal, state};
  EXPECT_EQ(again.status().id, id);
  EXPECT_EQ(state_of(again)["organiser"], true);
}

TEST_F(SmallDisk, ACaptionThatItHasNoRoomForIsNotConfirmed) {
  const RunningNode host{kHost + kLocal, state};
  ASSERT_EQ(tell(host, "chair captioner " + host.status().id.to_string()).exit_code, 0);
  ASSERT_EQ(run("echo Hello | tidemesh caption --state " + state).exit_code, 0);
  fill();
  expect_complaint(run("seq -f %0110g 40 | tidemesh caption --state " + state), "saved");
}

TEST_F(SmallDisk, AFolderForWhichThereWasNoRoomIsMadeLater) {
  run("touch /run/disk/filler{1..64}");
  Process host{fmt::format("exec {}{} --state {}", kHost, kLocal, state)};
  ASSERT_TRUE(eventually([&] { return host.err().find("cannot save") != std::string::npos; }));
  free();
  ASSERT_TRUE(catches_up(host));
  EXPECT_FALSE(StateFolder::open(state)) << "it is not locked";
  ASSERT_EQ(StateFolder::known_meetings(state).size(), 1);
  EXPECT_TRUE(StateFolder::known_meetings(state).front().hosted);
}

TEST_F(SmallDisk, LeavingWithSomethingUnsavedFails) {
  run("cat /dev/zero >/run/disk/filler");
  RunningNode host{kHost + kLocal, state};
  expect_complaint(tell(host, "chair title Storm"), "not saved");
  expect_complaint(tell(host, "chat hello"), "nobody has saved it");
  expect_complaint(tell(host, "leave"), "No space left");
  EXPECT_EQ(host.wait(), 1);
}

TEST_F(SmallDisk, CtrlCSaysWhatIsLostAndExitsZero) {
  run("cat /dev/zero >/run/disk/filler");
  RunningNode host{kHost + kLocal, state};
  expect_complaint(tell(host, "chair title Storm"), "not saved");
  host.signal(SIGINT);
  EXPECT_EQ(host.wait(), 0);
  EXPECT_THAT(host.err(), HasSubstr("what is new on this node is lost"));
}

TEST_F(SmallDisk, AKeyThatCouldNotBeSavedOrForgottenIsReportedAndTriedAgain) {
  const RunningNode old{kHost + kLocal, folder / "old"};
  write_file(folder / "key", tell(old, "chair export-key").out);
  RunningNode heir{"tidemesh join " + old.invitation() + kLocal, state};
  ASSERT_TRUE(has_met(heir, 2));
  fill();
  expect_complaint(tell(heir, "chair import-key <" + folder / "key"), "keep your copy");
  free();
  ASSERT_TRUE(key_file_comes_to_hold("^[0-9a-f]{64} "));
  stop(heir, SIGKILL);

  RunningNode again{"tidemesh join" + kLocal, state};
  ASSERT_EQ(tell(again, "chair export-key").exit_code, 0);
  fill();
  expect_complaint(tell(again, "chair forget-key"), "may still be on the disk");
  free();
  ASSERT_TRUE(key_file_comes_to_hold("^forgotten"));
  stop(again, SIGKILL);
  EXPECT_EQ(state_of(RunningNode{"tidemesh join" + kLocal, state})["organiser"], false);
}

TEST_F(SmallDisk, AMemberWithAFullDiskCanStillChat) {
  const RunningNode host{kHost + kLocal, folder / "host"};
  run("cat /dev/zero >/run/disk/filler");
  const RunningNode member{"tidemesh join " + host.invitation() + kLocal, state};
  ASSERT_TRUE(has_met(member, 2));
  EXPECT_THAT(tell(member, "chat hello").out, HasSubstr("delivered"));
}

TEST_F(SmallDisk, OnceOldChatHasNearlyFilledItTheRestIsKeptForOrders) {
  RunningNode host{kHost + kLocal, state};
  ASSERT_EQ(tell(host, "chair title Calm").exit_code, 0);
  ASSERT_EQ(run("truncate -s 40M /run/disk/node/store/*.history").exit_code, 0);
  ASSERT_EQ(tell(host, "chair title Wind").exit_code, 0);
  expect_complaint(tell(host, "chat hello"), "nearly full");
  EXPECT_EQ(tell(host, "chair title Storm").exit_code, 0);
  EXPECT_EQ(run("grep -a Storm /run/disk/node/store/*.log").exit_code, 0);
  EXPECT_EQ(run("grep -a hello /run/disk/node/store/meeting*").exit_code, 1);
  run("mount -o remount,size=200m /run/disk");
  EXPECT_TRUE(eventually([] { return run("grep -aq hello /run/disk/node/store/*.history").exit_code == 0; }));
}

TEST_F(SmallDisk, ALogThatHasNoRoomToStartAgainMovesItsOldChatOnlyOnce) {
  StateFolder own = StateFolder::open(state).value();
  const Invitation link{Seed{1}};
  ASSERT_TRUE(own.save_log(link, records_of_messages(link, 1, "ancient"), false));
  ASSERT_TRUE(own.save_log(link, {}, true));
  for (int tries = 0; tries < 3; ++tries) EXPECT_FALSE(own.save_log(link, Bytes(2 << 20), true));
  EXPECT_EQ(run("grep -ao ancient /run/disk/node/store/*.history").out, "ancient\n");
}

TEST_F(SmallDisk, ALogThatHasNoRoomToStartAgainStillTakesOrders) {
  ASSERT_EQ(run("mount -o remount,size=36m /run/disk").exit_code, 0);
  const Invitation link = Invitation::parse(RunningNode{kHost + kLocal, state}.invitation()).value();
  {
    StateFolder own = StateFolder::open(state).value();
    ASSERT_TRUE(own.save_log(link, Bytes(StateFolder::kLongestLogBytes), false));
    ASSERT_TRUE(own.save_log(link, records_of_messages(link, 2800, std::string(900, 'x')), false));
  }
  const RunningNode host{kHost + kLocal, state};
  for (const char* title : {"Calm", "Wind", "Storm"})
    EXPECT_EQ(tell(host, fmt::format("chair title {}", title)).exit_code, 0);
  EXPECT_EQ(run("grep -a Storm /run/disk/node/store/*.log").exit_code, 0);
}

TEST_F(SmallDisk, ThatIsReadOnlyIsRefusedInPlainWords) {
  std::ignore = RunningNode{kHost + kLocal, state}.invitation();
  ASSERT_EQ(run("mount -o remount,ro /run/disk").exit_code, 0);
  expect_complaint(run(kHost + kLocal + " --state " + state), "Read-only file system");
}

TEST_F(SmallDisk, ALogThatCannotBePutAsideIsNotReplaced) {
  StateFolder own = StateFolder::open(state).value();
  const Invitation link{Seed{1}};
  ASSERT_TRUE(own.save_log(link, records_of_messages(link, 1, "ancient"), false));
  // That leaves one name, which the next log's draft takes.
  run("touch /run/disk/filler{1..64}; rm /run/disk/filler1");
  std::ignore = own.save_log(link, {}, true);
  EXPECT_EQ(run("grep -ra ancient /run/disk/node").exit_code, 0);
}

TEST(Saving, AnOrderAtTheEndOfAVeryLongLogIsLoaded) {
  const ScratchFolder folder;
  StateFolder own = StateFolder::open(folder / "node").value();
  const Invitation link{Seed{1}};
  const Bytes full_log(40 << 20);
  ASSERT_TRUE(own.save_log(link, full_log, false) && own.save_log(link, full_log, false));
  EXPECT_EQ(own.load_log(link).size(), 2 * full_log.size());
}

TEST(Saving, ChatPrintsTheMessagesThatAreOnlyOnTheDiskIfItIsAskedTo) {
  const ScratchFolder folder;
  const Invitation link{Seed{1}};
  {
    StateFolder own = StateFolder::open(folder / "node").value();
    own.save_meeting(link);
    ASSERT_TRUE(own.save_history(link, records_of_messages(link, 1, "latest")));
    write_old_file(own, link, ".log.chat", records_of_messages(link, 1, "archived"));
    for (const char* suffix : {".log.previous", ".log"})
      write_old_file(own, link, suffix, records_of_messages(link, 1, "put aside"));
  }
  const Outcome outcome = run("tidemesh chat --saved --state " + folder / "node");
  EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
  EXPECT_EQ(std::ranges::count(outcome.out, '\n'), 3);
  for (const char* text : {"archived", "put aside", "latest"}) EXPECT_THAT(outcome.out, HasSubstr(text));
}

// Many times what a node keeps in memory.
TEST(Saving, ALatecomerIsGivenAFloodedChatWholeFromAnothersDisk) {
  const ScratchFolder folder;
  // A kill so soon could leave a log with no history, and such a folder vouches for nothing.
  RunningNode first{kHost + kLocal, folder / "host"};
  ASSERT_EQ(stop(first, SIGTERM), 0);
  {
    StateFolder own = StateFolder::open(folder / "host").value();
    const Invitation link = own.load_meeting().value();
    ASSERT_TRUE(own.save_history(link, records_of_messages(link, 500, "honest")));
    ASSERT_TRUE(own.save_history(link, records_of_messages(link, 10'000, "f")));
  }
  const RunningNode host{kHost + kLocal, folder / "host"};
  const RunningNode late{"tidemesh join --name Late " + host.invitation() + kLocal, folder / "late"};
  ASSERT_TRUE(eventually([&] { return tell(host, "chair admit Late").exit_code == 0; }));
  ASSERT_TRUE(eventually([&] { return !tell(late, "chat --saved").out.empty(); }));
  bool is_complete = false;
  for (int tries = 0; tries < 9 && !is_complete; ++tries)
    is_complete = eventually([&] { return state_of(late)["chat_complete"] == true; });
  const Outcome chat =
      run(fmt::format("tidemesh chat --socket {}/api.sock --state {}", late.state(), folder / "other"));
  EXPECT_EQ(chat.exit_code, 0) << chat.err;
  EXPECT_EQ(std::ranges::count(chat.out, '\n'), 10'500);
}

TEST(Saving, AHistoryThatIsTakenFromARunningNodeIsWrittenAgainBeforeAMessageIsDone) {
  const ScratchFolder folder;
  RunningNode host{kHost + kLocal, folder / "host"};
  const auto say = [&](const char* text) {
    return host.connect().ask_while_alive<api::Done>(api::Act{Json{{"do", "say"}, {"text", text}}.dump()});
  };
  ASSERT_TRUE(say("first"));
  ASSERT_EQ(run("rm " + host.state() + "/store/*.history").exit_code, 0);
  ASSERT_TRUE(say("second"));
  stop(host, SIGKILL);
  EXPECT_THAT(tell(host, "chat --saved").out, testing::AllOf(HasSubstr("first"), HasSubstr("second")));
}

// A folder of 0.2.0, in which one member has said and visited more than that version held of anybody's.
class LongMeeting : public testing::Test {
 protected:
  static constexpr size_t kEach = 1100;

  void SetUp() override {
    RunningNode first{kHost + kLocal, folder / "node"};
    ASSERT_EQ(stop(first, SIGTERM), 0);
    StateFolder own = StateFolder::open(folder / "node").value();
    const Invitation link = own.load_meeting().value();
    const Key key = meeting::Log{link.secret}.key();
    const Identity member{Seed{1}};
    std::array<Bytes, 3> files;
    for (uint32_t number = 1; number <= kEach; ++number) {
      for (const meeting::Body& body :
           {meeting::Body{meeting::Chat{1, "", fmt::format("report {}.", number)}},
            meeting::Body{meeting::Visit{RunTag{number}, "Bo, \"B\"", number * 10'000}},
            meeting::Body{meeting::Departure{member.id(), RunTag{number}, number * 10'000 + 5000}}}) {
        meeting::append_record(files[number * 3 / (kEach + 1)], key,
                               meeting::Entry::sign(member, key, number * 100 + body.index(), body));
      }
    }
    const auto as_text = [](size_t number) {
      const std::string text = std::to_string(number);
      return Bytes(text.begin(), text.end());
    };
    write_old_file(own, link, ".log.chat", files[0]);
    write_old_file(own, link, ".archived", as_text(files[0].size()));
    write_old_file(own, link, ".log.previous", files[1]);
    write_old_file(own, link, ".aside", as_text(files[1].size()));
    ASSERT_TRUE(own.save_log(link, files[2], false));
    ASSERT_EQ(run("rm " + own.path().string() + "/store/*.history*").exit_code, 0);
  }

  // It is alone, so the other member may have more.
  void expect_all_printed() {
    const RunningNode node{kHost + kLocal, folder / "node"};
    const Outcome chat = tell(node, "chat"), attendance = tell(node, "attendance");
    for (const Outcome& outcome : {chat, attendance}) {
      EXPECT_EQ(outcome.exit_code, 3) << outcome.err;
      EXPECT_THAT(outcome.err, testing::ContainsRegex(
                                   "may have more: no other member is here; [^;]* must (come|meet)\n$"));
    }
    EXPECT_EQ(std::ranges::count(chat.out, '\n'), kEach);
    size_t place = 0;
    for (size_t number = 1; number <= kEach; ++number)
      place = chat.out.find(fmt::format("report {}.", number), place);
    EXPECT_NE(place, std::string::npos);
    EXPECT_EQ(run(fmt::format("tidemesh attendance --state {} | grep -c '^\"Bo, .*Z,1970.*Z,last heard,yes$'",
                              node.state()))
                  .out,
              fmt::format("{}\n", kEach));
    EXPECT_THAT(attendance.out, HasSubstr(",no,1970-01-01T00:00:10Z,1970-01-01T00:00:15Z,last heard,yes\n"));
  }

  void expect_told_of_a_gap(const std::string& why) {
    const RunningNode node{kHost + kLocal, folder / "node"};
    for (const Outcome& outcome : {tell(node, "chat"), tell(node, "attendance")}) {
      EXPECT_EQ(outcome.exit_code, 1);
      EXPECT_THAT(outcome.err, HasSubstr(why));
      EXPECT_GT(std::ranges::count(outcome.out, '\n'), 700);
    }
    expect_complaint(tell(node, "chat --saved"), why.c_str());
  }

  void change(const std::string& suffix, const std::function<void(std::string&)>& how) {
    for (const auto& file : std::filesystem::directory_iterator{folder / "node/store"}) {
      if (!file.path().string().ends_with(suffix)) continue;
      std::string bytes = read_file(file.path());
      how(bytes);
      return write_file(file.path(), bytes);
    }
    ADD_FAILURE() << "there is no " << suffix;
  }
  void begin_afresh() {
    StateFolder own = StateFolder::open(folder / "node").value();
    const Invitation link = own.load_meeting().value();
    ASSERT_TRUE(own.save_log(link, own.load_log(link), true));
  }
  static void zero_a_block(std::string& bytes) { bytes.replace(4096, 4096, 4096, '\0'); }

  const ScratchFolder folder;
};

TEST_F(LongMeeting, OpensWholeOnADiskWithNoRoomToCopyIt) {
  if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
  ASSERT_EQ(run("mkdir /run/disk && mount -t tmpfs -o size=4m none /run/disk && cp -a " + folder / "node" +
                " /run/disk && ! cat /dev/zero >/run/disk/filler")
                .exit_code,
            0);
  RunningNode node{kHost + kLocal, "/run/disk/node"};
  EXPECT_EQ(std::ranges::count(tell(node, "chat").out, '\n'), kEach);
  run("rm /run/disk/filler");
  ASSERT_TRUE(eventually([&] { return node.err().find("has now been saved") != std::string::npos; }));
  EXPECT_EQ(run("grep -ao 'report [0-9]*' /run/disk/node/store/*.history | wc -l").out,
            fmt::format("{}\n", kEach));
}

TEST_F(LongMeeting, EndsInAnErrorIfABlockOfItsLogIsDamaged) {
  change(".log", zero_a_block);
  expect_told_of_a_gap("damaged");
}

TEST_F(LongMeeting, AlsoIfItIsOneBitOfTheArchive) {
  change(".log.chat", [](std::string& bytes) { bytes[1] ^= 1; });  // makes its first record seem longer
  expect_told_of_a_gap("damaged");
}

TEST_F(LongMeeting, AlsoOnceTheDamagedLogHasBeenReplaced) {
  change(".log.previous", zero_a_block);
  begin_afresh();
  expect_told_of_a_gap("damaged");
}

TEST_F(LongMeeting, AlsoIfTheArchiveIsMovedAwayUntilItIsPutBack) {
  std::string moved;
  change(".log.chat", [&](std::string& bytes) { moved.swap(bytes); });
  begin_afresh();
  expect_told_of_a_gap("moved");
  change(".log.chat", [&](std::string& bytes) { bytes.insert(0, moved); });
  expect_all_printed();
}

TEST_F(LongMeeting, AlsoIfThePreviousLogIsGone) {
  std::string moved;
  change(".log.previous", [&](std::string& bytes) { moved.swap(bytes); });
  expect_told_of_a_gap("moved");
  change(".log.previous", [&](std::string& bytes) { bytes = moved; });
  expect_all_printed();
}

TEST_F(LongMeeting, AlsoOnceThatWouldHaveBeenReplaced) {
  change(".log.previous", [](std::string& bytes) { bytes.clear(); });
  begin_afresh();
  expect_told_of_a_gap("damaged");
}

TEST_F(LongMeeting, AlsoIfItsHistoryWasTakenWhileItRan) {
  RunningNode node{kHost + kLocal, folder / "node"};
  ASSERT_EQ(run("rm " + node.state() + "/store/*.history").exit_code, 0);
  ASSERT_EQ(stop(node, SIGINT), 0);
  const RunningNode again{kHost + kLocal, folder / "node"};
  expect_complaint(tell(again, "chat"), "damaged");
}

TEST_F(LongMeeting, IsPrintedWholeThoughCrashesHaveTornWrites) {
  expect_all_printed();
  for (const size_t written : {1, 2, 40}) {
    change(".history", [&](std::string& bytes) { bytes += bytes.substr(0, written); });
    expect_all_printed();
  }
}

TEST_F(LongMeeting, IsPrintedWholeWhereverItsMoveWasCutOff) {
  for (const size_t moved : {0, 1, 100'000, 200'001}) {
    expect_all_printed();
    change(".history", [&](std::string& bytes) { bytes.resize(moved); });
    ASSERT_EQ(
        run("rm " + StateFolder::open(folder / "node")->path().string() + "/store/*.history-*").exit_code, 0);
  }
  expect_all_printed();
}

TEST(Saving, ChatPrintsAllOfALongHistoryThoughTheNodeStalls) {
  const ScratchFolder folder;
  RunningNode first{kHost + kLocal, folder / "node"};
  ASSERT_EQ(stop(first, SIGTERM), 0);
  {
    StateFolder own = StateFolder::open(folder / "node").value();
    const Invitation link = own.load_meeting().value();
    ASSERT_TRUE(own.save_history(link, records_of_messages(link, 5000, "old")));
  }
  RunningNode node{kHost + kLocal, folder / "node"};
  ASSERT_TRUE(eventually([&] { return state_of(node)["chat_complete"] == true; }));
  Process chat{fmt::format("tidemesh chat --state {} | wc -l", node.state())};
  // However slow the machine is, these only make the stall miss the history, which takes a second.
  run("sleep 0.4");
  node.signal(SIGSTOP);
  run("sleep 0.7");
  node.signal(SIGCONT);
  chat.wait();
  EXPECT_EQ(chat.out(), "5000\n") << chat.err();
}

TEST(Saving, ANodeThatIsAloneSaysSoOfItsOrdersAndItsRecord) {
  const ScratchFolder folder;
  const RunningNode node{kHost + kLocal, folder / "node"};
  for (const char* words : {"chair door locked", "chair new-link", "chat", "attendance"}) {
    const Outcome outcome = tell(node, words);
    EXPECT_EQ(outcome.exit_code, 0);
    EXPECT_THAT(outcome.err, HasSubstr("No other member is here")) << words;
  }
}

TEST(Saving, AnActionIsOnTheDiskWhenItIsDone) {
  const ScratchFolder folder;
  const RunningNode node{kHost + kLocal, folder / "node"};
  Client client = node.connect();
  const auto is_saved = [&](const std::string& text) {
    return std::any_of(
        std::filesystem::directory_iterator{node.state() + "/store"}, std::filesystem::directory_iterator{},
        [&](const auto& file) {
          return (file.path().extension() == ".log" || file.path().extension() == ".history") &&
                 read_file(file).find(text) != std::string::npos;
        });
  };
  for (int i = 0; i < 10; ++i) {
    for (const char* verb : {"title", "say"}) {
      const std::string text = fmt::format("{} number {}", verb, i);
      ASSERT_TRUE(client.ask<api::Done>(api::Act{Json{{"do", verb}, {"text", text}}.dump()}, kPatience));
      EXPECT_TRUE(is_saved(text)) << text;
    }
  }
}

TEST(Saving, AnswersKeepTheirOrderAndAStateFollowsAnOrdersAnswer) {
  const ScratchFolder folder;
  const RunningNode node{kHost + kLocal, folder / "node"};
  Client client = node.connect();
  client.send(api::FollowMeeting{});
  for (const char* json : {R"({"do":"door","door":"locked"})", R"({"do":"sing"})", R"({"do":"export_key"})"})
    client.send(api::Act{json});
  std::vector<std::string> answers;
  for (bool followed = false; !followed || answers.size() < 3;) {
    const api::Notice notice = client.wait(kPatience).value().value();
    if (const auto* done = std::get_if<api::Done>(&notice)) answers.push_back(done->json);
    if (std::holds_alternative<api::Refused>(notice)) answers.push_back("refused");
    followed |= !answers.empty() && std::holds_alternative<api::MeetingState>(notice);
  }
  EXPECT_THAT(answers, testing::ElementsAre(R"({"copies":0})", "refused", HasSubstr("key")));
}

TEST(Saving, ChairAndLeaveSayWhenNoOtherMemberHasTheOrder) {
  const ScratchFolder folder;
  RunningNode chair{kHost + kLocal, folder / "chair"};
  const RunningNode member{"tidemesh join " + chair.invitation() + kLocal, folder / "member"};
  ASSERT_TRUE(has_met(chair, 2) && has_met(member, 2));
  EXPECT_EQ(tell(chair, "chair title Storm").exit_code, 0);
  EXPECT_EQ(state_of(member)["title"], "Storm");

  // Side by side, since the member is given up for gone in under half a minute.
  member.signal(SIGSTOP);
  Process order{"exec tidemesh chair title Flood --state " + chair.state()};
  ASSERT_TRUE(eventually([&] { return state_of(chair)["title"] == "Flood"; }));
  expect_complaint(tell(chair, "leave"), "no other member has confirmed");
  // The order is saved and will take effect, so its command must not look as if it had been refused.
  EXPECT_EQ(order.wait(), 0);
  EXPECT_THAT(order.err(), HasSubstr("Saved here, but"));
  EXPECT_EQ(std::ranges::count(order.err(), '\n'), 1) << order.err();
  EXPECT_EQ(chair.wait(), 1);
}

}  // namespace
}  // namespace tidemesh
