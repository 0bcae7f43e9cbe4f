#include <thread>

#include "daemon/process.h"

// However a backup is put back, it does not pass for the folder that went on after it was made.
namespace tidemesh {
namespace {

using testing::HasSubstr;

class ABackup : public testing::Test {
 protected:
  // As `rsync -a` does.
  static constexpr const char* kPutBackWhatDiffers =
      "cd ../../backup && for f in *; do cmp -s $f ../amara/store/$f || cp -p $f ../amara/store; done";
  // As `rsync -rc` does.
  static constexpr const char* kRewriteWhatDiffers =
      "cd ../../backup && for f in *; do cmp -s $f ../amara/store/$f || cp $f ../amara/store; done";

  void SetUp() override {
    start();
    ASSERT_EQ(tell("chair ask 'Move the depot?'").exit_code, 0);
  }

  void start() {
    amara.emplace(kHost + kLocal + " --name Amara", folder / "amara");
    ASSERT_TRUE(eventually([&] { return tell("attendance").out.find("Amara") != std::string::npos; }));
  }
  void stop(int signal) {
    amara->signal(signal);
    amara->wait();
    amara.reset();
  }
  Outcome tell(const std::string& words) const {
    return run(fmt::format("tidemesh {} --state {}", words, folder / "amara"));
  }
  void in_store(const std::string& command) const {
    ASSERT_EQ(run(fmt::format("cd {}/store && {}", folder / "amara", command)).exit_code, 0);
  }
  void back_up() const {
    in_store(
        "mkdir ../../backup && find . -maxdepth 1 -type f ! -name '*.new' -exec cp -p {} ../../backup ';'");
    std::this_thread::sleep_for(300ms);  // the files' times must show that it is older
  }
  void vote() const { ASSERT_EQ(tell("vote yes").exit_code, 0); }
  void expect_doubt_at_each_start() {
    for (const int signal : {SIGKILL, SIGINT, SIGINT}) {
      start();
      EXPECT_EQ(tell("vote").exit_code, 3);
      EXPECT_EQ(tell("chair close-vote").exit_code, 1);
      stop(signal);
    }
  }

  const ScratchFolder folder;
  std::optional<RunningNode> amara;
};

TEST_F(ABackup, RaisesNoDoubtByBeingMade) {
  for (const int signal : {SIGKILL, SIGINT}) {
    vote();
    stop(signal);
    in_store("rm -rf ../../backup");
    back_up();
    start();
    EXPECT_EQ(tell("vote").exit_code, 0);
  }
}

TEST_F(ABackup, NorByLinksThatAreMadeWhileItsNodeRuns) {
  in_store("cp -al . ../../links; true");  // a draft may go meanwhile
  vote();
  stop(SIGKILL);
  start();
  EXPECT_EQ(tell("vote").exit_code, 0);
}

TEST_F(ABackup, NorByLinksModesOrTimesThatAreSetOnceItHasStopped) {
  for (const char* command :
       {"cp -al . ../../links", "chmod -R go-rwx .", "tar --atime-preserve -cf ../../backup.tar meeting-*"}) {
    SCOPED_TRACE(command);
    vote();
    stop(SIGINT);
    std::this_thread::sleep_for(300ms);  // or it would pass for part of the last write
    in_store(command);
    start();
    EXPECT_EQ(tell("vote").exit_code, 0);
  }
}

TEST_F(ABackup, IsKnownThoughOnlyTheFilesThatDifferArePutBack) {
  stop(SIGINT);
  back_up();
  start();
  vote();
  stop(SIGINT);
  in_store(kPutBackWhatDiffers);
  expect_doubt_at_each_start();
}

TEST_F(ABackup, AlsoIfItIsOfTheRunThatThenCrashed) {
  back_up();
  vote();
  stop(SIGKILL);
  in_store(kPutBackWhatDiffers);
  expect_doubt_at_each_start();
}

TEST_F(ABackup, OrIfOnlyThatMeetingsFilesArePutBackWithNewTimes) {
  back_up();
  vote();
  stop(SIGINT);
  in_store("cp ../../backup/meeting-* .");
  expect_doubt_at_each_start();
}

TEST_F(ABackup, OrOnlyThoseThatDifferWithNewTimes) {
  stop(SIGINT);
  back_up();
  start();
  vote();
  stop(SIGKILL);
  in_store(kRewriteWhatDiffers);
  expect_doubt_at_each_start();
}

TEST_F(ABackup, AlsoIfItIsOfTheRunThatThenLeft) {
  back_up();
  vote();
  stop(SIGINT);
  in_store(kRewriteWhatDiffers);
  expect_doubt_at_each_start();
}

TEST_F(ABackup, OrIfAllIsOverwrittenInPlaceWithItsOldTimes) {
  stop(SIGINT);
  back_up();
  start();
  vote();
  stop(SIGINT);
  in_store("cp -p ../../backup/* .");
  expect_doubt_at_each_start();
}

TEST_F(ABackup, HasNoWholeTranscriptWhereverItIsPutBack) {
  ASSERT_EQ(tell("chair captioner Amara").exit_code, 0);
  const auto caption = [&](const char* line) {
    return run(fmt::format("echo {} | tidemesh caption --state {}", line, folder / "amara")).exit_code;
  };
  ASSERT_EQ(caption("Open"), 0);
  back_up();
  ASSERT_EQ(caption("Closed"), 0);
  stop(SIGKILL);
  EXPECT_EQ(tell("transcript").exit_code, 0);
  for (const char* restore : {kPutBackWhatDiffers, "rm -r * && cp -p ../../backup/* ."}) {
    in_store(restore);
    const Outcome outcome = tell("transcript");
    EXPECT_EQ(outcome.exit_code, 3) << restore;
    EXPECT_THAT(outcome.err, HasSubstr("a copy"));
    EXPECT_THAT(outcome.out, HasSubstr("Open"));
  }
}

TEST_F(ABackup, ThatLeftOutTheHistoryHasNoSavedChat) {
  stop(SIGINT);
  EXPECT_EQ(tell("chat --saved").exit_code, 0);
  in_store("rm *.history*");
  const Outcome outcome = tell("chat --saved");
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr(".history"));
}

}  // namespace
}  // namespace tidemesh
