#include "route/trust.h"

namespace tidemesh {
namespace {

// Longer than a subscription outlives a lost cancel, so that no honest distributor is ever declined.
constexpr Duration kUnwantedAfter = 2s;
constexpr Duration kDeclineInterval = 5ms;
// What a node passed on before it turned wary is proved false within two deadlines, and complained of in
// three.
constexpr int kDeadlinesToBlame = 3;
// One strike a deadline is counted. So a node that was fooled once collects fewer than it takes to be
// shunned, and it stays wary for longer than they are remembered.
constexpr int kStrikesToShun = kDeadlinesToBlame + 1;
constexpr int kDeadlinesOfStrikes = 32;
constexpr int kDeadlinesOfWariness = 2 * kDeadlinesOfStrikes;
// An upstream that lies through its relays soon has to bar more than this many of them.
constexpr size_t kMostBarredByWitness = 4;
constexpr Duration kComplaintLapses = 60s;

}  // namespace

std::optional<Sender> Trust::admit(Instant now, const StreamRoute* stream, Peer from, RunTag distributor) {
  const std::optional<Peer> named = distributor == RunTag{} ? from : context_.mesh.find(distributor);
  if (!named) return std::nullopt;
  const Sender sender{from, *named};
  const PeerHealth& health = context_.peer_health();
  if (stream && health.has(sender.distributor, PeerMark::disputed, stream->id)) return std::nullopt;
  if (!expects(now, stream, sender.distributor)) {
    if (!sender.direct()) decline(now, sender);
    return std::nullopt;
  }
  if (!sender.direct() && health.has(from, PeerMark::convicted))
    complaints_.try_emplace(sender, now).first->second.upheld = true;
  const auto complaint = complaints_.find(sender);
  if (complaint == complaints_.end() || !complaint->second.upheld) return sender;
  // The distributor may not know, or have forgotten, and then it is sending this node's symbols where they
  // are lost.
  complain(now, sender, complaint->second);
  return std::nullopt;
}

Trust::Heard& Trust::heard(Peer peer) {
  if (index(peer) >= heard_.size()) heard_.resize(index(peer) + 1);
  return heard_[index(peer)];
}

// What an upstream sent before it heard that it was left is still welcome.
bool Trust::expects(Instant now, const StreamRoute* stream, Peer distributor) {
  Instant& fed_at = heard(distributor).fed_at;
  if (stream && stream->takes_from(distributor)) fed_at = now;
  if (now - fed_at <= context_.deadline) return true;
  const Upstream* feeding = stream ? stream->feeding() : nullptr;
  return feeding && feeding->feed.standby == context_.mesh.member(distributor).run;
}

void Trust::decline(Instant now, Sender sender) {
  const Heard& distributor = heard(sender.distributor);
  if (now - distributor.fed_at < kUnwantedAfter && !distributor.shunned) return;
  Instant& declined_at = heard(sender.peer).declined_at;
  if (now - declined_at < kDeclineInterval) return;
  declined_at = now;
  // A subscription may have been cancelled before anything came of it.
  for (const StreamRoute& stream : context_.streams) {
    if (stream.takes_from(sender.distributor)) return;
  }
  context_.send(sender.peer, Decline{context_.mesh.member(sender.distributor).run});
}

void Trust::beware(Instant now, const StreamRoute& stream) {
  if (stream.subscribers.empty()) return;
  if (!wary(now)) fooled_at_ = now;
  wary_until_ = now + kDeadlinesOfWariness * context_.deadline;
}

void Trust::dispute(Instant now, StreamRoute& stream, Sender sender) {
  beware(now, stream);
  if (!sender.direct() || sender.peer == stream.source) return;
  context_.subscribes_by_key = true;
  if (disputes_[{sender.peer, stream.id}].add(now, context_.deadline))
    context_.peer_health().mark({sender.peer, PeerMark::disputed, now + kComplaintLapses, stream.id});
}

void Trust::blame(Instant now, const StreamRoute& stream, Sender sender) {
  beware(now, stream);
  if (sender.direct()) return strike(now, stream, sender.peer);

  Complaint& complaint = complaints_.try_emplace(sender, now).first->second;
  complaint.proved = true;
  complain(now, sender, complaint);
  // A distributor that neither stops nor bars the relay answers for it.
  if (!complaint.upheld && now - complaint.first > 2 * kDeadlinesToBlame * context_.deadline) {
    strike(now, stream, sender.distributor);
  }
}

void Trust::complain(Instant now, Sender sender, Complaint& complaint) {
  if (now - complaint.told_at < context_.deadline / (complaint.upheld ? 1 : 4)) return;
  complaint.told_at = now;
  context_.send(sender.distributor, Refusal{context_.mesh.member(sender.peer).run});
}

bool Trust::Strikes::add(Instant now, Duration deadline) {
  if (now - latest < deadline) return false;
  if (now - first > kDeadlinesOfStrikes * deadline) *this = {.first = now};
  latest = now;
  return ++count == kStrikesToShun;
}

void Trust::strike(Instant now, const StreamRoute& stream, Peer upstream) {
  if (upstream == stream.source) return;  // nobody else has anything better
  context_.subscribes_by_key = true;
  if (!strikes_[upstream].add(now, context_.deadline)) return;
  ++context_.counters.members_shunned;
  heard(upstream).shunned = true;
  context_.mesh.shun(now, upstream);
}

bool Trust::may_uphold(Instant now) const { return now - fooled_at_ > kDeadlinesToBlame * context_.deadline; }

void Trust::handle_barred(Peer from, const Barred& barred) {
  const std::optional<Peer> relay = context_.mesh.find(barred.relay);
  if (!relay) return;
  hearsay_.hear(from, *relay);
  const auto complaint = complaints_.find({*relay, from});
  if (complaint != complaints_.end()) complaint->second.upheld = true;
}

// One upstream's word could be a lie, so it takes two, and neither may be free with it.
void Trust::convict() {
  std::map<Peer, std::vector<Peer>> barred_by;
  for (const auto& [sender, complaint] : complaints_) {
    if (complaint.proved && complaint.upheld) barred_by[sender.distributor].push_back(sender.peer);
  }
  std::map<Peer, int> witnesses;
  context_.peer_health().lift(PeerMark::convicted);
  for (const auto& [distributor, relays] : barred_by) {
    if (relays.size() > kMostBarredByWitness) continue;
    for (const Peer relay : relays) {
      if (++witnesses[relay] == 2) context_.peer_health().mark({relay, PeerMark::convicted, kNever});
    }
  }
}

void Trust::forget(Peer peer) {
  hearsay_.forget(peer);
  heard(peer) = {};
  strikes_.erase(peer);
  std::erase_if(disputes_, [&](const auto& entry) { return entry.first.first == peer; });
  std::erase_if(complaints_, [&](const auto& entry) {
    return entry.first.peer == peer || entry.first.distributor == peer;
  });
}

void Trust::review(Instant now) {
  std::erase_if(complaints_, [&](const auto& entry) {
    const Complaint& complaint = entry.second;
    return now - complaint.told_at >
           (complaint.upheld ? kComplaintLapses : kDeadlinesOfStrikes * context_.deadline);
  });
  std::erase_if(disputes_, [&](const auto& entry) { return now - entry.second.latest > kComplaintLapses; });
  convict();
  hearsay_.review(now);
}

}  // namespace tidemesh
