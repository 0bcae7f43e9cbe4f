// A guest's large frames set out from its host before they have come whole.

#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

class AGuestsLargeFrame : public Guests {
 protected:
  static constexpr size_t kBytes = 9000;

  AGuestsLargeFrame() : sender(add(1, true)) {
    run_for(3s);
    sender.sends = false;
    run_for(100ms);
    played_bytes.clear();
  }

  guest::Publish frame(FrameNumber number, uint8_t filling = 1) const {
    return sender.frame(now, Track::video, number, Bytes(kBytes, filling));
  }
  std::vector<Bytes> cut(const guest::Publish& whole) { return stripes.cut(guest::encode(whole), 0); }
  void send(std::span<const Bytes> symbols) const {
    for (const Bytes& symbol : symbols) sender.send(now, guest::Symbol{symbol});
  }
  void send_all_but_last(std::span<const Bytes> symbols) const { send(symbols.first(symbols.size() - 1)); }
  uint64_t passed_on() const { return nodes[1]->status(now).counters.sent_symbol_bytes; }
  size_t played_of_sender() { return played_bytes[sender.identity.id()]; }
  uint64_t corrupt() { return chair().status(now).counters.corrupt_frames; }

  Guest& sender;
  stripe::Sender stripes;
};

TEST_F(AGuestsLargeFrame, SetsOutBeforeItsEndHasCome) {
  const uint64_t before = passed_on();
  const std::vector<Bytes> symbols = cut(frame(sender.number));
  send_all_but_last(symbols);
  run_for(5ms);
  EXPECT_GT(passed_on() - before, kBytes / 2);
  send({&symbols.back(), 1});
  run_for(200ms);
  EXPECT_EQ(played_of_sender(), kBytes);
}

TEST_F(AGuestsLargeFrame, IfForgedIsNeverWholeAtAViewer) {
  guest::Publish forged = frame(sender.number);
  forged.sealed[2000] ^= 1;
  send(cut(forged));
  run_for(200ms);
  EXPECT_EQ(played_of_sender(), 0);
  EXPECT_EQ(corrupt(), 0);
}

TEST_F(AGuestsLargeFrame, CannotBeFinishedByAnotherOfItsNumber) {
  send_all_but_last(cut(frame(sender.number, 2)));
  send(cut(frame(sender.number)));
  run_for(200ms);
  EXPECT_EQ(played_of_sender(), 0);
  EXPECT_EQ(corrupt(), 0);
}

TEST_F(AGuestsLargeFrame, CostsItsHostLittleHoweverManyAreLeftUnfinished) {
  const uint64_t before = passed_on();
  for (FrameNumber more = 0; more < 100; ++more, run_for(1ms))
    send_all_but_last(cut(frame(sender.number + more)));
  EXPECT_LT(passed_on() - before, 4 * kBytes);
}

}  // namespace
}  // namespace tidemesh::test
