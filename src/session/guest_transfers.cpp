#include "session/guest_transfers.h"

#include "base/overloaded.h"
#include "client/codec.h"
#include "files/files.h"

namespace tidemesh {
namespace {

// With its fields, it fills a packet.
constexpr size_t kChunkBytes = webrtc::kMaxFragmentBytes - 16;
constexpr size_t kThinChunkBytes = 300;
constexpr size_t kChunkOnLine = kMaxDatagramBytes + kIpv4UdpBytes;
constexpr size_t kFileWindowBytes = 128 << 10;
constexpr size_t kMostUnreadBytes = 8 * kFileWindowBytes;
// A guest who is further away may be on a satellite line, and begins at the least rate.
constexpr Duration kThinLinesBeyond = 300ms;
constexpr Rate kFirstRate = Rate::from_kbps(200);
constexpr double kFirstShareOfCall = 0.15;
constexpr Duration kTransferSpacing = 100ms;
constexpr Duration kChunkSpacing = 4ms;
constexpr Duration kGrantSpacing = 12ms;
constexpr Duration kGrantIsOverdueAfter = 100ms;

std::optional<uint32_t> transfer_begun_by(const api::Request& request) {
  if (const auto* get = std::get_if<api::GetFile>(&request)) return get->transfer;
  if (const auto* put = std::get_if<api::PutFile>(&request)) return put->transfer;
  return std::nullopt;
}

}  // namespace

std::optional<PeerId> GuestTransfers::admitted(guest::GuestId id) const {
  const std::optional<Member> guest = node_.guests().member(id);
  return guest && node_.meeting().shows_members_to(*guest) ? std::optional{guest->id} : std::nullopt;
}

void GuestTransfers::handle(Instant now, guest::GuestId id, ByteView message) {
  const Result<api::Request> request =
      message.size() > 4 ? api::decode_request(message.subspan(4)) : fail("");
  if (!request) return;
  Guest& guest = guests_.try_emplace(id, Guest{FileSession{node_.files()}}).first->second;
  if (const std::optional<uint32_t> transfer = transfer_begun_by(*request)) {
    if (!guest.requests.has(now))
      return tell(id,
                  {*transfer, api::Transfer::Stage::failed, 0, "you are sending too fast; wait a moment"});
    guest.requests.spend(now, kTransferSpacing);
  }
  FileSession& session = guest.session;
  std::visit(Overloaded{[&](const api::GetFile& m) { session.handle(m, admitted(id).value_or(PeerId{})); },
                        [&](const api::PutFile& m) {
                          guest.grants.clear();
                          session.handle(now, admitted(id).value_or(PeerId{}), m);
                        },
                        [&](const api::FileData& m) { session.handle(now, m); },
                        [&](const api::EndTransfer& m) { session.handle(m); }, [](const auto&) {}},
             *request);
  for (; !guest.grants.empty() && guest.grants.front().first <= session.received();
       guest.grants.pop_front()) {
    const Duration took = now - guest.grants.front().second;
    guest.grant_takes = std::min(guest.grant_takes.value_or(took), took);
    guest.least_grant_takes = std::min(guest.least_grant_takes, took);
  }
  send_news(now, id, guest);
  send_at_ = std::min(send_at_, now + kChunkSpacing);
}

void GuestTransfers::send_news(Instant now, guest::GuestId id, Guest& guest) {
  if (!admitted(id)) {
    const Result<> caught_up = node_.meeting().check_caught_up(now);
    guest.session.fail_all(caught_up ? Error{"files are only for those who are in the meeting"}
                                     : caught_up.error());
  }
  for (const api::Transfer& news : guest.session.poll_news(now)) tell(id, news);
}

void GuestTransfers::tell(guest::GuestId id, const api::Transfer& news) {
  Bytes bytes;
  api::encode(news, bytes);
  // Nothing more is kept for one that asks and never reads.
  if (webrtc::Sctp* association = association_(id);
      association && association->reliable_bytes() < kMostUnreadBytes)
    association->send({guest::file_channel, std::move(bytes)});
}

void GuestTransfers::report(Instant now, guest::GuestId id, const LineReport& report) {
  const auto found = guests_.find(id);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  const guest::Guests::SpareLine line = node_.guests().spare_line(id);
  if (guest.reported_at == kLongAgo && line.rtt < kThinLinesBeyond) {
    const Rate call = Rate::of(static_cast<double>(report.delivered_bytes), files::kRound);
    guest.down = {{std::max(call * kFirstShareOfCall, kFirstRate), kTopRate}};
    guest.up = {{kFirstRate, kTopRate}};
  }
  const Duration time = std::clamp<Duration>(now - std::exchange(guest.reported_at, now), 1ms, 1s);
  const auto update = [&](Way& way, std::optional<Duration> took, Duration least) {
    const Rate used = Rate::of(static_cast<double>(std::exchange(way.bytes, 0)), time);
    if (took && used > Rate{}) way.throttle.update(now, *took - least, used, least);
  };
  guest.room = line.room;
  if (line.rtt) update(guest.down, report.least_rtt, *line.rtt);
  // One loss holds up every grant for two rounds, so a queue must show in a third.
  std::optional<Duration> took = std::exchange(guest.grant_takes, std::nullopt);
  if (took && line.rtt < kThinLinesBeyond) took = std::min(*took, std::exchange(guest.grant_took, *took));
  update(guest.up, took, guest.least_grant_takes);
  send_news(now, id, guest);
  send_at_ = now;
  if (guest.session.is_at_rest()) guests_.erase(found);
}

size_t GuestTransfers::window(guest::GuestId id) const { return guests_.contains(id) ? kFileWindowBytes : 0; }

bool GuestTransfers::send_data(Instant now, guest::GuestId id, Guest& guest) {
  if (!guest.session.has_data() || !guest.down.pace.has(now)) return false;
  webrtc::Sctp* association = association_(id);
  if (!association || association->reliable_bytes() > kFileWindowBytes) return false;
  // On a field line, chat must not wait behind it.
  if (association->is_limited() && association->reliable_waiting() > 1) return false;
  Bytes bytes;
  guest.session.write_data(association->is_limited() ? kThinChunkBytes : kChunkBytes, bytes);
  association->send({guest::file_channel, std::move(bytes)});
  const Rate rate = std::min(guest.down.throttle.rate(), guest.room.value_or(kTopRate));
  guest.down.pace.spend(now, rate.time_for(kChunkOnLine), 2 * kChunkSpacing);
  guest.down.bytes += kChunkOnLine;
  upload_.spend(now, node_.files().spare_upload().time_for(kChunkOnLine), 2 * kChunkSpacing);
  node_.guests().count_as_passing(kChunkOnLine);
  return true;
}

void GuestTransfers::send_grant(Instant now, guest::GuestId id, Guest& guest) {
  if (!guest.session.can_grant() || !guest.up.pace.has(now)) return;
  if (!guest.grants.empty() && now - guest.grants.front().second - kGrantIsOverdueAfter >
                                   std::min<Duration>(guest.least_grant_takes, 1s))
    return;
  const Rate rate = guest.up.throttle.rate();
  const size_t chunks = 1 + static_cast<size_t>(rate.bytes_in(kGrantSpacing)) / kChunkOnLine;
  guest.up.pace.spend(now, rate.time_for(static_cast<double>(chunks * kChunkOnLine)), 2 * kChunkSpacing);
  guest.up.bytes += chunks * kChunkOnLine;
  const api::Transfer grant = guest.session.grant(chunks * kChunkBytes);
  guest.grants.emplace_back(grant.bytes, now);
  tell(id, grant);
}

void GuestTransfers::send(Instant now) {
  if (now < next_wake()) return;
  send_at_ = kNever;
  for (auto& [id, guest] : guests_) {
    send_grant(now, id, guest);
    if (guest.session.has_data() || guest.session.can_grant()) send_at_ = now + kChunkSpacing;
  }
  if (!node_.files().is_uplink_idle(now)) return;
  auto at = guests_.upper_bound(served_last_);
  for (size_t passed = 0; passed < guests_.size() && upload_.has(now); ++at) {
    if (at == guests_.end()) at = guests_.begin();
    const bool sent = send_data(now, at->first, at->second);
    if (sent) served_last_ = at->first;
    passed = sent ? 0 : passed + 1;
  }
}

}  // namespace tidemesh
