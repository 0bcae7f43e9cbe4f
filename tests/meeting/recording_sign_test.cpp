#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordingSign : public Room {
 protected:
  RecordingSign() { gather(ada, bo, cy); }

  void record(Laptop& own) { own.run->meeting.set_signal(now, Signal::Kind::recording, true); }
  std::vector<PeerId> shown_at(Laptop& own) { return own.run->meeting.view(now).recording; }

  // Over the next seconds, for how long it takes part, knows that Bo is there, and is shown no sign.
  Duration unwarned(Laptop& own) {
    Duration time{};
    pass(15s, [&] {
      const bool takes_part = own.run->mesh.is_serving() && own.run->mesh.participant(bo.id);
      if (takes_part && shown_at(own).empty()) time += step;
    });
    EXPECT_THAT(shown_at(own), ElementsAre(bo.id));
    return time;
  }

  // As many as a large meeting has.
  void add_signals() {
    for (uint16_t number = 0; number < 1000; ++number) {
      const Identity member{Seed{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8), 7}};
      const Entry entry =
          Entry::sign(member, key, today(), Signal{Signal::Kind::present, RunTag{number}, true});
      for (Laptop* own : {&ada, &bo, &cy}) offer(const_cast<Log&>(own->log()), entry);
    }
  }
};

TEST_F(RecordingSign, ALatecomerHasItBeforeTakingPart) {
  record(bo);
  add_signals();
  pass(1s);
  start(di);
  EXPECT_EQ(unwarned(di) / 1ms, 0);
}

class RecordingSignOnALossyLine : public RecordingSign {
 protected:
  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (&to != &di || luck.unit() > 0.4) Room::deliver(from, to, arrived, datagram);
  }

  Random luck{1};
};

TEST_F(RecordingSignOnALossyLine, ComesWithTheWordThatLetsALatecomerIn) {
  record(bo);
  pass(1s);
  Duration time{};
  for (int times = 0; times < 30; ++times) {
    start(di);
    pass(5s, [&] {
      if (di.run->mesh.is_serving() && !di.run->mesh.linked().empty() && shown_at(di).empty()) time += step;
    });
    stop(di);
    di.disk.clear();
  }
  EXPECT_EQ(time / 1ms, 0);
}

TEST_F(RecordingSign, SoHasOneWhoSleptWhileItWentOn) {
  cy.asleep = true;
  cy.side = 1;
  pass(2min);
  record(bo);
  pass(1s);
  cy.asleep = false;
  cy.side = 0;
  cy.socket.clear();
  cy.run->meeting.notice_absence(now);
  EXPECT_EQ(unwarned(cy) / 1ms, 0);
}

TEST_F(RecordingSign, ItGoesOffWhenTheRecordersNodeDiesAndStaysOffWhenThatIsBack) {
  record(bo);
  pass(1s);
  ASSERT_THAT(shown_at(ada), ElementsAre(bo.id));
  stop(bo);
  pass(1min);
  EXPECT_THAT(shown_at(ada), IsEmpty());
  start(bo);
  pass(5s, [&] { ASSERT_THAT(shown_at(ada), IsEmpty()); });
  record(bo);
  pass(1s);
  EXPECT_THAT(shown_at(cy), ElementsAre(bo.id));
}

}  // namespace
}  // namespace tidemesh::meeting
