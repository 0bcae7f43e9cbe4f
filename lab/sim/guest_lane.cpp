#include "sim/guest_lane.h"

#include "coding/generation.h"

namespace tidemesh::lab {

void GuestLane::read(Instant now) {
  if (!connection_ || !connection_->is_open()) return;
  if (!std::exchange(opened_, true)) ping(now);
  while (const std::optional<webrtc::Message> message = connection_->poll_message()) {
    if (message->channel == guest::timely_channel) answered_at_ = now;
  }
}

void GuestLane::tick(Instant now) {
  using Step = roaming::Lane::Step;
  if (!terms) return;
  const Step step = rules_.tick(now, {terms->is_wanted, terms->loss, terms->padding_packets}, answered_at_);
  for (size_t left = rules_.take_padding(now); left > 0; --left)
    send(now, *connection_, Bytes(kMaxSymbolBytes, UINT8_MAX));
  if (step == Step::ping) ping(now);
  if (step == Step::dial || step == Step::close) {
    connection_ = step == Step::dial ? connections_.dial(door_) : nullptr;
    opened_ = false;
    answered_at_ = kLongAgo;
  }
}

void GuestLane::send(Instant now, const guest::Publish& frame, PeerConnection& main_line,
                     Duration its_silence) {
  send(now, rules_.cut(guest::encode(frame)), main_line, its_silence);
}

void GuestLane::make_up(Instant now, const stripe::Shortfall& shortfall, PeerConnection& main_line) {
  send(now, rules_.make_up(shortfall), main_line, 0ms);
}

void GuestLane::send(Instant now, std::vector<Bytes> symbols, PeerConnection& main_line,
                     Duration its_silence) const {
  PeerConnection& by = rules_.is_usable(now, its_silence) ? *connection_ : main_line;
  for (Bytes& symbol : symbols) send(now, by, guest::encode(guest::Symbol{std::move(symbol)}));
}

void GuestLane::load(Instant now, size_t packets) {
  for (size_t left = rules_.take_load(now, packets); left > 0; --left)
    send(now, *connection_, guest::encode(guest::Load{}));
}

void GuestLane::restart(const guest::Door& latest) {
  door_ = latest;
  if (connection_) connection_->restart(door_);
}

void GuestLane::send(Instant now, PeerConnection& by, Bytes message) const {
  if (by.is_open()) by.send({guest::timely_channel, std::move(message), now + deadline_});
}

void GuestLane::ping(Instant now) const {
  send(now, *connection_, guest::encode(guest::LanePing{terms->token}));
}

}  // namespace tidemesh::lab
