#include "route/second_opinions.h"

namespace tidemesh {
namespace {

// By then the Watchdog has dealt with an upstream that has failed, or owns to having frames.
constexpr Duration kQuietAfter = 1s;
constexpr Duration kAskEvery = 500ms;
constexpr size_t kAskedAtOnce = 3;
// The longest gap between the frames of a slow camera.
constexpr Duration kFlowingWithin = 250ms;
constexpr Duration kAvoidedFor = 30s;

}  // namespace

// One that owns to being late or overloaded loses its viewers by its price.
bool SecondOpinions::is_quiet(Instant now, const StreamRoute& stream) const {
  if (!stream.upstream || !stream.upstream->live() || stream.layers_needed() == 0) return false;
  const Upstream& upstream = *stream.upstream;
  const Duration age = upstream.feed.age + context_.mesh.link(upstream.peer).rtt / 2;
  return upstream.peer != stream.source && !stream.avoids(upstream.peer) && upstream.feed.quote.load <= 1 &&
         age + stream.uncertainty < context_.deadline &&
         now > std::max(stream.pushed_at, upstream.live_since) + kQuietAfter;
}

void SecondOpinions::review(Instant now) {
  std::vector<StreamId> quiet;
  for (StreamRoute& stream : context_.streams) {
    if (!stream.upstream) continue;
    Upstream& upstream = *stream.upstream;
    if (!is_quiet(now, stream)) {
      upstream.contradicted_by.reset();
      upstream.belied_at = kNever;
    } else if (now - 2 * context_.deadline > upstream.belied_at) {
      // If the source had only just resumed, its frames would be here by now.
      stream.avoided.push_back({upstream.peer, now + kAvoidedFor});
    } else {
      quiet.push_back(stream.id);
    }
  }
  if (!quiet.empty() && now >= ask_at_) ask(now, std::move(quiet));
}

// Any of its links, since the nearest have the same upstreams as this node.
void SecondOpinions::ask(Instant now, std::vector<StreamId> streams) {
  ask_at_ = now + kAskEvery;
  const std::span<const Peer> peers = context_.mesh.linked();
  std::ranges::rotate(streams, streams.begin() + static_cast<ptrdiff_t>(scramble(turn_) % streams.size()));
  streams.resize(std::min(streams.size(), kMaxQuiet));
  asked_.clear();
  for (size_t i = 0; i < kAskedAtOnce && !peers.empty(); ++i) {
    const Peer peer = peers[scramble(++turn_) % peers.size()];
    if (contains(asked_, peer)) continue;
    asked_.push_back(peer);
    context_.send(peer, Quiet{streams});
  }
}

void SecondOpinions::handle_quiet(Instant now, Peer from, const Quiet& quiet) {
  Flowing flowing;
  for (const StreamId id : quiet.streams) {
    const StreamRoute* stream = context_.streams.find(id);
    if (stream && now < stream->pushed_at + kFlowingWithin) flowing.streams.push_back(id);
  }
  if (!flowing.streams.empty()) context_.send(from, std::move(flowing));
}

// It takes two, or one member could drive others from their upstreams at every pause.
void SecondOpinions::handle_flowing(Instant now, Peer from, const Flowing& flowing) {
  if (std::erase(asked_, from) == 0) return;
  const RunTag witness = context_.mesh.member(from).run;
  for (const StreamId id : flowing.streams) {
    StreamRoute* stream = context_.streams.find(id);
    if (!stream || !is_quiet(now, *stream)) continue;
    Upstream& upstream = *stream->upstream;
    if (upstream.contradicted_by.value_or(witness) != witness)
      upstream.belied_at = std::min(upstream.belied_at, now);
    upstream.contradicted_by = witness;
  }
}

}  // namespace tidemesh
