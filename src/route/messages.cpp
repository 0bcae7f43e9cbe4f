#include "route/messages.h"

#include <algorithm>
#include <cmath>

#include "mesh/mesh.h"

namespace tidemesh {
namespace {

// Each record's fields are listed once, in fields(), for an Encoder or a Decoder to walk.
// Every quantity has a bound, so that nothing a member sends can overflow the arithmetic that uses it.
constexpr Duration kTimeUnit = 100us;
constexpr uint64_t kMaxTimeUnits = 100'000;
constexpr float kShareUnit = 1.f / 250;
constexpr uint64_t kMaxShareUnits = 16'000;
// A factor goes as its logarithm, in one byte: from 1/256 up to about 60,000.
constexpr float kStepsPerDoubling = 10.5f;
constexpr float kStepsBelowOne = 84;
constexpr uint64_t kMaxKbps = 100'000'000;

template <typename Record, typename Kind>
concept Is = std::same_as<std::remove_const_t<Record>, Kind>;
template <typename T>
concept Part = Is<T, Ways::Entry> || Is<T, Quiet::Entry> || Is<T, Advert::Entry> || Is<T, Sibling> ||
    Is<T, Quote> || Is<T, RateReport> || Is<T, HealthReport>;

void each(auto& code, auto&... values) { (code(values), ...); }

void fields(auto& code, Is<Advert::Entry> auto& m) {
  each(code, m.stream, m.dependents, m.age, m.overhead, m.gateway);
}
void fields(auto& code, Is<Ways::Entry> auto& m) { each(code, m.stream, m.length, m.dependents, m.crossed); }
void fields(auto& code, Is<Quiet::Entry> auto& m) { each(code, m.stream, m.next_frame); }
void fields(auto& code, Is<Sibling> auto& m) { each(code, m.run, m.hop); }
void fields(auto& code, Is<Quote> auto& m) {
  each(code, m.run, m.age, m.load, m.relays_load, m.overhead, m.trunk_price, m.gateway, m.crowded);
}
void fields(auto& code, Is<HealthReport> auto& m) { each(code, m.lag, m.strain, m.tail); }
void fields(auto& code, Is<RateReport> auto& m) { each(code, m.viewer, m.rate, m.period, m.tag); }

// The longest lists fill a datagram, so in them a thumbnail's longer name takes two places.
size_t places_of(const auto& item) {
  if constexpr (requires { item.stream; }) return words_of(item.stream);
  return 1;
}

class Encoder {
 public:
  explicit Encoder(Writer& out) : out_(out), start_(out.size()) {}

  void operator()(bool value) { out_.u8(value); }
  void operator()(uint8_t value) { out_.u8(value); }
  void operator()(uint16_t value) { out_.varint(value); }
  void operator()(uint32_t value) { out_.varint(value); }
  void operator()(Handover value) { out_.u8(static_cast<uint8_t>(value)); }
  void operator()(const PeerId& id) { out_.bytes(id.key); }
  void operator()(StreamId value) { write_stream(out_, value); }
  void operator()(RunTag value) { out_.u32(static_cast<uint32_t>(value)); }
  void operator()(float share) { bounded(std::round(share / kShareUnit), kMaxShareUnits); }
  void operator()(Rate rate) { bounded(rate.kbps(), kMaxKbps); }
  void operator()(Duration time) { bounded(std::ceil(to_ms(time) / to_ms(kTimeUnit)), kMaxTimeUnits); }
  void operator()(const ClockInterval& clock) {
    offset(clock.offset);
    each(*this, clock.uncertainty, clock.unseen_fall, clock.unevenness, clock.way_back, clock.fall_rate);
  }
  void operator()(const WallLeads& leads) {
    const auto& [present, former] = leads;
    out_.u8(static_cast<uint8_t>(present.has_value() + 2 * former.has_value()));
    if (present) offset(*present);
    if (former) offset(*former);
  }
  template <typename T>
  void operator()(const std::optional<T>& item) {
    (*this)(item.has_value());
    if (item) (*this)(*item);
  }
  void operator()(const Part auto& part) { fields(*this, part); }
  void factor(float value) {
    out_.u8(static_cast<uint8_t>(
        std::clamp(std::round(std::log2(value) * kStepsPerDoubling) + kStepsBelowOne, 0.f, 255.f)));
  }
  template <typename T>
  void list(const std::vector<T>& items, size_t most) {
    size_t count = 0;
    for (size_t places = 0; count < items.size() && (places += places_of(items[count])) <= most;) ++count;
    // Numbers vary in length, so a count alone does not keep a record within its datagram.
    const size_t before = out_.size();
    out_.varint(count);
    for (size_t i = 0; i < count; ++i) {
      (*this)(items[i]);
      if (out_.size() - start_ <= kMaxPayloadBytes) continue;
      out_.cut_to(before);
      return list(std::vector<T>{items.begin(), items.begin() + static_cast<ptrdiff_t>(i)}, most);
    }
  }

 private:
  void offset(Duration between_clocks) { out_.u64(static_cast<uint64_t>(between_clocks.count())); }
  void bounded(double value, uint64_t most) {
    out_.varint(static_cast<uint64_t>(std::clamp(value, 0.0, static_cast<double>(most))));
  }

  Writer& out_;
  size_t start_;  // of the record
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
  void operator()(PeerId& id) { in_.fill(id.key); }
  void operator()(StreamId& value) { value = read_stream(in_); }
  void operator()(RunTag& value) { value = RunTag{in_.u32()}; }
  template <typename T>
  void operator()(std::optional<T>& item) {
    if (bounded(1)) (*this)(item.emplace());
  }
  void operator()(float& share) { share = static_cast<float>(bounded(kMaxShareUnits)) * kShareUnit; }
  void operator()(Rate& rate) { rate = Rate::from_kbps(static_cast<double>(bounded(kMaxKbps))); }
  void operator()(Duration& time) { time = kTimeUnit * static_cast<int64_t>(bounded(kMaxTimeUnits)); }
  void operator()(ClockInterval& clock) {
    clock.offset = offset();
    each(*this, clock.uncertainty, clock.unseen_fall, clock.unevenness, clock.way_back, clock.fall_rate);
  }
  void operator()(WallLeads& leads) {
    const auto present = bounded(3);
    if (present & 1) leads[0] = offset();
    if (present & 2) leads[1] = offset();
  }
  void operator()(Part auto& part) { fields(*this, part); }
  void factor(float& value) { value = std::exp2((in_.u8() - kStepsBelowOne) / kStepsPerDoubling); }
  template <typename T>
  void list(std::vector<T>& items, size_t most) {
    items.resize(bounded(most));
    for (T& item : items) (*this)(item);
  }

 private:
  Duration offset() {
    const Duration between_clocks{static_cast<int64_t>(in_.u64())};
    if (between_clocks > ClockInterval::kMostOffset || between_clocks < -ClockInterval::kMostOffset)
      in_.reject();
    return between_clocks;
  }
  uint64_t bounded(uint64_t most) {
    const uint64_t value = in_.varint();
    if (value <= most) return value;
    in_.reject();
    return 0;
  }

  Reader& in_;
};

void fields(auto& code, Is<Subscribe> auto& m) {
  each(code, m.stream, m.trunk, m.cut_off, m.bridge, m.dependents, m.onward, m.first_ask, m.last_ask,
       m.clock_doubt, m.guarded_within, m.to_wards, m.layers, m.resume_at, m.limit, m.trunk_rate,
       m.typical_rate, m.persistence, m.spare_rate, m.strain, m.steady);
  code.factor(m.loss_weight);
  code.list(m.reports, kMaxRateReports);
  code.list(m.quotes, kMaxQuotes);
}
void fields(auto& code, Is<SubscribeByKey> auto& m) {
  code(m.signer);
  fields(code, m.terms);
}
void fields(auto& code, Is<Cancel> auto& m) { code(m.stream); }
void fields(auto& code, Is<Offer> auto& m) {
  each(code, m.capacity, m.utilisation, m.queue, m.load, m.needed, m.confined, m.carried, m.dozing, m.health);
}
void fields(auto& code, Is<Refusal> auto& m) { code(m.relay); }
void fields(auto& code, Is<Barred> auto& m) { code(m.relay); }
void fields(auto& code, Is<Decline> auto& m) { code(m.distributor); }
void fields(auto& code, Is<KeyRequest> auto& m) { code(m.stream); }

void fields(auto& code, Is<Feed> auto& m) {
  each(code, m.stream, m.live, m.refused, m.crossed, m.bridge, m.handover, m.standby, m.clock, m.wall_leads,
       m.hidden_queue, m.age, m.length, m.following, m.aim, m.range.min, m.range.max, m.fair_rate,
       m.trunk_rate, m.quote, m.entry, m.deputy, m.next_frame, m.newest_age, m.slowed_by, m.source_stalls);
  if (track_of(m.stream) == Track::speech) code(m.spoken);
  code.factor(m.symbol_price);
  code.list(m.path, kMaxPathLength);
  code.list(m.siblings, kMaxSiblings);
  code.list(m.quotes, kMaxQuotes);
}

void fields(auto& code, Is<Advert> auto& m) {
  each(code, m.load, m.relays_load, m.demand, m.closed, m.health, m.steady);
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

void fields(auto& code, Is<Seek> auto& m) { code.list(m.streams, kMaxSought); }

void fields(auto& code, Is<Quiet> auto& m) { code.list(m.streams, kMaxQuiet); }
void fields(auto& code, Is<Flowing> auto& m) { code.list(m.streams, kMaxQuiet); }

void fields(auto& code, Is<Ways> auto& m) {
  each(code, m.capacity, m.load);
  code.list(m.streams, kMaxSought);
}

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
  Encoder encoder{out};
  encoder(static_cast<uint8_t>(message.index()));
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
