#include "hosts/trunk.h"

#include "fleet/parcel.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kTick = 500us;
// A parcel may wait for company for this part of the time that it has left, since a host's network costs it
// by the packet. See journal/real-start.md.
constexpr int kWaitDivisor = 4;
constexpr Duration kLongestWait = 8ms;
constexpr Duration kBeatEvery = 20ms;
// Fifty beats. A machine that is merely overloaded gets one through, and so is not excused as cut off.
constexpr Duration kSilentAfter = 1s;
constexpr Duration kLateAfter = 10ms;
constexpr size_t kMaxSilences = 1000;
constexpr size_t kSamplesToTrust = 20;
// 500 ppm, which outruns any real drift and never shows as a step.
constexpr Duration kMostNudge = 10us;

// A packet is its kind, the index of the host that sends it, and then a beat or a batch.
enum Kind : uint8_t { kBeat, kParcels };

}  // namespace

Trunk::Trunk(const HostList& hosts, std::vector<HostIndex> layout, Fd socket, TrueClock& clock)
    : hosts_(hosts),
      layout_(std::move(layout)),
      socket_(std::move(socket)),
      clock_(clock),
      far_(hosts.all.size()) {}

void Trunk::start(Accept accept) {
  accept_ = std::move(accept);
  ticker_.emplace("trunk", kTick, [this] { tick(); });
}

void Trunk::send(ByteView batch) {
  const Duration now = clock_.now();
  std::vector<Packet> ready;
  {
    const std::scoped_lock held{packing_};
    for_each_parcel(batch, [&](const Envelope& envelope, ByteView datagram) {
      const HostIndex host = layout_[envelope.receiver];
      if (host == hosts_.own) return;
      Packet& open = far_[host].open;
      if (open.bytes.size() + sizeof(ParcelHeader) + datagram.size() > hosts_.mtu - kPacketHeaderBytes)
        ready.push_back(std::exchange(open, {}));
      if (open.bytes.empty()) open = {host, {kParcels, static_cast<uint8_t>(hosts_.own)}};
      append_parcel(envelope, datagram, open.bytes);
      const Duration wait = hosts_.shares_packets ? (envelope.due - now) / kWaitDivisor : Duration{};
      open.leave_at = std::min(open.leave_at, now + std::min(wait, kLongestWait));
      ++far_[host].sent;
    });
    for (Far& far : far_) {
      if (far.open.leave_at < now + kTick) ready.push_back(std::exchange(far.open, {}));
    }
  }
  std::vector<Outgoing> outgoing;
  for (const Packet& packet : ready) outgoing.push_back({0, hosts_.all[packet.to].address, packet.bytes});
  send_all(socket_, outgoing);
}

void Trunk::tick() {
  constexpr int kMaxBatches = 16;
  for (int batch = 0; batch < kMaxBatches; ++batch) {
    const std::span<const Received> packets = reader_.read(socket_);
    for (const Received& packet : packets) take_in(packet);
    if (packets.size() < kBatchSize) break;
  }
  send({});
  if (api_now() >= beat_at_ + kBeatEvery) send_beats();
}

void Trunk::take_in(const Received& packet) {
  Reader in{packet.bytes};
  const uint8_t kind = in.u8();
  const HostIndex host = in.u8();
  if (!in.ok() || host >= far_.size() || packet.from != hosts_.all[host].address) return;
  if (kind == kParcels) {
    for_each_parcel(in.rest(), [&](const Envelope& envelope, ByteView) {
      ++far_[host].received;
      late_ += clock_.at(packet.at) > envelope.due + kLateAfter;
    });
    return accept_(in.rest());
  }
  Beat beat;
  in.fill({reinterpret_cast<uint8_t*>(&beat), sizeof beat});
  if (in.ok()) hear(host, beat, packet.at);
}

void Trunk::hear(HostIndex host, const Beat& beat, Instant at) {
  Far& far = far_[host];
  const std::optional<Silence> silence = silence_of(host, at);
  if (silence && silences_.size() < kMaxSilences) silences_.push_back(*silence);
  far.beat = beat;
  far.beat_heard = at;
  if (beat.your_last == kLongAgo) return;
  far.gauge.add(beat.your_last, beat.your_last_heard, beat.sent, at);
  if (host == kFirstHost) follow_first_host();
}

void Trunk::follow_first_host() {
  const Far& first = far_[kFirstHost];
  if (first.beat.zero == kNever || first.gauge.samples() < kSamplesToTrust) return;
  const OffsetGauge::Estimate estimate = first.gauge.best();
  const Instant zero = first.beat.zero - estimate.offset;
  // Until the run begins it may jump, since the first readings can all have queued behind one stall.
  if (!std::exchange(keeps_time_, true) || clock_.now() < 0s) return clock_.set_zero(zero);
  const Duration error = zero - clock_.zero();
  clock_.set_zero(clock_.zero() + std::clamp(error, -kMostNudge, kMostNudge));
  uncertainty_ = std::max(uncertainty_, estimate.one_way + std::chrono::abs(error));
}

void Trunk::send_beats() {
  beat_at_ = api_now();
  for (HostIndex host = 0; host < far_.size(); ++host) {
    if (host == hosts_.own) continue;
    const Beat beat{api_now(), far_[host].beat.sent, far_[host].beat_heard,
                    keeps_time_ ? clock_.zero() : kNever};
    Bytes packet{kBeat, static_cast<uint8_t>(hosts_.own)};
    Writer{packet}.bytes({reinterpret_cast<const uint8_t*>(&beat), sizeof beat});
    send_all(socket_, std::array{Outgoing{0, hosts_.all[host].address, packet}});
  }
}

std::optional<Silence> Trunk::silence_of(HostIndex host, Instant until) const {
  const Instant since = std::max(far_[host].beat_heard, clock_.zero());
  if (!keeps_time_ || host == hosts_.own || until - since < kSilentAfter) return std::nullopt;
  return Silence{host, {clock_.at(since), clock_.at(until)}};
}

void Trunk::set_zero(Instant zero) {
  const auto held = ticker_->hold();
  clock_.set_zero(zero);
  keeps_time_ = true;
}

bool Trunk::keeps_time() {
  const auto held = ticker_->hold();
  return keeps_time_;
}

Duration Trunk::quiet_for(HostIndex host) {
  const auto held = ticker_->hold();
  return host == hosts_.own ? 0s : api_now() - far_[host].beat_heard;
}

bool Trunk::is_in_touch(HostIndex host) { return quiet_for(host) < kSilentAfter; }

TrunkTally Trunk::tally() {
  const auto held = ticker_->hold();
  TrunkTally tally{.late = late_, .silences = silences_, .clock_uncertainty = uncertainty_};
  for (HostIndex host = 0; host < far_.size(); ++host) {
    const Far& far = far_[host];
    tally.sent.push_back(far.sent);
    tally.received.push_back(far.received);
    if (far.gauge.samples() > 0) tally.delay = std::max(tally.delay, far.gauge.best().one_way);
    if (const auto silence = silence_of(host, api_now()))
      tally.silences.push_back({host, {silence->span.from}});
  }
  return tally;
}

}  // namespace tidemesh::lab
