#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "node/visitor.h"

namespace tidemesh::test {
namespace {

using Verb = meeting::Action::Verb;
using Verdict = guest::Answer::Verdict;

const Seed kOrganiserKey{1};
const Seed kSecret = meeting::secret_of(kOrganiserKey);
constexpr RateRange kCamera{Rate::from_kbps(100), Rate::from_kbps(400)};
constexpr Duration kFrameGap = 40ms;

// Nodes 10 ms apart, with one clock. The first chairs, takes no guests, and sends and watches everything.
class Guests : public testing::Test {
 protected:
  struct Guest : Visitor {
    using Visitor::Visitor;
    bool sends = false;
    FrameNumber number = 0;
    std::optional<Verdict> verdict;
    std::map<Track, size_t> frames;  // that have passed their signatures
    std::vector<std::string> receipts;
    Rate target;
  };

  Guests() {
    for (uint8_t i = 0; i < nodes.size(); ++i) {
      nodes[i].emplace(
          NodeConfig{.identity = {i, 1},
                     .entropy = Seed{i, 2},
                     .invitation = {kSecret, 150ms, {address_of(0)}},
                     .cap = Rate::from_kbps(20'000),
                     .meeting = {.organiser_key = i == 0 ? std::optional{kOrganiserKey} : std::nullopt},
                     .most_guests = i == 0 ? 0 : SIZE_MAX},
          now);
    }
    chair().watch(now, {.all_others = true});
    chair().set_camera(now, kCamera);
    chair().set_thumbnail(now, kUsualThumbnailRate);
    chair().set_microphone(now, true);
    run_for(4s);
  }

  static Address address_of(size_t node) { return Address::v4(0xc6120001 + static_cast<uint32_t>(node), 1); }
  Node& chair() { return *nodes[0]; }

  void arrive(Guest& guest, size_t host) {
    guest.send(now, guest.greet(now, *nodes[host]));
    guest.number = 0;
    guest.host->guests().watch(guest.id, {.all_others = true, .takes_thumbnails = true});
    guest.host->guests().set_camera(now, guest.id, guest.sends ? std::optional{kCamera} : std::nullopt);
    guest.host->guests().set_microphone(now, guest.id, guest.sends);
    run_for(1ms);
  }
  Guest& add(size_t host, bool sends = false) {
    Guest& guest = guests.emplace_back(kSecret, guests.size());
    guest.sends = sends;
    arrive(guest, host);
    return guest;
  }
  void order(Verb verb, const Guest& about) {
    ASSERT_TRUE(chair().meeting().act(now, {verb, about.identity.id().to_string()}));
    run_for(1s);
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      if (now.time_since_epoch() % kFrameGap == 0s) send_frames();
      for (; !flying.empty() && flying.front().at <= now; flying.pop_front()) {
        auto& [at, from, datagram] = flying.front();
        if (auto& node = nodes[datagram.to.v4_ip() - address_of(0).v4_ip()])
          node->handle_datagram(now, now, from, {datagram.bytes.data(), datagram.size});
      }
      for (size_t i = 0; i < nodes.size(); ++i) {
        if (nodes[i]) take_turn(i, *nodes[i]);
      }
    }
  }
  // Counts afresh what is played and sent in the next second.
  void count() {
    played.clear();
    sent_bytes = {};
    for (Guest& guest : guests) guest.frames.clear();
    run_for(1s);
  }

  void send_frames() {
    for (const Track track : kTracks)
      (void)chair().publish(now, now, track, {.key = true}, Bytes(track == Track::video ? 1900 : 100));
    for (Guest& guest : guests) {
      if (!guest.sends || !guest.host) continue;
      for (const Track track : {Track::video, Track::speech})
        guest.send(now, guest.frame(now, track, guest.number, Bytes(200, 1)));
      ++guest.number;
    }
  }

  void take_turn(size_t index, Node& node) {
    if (now >= node.next_wake()) node.handle_timeout(now);
    while (std::optional<guest::Outgoing> outgoing = node.guests().poll_notice())
      waiting[index].push_back(*outgoing);
    for (;;) {
      if (Datagram out; !waiting[index].empty() && node.guests().has_turn(now)) {
        hand_over(index, node);
      } else if (node.poll_transmit(now, out)) {
        sent_bytes[index] += out.packet_bytes();
        flying.push_back({now + 10ms, address_of(index), out});
      } else {
        break;
      }
    }
    while (const std::optional<Event> event = node.poll_event()) {
      const auto* frame = std::get_if<PlayFrame>(&*event);
      if (!frame || (index > 0 && track_of(frame->stream) == Track::speech)) continue;
      EXPECT_EQ(index, 0u) << "a host played what only its guests watch";
      EXPECT_EQ(frame->data, Bytes(frame->data.size(), 1));
      ++played[track_of(frame->stream)];
    }
  }

  void hand_over(size_t index, Node& node) {
    const guest::Outgoing outgoing = waiting[index].front();
    waiting[index].pop_front();
    const size_t bytes = guest::encode(outgoing.notice).size() + 93;
    node.guests().count_sent(now, bytes, !waiting[index].empty());
    sent_bytes[index] += bytes;
    Guest& guest = guests[outgoing.to % 256];
    std::visit(
        Overloaded{
            [&](const guest::Answer& m) { guest.verdict = m.verdict; },
            [&](const guest::Target& m) { guest.target = m.rate; },
            [&](const guest::Receipt& m) { guest.receipts.push_back(m.refusal); },
            [&](const guest::Frame& m) {
              if (m.source) sources[m.stream] = *m.source;
              const auto frame = FrameSeal{kSecret, sources.at(m.stream), m.stream}.open(m.number, m.sealed);
              ASSERT_TRUE(frame);
              EXPECT_LE(m.offset + m.lasts, 150ms);
              guest.frames[track_of(m.stream)] += now <= outgoing.expires;
            },
            [](const auto&) {}},
        outgoing.notice);
  }

  struct Flying {
    Instant at;
    Address from;
    Datagram datagram;
  };
  Instant now{1000s};
  std::array<std::optional<Node>, 4> nodes;
  std::deque<Guest> guests;
  std::deque<Flying> flying;
  std::array<std::deque<guest::Outgoing>, 4> waiting;
  std::map<StreamId, PeerId> sources;
  std::map<Track, size_t> played;  // by the chair
  std::array<size_t, 4> sent_bytes{};
};

TEST_F(Guests, SeeMembersAndEachOtherAtOneHostOrTwo) {
  add(1, true);
  Guest& beside = add(1);
  Guest& elsewhere = add(2);
  run_for(2s);
  count();
  EXPECT_EQ(played[Track::video], 25u);
  EXPECT_EQ(played[Track::speech], 25u);
  for (Guest* guest : {&beside, &elsewhere}) {
    EXPECT_EQ(guest->frames[Track::video], 50u);
    EXPECT_EQ(guest->frames[Track::speech], 50u);
  }
  EXPECT_EQ(chair().members().size(), nodes.size() + guests.size());
}

TEST_F(Guests, SeeAndAreSeenASecondAfterTheyTurnToAnotherHost) {
  Guest& guest = add(1, true);
  run_for(2s);
  nodes[1].reset();
  guest.host = nullptr;
  run_for(700ms);
  arrive(guest, 2);
  run_for(1s);
  count();
  EXPECT_EQ(played[Track::video], 25u);
  EXPECT_EQ(guest.frames[Track::video], 25u);
  EXPECT_EQ(std::ranges::count(chair().members(), guest.identity.id(), &MemberStatus::id), 1);
}

TEST_F(Guests, AreSentOnAtOnceByAHostThatLeavesOrIsRemoved) {
  add(1);
  add(2);
  nodes[1]->leave(now);
  ASSERT_TRUE(chair().meeting().act(now, {Verb::remove, nodes[2]->id().to_string()}));
  run_for(500ms);
  for (const Guest& guest : guests) EXPECT_EQ(guest.verdict, Verdict::no_room);
}

TEST_F(Guests, CannotIgnoreAChair) {
  Guest& guest = add(1, true);
  run_for(2s);
  order(Verb::mute, guest);
  count();
  EXPECT_EQ(played[Track::speech], 0u);
  EXPECT_EQ(played[Track::video], 25u);

  order(Verb::remove, guest);
  arrive(guest, 2);
  guest.send(now, guest.entry(now, meeting::Chat{1, "Visitor", "let me back"}));
  run_for(1s);
  count();
  EXPECT_TRUE(played.empty());
  EXPECT_TRUE(guest.frames.empty());
  EXPECT_EQ(guest.receipts, std::vector<std::string>{"a chair has removed you from this meeting"});
  const Member self = nodes[2]->guests().member(guest.id).value();
  EXPECT_EQ(nodes[2]->members(&self).size(), 1u);
  EXPECT_EQ(nodes[2]->meeting().view(now, &self).people.size(), 1u);
}

TEST_F(Guests, GetNothingForgedLateOrRepeatedPlayed) {
  Guest& guest = add(1, true);
  Guest& witness = add(1);
  run_for(2s);
  guest.sends = false;
  run_for(200ms);
  played.clear();
  witness.frames.clear();
  guest::Publish altered = guest.frame(now, Track::speech, guest.number, Bytes(200, 1));
  altered.sealed[20] ^= 1;
  Guest impostor{kSecret, 99};
  impostor.pass = guest.pass;
  for (const guest::Publish& frame : {altered, impostor.frame(now, Track::speech, guest.number, {2}),
                                      guest.frame(now - 151ms, Track::speech, guest.number, {2}),
                                      guest.frame(now + 1ms, Track::speech, guest.number, {2}),
                                      guest.frame(now, Track::speech, guest.number - 1, {2})})
    guest.send(now, frame);
  run_for(200ms);
  EXPECT_TRUE(played.empty());
  EXPECT_EQ(witness.frames[Track::speech], 5u);  // the chair's
}

TEST_F(Guests, SlowTheirCamerasToFitTheirOwnUplinks) {
  Guest& guest = add(1);
  nodes[1]->guests().set_camera(now, guest.id, kCamera);
  // As a browser does, the line drops what would wait for longer than the deadline.
  const Rate line = Rate::from_kbps(250);
  std::deque<std::pair<Instant, guest::Publish>> queue;
  const auto send_for = [&](Duration time) {
    played.clear();
    for (const Instant end = now + time; now < end; run_for(1ms)) {
      for (; !queue.empty() && queue.front().first <= now; queue.pop_front())
        guest.send(now, queue.front().second);
      const double bytes = guest.target.bytes_in(kFrameGap);
      if (now.time_since_epoch() % kFrameGap != 0s || bytes == 0) continue;
      const Instant starts = queue.empty() ? now : queue.back().first;
      const guest::Publish frame =
          guest.frame(now, Track::video, guest.number++, Bytes(static_cast<size_t>(bytes), 1));
      if (starts < now + 150ms) queue.emplace_back(starts + line.time_for(bytes), frame);
    }
  };
  send_for(5s);
  send_for(20s);
  EXPECT_GE(played[Track::video], 0.98 * 500);
  EXPECT_GT(guest.target, line * 0.5);
}

TEST_F(Guests, CannotComeInOnAnothersPass) {
  Guest& guest = guests.emplace_back(kSecret, 0);
  guest::Arrive relayed = guest.greet(now, *nodes[1]);
  relayed.proof = guest.identity.sign(guest::proof_of_arrival(Key{9}, guest.pass.run));
  guest.send(now, relayed);
  EXPECT_EQ(nodes[1]->guests().count(), 0u);
}

TEST_F(Guests, AreToldWhenThereIsNoRoomAndSoIsTheChair) {
  nodes[1]->set_cap(now, Rate::from_kbps(3200));
  while (add(1).verdict == Verdict::taken_in) run_for(100ms);
  run_for(2s);
  count();
  EXPECT_EQ(guests.size(), 4u);
  EXPECT_EQ(guests.back().verdict, Verdict::no_room);
  EXPECT_EQ(guests.front().frames[Track::video], 25u);
  EXPECT_EQ(chair().meeting().view(now).no_room.size(), 1u);

  arrive(guests.back(), 2);
  run_for(1s);
  EXPECT_TRUE(chair().meeting().view(now).no_room.empty());
}

TEST_F(Guests, FallBackToThumbnailsWhenTheirHostsCapIsLowered) {
  for (int i = 0; i < 6; ++i) add(1);
  run_for(2s);
  const Rate cap = Rate::from_kbps(1500);
  nodes[1]->set_cap(now, cap);
  for (int second = 0; second < 6; ++second) {
    count();
    if (second > 0) {
      EXPECT_LE(sent_bytes[1], cap.bytes_in(1s));
    }
  }
  for (Guest& guest : guests) {
    EXPECT_EQ(guest.frames[Track::speech], 25u);
    EXPECT_EQ(guest.frames[Track::video] + guest.frames[Track::thumbnail], 25u);
  }
}

}  // namespace
}  // namespace tidemesh::test
