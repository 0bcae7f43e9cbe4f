#include "daemon/store/state_folder.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <thread>

#include "daemon/namespaces.h"
#include "daemon/process.h"
#include "daemon/store/state_files.h"
#include "meeting/saved.h"
#include "platform/clock.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

Invitation meeting_with(uint16_t doors) {
  Invitation meeting{.secret = {7}};
  for (uint16_t i = 0; i < doors; ++i) meeting.doors.push_back(Address::v4(0x7f000001, 1000 + i));
  return meeting;
}

TEST(StateFolder, IsPrivateToItsUser) {
  const ScratchFolder scratch;
  RunningNode node{kHost + kLocal, scratch / "a/b"};
  node.signal(SIGKILL);  // a running node renames files while they are listed
  node.wait();
  for (const std::string& folder : {node.state(), node.state() + "/store"})
    EXPECT_EQ(fs::status(folder).permissions(), fs::perms{0700});
  for (const fs::directory_entry& file : fs::directory_iterator{node.state() + "/store"}) {
    EXPECT_EQ(file.status().permissions(), fs::perms{0600}) << file.path();
  }
}

TEST(StateFolder, ANodeStoresWhatItsProbesOweItsCap) {
  const ScratchFolder scratch;
  const Instant began = api_now();
  const RunningNode host{kHost + kLocal, scratch / "host"};
  RunningNode member{"tidemesh join " + host.invitation() +
                         " --listen 127.0.0.1:0 --no-port-mapping --no-page --cap-kbps 150",
                     scratch / "member"};
  ASSERT_TRUE(eventually([&] { return fs::exists(member.state() + "/store/cap-debt"); }));
  member.signal(SIGKILL);
  member.wait();
  const CapDebt debt = StateFolder::open(member.state())->load_cap_debt();
  EXPECT_GT(debt.until, began);
  EXPECT_LT(debt.until, api_now() + CapDebt::kLongest);
  EXPECT_GT(debt.length, 20ms);
}

TEST(StateFolder, ANodeWaitsOutTheCapDebtOfTheRunBefore) {
  const ScratchFolder scratch;
  const CapDebt debt{api_now() + 1900ms, 1900ms};
  StateFolder::open(scratch / "host")->save_cap_debt(debt);
  const RunningNode host{kHost + kLocal, scratch / "host"};
  EXPECT_GE(api_now(), debt.until);
}

TEST(StateFolder, RemembersANatUntilThereIsNone) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  const std::optional<Address> nat = Address::parse("198.51.100.7:7400");
  EXPECT_FALSE(StateFolder::open(path)->load_nat());
  StateFolder::open(path)->save_nat(nat);
  EXPECT_EQ(StateFolder::open(path)->load_nat(), nat);
  StateFolder::open(path)->save_nat(std::nullopt);
  EXPECT_FALSE(StateFolder::open(path)->load_nat());
}

TEST(StateFolder, SurvivesKillsInMidWrite) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  const Seed identity = StateFolder::open(path)->identity();
  StateFolder::open(path)->save_meeting(meeting_with(1));
  for (int round = 0; round < 50; ++round) {
    int writing[2];
    ASSERT_EQ(pipe(writing), 0);
    const pid_t writer = fork();
    if (writer == 0) {
      StateFolder folder = StateFolder::open(path).value();
      close(writing[1]);
      for (uint16_t i = 0; i < 60'000; ++i) folder.save_meeting(meeting_with(1 + i % 24));
      _exit(0);
    }
    close(writing[1]);
    char nothing;
    ASSERT_EQ(read(Fd{writing[0]}.get(), &nothing, 1), 0);
    std::this_thread::sleep_for(round * 40us);
    kill(writer, SIGKILL);
    waitpid(writer, nullptr, 0);

    StateFolder folder = StateFolder::open(path).value();
    EXPECT_EQ(folder.identity(), identity);
    EXPECT_TRUE(folder.load_meeting());
  }
}

TEST(StateFolder, KeepsTheMeetingThatANewOneReplaces) {
  const ScratchFolder scratch;
  StateFolder folder = StateFolder::open(scratch / "state").value();
  folder.save_meeting(meeting_with(2));
  folder.save_meeting({.secret = {8}});
  folder.save_meeting({.secret = {8}});
  EXPECT_EQ(Invitation::parse(read_file(scratch / "state/store/meeting.previous"))->to_string(),
            meeting_with(2).to_string());
}

TEST(StateFolder, MarksAMeetingThatAnOlderBuildHadStoredOnceItGoesBackToIt) {
  const ScratchFolder scratch;
  StateFolder folder = StateFolder::open(scratch / "state").value();
  const std::string link = meeting_with(2).to_string();
  const std::array files{scratch / "state/store/meeting",
                         scratch / ("state/store/" + stem_of(meeting_with(2)) + ".link")};
  for (const std::string& file : files) write_file(file, link + "\n");
  folder.save_meeting(folder.load_meeting().value());
  for (const std::string& file : files) EXPECT_EQ(read_file(file), link + "\f\n");
  EXPECT_EQ(folder.load_meeting()->to_string(), link);
}

// Or that build would pass over the marked one, and go back to another.
TEST(StateFolder, MarksAllItsOtherMeetingsTooAndKeepsTheirOrder) {
  const ScratchFolder scratch;
  StateFolder folder = StateFolder::open(scratch / "state").value();
  std::map<std::string, Invitation> links;
  for (const uint8_t days_ago : {2, 3, 1, 4}) {
    const Invitation link{.secret = {days_ago}, .doors = meeting_with(1).doors};
    const std::string file = scratch / ("state/store/" + stem_of(link) + ".link");
    write_file(file, link.to_string() + "\n");
    fs::last_write_time(file, fs::file_time_type::clock::now() - days_ago * 24h);
    if (days_ago == 1) write_file(scratch / "state/store/meeting", link.to_string() + "\n");
    links[file] = link;
  }
  const std::vector<StateFolder::KnownMeeting> before = StateFolder::known_meetings(scratch / "state");
  folder.save_meeting(folder.load_meeting().value());
  for (const auto& [file, link] : links) EXPECT_EQ(read_file(file), link.to_string() + "\f\n");
  const std::vector<StateFolder::KnownMeeting> after = StateFolder::known_meetings(scratch / "state");
  ASSERT_EQ(after.size(), 4);
  for (size_t place = 1; place < after.size(); ++place) {
    EXPECT_EQ(after[place].invitation.secret[0], place + 1);
    EXPECT_TRUE(after[place].used == before[place].used);
  }
}

TEST(StateFolder, KeepsEveryMessageOfAnOldLogOnceHoweverOftenTheLogStartsAgain) {
  const ScratchFolder scratch;
  StateFolder folder = StateFolder::open(scratch / "state").value();
  const Invitation link = meeting_with(1);
  const Key key = meeting::Log{link.secret}.key();
  Bytes record;
  meeting::append_record(record, key,
                         meeting::Entry::sign(Identity{Seed{1}}, key, 1, meeting::Chat{0, "", "the first"}));
  for (int times = 0; times < 2; ++times) ASSERT_TRUE(folder.save_log(link, record, false));
  for (int times = 0; times < 4; ++times) ASSERT_TRUE(folder.save_log(link, {}, true));
  EXPECT_EQ(read_file(StateFolder::history_path(scratch / "state", link)),
            std::string(record.begin(), record.end()));
}

TEST(StateFolder, KeepsAnOldLogsMessagesThroughAMomentWhenNoFileCanBeOpened) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers open a pipe to check a pointer, and report a fault if they cannot";
#endif
  const ScratchFolder scratch;
  StateFolder folder = StateFolder::open(scratch / "state").value();
  const Invitation link = meeting_with(1);
  const Key key = meeting::Log{link.secret}.key();
  Bytes record;
  meeting::append_record(record, key,
                         meeting::Entry::sign(Identity{Seed{1}}, key, 1, meeting::Chat{0, "", "only here"}));
  ASSERT_TRUE(folder.save_log(link, record, false));

  rlimit usual;
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const bool saved = folder.save_log(link, {}, true).has_value();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_FALSE(saved);

  ASSERT_TRUE(folder.save_log(link, {}, true));
  EXPECT_THAT(read_file(StateFolder::history_path(scratch / "state", link)), HasSubstr("only here"));
}

TEST(StateFolder, KeepsTheIdentityAndTheKeyThatItCannotReadForAWhile) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  const Invitation link = meeting_with(1);
  const Seed own = StateFolder::open(path)->identity();
  StateFolder::open(path)->save_organiser_key(link, Seed{9});
  // A link to itself can be renamed, but not read, even by root.
  std::vector<fs::path> files{fs::directory_iterator{path + "/store"}, {}};
  for (const fs::path& file : files) {
    fs::rename(file, scratch / file.filename().string());
    fs::create_symlink(file, file);
  }
  const Seed spare = StateFolder::open(path)->identity();
  EXPECT_EQ(StateFolder::open(path)->identity(), spare);
  EXPECT_FALSE(StateFolder::open(path)->load_organiser_key(link));

  for (const fs::path& file : files) {
    ASSERT_TRUE(fs::is_symlink(file)) << file;
    fs::rename(scratch / file.filename().string(), file);
  }
  EXPECT_EQ(StateFolder::open(path)->identity(), own);
  EXPECT_EQ(StateFolder::open(path)->load_organiser_key(link), Seed{9});
}

TEST(StateFolder, KeepsALinkThatItCannotReadForAWhileAndFoundsNoOtherMeeting) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  Invitation link = meeting_with(1);
  link.ticket = Seed{7};
  StateFolder::open(path)->save_meeting(link);
  fs::remove(path + "/store/meeting");
  const fs::path file = fs::directory_iterator { path + "/store" } -> path();
  fs::rename(file, scratch / "away");
  fs::create_symlink(file, file);
  EXPECT_THAT(run("timeout 30 " + kHost + kLocal + " --state " + path).err, HasSubstr("cannot read"));

  link.ticket = Seed{6};
  StateFolder::open(path)->save_meeting(link);
  ASSERT_TRUE(fs::is_symlink(file));
  fs::rename(scratch / "away", file);
  EXPECT_THAT(StateFolder::open(path)->load_tickets(link), testing::Contains(Seed{7}));
}

TEST(StateFolder, SoItDoesTheEarlierLinks) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  const auto save = [&](uint8_t ticket) {
    Invitation link = meeting_with(1);
    link.ticket = Seed{ticket};
    StateFolder::open(path)->save_meeting(link);
  };
  save(7);
  save(6);
  fs::path file;
  for (const fs::directory_entry& each : fs::directory_iterator{path + "/store"}) {
    if (each.path().extension() == ".tickets") file = each;
  }
  fs::rename(file, scratch / "away");
  fs::create_symlink(file, file);
  save(5);
  ASSERT_TRUE(fs::is_symlink(file));
  fs::rename(scratch / "away", file);
  EXPECT_THAT(StateFolder::open(path)->load_tickets(meeting_with(1)),
              testing::IsSupersetOf({Seed{7}, Seed{6}}));
}

TEST(StateFolder, IsNotOneThatAllUsersShare) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  fs::create_directory(path);
  fs::permissions(path, fs::perms{01777});
  EXPECT_FALSE(StateFolder::open(path));
}

TEST(StateFolder, FoundsNoOtherMeetingBecauseTheLinkOfAHostedOneIsDamaged) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  StateFolder::open(path)->save_meeting(meeting_with(1));
  StateFolder::open(path)->save_organiser_key(meeting_with(1), Seed{9});
  ASSERT_EQ(run("cd " + path + "/store; echo x >$(ls *.link)").exit_code, 0);
  EXPECT_TRUE(StateFolder::open(path)->check_links_readable()) << "the latest meeting has a second copy";
  StateFolder::open(path)->save_meeting({.secret = {8}, .doors = meeting_with(1).doors});
  const Outcome host = run("timeout 30 " + kHost + kLocal + " --state " + path);
  EXPECT_EQ(host.exit_code, 1);
  EXPECT_THAT(host.err, HasSubstr(".link is damaged"));
  StateFolder::open(path)->save_meeting(meeting_with(1));
  EXPECT_TRUE(StateFolder::known_meetings(path).front().hosted);
}

TEST(StateFolder, GivesOutNoAddressOfAnEarlierRunsPage) {
  const ScratchFolder scratch;
  const std::string path = scratch / "state";
  fs::create_directory(path);
  write_file(path + "/page-address", "http://127.0.0.1:1/#stale");
  const RunningNode host{kHost + kLocal, path};
  const Outcome second = run("tidemesh start --state " + path);
  EXPECT_EQ(second.exit_code, 1);
  EXPECT_THAT(second.err, HasSubstr("a node is running already"));
}

TEST(StateFolder, APreviousLogThatCanNeverBeReadIsKeptAndStopsNoSaving) {
  const ScratchFolder scratch;
  StateFolder folder = StateFolder::open(scratch / "state").value();
  const Invitation link = meeting_with(1);
  ASSERT_TRUE(folder.save_log(link, {}, false));
  const std::string previous = fs::directory_iterator {
    scratch / "state/store"
    } -> path().string() + ".previous";
  for (const char* kept : {".damaged", ".damaged.damaged"}) {
    fs::remove(previous);
    fs::create_directory(previous);
    EXPECT_TRUE(folder.save_log(link, {}, true));
    EXPECT_TRUE(fs::exists(previous + kept));
  }
}

TEST(StateFolder, WhenDamagedSaysSoKeepsThePiecesAndTheCallGoesOn) {
  const ScratchFolder scratch;
  const RunningNode host{kHost + kLocal, scratch / "host"};
  const std::string path = scratch / "guest";
  StateFolder::open(path)->identity();
  std::string identity = read_file(path + "/store/identity");
  identity[5] = identity[5] == '0' ? '1' : '0';
  write_file(path + "/store/identity", identity);
  write_file(path + "/store/meeting", meeting_with(3).to_string().substr(0, 40));

  const Outcome alone = run("tidemesh join --state " + path + kLocal);
  EXPECT_EQ(alone.exit_code, 1);
  EXPECT_THAT(alone.err, HasSubstr("is damaged; ask any member for an invitation"));

  const RunningNode guest{"tidemesh join " + host.invitation() + kLocal, path};
  EXPECT_TRUE(guest.comes_to_know(2));
  EXPECT_THAT(guest.err(), HasSubstr("identity is damaged"));
  EXPECT_THAT(guest.err(), HasSubstr("meeting is damaged"));
  EXPECT_EQ(read_file(path + "/store/identity.damaged"), identity);
}

TEST(StateFolder, WhenFullSaysSoAndTheCallGoesOn) {
  if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
  const ScratchFolder scratch;
  run("mkdir /run/full && mount -t tmpfs -o size=4k none /run/full && head -c 8k /dev/zero "
      ">/run/full/filler");
  const RunningNode host{kHost + kLocal, scratch / "host"};
  const RunningNode guest{"tidemesh join " + host.invitation() + kLocal, "/run/full/guest"};
  Client viewer = guest.connect();
  viewer.send(Watch{.all_others = true});
  EXPECT_TRUE(Camera{host}.is_seen_by(viewer));
  EXPECT_THAT(guest.err(), HasSubstr("No space left on device); the call goes on"));
}

}  // namespace
}  // namespace tidemesh
