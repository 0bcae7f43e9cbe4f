// For web/src/guest/roaming.ts. Lists cross as rows of doubles, and times in
// milliseconds.

#include <cmath>
#include <cstring>

#include "exports.h"
#include "roaming/choice.h"
#include "roaming/lane.h"

namespace tidemesh::roaming {
namespace {

template <size_t kColumns>
std::vector<std::array<double, kColumns>> given_rows() {
  std::vector<std::array<double, kColumns>> rows(wasm::input().size() / (kColumns * sizeof(double)));
  if (!rows.empty()) std::memcpy(rows.data(), wasm::input().data(), rows.size() * sizeof rows[0]);
  return rows;
}

uint32_t whole(double number) { return static_cast<uint32_t>(number); }

std::vector<Door> given_doors() {
  std::vector<Door> doors;
  for (const auto& [id, run, network, behind_nat] : given_rows<4>())
    doors.push_back(
        {whole(id), run < 0 ? std::nullopt : std::optional{whole(run)}, whole(network), behind_nat != 0});
  return doors;
}

std::vector<Reading> given_readings() {
  std::vector<Reading> readings;
  for (const auto& [door, stage, answered_at, received_at, run, key, rtt, price, reached, cut_off, lacking,
                    trust, is_needed, has_defended, standby_price] : given_rows<15>()) {
    readings.push_back({whole(door), static_cast<Reading::Stage>(whole(stage)), Instant{from_ms(answered_at)},
                        Instant{from_ms(received_at)}, whole(run), static_cast<uint64_t>(key),
                        from_ms(std::isfinite(rtt) ? rtt : 0),
                        std::isfinite(price) ? std::optional{from_ms(price)} : std::nullopt, whole(reached),
                        cut_off != 0, lacking != 0, static_cast<Reading::Trust>(whole(trust)), is_needed != 0,
                        has_defended != 0, from_ms(standby_price)});
  }
  return readings;
}

void give(std::span<const Command> commands) {
  Writer out{wasm::output() = {}};
  for (const auto [kind, door] : commands) {
    out.u8(static_cast<uint8_t>(kind));
    out.u32(door);
  }
}

void give_symbols(std::span<const Bytes> symbols) {
  Writer out{wasm::output() = {}};
  for (const Bytes& bytes : symbols) {
    out.u16(static_cast<uint16_t>(bytes.size()));
    out.bytes(bytes);
  }
}

}  // namespace

// It lasts as long as the page.
TM_EXPORT(create) Choice* create(double deadline_ms, uint32_t seed) {
  return new Choice{from_ms(deadline_ms), seed};
}

TM_EXPORT(set_deadline) void set_deadline(Choice* choice, double ms) { choice->set_deadline(from_ms(ms)); }

TM_EXPORT(add_links_doors) void add_links_doors(Choice* choice) {
  for (const Door& door : given_doors()) choice->add_links_door(door);
}

TM_EXPORT(learn) void learn(Choice* choice, DoorId from) { choice->learn(from, given_doors()); }
TM_EXPORT(refer) void refer(Choice* choice, DoorId from) { choice->refer(from, given_doors()); }

TM_EXPORT(recall) void recall(Choice* choice) {
  for (const Door& door : given_doors()) choice->recall(door);
}

TM_EXPORT(tick)
void tick(Choice* choice, double now, bool is_sending, bool is_anybody_shut_out, bool is_thin) {
  give(choice->tick(Instant{from_ms(now)}, given_readings(), {is_sending, is_anybody_shut_out, is_thin}));
}

TM_EXPORT(is_open_only) bool is_open_only(const Choice* choice) { return choice->is_open_only(); }

TM_EXPORT(dial_wait) double dial_wait(const Choice* choice) { return to_ms(choice->dial_wait()); }

TM_EXPORT(doors_worth_keeping) void doors_worth_keeping(const Choice* choice) {
  Writer out{wasm::output() = {}};
  for (const DoorId door : choice->doors_worth_keeping()) out.u32(door);
}

TM_EXPORT(create_lane) Lane* create_lane(double extension) { return new Lane{from_ms(extension)}; }
TM_EXPORT(destroy_lane) void destroy_lane(const Lane* lane) { delete lane; }

TM_EXPORT(tick_lane)
Lane::Step tick_lane(Lane* lane, double now, bool is_wanted, double loss, size_t padding,
                     double answered_at) {
  return lane->tick(Instant{from_ms(now)}, {is_wanted, loss, padding},
                    std::isfinite(answered_at) ? Instant{from_ms(answered_at)} : kLongAgo);
}

TM_EXPORT(take_load) size_t take_load(Lane* lane, double now, size_t packets) {
  return lane->take_load(Instant{from_ms(now)}, packets);
}

TM_EXPORT(take_padding) size_t take_padding(Lane* lane, double now) {
  return lane->take_padding(Instant{from_ms(now)});
}

TM_EXPORT(is_lane_usable) bool is_lane_usable(const Lane* lane, double now, double silence) {
  return lane->is_usable(Instant{from_ms(now)}, from_ms(silence));
}

TM_EXPORT(cut) void cut(Lane* lane) { give_symbols(lane->cut(wasm::input())); }

TM_EXPORT(make_up) void make_up(Lane* lane, uint16_t message, uint8_t generation, uint8_t symbols) {
  give_symbols(lane->make_up({message, generation, symbols}));
}

}  // namespace tidemesh::roaming
