#include "meeting/floor.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// What the daily call is built to carry.
constexpr size_t kUsualPlaces = 40;

const Subject kMutingOfAll{kTopic<Mute>, kEverybody};

// The order by name that holds. In old logs a later one about everybody took its place.
const Entry* own_muting(const Log& log, const PeerId& id) {
  for (const Entry* order : log.orders().live({kTopic<Mute>, id})) {
    const auto overtakes = [&](const Entry* of_all) {
      return !of_all->basis && of_all->order() > order->order() && !(is_stop(*of_all) && is_stop(*order));
    };
    if (order->basis || std::ranges::none_of(log.orders().counting(kMutingOfAll), overtakes)) return order;
  }
  return nullptr;
}

// No order by name has answered it.
bool reaches(const Log& log, const Entry& of_all, const PeerId& id) {
  const Subject own{kTopic<Mute>, id};
  const Entry* old = of_all.basis ? nullptr : log.orders().latest_old(own);
  return !log.orders().is_replaced(own, of_all) && !(old && old->order() > of_all.order());
}

}  // namespace

const Entry* lowering_of(const Log& log, const PeerId& id) {
  const Entry* own = log.find({kTopic<LowerHand>, id});
  const Entry* all = log.find({kTopic<LowerHand>, kEverybody});
  return !own || (all && all->order() > own->order()) ? all : own;
}

const Entry* signal_of(const Log& log, const Member& member, Signal::Kind kind) {
  const Entry* entry = log.find({kTopic<Signal>, member.id, static_cast<uint64_t>(kind)});
  if (!entry || entry->as<Signal>()->run != member.run || !entry->as<Signal>()->on) return nullptr;
  if (kind != Signal::Kind::hand) return entry;
  for (const PeerId& who : {member.id, kEverybody}) {
    const Entry* lowering = log.find({kTopic<LowerHand>, who});
    if (lowering && (lowering->order() > entry->order() ||
                     (lowering->basis && contains(lowering->basis->names, entry->id))))
      return nullptr;
  }
  return entry;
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

bool is_under_muting_of_all(const Log& log, const PeerId& id) {
  return std::ranges::any_of(log.orders().live(kMutingOfAll),
                             [&](const Entry* order) { return is_stop(*order) && reaches(log, *order, id); });
}

bool is_muted(const Log& log, const PeerId& id) {
  const Entry* own = own_muting(log, id);
  return (own && is_stop(*own)) || (!log.is_chair(id) && is_under_muting_of_all(log, id));
}

const Entry* unmuting_of(const Log& log, const PeerId& id) {
  if (is_muted(log, id)) return nullptr;
  const Entry* all = log.is_chair(id) ? nullptr : log.find(kMutingOfAll);
  return all && !is_stop(*all) && reaches(log, *all, id) ? all : own_muting(log, id);
}

bool have_mutings_crossed(const Log& log, const PeerId& id) {
  const Entry* own = own_muting(log, id);
  const Entry* all = log.find(kMutingOfAll);
  if (!own || !own->basis || !all || is_stop(*own) == is_stop(*all) || !reaches(log, *all, id)) return false;
  // An unmuting of all would have come with one by name. A muting of all says nothing of what it knew.
  return is_stop(*own) || (!log.is_chair(id) && own->stamp > all->stamp);
}

const Entry* unbarring_of(const Log& log, const PeerId& id) {
  const Entry* order = log.find({kTopic<CameraOrder>, id});
  return order && order->as<CameraOrder>()->place != Place::barred ? order : nullptr;
}

Place place_of(const Log& log, const PeerId& id) {
  const auto live = log.orders().live({kTopic<CameraOrder>, id});
  if (live.empty()) return Place::line;
  // A spotlight lifts the bars that it knew of, but only for as long as it lasts.
  const Entry* light = spotlight(log) == id ? log.find({kTopic<Spotlight>}) : nullptr;
  const auto is_lifted = [&](const Entry* order) {
    return !is_stop(*order) || (light->basis ? contains(light->basis->names, order->name())
                                             : !order->basis && light->order() > order->order());
  };
  const Place place = live.front()->as<CameraOrder>()->place;
  return place == Place::barred && light && std::ranges::all_of(live, is_lifted) ? Place::line : place;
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

Cameras place_cameras(const Log& log, const Present& present, size_t places, std::span<const PeerId> missed) {
  enum Rank { chosen, sharing, asked, has_yet_to_ask, silent };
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
    if (contains(missed, member->id)) {
      claims.back().rank = silent;
    } else {
      claimants.push_back(member);
    }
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
