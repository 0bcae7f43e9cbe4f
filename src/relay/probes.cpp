#include "relay/probes.h"

#include <algorithm>
#include <utility>

#include "base/algorithms.h"
#include "receive/limits.h"
#include "wire/session.h"

namespace tidemesh {
namespace {

enum class Kind : uint8_t { padding, request, numbered, report };

constexpr size_t kPaddingBytes = 1200 - kPacketOverheadBytes;
constexpr size_t kLeastPaddingBytes = 2;  // the record's own
constexpr size_t kReportEntryBytes = 6;
constexpr size_t kMostLetters = 32;

constexpr size_t kLanes = 5;
constexpr size_t kMostCandidates = 3 * kLanes;
constexpr size_t kFewestInALane = 4;
constexpr Rate kThinnestLane = Rate::from_kbps(250);  // of upload, which is all that a member announces
constexpr Duration kFurthestLane = 450ms;             // only a satellite is as far
// The first link is to a member whom all newcomers call on, and who must not get all of their probes.
constexpr Duration kWaitForLanes = 500ms;
constexpr Duration kLongestWait = 700ms;
// Beyond the lanes' own differences, a silence this long means that no more reports are coming.
constexpr Duration kSilence = 50ms;

constexpr size_t kFewestInASurge = 3;  // datagrams, which are small ones on a thin line
constexpr size_t kUsualRequest = 6;
constexpr size_t kLargestRequest = 24;
// With this gap after each datagram owed, obliging others takes at most 1 Mbit/s however much they ask.
constexpr Duration kGapPerDatagram = 10ms;
constexpr Rate kThinUplink = Rate::from_kbps(4000);
constexpr size_t kFewestToPad = 2;  // what one obliges with would not fill most lines

Bytes record_of(Kind kind) { return {kProbeRecord, static_cast<uint8_t>(kind)}; }

}  // namespace

bool Probes::handle_payload(Instant now, Instant arrived, Peer from, ByteView payload) {
  Reader in{payload};
  if (in.u8() != kProbeRecord) return false;
  switch (static_cast<Kind>(in.u8())) {
    case Kind::padding:
      break;
    case Kind::request:
      if (now < obliging_from_) break;
      owed_to_ = from;
      owed_ = std::min<size_t>(in.u8(), kLargestRequest);
      owed_bytes_ = std::clamp<size_t>(in.u16(), kLeastPaddingBytes, kPaddingBytes);
      obliging_from_ = now + kGapPerDatagram * static_cast<int>(owed_);
      break;
    case Kind::numbered:
      note_arrival(arrived, from, in.u16());
      break;
    case Kind::report:
      handle_report(now, from, in);
      break;
  }
  return true;
}

void Probes::note_arrival(Instant arrived, Peer from, uint16_t number) {
  auto letter = std::ranges::find_if(letters_, [&](const auto& each) {
    return each.first == from && each.second[1] == static_cast<uint8_t>(Kind::report);
  });
  if (letter == letters_.end()) {
    if (letters_.size() >= kMostLetters) return;
    letter = letters_.emplace(letters_.end(), from, record_of(Kind::report));
  }
  if (letter->second.size() + kReportEntryBytes > kPaddingBytes) return;
  Writer out{letter->second};
  out.u16(number);
  out.u32(static_cast<uint32_t>(arrived.time_since_epoch().count()));
}

void Probes::handle_report(Instant now, Peer from, Reader& in) {
  while (in.rest().size() >= kReportEntryBytes) {
    const size_t at = static_cast<uint16_t>(in.u16() - first_number_);
    const uint32_t stamp = in.u32();
    if (at >= next_ || lanes_[probe_[at].lane] != from || probe_[at].arrived) continue;
    std::optional<uint32_t>& origin = origins_[probe_[at].lane];
    origin = origin.value_or(stamp);
    probe_[at].arrived = Duration{static_cast<int32_t>(stamp - *origin)};
    ++reported_;
    Duration slowest{};
    for (const Peer peer : lanes_) slowest = std::max(slowest, mesh_.link(peer).rtt);
    done_at_ = reported_ == probe_.size() ? now : now + kSilence + (slowest - mesh_.link(from).rtt);
  }
}

// One for each line. Lanes that end in one office would all measure its downlink, agree, and fill it.
std::vector<Peer> Probes::candidates() const {
  // No neighbour is on the site, where a probe would measure the LAN.
  const bool few = mesh_.neighbours().size() < kLanes && mesh_.on_site().empty();
  std::vector<Peer> apart;
  for (const Peer peer : few ? mesh_.linked() : mesh_.neighbours()) {
    if (apart.size() == kMostCandidates) break;
    // Nor is a colleague who has yet to be proved one.
    if (!mesh_.on_site().empty() && mesh_.link(peer).local) continue;
    if (std::ranges::none_of(apart, [&](Peer other) { return mesh_.may_share_line(peer, other); }))
      apart.push_back(peer);
  }
  // A probe would block so thin or so far a line for its own user, and measure that one.
  const auto is_unfit = [&](Peer peer) {
    return mesh_.member(peer).strength < kThinnestLane || mesh_.link(peer).base_rtt > kFurthestLane;
  };
  if (!std::ranges::all_of(apart, is_unfit)) std::erase_if(apart, is_unfit);
  return apart;
}

// Padding goes ahead of frames, so on a thin uplink a camera would pay for it with its rate.
std::vector<Peer> Probes::with_upload_to_spare() const {
  std::vector<Peer> spare = candidates();
  std::erase_if(spare, [&](Peer peer) {
    const Member& member = mesh_.member(peer);
    return member.camera && member.strength < kThinUplink;
  });
  return spare.size() < kFewestToPad ? candidates() : spare;
}

// The next few in turn, in case one of them is what held up the last probe.
std::vector<Peer> Probes::take_turns(const std::vector<Peer>& all, size_t count) {
  std::vector<Peer> chosen;
  while (chosen.size() < std::min(count, all.size())) chosen.push_back(all[turn_++ % all.size()]);
  return chosen;
}

bool Probes::has_candidates() const {
  return (mesh_.on_site().empty() && !mesh_.neighbours().empty()) || !candidates().empty();
}

bool Probes::can_probe(Instant now) {
  if (!probe_.empty() || !mesh_.is_serving() || !has_candidates()) return false;
  first_peer_at_ = std::min(first_peer_at_, now);
  return now >= first_peer_at_ + kWaitForLanes || candidates().size() >= kLanes;
}

void Probes::start(Instant now, std::span<const size_t> sizes) {
  lanes_ = take_turns(candidates(), std::clamp<size_t>(sizes.size() / kFewestInALane, 1, kLanes));
  origins_.assign(lanes_.size(), std::nullopt);
  for (const size_t bytes : sizes) probe_.push_back({bytes, probe_.size() % lanes_.size()});
  done_at_ = now + kLongestWait;
}

bool Probes::poll_probe(Instant now, Datagram& out) {
  while (is_sending()) {
    ProbeDatagram& datagram = probe_[next_];
    Bytes payload = record_of(Kind::numbered);
    Writer{payload}.u16(static_cast<uint16_t>(first_number_ + next_++));
    payload.resize(std::max(datagram.bytes, kPacketOverheadBytes + payload.size()) - kPacketOverheadBytes);
    const bool sealed = mesh_.seal(now, lanes_[datagram.lane], payload, out);
    datagram.bytes = sealed ? out.packet_bytes() : 0;
    if (sealed) return true;
  }
  return false;
}

std::optional<std::vector<ProbeDatagram>> Probes::poll_result(Instant now) {
  if (probe_.empty() || is_sending() || now < done_at_) return std::nullopt;
  first_number_ = static_cast<uint16_t>(first_number_ + probe_.size());
  next_ = reported_ = 0;
  return std::exchange(probe_, {});
}

void Probes::ask_for(size_t bytes, bool lasting) {
  if (bytes == 0) return;
  const size_t packet_bytes = std::clamp(lasting ? bytes : divide_up(bytes, kFewestInASurge),
                                         2 * kPacketOverheadBytes, kPaddingBytes + kPacketOverheadBytes);
  const size_t datagrams = divide_up(bytes, packet_bytes);
  const std::vector<Peer> peers = take_turns(lasting ? with_upload_to_spare() : candidates(),
                                             std::min(kLanes, divide_up(datagrams, kUsualRequest)));
  for (const Peer peer : peers) {
    Bytes request = record_of(Kind::request);
    request.push_back(static_cast<uint8_t>(std::min(divide_up(datagrams, peers.size()), kLargestRequest)));
    Writer{request}.u16(static_cast<uint16_t>(packet_bytes - kPacketOverheadBytes));
    if (letters_.size() < kMostLetters) letters_.emplace_back(peer, std::move(request));
  }
}

bool Probes::poll_transmit(Instant now, Datagram& out) {
  while (!letters_.empty()) {
    const auto [peer, payload] = std::move(letters_.front());
    letters_.erase(letters_.begin());
    if (mesh_.seal(now, peer, payload, out)) return true;
  }
  if (owed_ == 0) return false;
  Bytes padding = record_of(Kind::padding);
  padding.resize(owed_bytes_);
  const bool sealed = mesh_.seal(now, owed_to_, padding, out);
  owed_ = sealed ? owed_ - 1 : 0;
  return sealed;
}

}  // namespace tidemesh
