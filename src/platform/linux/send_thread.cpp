#include "platform/send_thread.h"

#include "platform/asio.h"

#include <fcntl.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "platform/clock.h"
#include "platform/scheduling.h"

namespace tidemesh {
namespace {

// Waking the thread costs about as much as sending a few, and on a busy machine it wakes late.
constexpr size_t kFewestToHandOver = 8;
// A tenth of a second at 200 Mbit/s. What waited behind more would be late.
constexpr int kMostBatchesWaiting = 64;

}  // namespace

struct SendThread::State {
  explicit State(UdpSocket& own)
      : socket(own), twin(Fd{fcntl(own.fd(), F_DUPFD_CLOEXEC, 0)}, own.family_, own.bound()) {
    boost::asio::post(thread, ask_for_prompt_turns);
  }

  void hand_over() {
    if (waiting >= kMostBatchesWaiting) {
      dropped += std::exchange(batch, {}).size();
      return;
    }
    ++waiting;
    boost::asio::post(thread, [this, since = host_now(), datagrams = std::exchange(batch, {})] {
      twin.send(datagrams);
      refused = twin.unsent();
      longest_wait = std::max(longest_wait.load(), host_now() - since);
      --waiting;
    });
  }

  UdpSocket& socket;
  UdpSocket twin;  // only the thread uses it
  std::vector<Datagram> batch;
  uint64_t dropped = 0;
  std::atomic<int> waiting = 0;
  std::atomic<uint64_t> refused = 0;
  std::atomic<Duration> longest_wait{};
  boost::asio::thread_pool thread{1};
};

SendThread::SendThread(UdpSocket& socket) : state_(std::make_unique<State>(socket)) {}

SendThread::~SendThread() {
  flush();
  state_->thread.join();
}

bool SendThread::take(const Datagram& datagram) {
  if (state_->twin.fd() < 0 || !state_->socket.paths_.is_plain(datagram.to)) return false;
  state_->batch.reserve(UdpSocket::kBatch);
  state_->batch.push_back(datagram);
  if (state_->batch.size() == UdpSocket::kBatch) state_->hand_over();
  return true;
}

Duration SendThread::flush() {
  if (state_->batch.size() < kFewestToHandOver && state_->waiting == 0) {
    state_->socket.send(state_->batch);
    state_->batch.clear();
  }
  if (!state_->batch.empty()) state_->hand_over();
  return state_->longest_wait.exchange({});
}

uint64_t SendThread::unsent() const { return state_->dropped + state_->refused; }

}  // namespace tidemesh
