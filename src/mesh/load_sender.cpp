#include "mesh/load_sender.h"

#include <algorithm>
#include <array>

namespace tidemesh {
namespace {

constexpr Duration kTimingGap = LoadSender::kPhase / LoadSender::kTimings;
// Well under half a phase, or timings would seem to have come all at once.
constexpr Duration kEchoWaits = 6ms;
// The last timing under load is planned for half a phase after its end. A short transfer gives way in 30 ms.
constexpr Duration kMostSlip = 10ms;
// With one at a time, 30 weak members took 12 s to be probed by the four strong ones.
constexpr size_t kMostObliged = 4;

uint32_t stamp_of(Instant at) { return static_cast<uint32_t>(at.time_since_epoch().count()); }

}  // namespace

uint32_t LoadSender::delay_of(const Load& load, Instant arrived) { return stamp_of(arrived) - load.sent_at; }

void LoadSender::set_pace(Rate pace) {
  most_sent_ = std::min(pace * 0.5, kMostRate);
  most_obliged_ = std::clamp<size_t>(static_cast<size_t>(pace * 0.5 / kMostRate), 1, kMostObliged);
}

// The phase under load lies midway between the other two, so that the clocks' drift cancels.
size_t LoadSender::plan(Instant now, Peer to, const AskLoad& ask, bool wants_echo) {
  const size_t others = planned_.size();
  const std::array<Instant, Load::kTimedPhases> starts{now, now + kPhase + ask.lead,
                                                       now + 2 * (kPhase + ask.lead)};
  for (size_t phase = 0; phase < starts.size(); ++phase) {
    for (int i = 0; i < kTimings; ++i)
      planned_.push_back({starts[phase] + i * kTimingGap, to, {static_cast<Load::Phase>(phase), wants_echo}});
  }
  const Rate rate = std::max(std::min(ask.rate, most_sent_), kLeastRate);
  const Duration gap = rate.time_for(kPaddingPacketBytes);
  for (Instant at = now + kPhase; at < now + kPhase + load_length(ask.lead); at += gap)
    planned_.push_back({at, to, {Load::padding, wants_echo && rate < kMostRate}});
  std::ranges::stable_sort(planned_, {}, &Planned::at);
  const size_t datagrams = planned_.size() - others;
  return datagrams * kPacketOverheadBytes + (datagrams - starts.size() * kTimings) * Load::kPaddingBytes;
}

void LoadSender::oblige(Instant now, Peer from, const AskLoad& ask) {
  std::erase_if(obliged_, [&](const Obliged& each) { return each.until <= now; });
  if (obliged_.size() >= most_obliged_ || std::ranges::count(obliged_, from, &Obliged::peer) > 0 ||
      ask.lead > kLongestLead || links_.is_swamped(now))
    return;
  obliged_.push_back({from, now + length_of(ask)});
  budgets_.charge(now, from, Errand::load, plan(now, from, ask, false));
}

void LoadSender::echo(Instant arrived, Peer from, const Load& load) {
  echoes_.emplace_back(from, LoadEcho{load.phase, delay_of(load, arrived)});
  echoes_due_ = std::min(echoes_due_, arrived + kEchoWaits);
}

// As gossip, so that many share a datagram.
void LoadSender::send_echoes() {
  for (const auto& [to, echo] : std::exchange(echoes_, {})) links_.gossip(to, encode(echo));
  echoes_due_ = kNever;
}

void LoadSender::forget(Peer peer) {
  load_behind_.erase(peer);
  std::erase_if(echoes_, [&](const auto& each) { return each.first == peer; });
  for (auto* list : {&planned_, &due_})
    std::erase_if(*list, [&](const Planned& each) { return each.to == peer; });
}

void LoadSender::handle_timeout(Instant now) {
  if (now >= echoes_due_) send_echoes();
  // What the uplink has not taken by the end of a probe is of no more use.
  std::erase_if(due_, [&](const Planned& each) { return each.at < now - kLongestLead; });
  for (; !planned_.empty() && planned_.front().at <= now; planned_.pop_front())
    due_.push_back(planned_.front());
}

Instant LoadSender::next_wake() const {
  return std::min(planned_.empty() ? kNever : planned_.front().at, echoes_due_);
}

bool LoadSender::poll_transmit(Instant now, Datagram& out) {
  while (!due_.empty()) {
    Planned next = due_.front();
    due_.pop_front();
    if (next.load.phase == Load::padding) load_behind_[next.to] = now - next.at;
    // A stall has parted it from its load, and a standing queue may have given way since. On a thin uplink,
    // though, timings fall that far behind in every probe.
    const bool has_slipped = most_sent_ == kMostRate && now - next.at > load_behind_[next.to] + kMostSlip;
    if (next.load.phase == Load::loaded && has_slipped) continue;
    next.load.sent_at = stamp_of(now);
    if (links_.seal_message(now, next.to, next.load, out)) return true;
  }
  return false;
}

}  // namespace tidemesh
