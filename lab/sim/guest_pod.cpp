#include "sim/guest_pod.h"

namespace tidemesh::lab {
namespace {

// A channel's maxPacketLifeTime. It is too short for anything to be sent again.
constexpr Duration kLifetime = 15ms;

}  // namespace

void GuestPod::take_turn(Instant now, PeerConnection& line, GuestDecoder& decoder, Duration ahead) {
  for (const auto& [id, link] : links_) {
    if (!link->poll_news()) continue;
    if (std::optional<Bytes> signal = link->poll_signal()) member.signal(id, std::move(*signal));
    if (link->is_open()) member.note_open(id, link->rtt());
    while (const std::optional<webrtc::Message> message = link->poll_message()) {
      if (const auto record = member.check(now, id, message->bytes)) decoder.take_copy(now, ahead, *record);
    }
  }
  while (std::optional<pod::Member::Command> command = member.poll(now)) obey(now, line, std::move(*command));
}

void GuestPod::obey(Instant now, PeerConnection& line, pod::Member::Command command) {
  using Kind = pod::Member::Command::Kind;
  auto& [kind, id, bytes] = command;
  const auto link = links_.find(id);
  switch (kind) {
    case Kind::open:
      return connections_.add(links_[id] = std::make_shared<MateConnection>(
                                  host_, reflectors_, static_cast<uint32_t>(random_())));
    case Kind::connect:
      if (link != links_.end()) link->second->connect(bytes);
      return;
    case Kind::close:
      links_.erase(id);
      return;
    case Kind::copy:
      if (part_ == PodPart::forges) bytes[random_.below(bytes.size())] ^= 1;
      if (part_ != PodPart::swallows && link != links_.end())
        link->second->send({guest::timely_channel, std::move(bytes), now + kLifetime});
      return;
    case Kind::word:
      return line.send({guest::reliable_channel, guest::encode(guest::Request{guest::PodWord{bytes}})});
    case Kind::receipt:
      return line.send(
          {guest::media_channel, guest::encode(guest::Request{guest::PodWord{bytes}}), now + kLifetime});
  }
}

}  // namespace tidemesh::lab
