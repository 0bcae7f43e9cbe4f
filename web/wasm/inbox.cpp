#include "exports.h"
#include "receive/guest_inbox.h"
#include "receive/pod/member.h"
#include "wire/fields.h"

// GuestInbox for web/src/guest/decoder.ts. Times come in milliseconds on the page's clock.
namespace tidemesh::wasm {
namespace {

// A timer may be this late, and a frame that is held must still be in time after it.
constexpr Duration kTimerSlack = 12ms;

struct State {
  std::deque<Event> events;
  std::unique_ptr<GuestInbox> inbox;
  std::map<uint32_t, GuestInbox::Sealed> being_checked;  // by ticket
  uint32_t tickets = 0;
};

State& state() {
  static State only;
  return only;
}

Writer begin_output() {
  output().clear();
  return Writer{output()};
}

void write_frame_name(Writer& out, const PeerId& source, StreamId stream, FrameNumber number) {
  out.bytes(source.key);
  write_stream(out, stream);
  out.u32(number);
}

StreamId given_stream() {
  Reader in{input()};
  return read_stream(in);
}

}  // namespace

TM_EXPORT(start) void start(double now, double deadline) {
  state().inbox = std::make_unique<GuestInbox>(state().events, from_ms(deadline), instant(now));
}

TM_EXPORT(set_deadline) void set_deadline(double deadline, double extension) {
  state().inbox->set_deadline(from_ms(deadline), from_ms(extension));
}

// The input is a host's message. `member` is null unless the guest is in that host's pod.
TM_EXPORT(take) void take(double now, uint32_t line, double ahead, pod::Member* member) {
  for (const RelayOrder& order : state().inbox->take(instant(now), line, from_ms(ahead) + 1us, input())) {
    if (member != nullptr) member->pass_on(instant(now), order);
  }
}

// The input is what a link of that pod has brought.
TM_EXPORT(take_copy) void take_copy(double now, double ahead, pod::Member* member, pod::LinkId link) {
  if (const std::optional<ByteView> record = member->check(instant(now), link, input()))
    state().inbox->take_copy(instant(now), from_ms(ahead) + 1us, *record);
}

// Each must be answered, by its ticket, with accept_frame() or drop_frame().
TM_EXPORT(poll_sealed) bool poll_sealed() {
  std::optional<GuestInbox::Sealed> sealed = state().inbox->poll_sealed();
  if (!sealed) return false;
  Writer out = begin_output();
  out.u32(++state().tickets);
  write_frame_name(out, sealed->source, sealed->stream, sealed->number);
  out.bytes(std::exchange(sealed->bytes, {}));
  state().being_checked.emplace(state().tickets, std::move(*sealed));
  return true;
}

// The input is its data.
TM_EXPORT(accept_frame)
void accept_frame(double now, uint32_t ticket, bool key, uint8_t layer, Codec codec, uint16_t refers_back,
                  double capture_lead, double since_previous) {
  state().inbox->accept(instant(now), state().being_checked.extract(ticket).mapped(),
                        {.info = {key, layer, codec, refers_back, from_ms(capture_lead)},
                         .since_previous = std::max(from_ms(since_previous), kTimerSlack),
                         .data = {input().begin(), input().end()}});
}

TM_EXPORT(drop_frame) void drop_frame(uint32_t ticket, bool forged) {
  const GuestInbox::Sealed sealed = state().being_checked.extract(ticket).mapped();
  if (forged) state().inbox->reject(sealed);
}

TM_EXPORT(poll_frame) bool poll_frame(double now) {
  state().inbox->handle_timeout(instant(now));
  std::deque<Event>& events = state().events;
  std::erase_if(events, [](const Event& event) { return !std::holds_alternative<PlayFrame>(event); });
  if (events.empty()) return false;
  const auto& frame = std::get<PlayFrame>(events.front());
  Writer out = begin_output();
  write_frame_name(out, frame.source, frame.stream, frame.number);
  out.u8(frame.info.key);
  out.u8(frame.info.layer);
  out.u8(static_cast<uint8_t>(frame.info.codec));
  out.u16(frame.info.refers_back);
  write_instant(out, frame.sent_at - frame.info.capture_lead);
  write_instant(out, frame.play_by);
  out.bytes(frame.data);
  events.pop_front();
  return true;
}

TM_EXPORT(next_wake) double next_wake() { return in_ms(state().inbox->next_wake()); }

// For these two, the input is a stream.
TM_EXPORT(excuse_pause) void excuse_pause(double now) {
  state().inbox->excuse_pause(instant(now), given_stream());
}

TM_EXPORT(tally) void tally() {
  const Playout::Tally counted = state().inbox->tally(given_stream());
  Writer out = begin_output();
  out.varint(counted.played);
  out.varint(counted.missed);
  out.varint(counted.next);
  write_instant(out, Instant{counted.delay});
  write_instant(out, counted.offered_at);
  write_instant(out, counted.played_at);
}

}  // namespace tidemesh::wasm
