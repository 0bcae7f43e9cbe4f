#include "daemon/process.h"

// What the commands do when their output cannot be written.
namespace tidemesh {
namespace {

using testing::HasSubstr;

class Output : public testing::Test {
 protected:
  Outcome tell(const std::string& words, const std::string& redirection = "") const {
    return run(fmt::format("tidemesh {} --state {} {}", words, node.state(), redirection));
  }
  static void expect_one_complaint(const Outcome& outcome) {
    EXPECT_EQ(outcome.exit_code, 1);
    EXPECT_THAT(outcome.err, HasSubstr("cannot write to standard output"));
    EXPECT_EQ(std::ranges::count(outcome.err, '\n'), 1) << outcome.err;
  }

  ScratchFolder folder;
  RunningNode node{kHost + kLocal, folder / "node"};
};

TEST_F(Output, ToAFullDiskFailsEveryCommandWithOneLine) {
  for (const char* words :
       {"chair export-key", "chair new-link", "chair show", "attendance", "invite", "meetings", "status",
        "status --json", "status --prometheus", "netcheck", "status --help"}) {
    SCOPED_TRACE(words);
    expect_one_complaint(tell(words, ">/dev/full"));
  }
  expect_one_complaint(run("tidemesh --version >/dev/full"));
  expect_one_complaint(tell("invite", ">&-"));
  EXPECT_EQ(tell("invite", ">/dev/full 2>&1").exit_code, 1);
}

TEST_F(Output, ThatIsLongDoesNotAbort) {
  Client client = node.connect();
  const api::Act message{fmt::format(R"({{"do":"say","text":"{:x<900}"}})", "")};
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(client.ask<api::Done>(message, kPatience));
  expect_one_complaint(tell("chat", ">/dev/full"));
  expect_one_complaint(tell("chat --follow", ">/dev/full"));

  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  close(ends[0]);
  const Fd unread{ends[1]};
  expect_one_complaint(tell("chat", fmt::format(">&{}", unread.get())));
}

TEST_F(Output, ABackupThatWasNotWrittenDoesNotLetTheKeyBeForgotten) {
  tell("chair export-key", ">/dev/full");
  EXPECT_THAT(tell("chair forget-key").err, HasSubstr("export the key first"));
  EXPECT_EQ(tell("chair export-key").exit_code, 0);
  EXPECT_EQ(tell("chair forget-key").exit_code, 0);
}

}  // namespace
}  // namespace tidemesh
