#include "base/random.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// Drawn orders about Bo, while Bo and some others are cut off again and again, and datagrams are lost and
// overtaken. The chairs always hear each other. What should stop Bo is worked out from the commands alone.
class DrawnStops : public Room, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Device {
    bool stopped = false;  // in this round
    bool on = true;        // its user turns it on again just before each stop
  };

  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    const bool is_between_chairs = (&from == &ada || &from == &di) && (&to == &ada || &to == &di);
    const uint64_t fate = is_rough && !is_between_chairs ? random.below(10) : 9;
    if (fate == 1 || fate == 2) late_.push_back({now + random.below(200) * 1ms, &from, &to, datagram});
    if (fate > 2) Room::deliver(from, to, arrived, datagram);
  }

  void live(Duration time) {
    pass(time, [&] {
      for (Late& each : std::exchange(late_, {})) {
        if (each.at > now) late_.push_back(each);
        if (each.at <= now) Room::deliver(*each.from, *each.to, now, each.datagram);
      }
      follow_state();
    });
  }

  void give_an_order() {
    Laptop& chair = di_chairs_ && random.below(3) > 0 ? di : ada;
    const std::string who = bo.id.to_string();
    const auto give = [&](Laptop& by, const Action& action, const char* words) {
      story += fmt::format("{} {}; ", by.name, words);
      EXPECT_TRUE(act(by, action)) << story;
    };
    switch (random.below(9)) {
      case 0:
        note_stop(microphone);
        is_under_muting_ = false;
        return give(chair, {Verb::mute, who}, "mutes");
      case 1:
        is_under_muting_ = false;
        return give(chair, {Verb::unmute, who}, "unmutes");
      case 2:
        if (!bo_chairs_) note_stop(microphone);
        is_under_muting_ = true;
        return give(chair, {.verb = Verb::mute, .all = true}, "mutes all");
      case 3:
        is_under_muting_ = false;
        return give(chair, {.verb = Verb::unmute, .all = true}, "unmutes all");
      case 4:
        note_stop(camera);
        return give(chair, {.verb = Verb::camera, .who = who, .place = Place::barred}, "bars");
      case 5:
        return give(chair, {.verb = Verb::camera, .who = who}, "unbars");
      case 6:
        di_chairs_ = !di_chairs_;
        return give(ada, {di_chairs_ ? Verb::appoint : Verb::dismiss, di.id.to_string()},
                    di_chairs_ ? "appoints Di" : "dismisses Di");
      default:
        bo_chairs_ = !bo_chairs_;
        if (!bo_chairs_ && is_under_muting_) note_stop(microphone);
        return give(ada, {bo_chairs_ ? Verb::appoint : Verb::dismiss, who},
                    bo_chairs_ ? "appoints Bo" : "dismisses Bo");
    }
  }

  Random random{GetParam()};
  bool is_rough = false;
  Device microphone, camera;
  std::string story;

 private:
  struct Late {
    Instant at;
    const Laptop* from;
    Laptop* to;
    Datagram datagram;
  };

  static void note_stop(Device& device) { device = {.stopped = true}; }

  // As a page does.
  void follow_state() {
    if (std::exchange(version_, bo.log().version()) == bo.log().version()) return;
    for (const Stop& stop : bo.run->meeting.view(now).stops) {
      if (!seen_.insert(stop.id).second) continue;
      microphone.on &= !stop.microphone;
      camera.on &= !stop.camera;
    }
  }

  std::vector<Late> late_;
  std::set<EntryId> seen_;
  uint64_t version_ = 0;
  bool di_chairs_ = false;
  bool bo_chairs_ = false;
  bool is_under_muting_ = false;  // of everybody, unless Bo chairs
};

TEST_P(DrawnStops, EachTurnsItsDeviceOffAndWithNoFaultNothingElseDoes) {
  gather(ada, bo, cy, di, mal);
  for (int round = 0; round < 40; ++round) {
    is_rough = random.below(3) > 0;
    microphone = camera = {};
    story += is_rough ? "\nin cuts: " : "\nwith no fault: ";
    for (uint64_t left = 1 + random.below(7); left > 0; --left) {
      if (is_rough) {
        bo.side = cy.side = left > 1 && random.below(5) > 0;
        mal.side = static_cast<int>(random.below(2));
        story += bo.side ? "" : "(healed) ";
      }
      give_an_order();
      live(300ms + random.below(600) * 1ms);
    }
    bo.side = cy.side = mal.side = 0;
    live(1s);
    const bool was_rough = std::exchange(is_rough, false);
    live(was_rough ? 6s : 0s);
    expect_same_orders(ada, bo, cy, di, mal);
    for (const Device* device : {&microphone, &camera}) {
      if (device->stopped || !was_rough) {
        ASSERT_EQ(device->on, !device->stopped) << (device == &camera ? "camera" : "microphone") << story;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnStops, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace tidemesh::meeting
