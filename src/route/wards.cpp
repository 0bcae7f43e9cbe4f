#include "route/wards.h"

namespace tidemesh {
namespace {

constexpr Duration kWardshipLifetime = 1600ms;
// Of its uplink, for all wards' mixes together.
constexpr double kMostShare = 0.3;
constexpr Duration kShortestInterval = 1ms;
constexpr Rate kLeastMixing = Rate::from_kbps(1);
constexpr size_t kMaxWards = 64;

Rate cost_of(const Guard& terms) {
  return Rate::of(kMaxDatagramBytes, std::max(terms.interval, kShortestInterval));
}

}  // namespace

void Wards::handle_guard(Instant now, Peer from, Guard terms) {
  forget(from);
  if (terms.seats.empty()) return;

  Cover cover;
  if (wards_.size() < kMaxWards && !context_.closed()) {
    for (const StreamId id : terms.seats) {
      const StreamRoute* stream = context_.streams.find(id);
      const bool flowing = stream && (stream->own() || stream->feeding());
      if (flowing && stream->layers_needed() == kAllLayers) cover.streams.push_back(id);
    }
    wards_.push_back({from, std::move(terms), now});
    share_out_upload();
  }
  context_.send(from, std::move(cover));
}

void Wards::share_out_upload() {
  Rate wanted;
  for (const Ward& ward : wards_) wanted = wanted + cost_of(ward.terms);
  const Rate allowed = std::min(wanted, context_.uplink.capacity * kMostShare);
  for (Ward& ward : wards_) {
    ward.interval = from_ms(to_ms(std::max(ward.terms.interval, kShortestInterval)) *
                            (wanted / std::max(allowed, kLeastMixing)));
  }
}

void Wards::forget(Peer peer) {
  std::erase_if(wards_, [&](const Ward& ward) { return ward.peer == peer; });
}

void Wards::review(Instant now) {
  std::erase_if(wards_, [&](const Ward& ward) { return now - ward.renewed_at > kWardshipLifetime; });
  share_out_upload();
  for (StreamRoute& stream : context_.streams) stream.to_wards = {};
  for (const Ward& ward : wards_) {
    const Duration way = context_.mesh.link(ward.peer).way_out();
    for (const StreamId id : ward.terms.seats) {
      StreamRoute* stream = context_.streams.find(id);
      if (stream) stream->to_wards = std::max(stream->to_wards, way + ward.interval);
    }
  }
}

}  // namespace tidemesh
