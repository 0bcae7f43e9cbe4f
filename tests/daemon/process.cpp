#include "daemon/process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "base/random.h"

namespace tidemesh {

bool eventually(const std::function<bool()>& condition) {
  for (const Instant until = host_now() + kPatience; host_now() < until; std::this_thread::sleep_for(10ms)) {
    if (condition()) return true;
  }
  return false;
}

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream{path}.rdbuf();
  return text.str();
}

void write_file(const std::filesystem::path& path, std::string_view text) { std::ofstream{path} << text; }

ScratchFolder::ScratchFolder() {
  char name[] = "/tmp/tidemesh-test-XXXXXX";
  path_ = mkdtemp(name);
}

ScratchFolder::~ScratchFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

Process::Process(const std::string& command) {
  const std::string script = fmt::format(
      "unset XDG_CONFIG_HOME XDG_STATE_HOME TIDEMESH_INVITATION; export HOME='{0}' PATH='{1}':$PATH\n"
      "exec </dev/null >'{0}/out' 2>'{0}/err'\n{2}",
      home_ / "", std::filesystem::path{TIDEMESH_PROGRAM}.parent_path().native(), command);
  pid_ = fork();
  if (pid_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  execlp("bash", "bash", "-c", script.c_str(), nullptr);
  _exit(127);
}

Process::~Process() {
  if (pid_ == 0) return;
  signal(SIGKILL);
  EXPECT_EQ(wait(), 128 + SIGKILL) << "it had ended by itself:\n" << err();
}

int Process::wait() {
  int status = 0;
  if (!eventually([&] { return waitpid(pid_, &status, WNOHANG) != 0; })) return -1;
  pid_ = 0;
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

Outcome run(const std::string& command) {
  Process process{command};
  return {process.wait(), process.out(), process.err()};
}

RunningNode::RunningNode(const std::string& command, std::string state)
    : Process{fmt::format("exec {} --state {}", command, state)}, state_(std::move(state)) {
  EXPECT_TRUE(eventually([&] { return Client::connect(socket_in(state_)).has_value(); })) << err();
  status();
}

Client RunningNode::connect() const { return Client::connect(socket_in(state_)).value(); }

std::string RunningNode::invitation() const {
  return connect().ask<api::InvitationText>(api::GetInvitation{}, kPatience).value().text;
}

bool RunningNode::comes_to_know(size_t members) const {
  return eventually([&] { return status().members == members; });
}

Address RunningNode::listens_at() const {
  constexpr std::string_view kWords = "listening on UDP ";
  const std::string rest = err().substr(err().find(kWords) + kWords.size());
  return Address::parse(rest.substr(0, rest.find('\n'))).value();
}

Camera::Camera(const RunningNode& node, size_t frame_bytes)
    : client_(node.connect()), id_(node.status().id), frame_bytes_(frame_bytes) {
  const Rate rate = Rate::of(static_cast<double>(frame_bytes), 30ms);
  EXPECT_TRUE(client_.ask<TargetRate>(api::SetCamera{RateRange{rate, rate}}, kPatience));
}

void Camera::film() {
  Bytes data(frame_bytes_);
  std::ranges::generate(data, Random{sent_.size()});
  const auto published =
      client_.ask<api::Published>(api::Publish{Track::video, {.key = true}, api_now(), data}, kPatience);
  if (published) sent_[published->number] = std::move(data);
  std::this_thread::sleep_for(33ms);
}

testing::AssertionResult Camera::is_seen_by(Client& viewer, int count) {
  std::optional<FrameNumber> last;
  for (const Instant until = host_now() + kPatience; count > 0 && host_now() < until;) {
    film();
    while (const std::optional<api::Notice> notice = viewer.wait(5ms).value()) {
      const auto* frame = std::get_if<api::Frame>(&*notice);
      if (!frame || frame->source != id_) continue;
      if (frame->data != sent_[frame->number]) return testing::AssertionFailure() << "a frame's bytes differ";
      if (frame->number <= last) return testing::AssertionFailure() << "frames are out of order";
      last = frame->number;
      --count;
    }
  }
  return count <= 0 ? testing::AssertionSuccess()
                    : testing::AssertionFailure() << count << " frames never came";
}

}  // namespace tidemesh
