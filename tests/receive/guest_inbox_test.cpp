#include "receive/guest_inbox.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "coding/bundler.h"

namespace tidemesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kDeadline = 150ms;
constexpr StreamId kStream = stream_of(RunTag{5}, Track::video);

class AGuestsInbox : public testing::Test {
 protected:
  Assembly frame(FrameNumber number, size_t size, const Identity& by) {
    const PlainFrame plain{.sent_at = now, .data = Bytes(size, static_cast<uint8_t>(number + 1))};
    const Bytes sealed = seal.seal(by, number, plain);
    return {header_of(kStream, number, plain, sealed.size()), sealed};
  }

  // Each host's clock is ahead by as many hours as its number.
  std::vector<Bytes> records(uint32_t host, const Assembly& whole) const {
    std::vector<Bytes> all;
    Bytes scratch;
    const DatedFrame dated{{whole.header(), whole.sealed(scratch)}, {now + 1h * host, kDeadline}};
    for (const SharedBytes& each : dated.records()) all.push_back(*each);
    return all;
  }

  void send(uint32_t host, ByteView record) {
    Bundler& bundler = bundlers[host];
    bundler.add(now, record, now, false);
    while (const std::optional<Bundler::Message> message = bundler.poll(now)) take(host, message->bytes);
  }

  void take(uint32_t host, ByteView message) {
    inbox.take(now, host, 1h * host, message);
    while (const std::optional<GuestInbox::Sealed> sealed = inbox.poll_sealed()) {
      ++checks;
      std::optional<PlainFrame> plain = seal.open(sealed->number, sealed->bytes);
      plain ? inbox.accept(now, *sealed, std::move(*plain)) : inbox.reject(*sealed);
    }
  }

  std::vector<FrameNumber> played() const {
    std::vector<FrameNumber> numbers;
    for (const Event& event : events) {
      if (const auto* each = std::get_if<PlayFrame>(&event)) numbers.push_back(each->number);
    }
    return numbers;
  }

  Instant now{1000s};
  const Identity ada{Seed{1}};
  const Bytes signer = signer_record({kStream, ada.id()});
  FrameSeal seal{Seed{}, ada.id(), kStream};
  std::deque<Event> events;
  GuestInbox inbox{events, kDeadline, now - 1s};
  std::map<uint32_t, Bundler> bundlers;
  int checks = 0;
};

TEST_F(AGuestsInbox, CombinesTheSymbolsOfTwoHostsAndChecksTheFrameOnce) {
  send(1, signer);
  const Assembly whole = frame(0, 3000, ada);
  send(1, records(1, whole)[0]);
  send(2, records(2, whole)[1]);
  EXPECT_THAT(played(), IsEmpty());
  send(2, records(2, whole)[2]);
  for (const Bytes& record : records(1, whole)) send(1, record);
  EXPECT_THAT(played(), ElementsAre(0));
  EXPECT_EQ(std::get<PlayFrame>(events.back()).sent_at, now);
  EXPECT_EQ(checks, 1);
}

TEST_F(AGuestsInbox, PlaysTheLargestFrameThoughItsSignerIsNamedAfterIt) {
  for (const Bytes& record : records(1, frame(0, kMaxFrameBytes, ada))) send(1, record);
  send(1, signer);
  EXPECT_THAT(played(), ElementsAre(0));
}

TEST_F(AGuestsInbox, PlaysTheTrueFrameAfterAForgedOne) {
  send(1, signer);
  send(1, records(1, frame(0, 100, Identity{Seed{2}}))[0]);
  EXPECT_THAT(played(), IsEmpty());
  send(2, records(2, frame(0, 100, ada))[0]);
  EXPECT_THAT(played(), ElementsAre(0));
}

TEST_F(AGuestsInbox, PlaysNothingThatWasHeldUpOnItsWay) {
  send(1, signer);
  FrameNumber number = 0;
  // A symbol's own stamp comes round in the second of these.
  for (const Duration delay : {kDeadline + 1ms, Duration{1 << 25}, Duration{1h}, kDeadline - 1ms}) {
    const Bytes record = records(1, frame(number++, 100, ada))[0];
    now += delay;
    send(1, record);
  }
  EXPECT_THAT(played(), ElementsAre(3));
}

// web/test/guest_decoder.test.ts plays the same messages in WebAssembly.
TEST_F(AGuestsInbox, WorksOutTwoLostBundlesOfARecordedLine) {
  Bundler bundler;
  bundler.note_line(100ms, {.delivered_bytes = 95, .lost_bytes = 5});
  std::string lines;
  bundler.add(now, signer, now + kDeadline, false);
  for (FrameNumber number = 0; number < 9; ++number) {
    bundler.add(now, records(0, frame(number, 30 + number, ada))[0], now + kDeadline, false);
    while (const std::optional<Bundler::Message> message = bundler.poll(now + 10ms)) {
      if (message->bytes[0] == bundle::kPlain && (number == 1 || number == 2)) continue;
      lines += fmt::format("{:02x}\n", fmt::join(message->bytes, ""));
      take(0, message->bytes);
    }
  }
  EXPECT_THAT(played(), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8));
  std::ifstream recorded{TIDEMESH_SOURCE_DIR "/web/test/bundles.hex"};
  EXPECT_EQ(std::string(std::istreambuf_iterator{recorded}, {}), lines);
}

}  // namespace
}  // namespace tidemesh
