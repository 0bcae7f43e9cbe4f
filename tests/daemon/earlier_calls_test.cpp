#include "daemon/old_call.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;

TEST(ANewcomerWithTheLink, GetsNothingOfAnEarlierCallUntilAChairAdmitsHer) {
  const ScratchFolder scratch;
  const std::filesystem::path call = old_call("561f9996");
  std::filesystem::copy(call / "state", scratch / "ada", std::filesystem::copy_options::recursive);
  const RunningNode ada{"tidemesh host" + kLocal, scratch / "ada"};
  const auto order = [&](const std::string& words) {
    return run(fmt::format("tidemesh chair {} --state {}", words, ada.state())).exit_code == 0;
  };
  ASSERT_TRUE(eventually([&] { return order("door open"); }));
  const RunningNode eve{"tidemesh join --name Eve " + ada.invitation() + kLocal, scratch / "eve"};
  ASSERT_TRUE(eventually([&] { return run("tidemesh chat Today --state " + eve.state()).exit_code == 0; }));

  const Outcome chat = run("tidemesh chat --state " + eve.state());
  EXPECT_EQ(lines_of(chat.out).size(), 1) << chat.out;
  EXPECT_THAT(chat.err, HasSubstr("covers the calls that you were in"));
  EXPECT_EQ(output_of("transcript --all", eve.state()), "");

  ASSERT_TRUE(order("admit Eve"));
  EXPECT_TRUE(eventually(
      [&] { return output_of("chat --saved", eve.state()) == output_of("chat --saved", ada.state()); }));
  EXPECT_NE(output_of("transcript --all", eve.state()), "");
}

}  // namespace
}  // namespace tidemesh
