// What hosts send to a guest. In a page, a broken invariant would end all pictures and sound.

#include "receive/guest_inbox.h"

#include "coding/bundler.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

constexpr Instant kStart{1000s};
constexpr Duration kDeadline = 150ms;

}  // namespace

void run(ByteView input) {
  Instant now = kStart;
  std::deque<Event> events;
  GuestInbox inbox{events, kDeadline, now - 1s};
  for (Reader in{input}; !in.empty();) {
    const uint8_t action = in.u8();
    now += 1ms * (action >> 4);
    inbox.take(now, action & 15, 0ms, read_piece(in));
    while (const std::optional<GuestInbox::Sealed> sealed = inbox.poll_sealed()) {
      sealed->bytes.front() % 2 == 0 ? inbox.accept(now, *sealed, {.data = sealed->bytes})
                                     : inbox.reject(*sealed);
    }
    inbox.handle_timeout(now);
    for (const Event& event : events) {
      if (const auto* frame = std::get_if<PlayFrame>(&event))
        TM_CHECK(now <= frame->play_by && frame->play_by <= now + kDeadline);
    }
    events.clear();
  }
}

// Frames of several sizes, with every third message lost.
std::vector<Bytes> seeds() {
  Bundler bundler;
  bundler.note_line(100ms, {.delivered_bytes = 9, .lost_bytes = 1});
  const StreamId stream{2};
  bundler.add(kStart, signer_record({stream}), kStart + kDeadline, false);
  for (FrameNumber number = 0; number < 6; ++number) {
    const Bytes sealed(100 + 300 * size_t{number}, 2);
    const DatedFrame::Sealed frame{header_of(stream, number, {}, sealed.size()), sealed};
    for (const SharedBytes& record : DatedFrame{frame, {kStart, kDeadline}}.records())
      bundler.add(kStart, *record, kStart + kDeadline, false);
  }
  Bytes script;
  Writer out{script};
  for (int count = 1; const std::optional<Bundler::Message> message = bundler.poll(kStart + 45ms); ++count) {
    if (count % 3 == 0) continue;
    out.u8(1 << 4);
    write_piece(out, message->bytes);
  }
  return {script};
}

}  // namespace tidemesh::fuzz
