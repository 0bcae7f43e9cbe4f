#include "judge/epoch.h"

#include <map>
#include <set>

#include "judge/rules.h"

namespace tidemesh::lab {
namespace {

// Which sides of each cut in force a peer is on.
struct Side {
  bool who = false;
  bool from = false;
  auto operator<=>(const Side&) const = default;
};
using Sides = std::vector<Side>;

bool severed(const std::vector<const Fault*>& cuts, const Sides& sender, const Sides& receiver) {
  for (size_t i = 0; i < cuts.size(); ++i) {
    if (sender[i].who && receiver[i].from) return true;
    if (sender[i].from && receiver[i].who && !cuts[i]->one_way) return true;
  }
  return false;
}

bool nats_allow(Nat a, Nat b) {
  return (a != Nat::symmetric && b != Nat::symmetric) || a == Nat::none || b == Nat::none;
}

// Without UDP a guest reaches only open nodes, as from behind a symmetric NAT.
Nat nat_of(const PeerSpec& peer) { return peer.udp_blocked ? Nat::symmetric : peer.nat; }

Duration standing_queue(const LinkSpec& relay) { return std::max(queue_up(relay), queue_down(relay)); }

// What relaying through a peer costs: delay first, then loss.
std::pair<Duration, double> transit(const LinkSpec& link) {
  return {2 * link.access + link.asymmetry + standing_queue(link), link.loss};
}

// `sum` with the sizes of a camera for which `watched` holds.
RateRange with_camera(RateRange sum, const Camera& camera, const auto& watched) {
  if (watched(Track::video)) sum = {sum.min + camera.rates.min, sum.max + camera.rates.max};
  if (watched(Track::thumbnail)) sum = {sum.min + camera.thumbnail, sum.max + camera.thumbnail};
  return sum;
}

// The rates of the cameras that a watch takes in, of those for which `counts` holds.
template <typename Counts>
RateRange watched_rates(const Cast& cast, const WatchChange& watch, const Counts& counts) {
  RateRange sum;
  for (CameraIndex index = 0; index < cast.cameras.size(); ++index) {
    const Camera& camera = cast.cameras[index];
    if (counts(index))
      sum = with_camera(sum, camera, [&](Track size) { return includes(watch, camera.peer, size); });
  }
  return sum;
}

struct Budget {
  Rate upload;
  Rate for_members;
  Rate for_guests;
  Rate of_guests;  // who relay, and only to guests

  // What guests watch excuses nothing that a member misses.
  bool suffices(bool with_guests) const {
    const Rate unmet = std::max(for_guests * rules::kUploadMargin - of_guests, Rate{});
    return upload >= for_members * rules::kUploadMargin + (with_guests ? unmet : Rate{});
  }
  void add_need(const PeerSpec& viewer, Rate rate) {
    Rate& needed = viewer.guest ? for_guests : for_members;
    needed = needed + rate;
  }
};

}  // namespace

Epoch::Epoch(const Record& record, const Timeline& timeline, Span span) : record_(&record), span_(span) {
  for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
    seats_.push_back({.link = &link_at(record, peer, span.from)});
  }
  find_cohorts(timeline);
  find_islands();
  find_capacity(timeline);
}

void Epoch::find_cohorts(const Timeline& timeline) {
  std::vector<const Fault*> cuts;
  for (const Fault& fault : record_->faults) {
    if (fault.kind == FaultKind::cut && fault.span.contains(span_.from)) cuts.push_back(&fault);
  }
  std::vector<Sides> sides(seats_.size(), Sides(cuts.size()));
  for (size_t i = 0; i < cuts.size(); ++i) {
    for (const PeerIndex peer : cuts[i]->who) sides[peer][i].who = true;
    for (const PeerIndex peer : cuts[i]->from) sides[peer][i].from = true;
  }

  std::map<std::tuple<RegionIndex, Nat, bool, Sides>, CohortIndex> known;
  for (PeerIndex peer = 0; peer < seats_.size(); ++peer) {
    if (!span_at(timeline.awake[peer], span_.from)) continue;
    const PeerSpec& spec = record_->cast.peers[peer];
    const auto [entry, fresh] =
        known.try_emplace({spec.region, nat_of(spec), spec.guest, sides[peer]}, cohorts_.size());
    if (fresh)
      cohorts_.push_back({.region = spec.region, .nat = nat_of(spec), .guests = spec.guest, .relay = peer});
    Cohort& cohort = cohorts_[entry->second];
    if (transit(link(peer)) < transit(link(cohort.relay))) cohort.relay = peer;
    seats_[peer].cohort = entry->second;
  }

  for (const Cohort& from : cohorts_) {
    for (const Cohort& to : cohorts_) uncut_.push_back(!severed(cuts, sides[from.relay], sides[to.relay]));
  }
  for (CohortIndex from = 0; from < cohorts_.size(); ++from) {
    for (CohortIndex to = 0; to < cohorts_.size(); ++to) {
      const bool linkable = cohorts_[from].guests ? can_host(to, from)
                            : cohorts_[to].guests ? can_host(from, to)
                                                  : nats_allow(cohorts_[from].nat, cohorts_[to].nat);
      passes_.push_back(linkable && uncut_[passes_.size()]);
    }
  }
}

// One behind a cone NAT needs an open member to introduce the guest.
bool Epoch::can_host(CohortIndex host, CohortIndex guests) const {
  const auto is_open = [&](CohortIndex each) {
    return !cohorts_[each].guests && cohorts_[each].nat == Nat::none;
  };
  const auto joined = [&](CohortIndex a, CohortIndex b) {
    return uncut_[a * cohorts_.size() + b] && uncut_[b * cohorts_.size() + a];
  };
  if (cohorts_[host].guests || cohorts_[host].nat != Nat::cone || cohorts_[guests].nat == Nat::symmetric)
    return is_open(host);
  for (CohortIndex via = 0; via < cohorts_.size(); ++via) {
    if (is_open(via) && joined(via, host) && joined(via, guests)) return true;
  }
  return false;
}

std::vector<bool> Epoch::reached_from(CohortIndex start, bool backwards) const {
  std::vector<bool> reached(cohorts_.size());
  for (std::vector<CohortIndex> open{start}; !open.empty();) {
    const CohortIndex here = open.back();
    open.pop_back();
    for (CohortIndex there = 0; there < cohorts_.size(); ++there) {
      if (reached[there] || !(backwards ? passes(there, here) : passes(here, there))) continue;
      reached[there] = true;
      if (!cohorts_[there].guests) open.push_back(there);
    }
  }
  return reached;
}

void Epoch::find_islands() {
  for (CohortIndex first = 0; first < cohorts_.size(); ++first) {
    if (cohorts_[first].island || cohorts_[first].guests) continue;
    const std::vector<bool> out = reached_from(first, false);
    const std::vector<bool> back = reached_from(first, true);
    for (CohortIndex cohort = 0; cohort < cohorts_.size(); ++cohort) {
      if (out[cohort] && back[cohort]) cohorts_[cohort].island = first;
    }
  }
}

std::optional<Epoch::CohortIndex> Epoch::island_of(PeerIndex peer) const {
  const auto cohort = seats_[peer].cohort;
  return cohort ? cohorts_[*cohort].island : std::nullopt;
}

Epoch::Demand Epoch::demand_on(std::span<const PeerIndex> line, const Timeline& timeline) const {
  const Cast& cast = record_->cast;
  Demand demand;
  for (CameraIndex index = 0; index < cast.cameras.size(); ++index) {
    const Camera& camera = cast.cameras[index];
    if (std::ranges::count(line, camera.peer) > 0 || island_of(camera.peer) != island_of(line.front()) ||
        !span_at(timeline.sending[index], span_.from)) {
      continue;
    }
    demand.video = with_camera(demand.video, camera, [&](Track size) {
      return std::ranges::any_of(line, [&](PeerIndex peer) {
        const WatchChange* watch = in_force(record_->peers[peer].watches, span_.from);
        return watch && includes(*watch, camera.peer, size);
      });
    });
    if (camera.talking) demand.speech = demand.speech + Rate::of(kSpeechFrameBytes, kSpeechInterval);
  }
  return demand;
}

void Epoch::find_capacity(const Timeline& timeline) {
  const Cast& cast = record_->cast;
  std::vector<Budget> everyone(cohorts_.size());
  std::vector<Budget> open_for_symmetric(cohorts_.size());
  for (PeerIndex peer = 0; peer < seats_.size(); ++peer) {
    const auto island = island_of(peer);
    if (!island) continue;
    std::vector<PeerIndex> line = cast.on_line_of(peer);
    std::erase_if(line, [&](PeerIndex sharer) { return island_of(sharer) != island; });
    if (line.front() != peer) continue;

    const auto [video, speech] = demand_on(line, timeline);
    for (const PeerIndex sharer : line)
      seats_[sharer].has_capacity = link(peer).down >= (video.max + speech) * rules::kDownlinkMargin;

    const PeerSpec& spec = cast.peers[peer];
    const Rate upload = link(peer).bulk_up > 0 || spec.guest ? Rate{} : link(peer).up;
    Budget& all = everyone[*island];
    all.upload = all.upload + upload;
    // No link leads from behind a symmetric NAT to another guest.
    if (spec.nat != Nat::symmetric) all.of_guests = all.of_guests + std::min(spec.offer(), link(peer).up);
    all.add_need(spec, video.min);
    Budget& open = open_for_symmetric[*island];
    if (spec.nat == Nat::none) open.upload = open.upload + upload;
    if (nat_of(spec) == Nat::symmetric) open.add_need(spec, video.min);
  }
  for (PeerIndex peer = 0; peer < seats_.size(); ++peer) {
    const auto island = island_of(peer);
    const PeerSpec& spec = cast.peers[peer];
    seats_[peer].has_capacity &=
        island && everyone[*island].suffices(spec.guest) &&
        open_for_symmetric[*island].suffices(spec.guest && nat_of(spec) == Nat::symmetric);
  }
}

std::vector<std::optional<Path>> Epoch::paths_from(PeerIndex source) const {
  std::vector<std::optional<Path>> paths(seats_.size());
  if (!island_of(source)) return paths;
  const NetworkSpec& network = record_->scenario.network;

  // A datagram at the core of a cohort's region, with one last mile to go.
  struct Approach {
    Path so_far{.delay = kOpenEnded};
    double sender_loss = 0;
    bool settled = false;
  };
  std::vector<Approach> approaches(cohorts_.size());
  const auto arrive = [&](PeerIndex peer) {
    const Approach& approach = approaches[*seats_[peer].cohort];
    const double loss = 1 - (1 - approach.sender_loss) * (1 - network.loss) * (1 - link(peer).loss);
    return Path{approach.so_far.delay + link(peer).access, std::max(approach.so_far.worst_hop_loss, loss)};
  };
  const auto depart = [&](PeerIndex peer, Path path) {
    const CohortIndex here = *seats_[peer].cohort;
    for (CohortIndex there = 0; there < cohorts_.size(); ++there) {
      const Duration delay = path.delay + link(peer).access + link(peer).asymmetry +
                             network.one_way(cohorts_[here].region, cohorts_[there].region);
      if (!passes(here, there) || delay >= approaches[there].so_far.delay) continue;
      approaches[there] = {{delay, path.worst_hop_loss}, link(peer).loss};
    }
  };

  depart(source, {});
  for (;;) {  // Dijkstra's search
    const auto nearest = std::ranges::min_element(
        approaches, {}, [](const Approach& a) { return a.settled ? kOpenEnded : a.so_far.delay; });
    if (nearest->settled || nearest->so_far.delay == kOpenEnded) break;
    nearest->settled = true;
    if (cohorts_[nearest - approaches.begin()].guests) continue;
    const PeerIndex relay = cohorts_[nearest - approaches.begin()].relay;
    Path path = arrive(relay);
    if (relay != source) path.delay += standing_queue(link(relay));
    depart(relay, path);
  }
  for (PeerIndex peer = 0; peer < seats_.size(); ++peer) {
    if (peer == source || island_of(peer) != island_of(source)) continue;
    const bool on_lan = record_->cast.share_a_site(source, peer) &&
                        uncut_[*seats_[source].cohort * cohorts_.size() + *seats_[peer].cohort];
    paths[peer] = on_lan ? Path{.delay = kLanDelay, .on_lan = true} : arrive(peer);
  }
  return paths;
}

std::vector<Span> epoch_spans(const Record& record, const Timeline& timeline) {
  // Whether a frame at the end of warm-up is scored depends on the network no further back than this.
  const Duration first = record.scenario.warmup - rules::kAfterRejoining;
  std::set<Duration> edges(timeline.changes.begin(), timeline.changes.end());
  edges.insert(first);
  for (const PeerLog& log : record.peers) {
    for (const Span& run : log.runs) edges.insert(run.to);
    for (const LinkChange& change : log.links) edges.insert(change.at);
    // Swapping one camera for an equal one changes nobody's capacity, and happens thousands of times.
    RateRange before;
    for (const WatchChange& watch : log.watches) {
      const RateRange after = watched_rates(record.cast, watch, [&](CameraIndex camera) {
        return watch.all || span_at(timeline.sending[camera], watch.at);
      });
      if (std::exchange(before, after) != after) edges.insert(watch.at);
    }
  }
  std::vector<Span> spans;
  for (auto edge = edges.find(first); *edge < record.scenario.duration; ++edge) {
    spans.push_back({*edge, *std::next(edge)});
  }
  return spans;
}

}  // namespace tidemesh::lab
