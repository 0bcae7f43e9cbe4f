#include "chaos/contacts.h"

#include <set>
#include <utility>

#include "base/algorithms.h"
#include "network/nat.h"

namespace tidemesh::lab {
namespace {

using Set = boost::dynamic_bitset<>;

std::set<Duration> turning_points(const Record& record, const Timeline& timeline) {
  std::set<Duration> moments{0s};
  for (const Spans& awake : timeline.awake) {
    for (const Span& span : awake) moments.insert({span.from, span.to});
  }
  moments.insert(timeline.accidents.begin(), timeline.accidents.end());
  moments.erase(moments.lower_bound(record.scenario.duration), moments.end());
  return moments;
}

// Each address of each peer has a number of its own.
size_t address_of(PeerIndex peer, Place place) { return size_t{peer} * kPlaces + place; }

// As the director deals them out.
size_t address_at(const Record& record, PeerIndex peer, Duration at) {
  Place place = 0;
  size_t moves = 0;
  for (const Fault& fault : record.faults) {
    if (fault.kind != FaultKind::move || !contains(fault.who, peer)) continue;
    const auto next = static_cast<Place>(1 + moves++ % (kPlaces - 1));
    if (fault.span.contains(at)) place = next;
  }
  return address_of(peer, place);
}

// For each peer, those whom its datagrams cannot reach.
std::vector<Set> cuts_at(const Record& record, Duration at) {
  std::vector<Set> cuts(record.peers.size(), Set(record.peers.size()));
  for (const Fault& fault : record.faults) {
    if (fault.kind != FaultKind::cut || !fault.span.contains(at)) continue;
    for (const PeerIndex one : fault.who) {
      for (const PeerIndex other : fault.from) {
        cuts[one].set(other);
        if (!fault.one_way) cuts[other].set(one);
      }
    }
  }
  return cuts;
}

// The addresses that each peer can have learnt so far.
class Knowledge {
 public:
  Knowledge(const Record& record, const Timeline& timeline, std::span<const Entrance> entrances)
      : record_(record),
        timeline_(timeline),
        entrances_(entrances),
        doors_(address_of(static_cast<PeerIndex>(record.peers.size()), 0)) {
    for (const PeerIndex door : record.cast.doors) doors_.set(address_of(door, 0));
    known_.assign(record.peers.size(), doors_);
    forgotten_ = known_;
  }

  // Goes on to a later moment. Returns, for each peer, those to whom it can send.
  std::vector<Set> advance(Duration at) {
    addresses_.clear();
    for (PeerIndex peer = 0; peer < known_.size(); ++peer)
      addresses_.push_back(address_at(record_, peer, at));
    for (; !entrances_.empty() && entrances_.front().at <= at; entrances_ = entrances_.subspan(1))
      enter(entrances_.front().peer, entrances_.front().how);
    const std::vector<Set> cuts = cuts_at(record_, at);
    std::vector<Set> hears(known_.size(), Set(known_.size()));
    while (tell_all(at, cuts, hears)) continue;
    return hears;
  }

 private:
  void enter(PeerIndex peer, const cue::Start& how) {
    if (how.disk == Disk::empty) forgotten_[peer] |= std::exchange(known_[peer], doors_);
    if (how.entry == cue::Entry::fresh_invitation) known_[peer] |= known_[how.inviter];
  }

  // False once nobody has learnt anything.
  bool tell_all(Duration at, const std::vector<Set>& cuts, std::vector<Set>& hears) {
    bool news = false;
    for (PeerIndex from = 0; from < known_.size(); ++from) {
      if (!span_at(timeline_.awake[from], at)) continue;
      for (PeerIndex to = 0; to < known_.size(); ++to) {
        // A paused peer's socket still takes datagrams.
        if (to == from || cuts[from][to] || !span_at(record_.peers[to].runs, at) || !can_address(from, to))
          continue;
        hears[from].set(to);
        news |= !known_[to][addresses_[from]] || !known_[from].is_subset_of(known_[to]);
        known_[to].set(addresses_[from]) |= known_[from];
      }
    }
    return news;
  }

  bool can_address(PeerIndex from, PeerIndex to) const {
    const Nat own = record_.cast.peers[from].nat;
    const Nat other = record_.cast.peers[to].nat;
    if (!known_[from][addresses_[to]]) return false;
    const bool expected = known_[to][addresses_[from]] || forgotten_[to][addresses_[from]];
    return other == Nat::none || (nats_allow(own, other) && expected);
  }

  const Record& record_;
  const Timeline& timeline_;
  std::span<const Entrance> entrances_;  // still to come
  Set doors_;
  std::vector<size_t> addresses_;
  std::vector<Set> known_;
  std::vector<Set> forgotten_;  // with a disk, though its NAT may still let them in
};

std::vector<Set> through_others(std::vector<Set> reached) {
  for (size_t relay = 0; relay < reached.size(); ++relay) {
    for (Set& each : reached) {
      if (each[relay]) each |= reached[relay];
    }
  }
  return reached;
}

}  // namespace

Contacts::Contacts(const Record& record, const Timeline& timeline, std::span<const Entrance> entrances) {
  Knowledge knowledge{record, timeline, entrances};
  for (const Duration at : turning_points(record, timeline))
    stretches_.push_back({at, through_others(knowledge.advance(at))});
}

bool Contacts::could_reach(PeerIndex from, PeerIndex to, Span span) const {
  const auto joins = [&](const Stretch& stretch) { return stretch.reached[from][to]; };
  return joins(*in_force(stretches_, span.from)) || std::ranges::any_of(during(stretches_, span), joins);
}

}  // namespace tidemesh::lab
