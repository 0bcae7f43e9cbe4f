#include "route/messages.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

// Each record's fields are listed once, in fields(), for an Encoder or a Decoder to walk.
// Every quantity has a bound, so that nothing a member sends can overflow the arithmetic that uses it.
constexpr Duration kTimeUnit = 100us;
constexpr uint64_t kMaxTimeUnits = 100'000;
constexpr float kShareUnit = 1.f / 250;
constexpr uint64_t kMaxShareUnits = 16'000;
constexpr uint64_t kMaxKbps = 100'000'000;
constexpr int64_t kMaxClockOffsetUs = INT64_MAX / 64;

class Encoder {
 public:
  explicit Encoder(Writer& out) : out_(out) {}

  void operator()(bool value) { out_.u8(value); }
  void operator()(uint8_t value) { out_.u8(value); }
  void operator()(uint16_t value) { out_.varint(value); }
  void operator()(uint32_t value) { out_.varint(value); }
  void operator()(Handover value) { out_.u8(static_cast<uint8_t>(value)); }
  void operator()(Room value) { out_.u8(static_cast<uint8_t>(value)); }
  void operator()(StreamId value) { out_.u32(static_cast<uint32_t>(value)); }
  void operator()(RunTag value) { out_.u32(static_cast<uint32_t>(value)); }
  void operator()(float share) { bounded(std::round(share / kShareUnit), kMaxShareUnits); }
  void operator()(Rate rate) { bounded(rate.kbps(), kMaxKbps); }
  void operator()(Duration time) { bounded(std::ceil(to_ms(time) / to_ms(kTimeUnit)), kMaxTimeUnits); }
  void operator()(const ClockOffset& clock) {
    out_.u64(static_cast<uint64_t>(clock.offset.count()));
    (*this)(clock.uncertainty);
    (*this)(clock.wander);
    (*this)(clock.queue_doubt);
  }
  void operator()(const std::optional<RunTag>& run) {
    (*this)(run.has_value());
    if (run) (*this)(*run);
  }
  void operator()(const Advert::Entry& entry) {
    (*this)(entry.stream);
    (*this)(entry.dependents);
  }
  void operator()(const Sibling& sibling) {
    (*this)(sibling.run);
    (*this)(sibling.hop);
  }
  template <typename T>
  void list(const std::vector<T>& items, size_t most) {
    const size_t count = std::min(items.size(), most);
    out_.varint(count);
    for (size_t i = 0; i < count; ++i) (*this)(items[i]);
  }

 private:
  void bounded(double value, uint64_t most) {
    out_.varint(static_cast<uint64_t>(std::clamp(value, 0.0, static_cast<double>(most))));
  }

  Writer& out_;
};

class Decoder {
 public:
  explicit Decoder(Reader& in) : in_(in) {}

  void operator()(bool& value) { value = bounded(1); }
  void operator()(uint8_t& value) { value = in_.u8(); }
  void operator()(uint16_t& value) { value = static_cast<uint16_t>(bounded(UINT16_MAX)); }
  void operator()(uint32_t& value) { value = static_cast<uint32_t>(bounded(UINT32_MAX)); }
  void operator()(Handover& value) {
    value = static_cast<Handover>(bounded(static_cast<uint8_t>(Handover::required)));
  }
  void operator()(Room& value) { value = static_cast<Room>(bounded(static_cast<uint8_t>(Room::leaving))); }
  void operator()(StreamId& value) { value = StreamId{in_.u32()}; }
  void operator()(RunTag& value) { value = RunTag{in_.u32()}; }
  void operator()(std::optional<RunTag>& run) {
    if (bounded(1)) run = RunTag{in_.u32()};
  }
  void operator()(float& share) { share = static_cast<float>(bounded(kMaxShareUnits)) * kShareUnit; }
  void operator()(Rate& rate) { rate = Rate::from_kbps(static_cast<double>(bounded(kMaxKbps))); }
  void operator()(Duration& time) { time = kTimeUnit * static_cast<int64_t>(bounded(kMaxTimeUnits)); }
  void operator()(ClockOffset& clock) {
    const auto offset_us = static_cast<int64_t>(in_.u64());
    if (offset_us > kMaxClockOffsetUs || offset_us < -kMaxClockOffsetUs) in_.reject();
    clock.offset = Duration{offset_us};
    (*this)(clock.uncertainty);
    (*this)(clock.wander);
    (*this)(clock.queue_doubt);
  }
  void operator()(Advert::Entry& entry) {
    (*this)(entry.stream);
    (*this)(entry.dependents);
  }
  void operator()(Sibling& sibling) {
    (*this)(sibling.run);
    (*this)(sibling.hop);
  }
  template <typename T>
  void list(std::vector<T>& items, size_t most) {
    items.resize(bounded(most));
    for (T& item : items) (*this)(item);
  }

 private:
  uint64_t bounded(uint64_t most) {
    const uint64_t value = in_.varint();
    if (value <= most) return value;
    in_.reject();
    return 0;
  }

  Reader& in_;
};

template <typename Record, typename Kind>
concept Is = std::same_as<std::remove_const_t<Record>, Kind>;

void each(auto& code, auto&... values) { (code(values), ...); }

void fields(auto& code, Is<Subscribe> auto& m) {
  each(code, m.stream, m.trunk, m.dependents, m.onward, m.first_ask, m.last_ask, m.guarded_within, m.to_wards,
       m.parity_room, m.tail_price, m.miss_price, m.price, m.news, m.layers, m.resume_at);
}
void fields(auto& code, Is<Cancel> auto& m) { code(m.stream); }
void fields(auto& code, Is<Offer> auto& m) {
  each(code, m.capacity, m.utilisation, m.queue, m.lasting, m.walled, m.carried, m.dozing);
}
void fields(auto& code, Is<Refusal> auto& m) { code(m.relay); }
void fields(auto& code, Is<Barred> auto& m) { code(m.relay); }
void fields(auto& code, Is<Decline> auto& m) { code(m.distributor); }
void fields(auto& code, Is<KeyRequest> auto& m) { code(m.stream); }

void fields(auto& code, Is<Feed> auto& m) {
  each(code, m.stream, m.live, m.source_has_room, m.handover, m.standby, m.clock, m.hidden_queue, m.age,
       m.length, m.following, m.range.min, m.range.max, m.room, m.going_rate, m.deputy);
  code.list(m.path, kMaxPathLength);
  code.list(m.siblings, kMaxSiblings);
}

void fields(auto& code, Is<Advert> auto& m) {
  each(code, m.load, m.room);
  code.list(m.streams, kMaxAdvertised);
}

void fields(auto& code, Is<Roster> auto& m) {
  code(m.version);
  code.list(m.seats, kMaxSeats);
}

void fields(auto& code, Is<SeatDelays> auto& m) {
  code(m.version);
  code.list(m.delays_ms, kMaxSeats);
}

void fields(auto& code, Is<Guard> auto& m) {
  code(m.interval);
  code.list(m.seats, kMaxGuardedStreams);
}

void fields(auto& code, Is<Cover> auto& m) { code.list(m.streams, kMaxGuardedStreams); }

template <size_t kPlace = 0>
std::optional<Message> blank_message(size_t type) {
  if constexpr (kPlace == std::variant_size_v<Message>) {
    return std::nullopt;
  } else {
    return type == kPlace ? Message{std::in_place_index<kPlace>} : blank_message<kPlace + 1>(type);
  }
}

}  // namespace

void write_message(Writer& out, const Message& message) {
  out.u8(static_cast<uint8_t>(message.index()));
  Encoder encoder{out};
  std::visit([&](const auto& record) { fields(encoder, record); }, message);
}

std::optional<Message> read_message(Reader& in) {
  std::optional<Message> message = blank_message(in.u8());
  if (!message) return std::nullopt;
  Decoder decoder{in};
  std::visit([&](auto& record) { fields(decoder, record); }, *message);
  if (const auto* offer = std::get_if<Offer>(&*message); offer && offer->capacity == Rate{}) in.reject();
  return in.ok() ? message : std::nullopt;
}

}  // namespace tidemesh
