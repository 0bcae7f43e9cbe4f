#include "chaos/darkness.h"

#include <fmt/core.h>

#include "base/algorithms.h"
#include "judge/evidence.h"
#include "judge/rules.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kLongestDark = 5s;
constexpr Duration kStep = 250ms;
// A member has room if it would use at most half of its upload with this much more.
constexpr Rate kSeat = Rate::from_kbps(500);

// What the network offers one guest at one moment. It takes no node's word for anything.
class Outlook {
 public:
  Outlook(const Evidence& evidence, PeerIndex guest, Duration at)
      : evidence_(evidence), record_(evidence.record), guest_(guest), at_(at) {}

  std::optional<PeerIndex> host_with_room() const {
    const WatchChange* watch = in_force(record_.peers[guest_].watches, at_);
    if (!watch || !span_at(evidence_.timeline.awake[guest_], at_)) return std::nullopt;
    const std::vector<PeerIndex> doors = open_doors();
    for (PeerIndex host = 0; host < record_.peers.size(); ++host) {
      if (!reaches(host) || !has_room(host) ||
          std::ranges::none_of(doors, [&](PeerIndex door) { return !is_cut(door, host); }))
        continue;
      for (CameraIndex camera = 0; camera < record_.cast.cameras.size(); ++camera) {
        if (could_bring(host, camera, *watch)) return host;
      }
    }
    return std::nullopt;
  }

 private:
  const PeerSpec& spec(PeerIndex peer) const { return record_.cast.peers[peer]; }
  const LinkSpec& link(PeerIndex peer) const { return link_at(record_, peer, at_); }

  bool any_fault(FaultKind kind, const auto& applies) const {
    return std::ranges::any_of(record_.faults, [&](const Fault& fault) {
      return fault.kind == kind && fault.span.contains(at_) && applies(fault);
    });
  }

  // In either direction.
  bool is_cut(PeerIndex a, PeerIndex b) const {
    return any_fault(FaultKind::cut, [&](const Fault& cut) {
      return (contains(cut.who, a) && contains(cut.from, b)) ||
             (contains(cut.who, b) && contains(cut.from, a));
    });
  }

  bool reaches(PeerIndex member) const {
    const bool passes_cones = spec(guest_).nat != Nat::symmetric && !spec(guest_).udp_blocked;
    const double loss = record_.scenario.network.loss + link(member).loss + link(guest_).loss;
    return !spec(member).guest && span_at(evidence_.timeline.awake[member], at_) && !is_cut(guest_, member) &&
           loss <= rules::kMostHopLoss &&
           (spec(member).nat == Nat::none || (spec(member).nat == Nat::cone && passes_cones));
  }

  // A guest that has been in may know of any open member. One that has not knows only those in its link.
  std::vector<PeerIndex> open_doors() const {
    const std::deque<PlayedFrame>& played = record_.peers[guest_].played;
    const auto first = std::ranges::lower_bound(played, span_at(record_.peers[guest_].runs, at_)->from, {},
                                                &PlayedFrame::at);
    const bool has_been_in = first != played.end() && first->at < at_;
    std::vector<PeerIndex> doors;
    for (PeerIndex door = 0; door < record_.peers.size(); ++door) {
      if (spec(door).nat == Nat::none && (has_been_in || spec(door).door) && reaches(door) &&
          !any_fault(FaultKind::move, [&](const Fault& move) { return contains(move.who, door); }))
        doors.push_back(door);
    }
    return doors;
  }

  bool has_room(PeerIndex host) const {
    const LinkChange* change = in_force(record_.peers[host].links, at_);
    const Rate up = link(host).up;
    const Rate cap = std::min(up, (change ? change->told_cap : spec(host).first_cap()).value_or(up));
    Rate used;
    for (const PeerIndex sharer : record_.cast.on_line_of(host))
      used = used + Rate::of(record_.peers[sharer].offered.total({at_, at_ + 1s}), 1s);
    return link(host).bulk_up == 0 && (used + kSeat) * 2 <= cap;
  }

  // Only members' cameras count, so that one guest is not blamed for another's trouble.
  bool could_bring(PeerIndex host, CameraIndex index, const WatchChange& watch) const {
    const Camera& camera = record_.cast.cameras[index];
    if (spec(camera.peer).guest || !span_at(evidence_.timeline.sending[index], at_) ||
        !(watch.all || contains(watch.cameras, camera.peer)) ||
        link(guest_).down < camera.rates.max * rules::kDownlinkMargin)
      return false;
    const NetworkSpec& network = record_.scenario.network;
    const Duration last_hop = link(host).access + link(host).asymmetry + network.jitter +
                              network.one_way(spec(host).region, spec(guest_).region) + link(guest_).access +
                              spec(guest_).stall;
    const auto left = record_.scenario.deadline * rules::kFloorShareOfDeadline - last_hop;
    if (host == camera.peer) return left >= 0s;
    return std::ranges::any_of(evidence_.standings.of(index, host), [&](const Standing& standing) {
      return standing.span.contains(at_) && standing.eligible && standing.floor <= left;
    });
  }

  const Evidence& evidence_;
  const Record& record_;
  const PeerIndex guest_;
  const Duration at_;
};

std::optional<std::string> first_darkness(const Evidence& evidence, PeerIndex guest) {
  const Record& record = evidence.record;
  const std::deque<PlayedFrame>& played = record.peers[guest].played;
  Duration since = record.scenario.warmup;
  for (Duration at = since; at < record.scenario.duration; at += kStep) {
    const auto next = std::ranges::lower_bound(played, at, {}, &PlayedFrame::at);
    const Duration until = next == played.end() ? record.scenario.duration : next->at;
    const std::optional<PeerIndex> host =
        until < at + kStep ? std::nullopt : Outlook{evidence, guest, at}.host_with_room();
    since = host ? std::max(since, span_at(evidence.timeline.awake[guest], at)->from) : at + kStep;
    if (at - since >= kLongestDark) {
      return fmt::format("{} was dark from {:.2f} s to {:.2f} s, though {} had room",
                         record.cast.peers[guest].name, to_seconds(since), to_seconds(until),
                         record.cast.peers[*host].name);
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> find_dark_guests(const Record& record) {
  std::vector<std::string> lines;
  if (std::ranges::none_of(record.cast.peers, &PeerSpec::guest)) return lines;
  const Evidence evidence{record, 1};
  for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
    if (!record.cast.peers[peer].guest) continue;
    if (std::optional<std::string> line = first_darkness(evidence, peer)) lines.push_back(std::move(*line));
  }
  return lines;
}

}  // namespace tidemesh::lab
