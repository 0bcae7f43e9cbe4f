#pragma once

// A malicious member in a call of whole nodes. It has a camera and the best uplink, and behaves well enough
// to be subscribed to and relayed through. The input is its script: any payloads, altered copies of real
// ones, frames that claim anything, and waits. Nobody may crash, and nobody may play a frame that the honest
// source did not send.

#include <deque>
#include <map>
#include <utility>

#include "meeting/meeting.h"
#include "node/node.h"
#include "relay/overlay.h"
#include "target.h"

namespace tidemesh::fuzz {

inline constexpr size_t kSource = 0;
inline constexpr size_t kAttacker = 1;
inline constexpr Seed kOrganiserKey{1};  // the source's

inline constexpr Duration kStep = 5ms;
inline constexpr size_t kMostOverheard = 256;

struct Shape {
  size_t nodes;
  size_t cameras;
  Duration deadline;
  size_t frames_to_settle;  // of the honest source's, played
  size_t guests = 0;        // at each node, with every track on
  Duration longest = 6s;
};

// Every node's delivery, so that the attacker hears all that is said and can speak through its own mesh.
class Tapped : public Overlay {
 public:
  Tapped(const DeliveryContext& context, Instant now) : Overlay(context, now), mesh(context.mesh) {
    newest = this;
  }

  static std::unique_ptr<Delivery> make(const DeliveryContext& context, Instant now) {
    return std::make_unique<Tapped>(context, now);
  }
  void handle_payload(Instant now, Instant arrived, Peer from, ByteView payload) override {
    overhear(payload);
    Overlay::handle_payload(now, arrived, from, payload);
  }

  // Kept apart by their first record, or media would crowd out all else.
  static void overhear(ByteView payload) {
    std::deque<Bytes>& alike = overheard[payload[0]];
    alike.emplace_front(payload.begin(), payload.end());
    if (alike.size() > kMostOverheard) alike.pop_back();
  }

  Mesh& mesh;
  static inline Tapped* newest = nullptr;
  static inline std::map<uint8_t, std::deque<Bytes>> overheard;
};

inline Bytes honest_frame(FrameNumber number) {
  return Bytes(number % 8 == 0 ? 4000 : 900, static_cast<uint8_t>(number));
}

// Changes a byte, or puts an extreme in place of the varint that starts there. Most fields are near the
// front.
inline void alter(Bytes& payload, Reader& in) {
  constexpr std::array<uint64_t, 8> kExtremes{0, 1, 255, 16'000, 65'535, 100'000, 100'000'000, UINT32_MAX};
  const uint8_t where = in.u8();
  const size_t at = (where < 192 ? where % 32 : where - 160) % payload.size();
  const uint8_t how = in.u8();
  if (how % 2 == 1) {
    payload[at] ^= in.u8();
    return;
  }
  Reader rest{ByteView{payload}.subspan(at)};
  rest.varint();
  Bytes altered(payload.begin(), payload.begin() + static_cast<ptrdiff_t>(at));
  Writer out{altered};
  out.varint(kExtremes[how / 2 % kExtremes.size()]);
  out.bytes(rest.rest());
  payload = std::move(altered);
}

class Call {
 public:
  explicit Call(const Shape& shape) : shape_(shape), nodes_(shape.nodes) {
    Tapped::overheard = {};
    for (uint8_t host = 0; host < nodes_.size(); ++host) {
      const Rate cap = Rate::from_kbps(host == kAttacker ? 20'000
                                       : host == kSource ? 1200
                                                         : 3000) *
                       (shape.guests > 0 ? 30 : 1);
      const std::optional<Seed> organiser_key = host == kSource ? std::optional{kOrganiserKey} : std::nullopt;
      Node& node = nodes_[host].emplace(
          NodeConfig{
              .identity = {host, 1},
              .entropy = Seed{host, 2},
              .invitation = {meeting::secret_of(kOrganiserKey), shape.deadline, {Address::v4(kSource, 1)}},
              .cap = cap,
              .delivery = Tapped::make,
              .meeting = {.organiser_key = organiser_key}},
          now_);
      if (host == kAttacker) attacker_ = Tapped::newest;
      if (host < shape.cameras) node.set_camera(now_, RateRange{Rate::from_kbps(100), Rate::from_kbps(400)});
      node.watch(now_, {.all_others = true});
    }
    while (played_ < shape.frames_to_settle && !is_over()) step();
    if (shape.guests > 0) take_in_guests();
    TM_CHECK(!is_over());
    imagine_rare_records();
  }

  void act(Reader& in) {
    const uint8_t action = in.u8();
    if (action % 8 < 2) {
      for (int steps = 1 + action / 32; steps > 0; --steps) step();
    } else if (action % 8 == 2) {
      publish_anything(in);
    } else if (action % 8 == 3 && action >= 128 && shape_.guests > 0) {
      subscribe_to_all(action / 8, in);
    } else if (action % 8 == 3) {
      send(action / 8, read_piece(in));
    } else {
      send(action / 8, altered_copy(in));
    }
  }

  void step() {
    now_ += kStep;
    for (auto& [from, datagram] : std::exchange(on_the_way_, {})) deliver(from, datagram);
    if (now_.time_since_epoch() % 40ms == 0ms) {
      for (size_t host = 0; host < shape_.cameras; ++host) {
        (void)nodes_[host]->publish(now_, now_, Track::video, {.key = true}, honest_frame(frames_));
      }
      ++frames_;
    }
    for (size_t host = 0; host < nodes_.size(); ++host) {
      Node& node = *nodes_[host];
      if (node.next_wake() <= now_) node.handle_timeout(now_);
      for (Datagram out; node.poll_transmit(now_, out);) on_the_way_.emplace_back(host, out);
      while (const std::optional<Event> event = node.poll_event()) {
        const auto* frame = std::get_if<PlayFrame>(&*event);
        if (!frame || frame->source != nodes_[kSource]->id()) continue;
        TM_CHECK(frame->data == honest_frame(frame->number));
        ++played_;
      }
    }
  }

  bool is_over() const { return now_ > kStart + shape_.longest; }

 private:
  void take_in_guests() {
    for (uint8_t host = 0; host < nodes_.size(); ++host) {
      Node& node = *nodes_[host];
      for (uint8_t number = 0; number < shape_.guests; ++number) {
        const Identity guest{Seed{host, number, 3}};
        // Tags that take as many bytes as any can.
        meeting::Pass pass{guest.id(), RunTag{0x7fff0000u + host * 256u + number},
                           run_of(node.own_stream(Track::video)), 1, "Guest"};
        pass.signature = guest.sign(pass.signed_part(node.meeting().log().key(), node.id()));
        node.meeting().host(now_, {.pass = pass, .camera = true, .microphone = true, .thumbnail = true});
      }
    }
    const auto knows_all = [&](std::optional<Node>& node) {
      return node->insides().mesh.guests().size() == nodes_.size() * shape_.guests;
    };
    while (!std::ranges::all_of(nodes_, knows_all) && !is_over()) step();
    for (const Instant subscribed = now_ + 1s; now_ < subscribed;) step();
  }

  // An honest call sends these seldom, or only behind other records.
  void imagine_rare_records() const {
    Guard guard{.interval = kStep};
    for (const std::optional<Node>& node : nodes_) guard.seats.push_back(node->own_stream(Track::video));
    std::vector<Message> messages{guard,
                                  Cover{guard.seats},
                                  Seek{guard.seats},
                                  Quiet{{{guard.seats.front(), 1}}},
                                  Flowing{guard.seats},
                                  Ways{.streams = {{.stream = guard.seats[0]}}}};
    for (const StreamId stream : guard.seats) {
      messages.insert(messages.end(),
                      {Refusal{run_of(stream)}, Barred{run_of(stream)}, Decline{run_of(stream)}});
    }
    for (const Message& message : messages) {
      Bytes payload;
      Writer out{payload};
      write_message(out, message);
      Tapped::overhear(payload);
    }
  }

  static Bytes altered_copy(Reader& in) {
    const std::deque<Bytes>& alike =
        std::next(Tapped::overheard.begin(), in.u8() % std::ssize(Tapped::overheard))->second;
    const size_t age = in.u8();
    Bytes payload = alike[age % alike.size()];
    for (int edits = in.u8() % 4; edits > 0; --edits) alter(payload, in);
    payload.resize(std::min(payload.size(), kWidePayloadBytes));
    return payload;
  }

  void publish_anything(Reader& in) {
    const FrameNumber number =
        frames_ + (static_cast<FrameNumber>(static_cast<int8_t>(in.u8())) << in.u8() % 32);
    const Duration lie{static_cast<int8_t>(in.u8()) * (int64_t{1} << in.u8() % 52)};
    const PlainFrame frame{
        {.key = in.u8() % 2 == 0, .layer = static_cast<uint8_t>(in.u8() % 4), .refers_back = in.u8()},
        now_ + lie,
        in.u8() * 10ms,
        Bytes(1 + in.u8() * in.u8())};
    attacker_->publish(now_, nodes_[kAttacker]->own_stream(Track::video), number, frame);
  }

  void subscribe_to_all(size_t choice, Reader& in) {
    const uint8_t flags = in.u8();
    Subscribe terms{.trunk = (flags & 1) != 0,
                    .cut_off = (flags & 2) != 0,
                    .bridge = (flags & 4) != 0,
                    .dependents = in.u8()};
    for (const GuestMember& guest :
         std::vector(attacker_->mesh.guests().begin(), attacker_->mesh.guests().end())) {
      terms.stream = stream_of(guest.run, kTracks[flags / 8 % kTracks.size()]);
      Bytes payload;
      Writer out{payload};
      write_message(out, terms);
      send(choice, payload);
    }
  }

  void send(size_t choice, ByteView payload) {
    const std::span<const Peer> linked = attacker_->mesh.linked();
    Datagram out;
    if (!linked.empty() && attacker_->mesh.seal(now_, linked[choice % linked.size()], payload, out))
      deliver(kAttacker, out);
  }

  void deliver(size_t from, Datagram& datagram) {
    if (datagram.to.v4_ip() >= nodes_.size()) return;
    nodes_[datagram.to.v4_ip()]->handle_datagram(now_, now_, Address::v4(static_cast<uint32_t>(from), 1),
                                                 {datagram.bytes.data(), datagram.size});
  }

  static constexpr Instant kStart{1000s};
  Instant now_ = kStart;
  Shape shape_;
  std::vector<std::optional<Node>> nodes_;
  std::vector<std::pair<size_t, Datagram>> on_the_way_;  // for one step
  Tapped* attacker_ = nullptr;
  FrameNumber frames_ = 0;
  size_t played_ = 0;
};

// Plays the rest of the input.
inline void play(const Shape& shape, Reader& in) {
  Call call{shape};
  while (!in.empty() && !call.is_over()) call.act(in);
  for (int steps = 0; steps < 40; ++steps) call.step();
}

}  // namespace tidemesh::fuzz
