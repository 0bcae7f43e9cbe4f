// Each disk operation of a start and of a short call fails in turn, on a new folder and on those that earlier
// versions wrote. Afterwards the folder has all that it had, and all that was confirmed.

#include <future>
#include <nlohmann/json.hpp>

#include "client/files.h"
#include "daemon/old_call.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using testing::HasSubstr;

constexpr int kDrillsAtOnce = 12;  // they mostly wait for a node to find that it is alone
const std::string kFile = "The ford is safe.";

struct Fault {
  std::string version;  // empty for a new folder
  std::string kind;
};

class Drill {
 public:
  Drill(Fault fault, int step) : fault_(std::move(fault)), step_(step) {}

  // False if the call has fewer operations.
  bool play() {
    if (!fault_.version.empty())
      fs::copy(old_call(fault_.version) / "state", state_, fs::copy_options::recursive);
    Process node{fmt::format(
        "exec env LD_PRELOAD={} ASAN_OPTIONS=verify_asan_link_order=0 FAIL_IN={} FAIL_AS={} FAIL_AT={} "
        "tidemesh host{} --state {}",
        TIDEMESH_FAILING_DISK, state_, fault_.kind, step_, kLocal, state_)};
    const auto has_ended = [&] {
      return read_file(fmt::format("/proc/{}/stat", node.pid())).find(") Z") != std::string::npos;
    };
    EXPECT_TRUE(eventually([&] { return has_ended() || Client::connect(socket_in(state_)); }));
    if (Result<Client> client = Client::connect(socket_in(state_))) hold_call(*client);
    node.signal(SIGKILL);
    const int exit_code = node.wait();
    SCOPED_TRACE(fmt::format("step {}\n{}", step_, node.err()));
    if (exit_code != 128 + SIGKILL) {
      EXPECT_EQ(exit_code, 1);
      refusals_.push_back(node.err());
    }
    for (const std::string& refusal : fault_.kind == "kill" ? std::vector<std::string>{} : refusals_)
      EXPECT_THAT(refusal,
                  testing::ContainsRegex(fault_.kind == "full" ? "No space|is full" : "Input/output error"));
    expect_all_kept();
    return node.err().find("FAULT") != std::string::npos;
  }

 private:
  // Whatever is confirmed must show later, as `words` in the output of `command`. So must what the node has
  // promised to try again, if the disk has worked since.
  Json act(Client& client, const Json& action, const std::string& command, const std::string& words) {
    Result<api::Done> done;
    EXPECT_TRUE(eventually([&] {
      done = client.ask<api::Done>(api::Act{action.dump()}, kPatience);
      return done || done.error().message.find("in a moment") == std::string::npos;
    }));
    if (done || (fault_.kind == "error" && done.error().message.find("keeps trying") != std::string::npos))
      due_.emplace(command, words);
    if (!done) refusals_.push_back(done.error().message);
    return done ? Json::parse(done->json) : Json::object();
  }

  void hold_call(Client& client) {
    const Result<Status> status = client.ask<Status>(api::GetStatus{}, kPatience);
    if (!status) return;
    const std::string self = status->id.to_string();
    act(client, {{"do", "captioner"}, {"who", self}}, "chair show --json", R"("captioner":")" + self);
    const Json asked =
        act(client, {{"do", "ask"}, {"text", "By boat?"}, {"choices", {"Sail", "Walk"}}}, "vote", "By boat?");
    if (asked.contains("id")) {
      due_.emplace("chair show --json", R"("organiser":true)");
      due_.emplace("status --json", self);
      act(client, {{"do", "vote"}, {"question", asked["id"]}, {"choice", "Sail"}}, "vote",
          "Sail  (your vote");
    }
    act(client, {{"do", "caption"}, {"text", "We sail."}}, "transcript", "We sail.");
    const Result<FileId> file = put_file(client, Bytes(kFile.begin(), kFile.end()));
    if (!file) refusals_.push_back(file.error().message);
    if (file) {
      act(client, {{"do", "say"}, {"text", "ford.txt"}, {"file", file->to_string()}},
          fmt::format("file get {0} --to ~/got --state {1} && cat ~/got #", file->to_string(), state_),
          kFile);
    }
    act(client, {{"do", "say"}, {"text", "At noon"}}, "chat --saved", "At noon");
    if (fault_.kind != "error") return;
    EXPECT_TRUE(eventually([&] {
      return client.ask<api::Done>(api::Act{R"({"do":"lower_hand","all":true})"}, kPatience).has_value();
    }));
  }

  void expect_all_kept() const {
    const RunningNode node{"tidemesh host" + kLocal, state_};
    for (const auto& [command, words] : due_) {
      output_of("chair", state_);  // which waits until the node is in
      EXPECT_THAT(output_of(command, state_), HasSubstr(words));
    }
    if (!fault_.version.empty()) expect_record_of(old_call(fault_.version), state_);
  }

  Fault fault_;
  int step_;
  ScratchFolder scratch_;
  std::string state_ = scratch_ / "node";
  std::multimap<std::string, std::string> due_;
  std::vector<std::string> refusals_;
};

using EachDiskOperation = testing::TestWithParam<Fault>;

TEST_P(EachDiskOperation, CanFailWithNoLoss) {
  int steps = 0;
  for (bool has_more = true; has_more;) {
    std::vector<std::future<bool>> drills(kDrillsAtOnce);
    for (auto& drill : drills)
      drill = std::async(std::launch::async, [step = ++steps] { return Drill{GetParam(), step}.play(); });
    for (auto& drill : drills) has_more = drill.get();
  }
  EXPECT_GT(steps, kDrillsAtOnce);
}

std::vector<Fault> all_faults() {
  std::vector<Fault> faults;
  for (const char* version : {"", "0.1.0", "0.2.0", "561f9996"}) {
    for (const char* kind : {"error", "kill", "full"}) faults.push_back({version, kind});
  }
  return faults;
}

void PrintTo(const Fault& fault, std::ostream* out) {  // NOLINT(readability-identifier-naming): GoogleTest's
  *out << (fault.version.empty() ? "new" : fault.version) << '-' << fault.kind;
}

INSTANTIATE_TEST_SUITE_P(Folders, EachDiskOperation, testing::ValuesIn(all_faults()));

}  // namespace
}  // namespace tidemesh
