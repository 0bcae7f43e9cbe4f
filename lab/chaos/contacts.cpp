#include "chaos/contacts.h"

#include <set>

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

bool loses_disk(const ScenarioEvent& event) {
  const auto* crash = get_if<Crash>(&event.action);
  const auto* leave = get_if<Leave>(&event.action);
  return (crash && crash->disk != Disk::keep) || (leave && leave->disk != Disk::keep);
}

bool may_be_invited_at(const Record& record, PeerIndex peer, Duration at) {
  const std::vector<Span>& runs = record.peers[peer].runs;
  if (!contains(runs, at, &Span::from)) return false;
  if (at > runs.front().from) return std::ranges::any_of(record.scenario.events, loses_disk);
  return record.scenario.groups[record.cast.peers[peer].group].start_s.high > 0;
}

// The addresses that each peer can have learnt so far.
class Knowledge {
 public:
  Knowledge(const Record& record, const Timeline& timeline) : record_(record), timeline_(timeline) {
    Set doors(address_of(static_cast<PeerIndex>(record.peers.size()), 0));
    for (const PeerIndex door : record.cast.doors) doors.set(address_of(door, 0));
    known_.assign(record.peers.size(), doors);
  }

  // Goes on to a later moment. Returns, for each peer, those to whom it can send.
  std::vector<Set> advance(Duration at) {
    addresses_.clear();
    for (PeerIndex peer = 0; peer < known_.size(); ++peer) {
      addresses_.push_back(address_at(record_, peer, at));
      known_[peer].set(addresses_.back());
    }
    for (PeerIndex peer = 0; peer < known_.size(); ++peer) {
      if (!may_be_invited_at(record_, peer, at)) continue;
      for (const Set& inviters : known_) known_[peer] |= inviters;
    }
    const std::vector<Set> cuts = cuts_at(record_, at);
    std::vector<Set> hears(known_.size(), Set(known_.size()));
    while (tell_all(at, cuts, hears)) continue;
    return hears;
  }

 private:
  // False once nobody has learnt anything.
  bool tell_all(Duration at, const std::vector<Set>& cuts, std::vector<Set>& hears) {
    bool news = false;
    for (PeerIndex from = 0; from < known_.size(); ++from) {
      if (!span_at(timeline_.awake[from], at)) continue;
      for (PeerIndex to = 0; to < known_.size(); ++to) {
        // A paused peer's socket still takes datagrams.
        if (cuts[from][to] || !span_at(record_.peers[to].runs, at) || !can_address(from, to)) continue;
        hears[from].set(to);
        if (known_[from].is_subset_of(known_[to])) continue;
        known_[to] |= known_[from];
        news = true;
      }
    }
    return news;
  }

  bool can_address(PeerIndex from, PeerIndex to) const {
    const Nat own = record_.cast.peers[from].nat;
    const Nat other = record_.cast.peers[to].nat;
    if (!known_[from][addresses_[to]]) return false;
    return other == Nat::none || (nats_allow(own, other) && known_[to][addresses_[from]]);
  }

  const Record& record_;
  const Timeline& timeline_;
  std::vector<size_t> addresses_;
  std::vector<Set> known_;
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

Contacts::Contacts(const Record& record, const Timeline& timeline) {
  Knowledge knowledge{record, timeline};
  for (const Duration at : turning_points(record, timeline))
    stretches_.push_back({at, through_others(knowledge.advance(at))});
}

bool Contacts::could_reach(PeerIndex from, PeerIndex to, Span span) const {
  const auto joins = [&](const Stretch& stretch) { return stretch.reached[from][to]; };
  return joins(*in_force(stretches_, span.from)) || std::ranges::any_of(during(stretches_, span), joins);
}

}  // namespace tidemesh::lab
