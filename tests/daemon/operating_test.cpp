// Folders, settings and backups as people really copy, type and save them.

#include "daemon/process.h"
#include "wire/invitation.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;
using testing::Not;

struct Operating : testing::Test {
  Outcome tidemesh(const std::string& words) const {
    return run(fmt::format("tidemesh {} --state {}", words, state));
  }
  // Says which meeting that opens.
  Seed host_once(const std::string& flags, const std::string& order = "status") const {
    RunningNode node{"tidemesh host " + flags + kLocal, state};
    EXPECT_EQ(tidemesh(order).exit_code, 0);
    const Seed secret = Invitation::parse(node.invitation()).value().secret;
    tidemesh("leave");
    node.wait();
    return secret;
  }

  ScratchFolder scratch;
  const std::string state = scratch / "node";
};

TEST_F(Operating, OfTwoNodesFromOneFolderTheRelayStopsAndSaysWhy) {
  const RunningNode host{kHost + kLocal, scratch / "host"};
  RunningNode old{"tidemesh join --relay " + host.invitation() + kLocal, state};
  ASSERT_TRUE(host.comes_to_know(2));
  run(fmt::format("cp -a {} {}", state, scratch / "copy"));
  const RunningNode rita{"tidemesh join --name Rita" + kLocal, scratch / "copy"};
  EXPECT_EQ(old.wait(), 4);
  EXPECT_THAT(old.err(), HasSubstr("a copy of its state folder"));
  EXPECT_TRUE(eventually(
      [&] { return run("tidemesh chair --state " + host.state()).out.find("Rita") != std::string::npos; }));
  EXPECT_THAT(rita.err(), Not(HasSubstr("a copy of its state folder")));
}

TEST_F(Operating, ATildeInTheSettingsIsTheHomeFolder) {
  const RunningNode host{kHost + kLocal, state};
  write_file(scratch / "config.toml", "state = '~/node'\n");
  EXPECT_EQ(run(fmt::format("HOME={} tidemesh status --config {}", scratch / "", scratch / "config.toml"))
                .exit_code,
            0);
  write_file(scratch / "config.toml", "state = '~amara/node'\n");
  EXPECT_THAT(run("tidemesh status --config " + scratch / "config.toml").err, HasSubstr("without the ~"));
  EXPECT_THAT(tidemesh("status --config " + state).err, HasSubstr("is a folder"));
}

TEST_F(Operating, TheSettingsNameOneStateFolderWhateverTheWorkingFolder) {
  const RunningNode host{kHost + kLocal, state};
  const auto status_in = [&](const std::string& folder) {
    return run(fmt::format("cd {} && tidemesh status --config {}", folder, scratch / "config.toml"));
  };
  write_file(scratch / "config.toml", "state = 'node'\n");
  EXPECT_EQ(status_in(scratch / "").exit_code, 0);
  EXPECT_THAT(status_in(state).err, HasSubstr("write the path of state in full"));
  for (const char* path : {"$HOME/node", "${HOME}/node", "%USERPROFILE%/node"}) {
    write_file(scratch / "config.toml", fmt::format("state = '{}'\n", path));
    EXPECT_THAT(status_in(scratch / "").err, HasSubstr("write the path of state in full")) << path;
  }
}

TEST_F(Operating, ANameFromAListIsVouchedForWithoutItsLineEnd) {
  const RunningNode host{kHost + kLocal, state};
  const RunningNode ben{"tidemesh join --name Ben " + host.invitation() + kLocal, scratch / "ben"};
  ASSERT_TRUE(host.comes_to_know(2));
  for (const char* blank : {" ", "\r"})
    EXPECT_THAT(tidemesh(fmt::format("chair admit Ben --name '{}'", blank)).err, HasSubstr("is blank"));
  ASSERT_EQ(tidemesh("chair admit Ben --name ' Ben Okri \r'").exit_code, 0);
  EXPECT_THAT(tidemesh("chair show --json").out, HasSubstr("\"Ben Okri\""));
}

TEST_F(Operating, TheKeysBackupIsTakenAsWindowsSavesIt) {
  const RunningNode host{kHost + kLocal, state};
  write_file(scratch / "key", "\xef\xbb\xbf\r\n" + tidemesh("chair export-key").out);
  for (const char* encoding : {"UTF-8", "UTF-16LE", "UTF-16BE"}) {
    const Outcome done = run(fmt::format("iconv -f UTF-8 -t {} {} | tidemesh chair import-key --state {}",
                                         encoding, scratch / "key", state));
    EXPECT_EQ(done.exit_code, 0) << encoding << done.err;
  }
}

TEST_F(Operating, NoErrorLineHasTheLink) {
  const std::string link = Invitation{.secret = {7}}.to_string();
  for (const std::string words : {"join --invitation-file ", "host ", "host https://call.example.org/#"}) {
    const Outcome done = tidemesh(fmt::format("{}{}{}", words, link, kLocal));
    EXPECT_NE(done.exit_code, 0);
    EXPECT_THAT(done.err, AllOf(HasSubstr("tidemesh1_..."), Not(HasSubstr(link)))) << words;
  }
}

TEST_F(Operating, ACopiedFolderKeepsTheOrderOfItsMeetings) {
  for (const std::string title : {"First", "Second", "Third"}) host_once("--new --title " + title);
  for (const char* sorted : {"sort", "sort -r"}) {
    run(fmt::format("n=0; for link in $(ls {}/store/*.link | {}); do touch -d @$((n+=1)) $link; done", state,
                    sorted));
    EXPECT_THAT(tidemesh("meetings").out, testing::MatchesRegex("Third.*Second.*First.*"));
  }
}

TEST_F(Operating, ATitleInTheSettingsFollowsItsMeetingThroughARenaming) {
  write_file(scratch / "config.toml", "title = 'Daily call'\n");
  const std::string settings = "--config " + scratch / "config.toml";
  const Seed abandoned = host_once(settings);
  const Seed standing = host_once(settings + " --new", "chair title Floods");
  EXPECT_EQ(host_once(settings), standing);
  EXPECT_EQ(host_once("--title 'Daily call'"), abandoned);
}

TEST_F(Operating, AFileIsFoundHoweverItsAccentsAreWritten) {
  const RunningNode host{kHost + kLocal, state};
  const RunningNode ben{"tidemesh join " + host.invitation() + kLocal, scratch / "ben"};
  ASSERT_TRUE(host.comes_to_know(2));
  write_file(scratch / "file", "three trucks");
  ASSERT_EQ(tidemesh("file send --name situacio\u0301n.txt " + scratch / "file").exit_code, 0);
  const Outcome done = run(fmt::format(
      "cd {} && tidemesh file get situaci\u00f3n.txt --state {} && cat situ*", scratch / "", state));
  EXPECT_THAT(done.out, HasSubstr("three trucks")) << done.err;
}

}  // namespace
}  // namespace tidemesh
