#pragma once

#include <deque>

#include "base/peer.h"
#include "files/messages.h"

namespace tidemesh::files {

// Messages that wait until the uplink is idle. When it is full it drops the oldest: all are repeated.
class Outbox {
 public:
  struct Letter {
    Peer to;
    Bytes payload;
  };

  void send(Peer to, const Message& message) {
    if (letters_.size() == kMostLetters) letters_.pop_front();
    letters_.push_back({to, encode(message)});
  }
  void forget(Peer peer) {
    std::erase_if(letters_, [&](const Letter& each) { return each.to == peer; });
  }
  bool empty() const { return letters_.empty(); }
  std::optional<Letter> poll() {
    if (empty()) return std::nullopt;
    Letter first = std::move(letters_.front());
    letters_.pop_front();
    return first;
  }

 private:
  static constexpr size_t kMostLetters = 64;

  std::deque<Letter> letters_;
};

}  // namespace tidemesh::files
