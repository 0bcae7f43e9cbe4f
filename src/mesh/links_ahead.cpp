// A link's tables lie four pointers deep, and none is in the cache when its turn comes. So the links that a
// turn is going to use are fetched together, a level at a time, and the node waits four times in all.

#include "base/prefetch.h"
#include "mesh/links.h"

namespace tidemesh {
namespace {

// More than a processor fetches at once, and they might not stay.
constexpr size_t kMostAhead = 32;

}  // namespace

void Links::expect_to_open(Slot slot) {
  if (static_cast<size_t>(slot) >= channels_.size() || to_open_.size() == kMostAhead) return;
  prefetch(channels_[static_cast<size_t>(slot)]);
  to_open_.push_back(slot);
}

void Links::expect_to_seal(Peer peer) {
  if (index(peer) >= ties_.size() || to_seal_.size() == kMostAhead) return;
  prefetch(ties_[index(peer)]);
  to_seal_.push_back(peer);
}

void Links::fetch_for_opening() {
  const auto each_channel = [&](auto visit) {
    for (const Slot slot : to_open_) {
      if (const Channel* channel = channels_[static_cast<size_t>(slot)]) visit(*channel);
    }
  };
  each_channel([](const Channel& channel) { prefetch(channel); });
  each_channel([&](const Channel& channel) {
    prefetch(ties_[index(channel.peer)]);
    channel.session.expect_to_open();
  });
  each_channel([&](const Channel& channel) { prefetch(*find(channel.peer)); });
  to_open_.clear();
}

void Links::fetch_for_sealing() {
  const auto each_link = [&](auto visit) {
    for (const Peer peer : to_seal_) {
      if (const Link* link = find(peer)) visit(*link);
    }
  };
  each_link([](const Link& link) { prefetch(link); });
  each_link([](const Link& link) { prefetch(*link.current); });
  each_link([](const Link& link) { link.current->session.expect_to_seal(); });
  to_seal_.clear();
}

void Links::fetch_for_tending(Instant now) const {
  for (const Alarm& alarm : alarms_) {
    if (alarm.at <= now) prefetch(*find(alarm.peer));
  }
}

}  // namespace tidemesh
