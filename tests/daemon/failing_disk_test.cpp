// Each disk operation of a start and of a short call fails in turn, on a new folder and on those that earlier
// versions wrote, also after going back to them. Afterwards the folder has all that it had, and all that was
// confirmed.

#include <nlohmann/json.hpp>
#include <thread>

#include "client/files.h"
#include "daemon/old_call.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using testing::HasSubstr;

constexpr int kDrillsAtOnce = 12;  // they mostly wait for a node to find that it is alone
constexpr int kParts = 3;          // each test takes every third step
const std::string kFile = "The ford is safe.";

struct Fault {
  std::string version;  // empty for a new folder
  std::string kind;
  int part;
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
    const auto has_no_socket = [&] { return node.err().find("there is no room for") != std::string::npos; };
    EXPECT_TRUE(
        eventually([&] { return has_ended() || has_no_socket() || Client::connect(socket_in(state_)); }));
    if (Result<Client> client = Client::connect(socket_in(state_))) hold_call(*client);
    node.signal(SIGKILL);
    const int exit_code = node.wait();
    SCOPED_TRACE(fmt::format("step {}\n{}", step_, node.err()));
    if (exit_code != 128 + SIGKILL) {
      EXPECT_EQ(exit_code, 1);
      refusals_.push_back(node.err());
    }
    for (const std::string& refusal : fault_.kind == "kill" ? std::vector<std::string>{} : refusals_)
      EXPECT_THAT(refusal, testing::ContainsRegex(fault_.kind == "full" ? "No space|is (too )?full"
                                                                        : "Input/output error"));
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
      due_[command].push_back(words);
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
      due_["chair show --json"].emplace_back(R"("organiser":true)");
      due_["status --json"].push_back(self);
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

  // A first run that has written only its log leaves the same folder as one whose history has been deleted.
  bool may_lack_a_history() const {
    return run(fmt::format("test -s {}/store/*.history", state_)).exit_code != 0;
  }

  void expect_all_kept() const {
    const bool must_be_whole = fault_.version.empty() && !may_lack_a_history();
    const RunningNode node{"tidemesh host" + kLocal, state_};
    if (!due_.empty()) output_of("chair", state_);  // which waits until the node is in
    for (const auto& [command, all_words] : due_) {
      const std::string output = output_of(command, state_);
      for (const std::string& words : all_words) EXPECT_THAT(output, HasSubstr(words));
    }
    if (!fault_.version.empty()) expect_record_of(old_call(fault_.version), state_);
    // The fault has left no doubt either. Only the old folders' other members could have more.
    const Outcome chat = run("tidemesh chat --state " + state_);
    if (fault_.version.empty() && chat.exit_code == 0) return;
    EXPECT_FALSE(must_be_whole);
    EXPECT_EQ(chat.exit_code, 3);
    EXPECT_THAT(chat.err,
                testing::ContainsRegex("may have more: no other member is here; [^;]* must (come|meet)\n$"));
  }

  Fault fault_;
  int step_;
  ScratchFolder scratch_;
  std::string state_ = scratch_ / "node";
  std::map<std::string, std::vector<std::string>> due_;
  std::vector<std::string> refusals_;
};

using EachDiskOperation = testing::TestWithParam<Fault>;

TEST_P(EachDiskOperation, CanFailWithNoLoss) {
  std::atomic<int> begun = 0;
  std::atomic<int> failed = 0;
  std::vector<std::jthread> players(kDrillsAtOnce);
  for (std::jthread& player : players) {
    player = std::jthread{[&] {
      while (Drill{GetParam(), GetParam().part + kParts * begun++}.play()) ++failed;
    }};
  }
  players.clear();
  EXPECT_GT(failed * kParts, kDrillsAtOnce);
}

std::vector<Fault> all_faults() {
#ifdef __SANITIZE_ADDRESS__
  // Starting thousands of sanitized nodes fills 32 cores for over ten minutes. The plain build plays them
  // all.
  return {{"", "error", 1}};
#endif
  std::vector<Fault> faults;
  for (const char* version : {"", "0.1.0", "0.2.0", "561f9996"}) {
    for (const char* kind : {"error", "kill", "full"}) {
      for (int part = 1; part <= kParts; ++part) faults.push_back({version, kind, part});
    }
  }
  for (const char* kind : {"kill", "full"}) {
    for (int part = 1; part <= kParts; ++part) faults.push_back({"561f9996-again", kind, part});
  }
  return faults;
}

void PrintTo(const Fault& fault, std::ostream* out) {  // NOLINT(readability-identifier-naming): GoogleTest's
  *out << (fault.version.empty() ? "new" : fault.version) << '-' << fault.kind << '-' << fault.part;
}

INSTANTIATE_TEST_SUITE_P(Folders, EachDiskOperation, testing::ValuesIn(all_faults()));

}  // namespace
}  // namespace tidemesh
