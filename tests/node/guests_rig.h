#pragma once

#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "node/visitor.h"
#include "receive/guest_inbox.h"

namespace tidemesh::test {

using Verb = meeting::Action::Verb;
using Verdict = guest::Answer::Verdict;

inline const Seed kOrganiserKey{1};
inline const Seed kSecret = meeting::secret_of(kOrganiserKey);
inline constexpr RateRange kCamera{Rate::from_kbps(100), Rate::from_kbps(400)};
inline constexpr Duration kFrameGap = 40ms;

// Nodes 10 ms apart, with one clock. The first chairs, takes no guests, and sends and watches everything.
class Guests : public testing::Test {
 protected:
  struct Guest : Visitor {
    using Visitor::Visitor;
    bool sends = false;
    bool is_held = false;
    std::map<PeerId, size_t> heard;  // frames of speech
    FrameNumber number = 0;
    std::optional<Verdict> verdict;
    std::map<Track, size_t> frames;  // that have passed their signatures
    std::vector<std::string> receipts;
    Rate target;
    bool is_thumbnail_only = false;
    guest::Company company;
    KeyNumber key_given = 0;   // the latest, of any source
    KeyNumber key_needed = 0;  // by the latest frame
    std::optional<GuestInbox> inbox;
  };

  explicit Guests(bool earned = false) : earn_runs(earned) {
    for (uint8_t i = 0; i < nodes.size(); ++i) start(i);
    chair().watch(now, {.all_others = true});
    chair().set_camera(now, kCamera);
    chair().set_thumbnail(now, kUsualThumbnailRate);
    chair().set_microphone(now, true);
    run_for(4s);
  }

  RunProof proof_of_next_run(uint8_t i) const {
    return earn_run(kSecret, Identity{{i, 1}}.id(), uint64_t{restarts[i]} << 32);
  }
  void start(uint8_t i) {
    const auto proof = earn_runs ? std::optional{proof_of_next_run(i)} : std::nullopt;
    nodes[i].emplace(
        NodeConfig{.identity = {i, 1},
                   .entropy = Seed{i, 2, restarts[i]++},
                   .invitation = {kSecret, 150ms, {address_of(0)}},
                   .cap = Rate::from_kbps(20'000),
                   .meeting = {.organiser_key = i == 0 ? std::optional{kOrganiserKey} : std::nullopt},
                   .most_guests = i == 0 ? 0 : SIZE_MAX,
                   .run_proof = proof},
        now);
  }

  static Address address_of(size_t node) { return Address::v4(0xc6120001 + static_cast<uint32_t>(node), 1); }
  Node& chair() { return *nodes[0]; }
  Duration longest_deadline = 150ms;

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
    played_bytes.clear();
    sent_bytes = {};
    for (Guest& guest : guests) guest.frames.clear();
    run_for(1s);
  }

  void send_frames() {
    for (const Track track : kTracks)
      (void)chair().publish(now, now, track, {.key = true}, Bytes(track == Track::video ? 1900 : 100));
    for (Guest& guest : guests) {
      if (!guest.sends || !guest.host) continue;
      for (const Track track : {Track::video, Track::speech}) {
        if (track == Track::speech || !guest.is_thumbnail_only)
          guest.send(now, guest.frame(now, track, guest.number, Bytes(200, 1)));
      }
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
      const auto* gap = std::get_if<MissedFrames>(&*event);
      if (gap != nullptr && index == 0) missed[track_of(gap->stream)] += gap->last - gap->first + 1;
      const auto* frame = std::get_if<PlayFrame>(&*event);
      if (frame && index == 3 && !is_picture(frame->stream)) ++heard[frame->source];
      if (gap && !is_picture(gap->stream)) missed_speech += gap->last - gap->first + 1;
      if (!frame || (index > 0 && track_of(frame->stream) == Track::speech)) continue;
      EXPECT_EQ(index, 0u) << "a host played what only its guests watch";
      EXPECT_EQ(frame->data, Bytes(frame->data.size(), 1));
      ++played[track_of(frame->stream)];
      played_bytes[frame->source] += frame->data.size();
    }
  }

  void hand_over(size_t index, Node& node) {
    const guest::Outgoing outgoing = waiting[index].front();
    waiting[index].pop_front();
    const size_t bytes = guest::encode(outgoing.notice).size() + 93;
    node.guests().count_sent(now, bytes, !waiting[index].empty());
    sent_bytes[index] += bytes;
    Guest& guest = guests[outgoing.to % 256];
    std::visit(Overloaded{[&](const guest::Answer& m) { guest.verdict = m.verdict; },
                          [&](const guest::Greeting& m) { guest.doors = m.doors; },
                          [&](const guest::Company& m) { guest.company = m; },
                          [&](const guest::HoldSpeech& m) { guest.is_held = m.held; },
                          [&](const guest::Target& m) {
                            guest.target = m.rate;
                            guest.is_thumbnail_only = m.thumbnail_only;
                          },
                          [&](const guest::SourceKey& m) { guest.key_given = m.key.number; },
                          [&](const guest::Receipt& m) { guest.receipts.push_back(m.refusal); },
                          [&](const guest::Media& m) { take_media(guest, m); }, [](const auto&) {}},
               outgoing.notice);
  }

  void take_media(Guest& guest, const guest::Media& media) {
    if (!guest.inbox) guest.inbox.emplace(unplayed, 1s, now);
    guest.inbox->take(now, guest.id, 0ms, media.bytes);
    while (const std::optional<GuestInbox::Sealed> m = guest.inbox->poll_sealed()) {
      const auto frame = FrameSeal{kSecret, m->source, m->stream}.open(m->number, m->bytes);
      ASSERT_TRUE(frame);
      guest.key_needed = frame->key_number;
      const Instant play_by = m->lifetime.sent_at + m->lifetime.lasts;
      EXPECT_LE(play_by - frame->sent_at, longest_deadline);
      guest.frames[track_of(m->stream)] += now <= play_by;
      if (!is_picture(m->stream)) guest.heard[m->source] += now <= play_by;
    }
  }

  struct Flying {
    Instant at;
    Address from;
    Datagram datagram;
  };
  const bool earn_runs;
  Instant now{1000s};
  std::array<std::optional<Node>, 4> nodes;
  std::array<uint8_t, 4> restarts{};
  std::deque<Guest> guests;
  std::deque<Flying> flying;
  std::array<std::deque<guest::Outgoing>, 4> waiting;
  std::deque<Event> unplayed;
  std::map<Track, size_t> played;  // by the chair
  std::map<Track, size_t> missed;  // the same
  std::map<PeerId, size_t> played_bytes;
  std::map<PeerId, size_t> heard;  // frames of speech, by the last node
  size_t missed_speech = 0;        // by any
  std::array<size_t, 4> sent_bytes{};
};

}  // namespace tidemesh::test
