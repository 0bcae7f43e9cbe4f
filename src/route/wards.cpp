#include "route/wards.h"

namespace tidemesh {
namespace {

constexpr Duration kWardshipLifetime = 1600ms;
// Of its uplink, for all wards' mixes together.
constexpr double kMostShare = 0.3;
constexpr Duration kShortestInterval = 1ms;
constexpr size_t kMaxWards = 64;

Rate cost_of(const Guard& terms) {
  return Rate::of(kMaxDatagramBytes, std::max(terms.interval, kShortestInterval));
}

}  // namespace

void Wards::handle_guard(Instant now, Peer from, Guard terms) {
  forget(from);
  if (terms.seats.empty()) return;
  Rate cost = cost_of(terms);
  for (const Ward& ward : wards_) cost = cost + cost_of(ward.terms);

  Cover cover;
  if (cost <= context_.uplink.capacity * kMostShare && wards_.size() < kMaxWards && !context_.closed()) {
    for (const StreamId id : terms.seats) {
      const StreamRoute* stream = context_.streams.find(id);
      const bool flowing = stream && (stream->own() || stream->feeding());
      if (flowing && stream->layers_needed() == kAllLayers) cover.streams.push_back(id);
    }
    wards_.push_back({from, std::move(terms), now});
  }
  context_.send(from, std::move(cover));
}

void Wards::forget(Peer peer) {
  std::erase_if(wards_, [&](const Ward& ward) { return ward.peer == peer; });
}

void Wards::review(Instant now) {
  std::erase_if(wards_, [&](const Ward& ward) { return now - ward.renewed_at > kWardshipLifetime; });
  for (StreamRoute& stream : context_.streams) stream.to_wards = {};
  for (const Ward& ward : wards_) {
    for (const StreamId id : ward.terms.seats) {
      StreamRoute* stream = context_.streams.find(id);
      if (stream)
        stream->to_wards = std::max(stream->to_wards, context_.one_way(ward.peer) + ward.terms.interval);
    }
  }
}

}  // namespace tidemesh
