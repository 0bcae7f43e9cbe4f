#include "guest/guests.h"

// What a host can tell the chairs' overview about its guests.
namespace tidemesh::guest {
namespace {

constexpr Duration kSilentAfter = 2s;
// Of the deadline, for the round trip. The frames of most sources have used up the rest before they are here.
constexpr double kFarAbove = 0.6;
// A limit is raised until it is reached again, so one that is a little above the need has lately been below.
constexpr double kLimitTellsWithin = 2;
constexpr Rate kThinLine = Rate::from_kbps(1000);
// A limit is set a fifth below what the line carried.
constexpr double kLeftBeyondLimit = 0.08;

}  // namespace

std::optional<Reading> Guests::reading(Instant now, GuestId id) const {
  const auto found = guests_.find(id);
  if (found == guests_.end() || !admitted(found->second)) return std::nullopt;
  const Guest& guest = found->second;
  Reading reading{id, short_id(guest.hosting->pass.who), guest.open_only};
  Circumstances& around = reading.around;
  around.is_silent = now > guest.spoke_at + kSilentAfter * (guest.is_bridged ? 3 : 1);
  around.is_far = guest.downlink.rtt().value_or(0ms) > deadline_of(guest) * kFarAbove;
  if (!guest.seat || guest.is_bridged) return reading;

  const std::optional<Rate> limit = guest.downlink.limit();
  around.has_short_downlink = limit && *limit < std::max(guest.seat->need() * kLimitTellsWithin, kThinLine);
  const bool is_in_time = guest.downlink.rtt().value_or(0ms) < deadline_of(guest);
  for (const StreamId stream : guest.seat->wishes()) {
    const Member* source = is_picture(stream) ? context_.mesh.participant(run_of(stream)) : nullptr;
    if (!source) continue;
    const bool is_shed = contains(guest.seat->held_back(), stream);
    around.reduced += !is_shed && contains(guest.fitting, other_size(stream));
    const StreamState state = is_shed      ? StreamState::shed
                              : is_in_time ? StreamState::playing
                                           : StreamState::too_far;
    reading.sent.streams.push_back({short_id(source->id), false, state, state == StreamState::playing});
  }
  return reading;
}

std::vector<Reading> Guests::readings(Instant now) const {
  std::vector<Reading> all;
  for (const auto& [id, guest] : guests_) {
    if (std::optional<Reading> each = reading(now, id)) all.push_back(std::move(*each));
  }
  return all;
}

Guests::SpareLine Guests::spare_line(GuestId id) const {
  const auto found = guests_.find(id);
  if (found == guests_.end()) return {};
  const Guest& guest = found->second;
  SpareLine line{guest.downlink.rtt(), guest.downlink.limit()};
  const Rate watched = guest.seat ? guest.seat->need() : Rate{};
  if (line.room) line.room = std::max(*line.room - watched, *line.room * kLeftBeyondLimit);
  return line;
}

std::pair<Rate, size_t> Guests::usable_room() const { return {room(), most_}; }

}  // namespace tidemesh::guest
