#include "meeting/floor.h"

#include <algorithm>

namespace tidemesh::meeting {
namespace {

// What the daily call is built to carry.
constexpr size_t kUsualPlaces = 40;

// Of the order about this member and the one about everybody.
template <typename Order>
const Entry* later_order(const Log& log, const PeerId& id) {
  const Entry* own = log.find({kTopic<Order>, id});
  const Entry* all = log.find({kTopic<Order>, kEverybody});
  return !own || (all && all->order() > own->order()) ? all : own;
}

}  // namespace

const Entry* lowering_of(const Log& log, const PeerId& id) { return later_order<LowerHand>(log, id); }

const Entry* signal_of(const Log& log, const Member& member, Signal::Kind kind) {
  const Entry* entry = log.find({kTopic<Signal>, member.id, static_cast<uint64_t>(kind)});
  if (!entry || entry->as<Signal>()->run != member.run || !entry->as<Signal>()->on) return nullptr;
  const Entry* lowering = kind == Signal::Kind::hand ? lowering_of(log, member.id) : nullptr;
  return lowering && lowering->order() > entry->order() ? nullptr : entry;
}

std::vector<PeerId> signalling(const Log& log, const Present& present, Signal::Kind kind) {
  std::vector<const Entry*> signals;
  for (const Member* member : present) {
    if (const Entry* signal = signal_of(log, *member, kind)) signals.push_back(signal);
  }
  std::ranges::sort(signals, {}, &Entry::order);
  std::vector<PeerId> ids;
  for (const Entry* signal : signals) ids.push_back(signal->author);
  return ids;
}

bool all_muted(const Log& log) {
  const Mute* mute = log.find<Mute>(kEverybody);
  return mute && mute->on;
}

bool is_muted(const Log& log, const PeerId& id) {
  // Muting everybody passes a chair by: it neither mutes one, nor lets one speak again.
  const Entry* order =
      all_muted(log) && log.is_chair(id) ? log.find({kTopic<Mute>, id}) : later_order<Mute>(log, id);
  return order && order->as<Mute>()->on;
}

const Entry* unmuting_of(const Log& log, const PeerId& id) {
  const Entry* order = log.is_chair(id) ? log.find({kTopic<Mute>, id}) : later_order<Mute>(log, id);
  return order && !order->as<Mute>()->on ? order : nullptr;
}

const Entry* unbarring_of(const Log& log, const PeerId& id) {
  const Entry* order = log.find({kTopic<CameraOrder>, id});
  return order && order->as<CameraOrder>()->place != Place::barred ? order : nullptr;
}

Place place_of(const Log& log, const PeerId& id) {
  const Entry* order = log.find({kTopic<CameraOrder>, id});
  if (!order) return Place::line;
  // A later spotlight lifts a bar, but only for as long as it lasts.
  const Place place = order->as<CameraOrder>()->place;
  const bool is_lifted = place == Place::barred && spotlight(log) == id &&
                         log.find({kTopic<Spotlight>})->order() > order->order();
  return is_lifted ? Place::line : place;
}

std::optional<PeerId> spotlight(const Log& log) {
  const Spotlight* order = log.find<Spotlight>();
  return order && order->who != kEverybody ? std::optional{order->who} : std::nullopt;
}

std::optional<size_t> places(const Log& log) {
  if (const Places* order = log.find<Places>()) return order->count;
  const bool chaired = !log.between({kTopic<Certificate>}, {kTopic<Places>}).empty();
  return chaired ? std::optional{kUsualPlaces} : std::nullopt;
}

Cameras place_cameras(const Log& log, const Present& present, size_t places) {
  enum Rank { chosen, sharing, asked, has_yet_to_ask };
  struct Claim {
    Rank rank;
    Stamp since;
    PeerId id;
    auto operator<=>(const Claim&) const = default;
  };
  std::vector<Claim> claims;
  Present claimants;
  for (const Member* member : present) {
    const Entry* wish = signal_of(log, *member, Signal::Kind::camera);
    if (!wish && !member->camera) continue;
    const Place place = place_of(log, member->id);
    if (place == Place::barred) continue;
    const bool is_chosen = place == Place::presenter || member->id == spotlight(log);
    claims.push_back({is_chosen ? chosen
                      : wish    ? asked
                                : has_yet_to_ask,
                      wish ? wish->stamp : 0, member->id});
    claimants.push_back(member);
  }
  if (const std::vector<PeerId> sharers = signalling(log, claimants, Signal::Kind::screen);
      !sharers.empty()) {
    Rank& rank = std::ranges::find(claims, sharers.front(), &Claim::id)->rank;
    rank = std::min(rank, sharing);
  }
  std::ranges::sort(claims);

  Cameras cameras;
  for (const Claim& claim : claims) {
    const bool placed = claim.rank == chosen || cameras.placed.size() < places;
    (placed ? cameras.placed : cameras.line).push_back(claim.id);
  }
  std::ranges::sort(cameras.placed);
  return cameras;
}

}  // namespace tidemesh::meeting
