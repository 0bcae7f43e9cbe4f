#include <gmock/gmock.h>

#include <fstream>

#include "judge/judge.h"
#include "meeting/history_rig.h"
#include "meeting/messages.h"
#include "mesh/mesh.h"
#include "sim/chaired_call.h"

namespace tidemesh::lab {
namespace {

using namespace meeting;
using Verb = meeting::Action::Verb;

// 24 peers, of whom the sources talk. Those of `island` and `flaky` are for faults.
Scenario small_call(uint64_t seed, int duration_s, std::string_view events = "") {
  constexpr std::string_view kGroup = R"(
[[group]]
name = "{}"
count = {}
up_kbps = 20000
down_kbps = 50000
access_ms = [1, 8]
nat = "{}"
clock_offset_ms = [-2000, 2000]
)";
  std::string text = fmt::format(R"(
name = "chaired"
seed = {}
duration_s = {}
warmup_s = 8
[network]
regions = ["east", "west"]
rtt_ms = [[4, 60], [60, 4]]
loss = 0.02
)",
                                 seed, duration_s);
  for (const auto& [name, count, nat] : {std::tuple{"main", 8, "none"},
                                         {"island", 8, "cone"},
                                         {"flaky", 6, "cone"},
                                         {"mobile", 2, "symmetric"}})
    text += fmt::format(kGroup, name, count, nat);
  for (const char* group : {"island", "flaky"}) {
    text += fmt::format(
        "[[camera]]\nwho = {{ group = '{}', count = 2 }}\nmax_kbps = 200\nmin_kbps = 100\nfps = 15\ntrace = "
        "'mixed'\ntalking = 2\n",
        group);
  }
  return parse_scenario(text + std::string{events}).value();
}

std::string event(double at_s, std::string_view what, std::string_view who, double for_s,
                  std::string_view more = "") {
  return fmt::format("[[event]]\nat_s = {}\ndo = '{}'\nwho = {{ {} }}\nfor_s = {}\n{}\n", at_s, what, who,
                     for_s, more);
}

std::vector<PeerIndex> in_group(const ChairedCall& call, std::string_view group, bool with_camera) {
  std::vector<PeerIndex> found = call.guests(with_camera);
  std::erase_if(found, [&](PeerIndex peer) { return !call.record.cast.peers[peer].name.starts_with(group); });
  return found;
}

// Of both tracks, between one peer and all the others.
size_t frames_from(const ChairedCall& call, PeerIndex source, Duration from, Duration to) {
  size_t count = 0;
  for (PeerIndex viewer = 0; viewer < call.peers.size(); ++viewer)
    count += call.frames(source, viewer, Track::video, from, to) +
             call.frames(source, viewer, Track::speech, from, to);
  return count;
}

size_t frames_to(const ChairedCall& call, PeerIndex viewer, Duration from, Duration to) {
  size_t count = 0;
  for (PeerIndex source = 0; source < call.peers.size(); ++source)
    count += call.frames(source, viewer, Track::video, from, to) +
             call.frames(source, viewer, Track::speech, from, to);
  return count;
}

// A busy meeting: each second two messages, a hand and an order, from anybody, the weakest included.
void expect_quick_and_cheap(const char* file, uint64_t seed, Duration duration, unsigned threads) {
  Scenario scenario = load_scenario(fmt::format("{}/scenarios/{}", TIDEMESH_SOURCE_DIR, file)).value();
  scenario.seed = seed;
  scenario.duration = duration;
  ChairedCall call{scenario};
  call.options.threads = threads;
  const std::vector<PeerIndex> listeners = call.guests(false);
  const PeerIndex far_chair = listeners.back();
  call.act(scenario.warmup - 2s, call.organiser(), {Verb::appoint}, far_chair);
  Random random{seed};
  size_t turn = 0;
  for (Duration at = scenario.warmup; at < duration - 3s; at += 1s, ++turn) {
    for (const Duration after : {0ms, 500ms})
      call.act(at + after, random.below(call.peers.size()),
               {.verb = Verb::say, .text = std::string(120, 'x')});
    call.act(at + 250ms, listeners[turn], {Verb::hand});
    call.act(at + 750ms, turn % 2 ? far_chair : call.organiser(), {Verb::mute}, listeners[turn]);
  }
  call.run();

  std::vector<Duration> most, all;
  for (const ChairedCall::Peer& author : call.peers) {
    EXPECT_EQ(author.refused, 0u);
    for (const EntryId id : author.written) {
      std::vector<Duration> delays;
      for (const ChairedCall::Peer& peer : call.peers)
        delays.push_back((peer.got_at.contains(id) ? peer.got_at.at(id) : 1h) - author.got_at.at(id));
      std::ranges::sort(delays);
      most.push_back(delays[(delays.size() * 99 + 99) / 100 - 1]);
      all.push_back(delays.back());
    }
  }
  double meeting_bytes = 0, upload_bytes = 0, worst_share = 0;
  for (const PeerLog& log : call.record.peers) {
    const auto own = static_cast<double>(log.counters.back().counters.meeting_bytes_sent);
    const auto offered = static_cast<double>(log.offered.total({0s, duration}));
    meeting_bytes += own;
    upload_bytes += offered;
    worst_share = std::max(worst_share, own / offered);
  }
  std::ranges::sort(most);
  std::ranges::sort(all);
  const Verdict verdict = judge(call.record, threads);
  fmt::print(
      "{} entries. To 99%: median {:.0f} ms, worst {:.0f}. To all: median {:.0f} ms, worst {:.0f}. Upload: "
      "{:.3f}%, worst peer {:.1f}%. Served pairs: {:.4f}\n",
      all.size(), to_ms(most[most.size() / 2]), to_ms(most.back()), to_ms(all[all.size() / 2]),
      to_ms(all.back()), 100 * meeting_bytes / upload_bytes, 100 * worst_share,
      *verdict.figures["served_pairs"]);
  EXPECT_EQ(all.size(), 4 * turn);
  EXPECT_LE(most.back(), 1s);
  EXPECT_LE(all.back(), 2s);
  EXPECT_LT(meeting_bytes, upload_bytes / 100);
  EXPECT_FALSE(verdict.wrong_or_late);
}

TEST(Chairing, OrdersAndChatReachNearlyAllInASecondAndAllInTwoForUnderOnePerCentOfUpload) {
  expect_quick_and_cheap("quick/daily-call.toml", 1, 23s, 2);
}

// Each of these two takes ten core-minutes. --gtest_random_seed chooses the seed.
TEST(Chairing, DISABLED_TheSameAmongSixHundred) {
  expect_quick_and_cheap("daily-call.toml", std::max(GTEST_FLAG_GET(random_seed), 1), 43s, 6);
}

// Everybody talks and two chairs give orders until `quiet`, whatever befalls them.
void expect_all_to_agree(ChairedCall& call, PeerIndex other_chair, Duration from, Duration quiet) {
  Random random{call.record.scenario.seed};
  const std::vector<PeerIndex> listeners = call.guests(false);
  call.act(from - 1s, call.organiser(), {Verb::appoint}, other_chair);
  for (Duration at = from; at < quiet; at += 200ms) {
    call.act(at, random.below(call.peers.size()),
             {.verb = Verb::say, .text = fmt::format("at {}", to_ms(at))});
    const Verb verb =
        std::array{Verb::mute, Verb::unmute, Verb::spotlight, Verb::lower_hand}[random.below(4)];
    call.act(at, random.chance(0.5) ? other_chair : call.organiser(), {verb}, listeners[random.below(4)]);
    call.act(at, random.below(call.peers.size()), {.verb = Verb::hand, .on = random.chance(0.5)});
  }
  size_t fewest_copies = SIZE_MAX;
  if (call.options.threads == 1)
    call.on_sent = [&](size_t copies) { fewest_copies = std::min(fewest_copies, copies); };
  call.run();

  std::set<EntryId> sent;
  for (const ChairedCall::Peer& peer : call.peers)
    sent.insert(peer.shown_as_sent.begin(), peer.shown_as_sent.end());
  for (const ChairedCall::Peer& peer : call.peers) {
    EXPECT_EQ(peer.hashes, call.peers.front().hashes);
    EXPECT_TRUE(std::ranges::includes(peer.chat, sent));
  }
  fmt::print("{} messages, {} shown as sent\n", call.peers.front().chat.size(), sent.size());
  EXPECT_GE(fewest_copies, 3u);
  EXPECT_GT(sent.size(), static_cast<size_t>((quiet - from) / 200ms) * 3 / 4);
}

class ChairingSeed : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Of, ChairingSeed, testing::Values(1, 2, 3));

TEST_P(ChairingSeed, ThroughCrashesPartitionsAndOldDisksAllEndTheSameAndNoSentMessageIsLost) {
  const std::string events = event(10, "cut", "group = 'island'", 8) +
                             event(11, "crash", "group = 'flaky', count = 2", 3, "disk = 'empty'") +
                             event(13, "pause", "group = 'mobile'", 4) +
                             event(16, "crash", "group = 'flaky', count = 3", 2, "disk = 'old'") +
                             event(20, "crash", "role = 'invite'", 2, "disk = 'old'") +
                             event(24, "crash", "", 1, "disk = 'keep'");
  ChairedCall call{small_call(GetParam(), 40, events)};
  expect_all_to_agree(call, in_group(call, "island", false).front(), 9s, 28s);
}

TEST(Chairing, DISABLED_SixHundredAllEndTheSame) {
  const std::filesystem::path file = fmt::format("{}/scenarios/daily-call.toml", TIDEMESH_SOURCE_DIR);
  std::string text;
  std::getline(std::ifstream{file}, text, '\0');
  text += event(17, "cut", "region = ['london', 'seattle']", 8) +
          event(18, "crash", "count = 30", 3, "disk = 'empty'") +
          event(22, "crash", "count = 60", 2, "disk = 'old'") +
          event(26, "crash", "role = 'invite'", 2, "disk = 'old'");
  Scenario scenario = parse_scenario(text, file).value();
  scenario.seed = std::max(GTEST_FLAG_GET(random_seed), 1);
  scenario.duration = 48s;
  ChairedCall call{scenario};
  call.options.threads = 6;
  const std::vector<PeerIndex> guests = call.guests(false);
  expect_all_to_agree(
      call,
      *std::ranges::find(guests, 11, [&](PeerIndex peer) { return call.record.cast.peers[peer].region; }),
      15s, 30s);
}

TEST_P(ChairingSeed, SomebodyWhoIsRemovedAndIgnoresItSendsAndGetsNothingAfterTwoSeconds) {
  ChairedCall call{small_call(GetParam(), 16)};
  const PeerIndex outcast = in_group(call, "island", true).front();
  call.deafen(9s, outcast);
  call.act(10s, call.organiser(), {Verb::remove}, outcast);
  call.run();
  EXPECT_GT(frames_from(call, outcast, 9s, 10s), 0u);
  EXPECT_GT(frames_to(call, outcast, 9s, 10s), 0u);
  EXPECT_EQ(frames_from(call, outcast, 12s, 16s), 0u);
  EXPECT_EQ(frames_to(call, outcast, 12s, 16s), 0u);
  for (const PeerIndex viewer : call.guests(false))
    EXPECT_GE(call.frames(in_group(call, "flaky", true).front(), viewer, Track::video, 12s, 15s), 43u);
}

TEST_P(ChairingSeed, ARemovalCrossesAPartitionWithinTwoSecondsOfItsHealing) {
  ChairedCall call{small_call(GetParam(), 26, event(10, "cut", "group = 'island'", 12))};
  const PeerIndex outcast = in_group(call, "island", true).front();
  call.deafen(9s, outcast);
  call.act(11s, call.organiser(), {Verb::remove}, outcast);
  call.run();
  EXPECT_GT(frames_to(call, outcast, 20s, 22s), 0u);
  EXPECT_EQ(frames_from(call, outcast, 24s, 26s), 0u);
  EXPECT_EQ(frames_to(call, outcast, 24s, 26s), 0u);
}

// Only one peer is deaf at a time. A second, still admitted, would pass frames on to the first.
TEST_P(ChairingSeed, ANodeWithAnOldOrEmptyDiskServesNobodyWhoWasRemoved) {
  for (const char* disk : {"disk = 'old'", "disk = 'empty'"}) {
    ChairedCall call{small_call(GetParam(), 19, event(13, "crash", "group = 'flaky'", 1, disk))};
    // It is open, and so among the first doors that the others remember.
    const PeerIndex outcast = call.record.cast.doors.back();
    call.deafen(9s, outcast);
    call.act(10s, call.organiser(), {Verb::remove}, outcast);
    call.run();
    for (const PeerIndex returned : in_group(call, "flaky", true)) {
      EXPECT_EQ(call.frames(returned, outcast, Track::video, 14s, 19s), 0u) << disk;
      EXPECT_GT(call.frames(returned, call.organiser(), Track::video, 17s, 19s), 0u) << disk;
    }
  }
}

// Both are deaf, so they are kept apart.
TEST_P(ChairingSeed, ANodeWithAnOldOrEmptyDiskHeedsARemovalAndAMuteTogether) {
  for (const char* disk : {"disk = 'old'", "disk = 'empty'"}) {
    const std::string more =
        event(13, "crash", "group = 'flaky'", 1, disk) +
        event(9, "cut", "group = 'main'", 10, "from = { group = 'island', role = 'source' }");
    ChairedCall call{small_call(GetParam(), 19, more)};
    const PeerIndex outcast = call.record.cast.doors.back();
    const PeerIndex talker = in_group(call, "island", true).front();
    call.deafen(9s, outcast);
    call.deafen(9s, talker);
    call.act(10s, call.organiser(), {Verb::remove}, outcast);
    call.act(10s, call.organiser(), {Verb::mute}, talker);
    call.run();
    for (const PeerIndex returned : in_group(call, "flaky", true)) {
      EXPECT_EQ(call.frames(returned, outcast, Track::video, 14s, 19s), 0u) << disk;
      EXPECT_EQ(call.frames(talker, returned, Track::speech, 14s, 19s), 0u) << disk;
      EXPECT_GT(call.frames(returned, call.organiser(), Track::video, 17s, 19s), 0u) << disk;
    }
  }
}

TEST_P(ChairingSeed, NorWhenForASecondOnlyTheOneWhoWasRemovedAnswers) {
  const std::string more =
      "[[group]]\nname = 'lone'\ncount = 1\nup_kbps = 20000\ndown_kbps = 50000\naccess_ms = 1\nnat = "
      "'none'\n" +
      event(12, "cut", "group = 'flaky'", 3, "from = { group = ['main', 'island', 'mobile'] }") +
      event(12.1, "crash", "group = 'flaky'", 1.9, "disk = 'keep'");
  ChairedCall call{small_call(GetParam(), 20, more)};
  const PeerIndex outcast = in_group(call, "lone", false).front();
  call.deafen(9s, outcast);
  call.act(12200ms, call.organiser(), {Verb::remove}, outcast);
  call.run();
  for (const PeerIndex returned : in_group(call, "flaky", true)) {
    EXPECT_EQ(call.frames(returned, outcast, Track::video, 14s, 20s), 0u);
    EXPECT_GT(call.frames(returned, call.organiser(), Track::video, 18s, 20s), 0u);
  }
}

TEST_P(ChairingSeed, ANodeWithAnOldOrEmptyDiskPlaysNobodyWhoWasMuted) {
  for (const char* disk : {"disk = 'old'", "disk = 'empty'"}) {
    ChairedCall call{small_call(GetParam(), 19, event(13, "crash", "group = 'flaky'", 1, disk))};
    const PeerIndex talker = in_group(call, "island", true).front();
    call.deafen(9s, talker);
    call.act(10s, call.organiser(), {Verb::mute}, talker);
    call.run();
    for (const PeerIndex returned : call.record.faults.at(0).who)
      EXPECT_EQ(call.frames(talker, returned, Track::speech, 14s, 19s), 0u) << disk;
  }
}

TEST_P(ChairingSeed, ThoseWhoWaitBehindAnyRouterStayInTheChairsSightAndJoinWhenAdmitted) {
  ChairedCall call{
      small_call(GetParam(), 66, event(10, "crash", "group = ['flaky', 'mobile']", 1, "disk = 'empty'"))};
  call.act(8s, call.organiser(), {.verb = Verb::door, .door = DoorMode::waiting_room});
  for (Duration at = 16s; at < 60s; at += 2s) {
    call.at(at, call.organiser(), [at](Node& node, Instant reading) {
      EXPECT_EQ(node.meeting().view(reading).waiting.size(), 8u) << to_seconds(at);
    });
  }
  call.act(60s, call.organiser(), {.verb = Verb::admit, .all = true});
  call.run();
  for (const PeerIndex guest : call.record.faults.at(0).who) {
    EXPECT_EQ(frames_to(call, guest, 11s, 60s) + frames_from(call, guest, 11s, 60s), 0u);
    EXPECT_GE(call.frames(in_group(call, "island", true).front(), guest, Track::video, 64s, 65s), 14u);
  }
  for (const PeerIndex guest : in_group(call, "flaky", true))
    EXPECT_GE(call.frames(guest, call.organiser(), Track::video, 64s, 65s), 14u);
}

TEST_P(ChairingSeed, AMemberWhoMissedSixHundredCertificatesIsBackWithinFiveSeconds) {
  ChairedCall call{
      small_call(GetParam(), 32, event(23, "crash", "group = ['flaky', 'mobile']", 1, "disk = 'old'"))};
  for (const PeerIndex peer : std::views::iota(0u, call.peers.size()))
    call.act(8s, call.organiser(), {Verb::admit}, peer);
  // Straight into the log, past the limit on orders. With nobody on the roll, only certificates let anybody
  // in.
  call.at(10s, call.organiser(), [](Node& node, Instant) {
    auto& log = const_cast<Log&>(node.meeting().log());
    const Identity chair{node.insides().config.identity};
    for (int number = 0; number < 600; ++number)
      log.add(Entry::sign(chair, log.key(), 5,
                          Certificate{{derive_key({}, std::to_string(number))}, "Somebody Else"}));
    log.add(Entry::sign(chair, log.key(), 5, Door{DoorMode::waiting_room}));
  });
  call.run();
  for (const PeerIndex guest : call.record.faults.at(0).who) {
    EXPECT_GE(call.frames(in_group(call, "island", true).front(), guest, Track::video, 29s, 31s), 29u);
  }
}

TEST_P(ChairingSeed, AChairWhoLocksTheDoorAsSoonAsItCanShutsNobodyOut) {
  ChairedCall call{small_call(GetParam(), 18, event(10, "crash", "group = 'mobile'", 1, "disk = 'old'"))};
  const PeerIndex chair = in_group(call, "mobile", false).front();
  call.act(8s, call.organiser(), {Verb::appoint}, chair);
  bool locked = false;
  for (Duration at = 11s; at < 15s; at += 10ms) {
    call.at(at, chair, [&](Node& node, Instant reading) {
      locked = locked || node.meeting().act(reading, {.verb = Verb::door, .door = DoorMode::locked});
    });
  }
  call.at(17s, call.organiser(), [&](Node& node, Instant reading) {
    const View view = node.meeting().view(reading);
    EXPECT_EQ(view.door, DoorMode::locked);
    EXPECT_EQ(view.people.size(), call.peers.size());
  });
  call.run();
}

TEST(Chairing, ListenersEnforceMutesAndCameraPlacesOnThoseWhoIgnoreThem) {
  ChairedCall call{small_call(1, 18)};
  const std::vector<PeerIndex> sources = call.guests(true);
  for (const PeerIndex source : sources) call.deafen(9s, source);
  call.act(10s, call.organiser(), {.verb = Verb::mute, .all = true});
  call.act(10s, call.organiser(), {Verb::unmute}, sources[0]);
  call.act(10s, call.organiser(), {.verb = Verb::places, .count = 1});
  call.act(10s, call.organiser(), {.verb = Verb::camera, .place = meeting::Place::presenter}, sources[1]);
  call.act(14s, call.organiser(), {.verb = Verb::unmute, .all = true});
  call.run();
  for (const PeerIndex viewer : call.guests(false)) {
    for (const PeerIndex source : sources) {
      EXPECT_EQ(call.frames(source, viewer, Track::video, 11s, 18s) > 0, source == sources[1]);
      EXPECT_TRUE(source == sources[0] || call.frames(source, viewer, Track::speech, 11s, 13800ms) == 0);
    }
  }
  for (const PeerIndex source : sources) EXPECT_GT(frames_from(call, source, 15s, 18s), 0u);
  const Verdict verdict = judge(call.record, 1);
  EXPECT_FALSE(verdict.wrong_or_late);
  EXPECT_EQ(verdict.figures["unreported_misses"], 0);
}

TEST(Chairing, AForgedOrReplayedOrderDoesNothing) {
  ChairedCall call{small_call(1, 18)};
  const std::vector<PeerIndex> guests = call.guests(false);
  const PeerIndex forger = guests[0], victim = guests[1], former_chair = guests[2];
  call.act(8s, call.organiser(), {Verb::appoint}, former_chair);
  call.act(9s, former_chair, {Verb::mute}, victim);
  call.act(9s, call.organiser(), {Verb::remove}, victim);
  std::vector<Entry> forged;
  call.at(10s, forger, [&](Node& node, Instant) {
    for (const auto& [id, order] : node.meeting().log().by_id(Section::orders)) forged.push_back(*order);
  });
  call.act(11s, call.organiser(), {Verb::admit}, victim);
  call.act(11s, call.organiser(), {Verb::unmute}, victim);
  call.act(11s, call.organiser(), {Verb::dismiss}, former_chair);
  EntryId backdated = 0;
  call.at(13s, former_chair, [&](Node& node, Instant) {
    const Identity own{node.insides().config.identity};
    const Stamp while_chair = std::ranges::max(forged, {}, &Entry::stamp).stamp;
    forged.push_back(Entry::sign(own, node.meeting().log().key(), while_chair, Door{DoorMode::locked}));
    backdated = forged.back().id;
  });

  uint64_t orders_before = 0;
  call.at(14s, forger, [&](Node& node, Instant) {
    const Log& log = node.meeting().log();
    orders_before = log.hash(Section::orders);
    const Identity own{node.insides().config.identity};
    const Stamp soon = log.next_stamp(0) + 1000;
    const Removal removal{call.peers[victim].id};
    for (const Body& body : std::vector<Body>{removal, Appointment{node.id()}, Founding{}}) {
      for (const PeerId& author : {node.id(), call.peers[call.organiser()].id, *log.organiser()})
        forged.emplace_back(Entry::sign(own, log.key(), soon, body)).author = author;
    }
    for (const auto& [id, order] : log.by_id(Section::orders)) ++forged.emplace_back(*order).stamp;
    Mesh& mesh = node.insides().mesh;
    for (const Peer peer : mesh.linked()) {
      for (const Entry& entry : forged) mesh.post(peer, encode(Message{Pushed{entry}}));
    }
  });
  // That one is kept, so that the chairs can be told that it is void.
  for (PeerIndex peer = 0; peer < call.peers.size(); ++peer) {
    call.at(17s, peer, [&](Node& node, Instant) {
      const Log& log = node.meeting().log();
      EXPECT_EQ(door_mode(log), DoorMode::open);
      EXPECT_FALSE(log.orders().counts(*log.by_id(Section::orders).at(backdated)));
    });
  }
  call.run();
  uint64_t caught = 0;
  for (PeerIndex peer = 0; peer < call.peers.size(); ++peer) {
    EXPECT_EQ(call.peers[peer].refused, 0u);
    EXPECT_EQ(call.peers[peer].hashes[0], orders_before + backdated);
    caught += call.record.peers[peer].counters.back().counters.bad_messages;
  }
  EXPECT_GT(caught, 0u);
}

TEST(Chairing, ALatecomerGetsAllOfALongHistoryInSecondsAndIsShownVideoFirst) {
  constexpr size_t kMessages = 4000;
  ChairedCall call{small_call(1, 28, event(12, "crash", "group = 'mobile', count = 1", 1, "disk = 'empty'"))};
  std::vector<Entry> history;
  for (const PeerIndex peer : std::views::iota(0u, call.peers.size())) {
    call.at(8s, peer, [&](Node& node, Instant) {
      const Log& log = node.meeting().log();
      for (uint8_t author = 0; history.size() < kMessages; ++author)
        history.push_back(Entry::sign(Identity{Seed{author}}, log.key(),
                                      node.meeting().members_date() - kMessages + history.size(),
                                      Chat{0, "", std::string(80, 'x')}));
      for (const Entry& message : history) give(node.meeting(), message);
    });
  }
  call.options.on_cue = [&](Duration now, const Cue& cue) {
    if (now > 12s && std::holds_alternative<cue::Start>(cue.what)) call.peers[cue.peer].got_at.clear();
  };
  call.run();
  const PeerIndex latecomer = call.record.faults.at(0).who.at(0);
  ASSERT_EQ(call.peers[latecomer].chat.size(), kMessages);
  fmt::print("It took {:.1f} s\n",
             to_seconds(std::ranges::max(call.peers[latecomer].got_at | std::views::values) - 13s));
  EXPECT_GE(call.frames(call.guests(true).front(), latecomer, Track::video, 16s, 20s), 58u);
}

TEST(Chairing, AFloodOfChatFromMadeUpAuthorsHoldsUpNeitherOrdersNorMedia) {
  ChairedCall call{small_call(1, 18)};
  const PeerIndex flooder = call.guests(false).front();
  for (Duration at = 9s; at < 18s; at += 10ms) {
    call.at(at, flooder, [at](Node& node, Instant) {
      const Log& log = node.meeting().log();
      const Identity author{derive_key({}, std::to_string(at.count()))};
      const Entry entry =
          Entry::sign(author, log.key(), log.next_stamp(0), Chat{0, "", std::string(1000, 'x')});
      Mesh& mesh = node.insides().mesh;
      for (const Peer peer : mesh.linked().first(4)) mesh.post(peer, encode(Message{Pushed{entry}}));
    });
  }
  call.act(14s, call.organiser(), {Verb::remove}, flooder);
  call.run();
  const EntryId removal = call.peers[call.organiser()].written.at(0);
  for (PeerIndex peer = 0; peer < call.peers.size(); ++peer) {
    EXPECT_LE(call.peers[peer].got_at.at(removal), 15s);
    EXPECT_LT(
        Rate::of(static_cast<double>(call.record.peers[peer].counters.back().counters.meeting_bytes_sent),
                 9s),
        call.record.cast.peers[peer].link.up * 0.06);
  }
  for (const PeerIndex viewer : in_group(call, "island", false))
    EXPECT_GE(call.frames(in_group(call, "flaky", true).front(), viewer, Track::video, 10s, 14s), 58u);
}

}  // namespace
}  // namespace tidemesh::lab
