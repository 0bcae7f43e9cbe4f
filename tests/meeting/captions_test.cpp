#include "meeting/captions.h"

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// As the page does: see web/src/captions/desk.ts.
constexpr Duration kTypistSendsEvery = 1200ms;

class TheCaptions : public Room {
 protected:
  void SetUp() override {
    gather(ada, bo, cy, mal);
    order(ada, Verb::captioner, bo);
  }

  Result<uint64_t> write(Laptop& author, CaptionRequest request) {
    Result<uint64_t> line = author.run->meeting.caption(now, std::move(request));
    pass(250ms);
    return line;
  }

  // Its transcript, with "..." for each gap, and "? " before a line that is in doubt.
  static std::vector<std::string> read(const Laptop& at, CaptionBook::Part part = CaptionBook::Part::all) {
    const History& history = at.run->meeting.history();
    const CaptionTerms terms = caption_terms(at.log());
    std::vector<std::string> texts;
    for (const CaptionBook::Row* row : history.captions().latest(terms, part)) {
      if (history.captions().follows_gap(terms, *row)) texts.emplace_back("...");
      texts.push_back((terms.at(row->order).covers(history.captions().written(*row)) ? "" : "? ") +
                      history.archive().find(row->id).value().as<Caption>()->text);
    }
    return texts;
  }
  static std::string in_progress(const Laptop& at) {
    const Entry* entry = line_in_progress(at.log(), captioning(at.log()).value());
    return entry != nullptr ? entry->as<CaptionDraft>()->text : "";
  }
  void write_many(Laptop& author, size_t count) {
    while (count-- > 0) EXPECT_TRUE(write(author, {written.emplace_back(std::to_string(written.size()))}));
  }

  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    constexpr size_t kHeaders = 28;
    sent[&from] += datagram.size + kHeaders;
    Room::deliver(from, to, arrived, datagram);
  }

  // In kbit/s: what each node sends on average, over so long, while somebody types or nobody does.
  double traffic(Duration time, bool types, Duration every = kTypistSendsEvery) {
    sent.clear();
    for (int64_t version = 0; version < time / every; ++version) {
      const std::string text(static_cast<size_t>(version % 5 + 1) * 18, 'x');
      if (types) {
        EXPECT_TRUE(bo.run->meeting.caption(now, {text, "Ada Lovelace", version / 5 + 1}));
      }
      pass(every);
    }
    size_t bytes = 0;
    for (const auto& [by, own] : sent) bytes += own;
    return static_cast<double>(bytes) / 125 / to_seconds(time) / static_cast<double>(sent.size());
  }

  void expect_cheap_among(size_t nodes) {
    step = 20ms;
    for (size_t number = 4; number < nodes; ++number, pass(100ms))
      start(laptop("Member " + std::to_string(number)));
    pass(static_cast<int64_t>(nodes) * 500ms + 30s);
    const double without = traffic(18s, false);
    const double with = traffic(18s, true);
    fmt::print("{} nodes: {:.1f} kbit/s each, and {:.1f} with captions\n", nodes, without, with);
    EXPECT_LT(with - without, 24) << "one voice takes as much";
    for (const auto& [each, bytes] : sent) EXPECT_EQ(read(*each), read(bo)) << each->name;
  }

  std::map<const Laptop*, size_t> sent;
  std::vector<std::string> written;
};

TEST_F(TheCaptions, ReachEverybodyAndCanBeCorrected) {
  const auto line = static_cast<int64_t>(write(bo, {.text = "The bridge is shot", .done = false}).value());
  EXPECT_EQ(in_progress(cy), "The bridge is shot");
  ASSERT_TRUE(write(bo, {.text = "The bridge is shot.", .line = line}));
  ASSERT_TRUE(write(bo, {.text = "The bridge is shut.", .line = line}));
  ASSERT_TRUE(write(bo, {"Go by boat."}));
  for (const Laptop* each : {&ada, &bo, &cy})
    EXPECT_THAT(read(*each), ElementsAre("The bridge is shut.", "Go by boat."));
}

TEST_F(TheCaptions, CountOnlyFromWhomAChairHasNamed) {
  EXPECT_THAT(write(ada, {"I chair"}).error().message, HasSubstr("only the captioner"));
  EXPECT_FALSE(act(mal, {Verb::captioner, "Mal"}));
  push(mal, ordered_by(mal, Captioner{{}, mal.id}));
  const EntryId first = captioning(cy.log()).value_or(Captioning{}).order;
  const Entry forged = signed_by(mal, today(), Caption{{first, 1, today(), "Ada", "Go home"}});
  push(mal, forged);
  EXPECT_THAT(cy.run->meeting.submit(now, forged).error().message, HasSubstr("only the captioner"));
  const uint64_t line = write(bo, {"Stay"}).value();
  EXPECT_THAT(read(cy), ElementsAre("Stay"));

  order(ada, {Verb::captioner});
  EXPECT_FALSE(write(bo, {"More"}));
  const Date in_term = today() - 1000;
  pass(6s);
  push(bo, signed_by(bo, today(), Caption{{first, line, in_term, "Ada", "Do not stay"}}));
  push(bo, signed_by(bo, today(), Caption{{first, line + 1, in_term, "Ada", "Go home"}}));
  order(ada, Verb::captioner, bo);
  EXPECT_THAT(read(cy), ElementsAre("Stay", "? Go home")) << "the others were written between two terms";

  order(ada, Verb::remove, bo);
  EXPECT_FALSE(captioning(cy.log()));
}

TEST_F(TheCaptions, AreMarkedIfSignedAsOfTheirTermButTimedAfterIt) {
  const EntryId term = captioning(cy.log()).value().order;
  const uint64_t line = write(bo, {"Stay"}).value();
  order(ada, {Verb::captioner});
  const Date in_term = today() - 1000;
  pass(6s);
  push(bo, signed_by(bo, in_term, Caption{{term, line + 1, today(), "Ada", "Go home"}}));
  pass(10s);
  EXPECT_THAT(read(cy), ElementsAre("Stay", "? Go home"));
}

TEST_F(TheCaptions, DoNotReachTheWaitingRoom) {
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  gather(di);
  ASSERT_TRUE(write(bo, {"In confidence"}));
  pass(5s);
  EXPECT_TRUE(di.run->meeting.history().captions().arrivals().empty());
  order(ada, Verb::admit, di);
  pass(8s);
  EXPECT_THAT(read(di), ElementsAre("In confidence"));
}

TEST_F(TheCaptions, AreAllMadeUpAfterACut) {
  cy.side = 1;
  write_many(bo, 100);
  EXPECT_FALSE(cy.run->meeting.is_complete(Section::captions, now));
  cy.side = 0;
  pass(20s);
  EXPECT_EQ(read(cy), written);
  EXPECT_TRUE(cy.run->meeting.is_complete(Section::captions, now));
  EXPECT_TRUE(cy.log().all<Caption>().empty());
}

TEST_F(TheCaptions, OfEveryCaptionerReachALatecomer) {
  write_many(bo, 70);
  order(ada, Verb::captioner, cy);
  write_many(cy, 5);
  order(ada, Verb::remove, cy);
  stop(bo);
  gather(di);
  EXPECT_EQ(read(di), written);
}

TEST_F(TheCaptions, OutlastARestartOfTheCaptionerFromAnOldDisk) {
  const Bytes old_disk = bo.run->meeting.take_unsaved(true).records;
  cy.side = 1;
  write_many(bo, 30);
  stop(bo);
  bo.disk = old_disk;
  start(bo);
  catch_up(bo);
  write_many(bo, 30);
  cy.side = 0;
  pass(40s);
  for (const Laptop* each : {&ada, &bo, &cy}) EXPECT_EQ(read(*each), written) << each->name;
}

TEST_F(TheCaptions, OutlastTheEndOfTheirTermWhateverTheClocksSay) {
  for (const int64_t ahead_ms : {3'600'000, -3'600'000}) {
    for (Laptop* wrong : {&ada, &bo}) {
      stop(*wrong);
      wrong->ahead_ms = ahead_ms;
      gather(*wrong);
      order(ada, Verb::captioner, bo);
      write_many(bo, 3);
      order(ada, {Verb::captioner});
      EXPECT_EQ(read(cy), written) << wrong->name << ahead_ms;
      stop(*wrong);
      wrong->ahead_ms = 0;
      gather(*wrong);
    }
  }
}

TEST_F(TheCaptions, StayWhenTheirCaptionerIsNamedAgainAcrossACut) {
  bo.side = cy.side = 1;
  order(ada, Verb::captioner, bo);
  pass(7s);
  write_many(bo, 3);
  bo.side = cy.side = 0;
  pass(20s);
  write_many(bo, 1);
  EXPECT_EQ(read(ada), written);
}

TEST_F(TheCaptions, StayUnmarkedWhenASlowChairWhoIsAloneEndsTheirTerm) {
  write_many(bo, 20);
  stop_all();
  ada.ahead_ms = -3'600'000;
  gather(ada);
  order(ada, Verb::captioner, cy);
  order(ada, Verb::remove, bo);
  EXPECT_EQ(read(ada), written);
  stop(ada);
  gather(ada, cy, mal);
  write_many(cy, 2);
  EXPECT_EQ(read(mal), written);
}

TEST_F(TheCaptions, OfAnOrderThatADismissalUndoesAreMarked) {
  order(ada, Verb::appoint, mal);
  ASSERT_TRUE(write(bo, {"Before"}));
  mal.side = cy.side = 1;
  order(mal, Verb::captioner, cy);
  ASSERT_TRUE(write(cy, {"Beyond"}));
  order(ada, Verb::dismiss, mal);
  mal.side = cy.side = 0;
  pass(20s);
  ASSERT_TRUE(write(bo, {"After"}));
  gather(di);
  for (const Laptop* each : {&ada, &cy, &di})
    EXPECT_THAT(read(*each), ElementsAre("Before", "? Beyond", "After")) << each->name;
}

TEST_F(TheCaptions, AreKeptHoweverManyOtherOrdersItUndoes) {
  order(ada, Verb::appoint, mal);
  mal.side = cy.side = 1;
  std::vector<std::string> expected;
  for (int each = 0; each < 8; ++each) {
    for (int turn = 0; turn < 80; ++turn) order(mal, turn % 2 == 0 ? Verb::mute : Verb::unmute, cy);
    order(mal, Verb::captioner, cy);
    ASSERT_TRUE(write(cy, {std::to_string(each)}));
    expected.push_back("? " + std::to_string(each));
  }
  order(ada, Verb::dismiss, mal);
  mal.side = cy.side = 0;
  pass(30s);
  for (const Laptop* each : {&ada, &cy}) EXPECT_EQ(read(*each), expected) << each->name;
}

class TheFirstCaptions : public TheCaptions {
  void SetUp() override { gather(ada, bo, cy, mal); }
};

TEST_F(TheFirstCaptions, SpreadThoughADismissalUndoesTheirOrder) {
  order(ada, Verb::appoint, mal);
  mal.side = cy.side = 1;
  order(mal, Verb::captioner, cy);
  ASSERT_TRUE(write(cy, {"Beyond"}));
  order(ada, Verb::dismiss, mal);
  mal.side = cy.side = 0;
  pass(20s);
  EXPECT_THAT(read(bo), ElementsAre("? Beyond"));
}

TEST_F(TheCaptions, OfOneWhoWasReplacedBeyondACutAreMarkedAndStandInTheirPlace) {
  ASSERT_TRUE(write(bo, {"One"}));
  bo.side = mal.side = 1;
  order(ada, Verb::captioner, cy);
  ASSERT_TRUE(write(cy, {"Two"}));
  pass(6s);
  ASSERT_TRUE(write(bo, {"Three"}) && write(cy, {"Four"}));
  bo.side = mal.side = 0;
  pass(20s);
  EXPECT_THAT(read(ada), ElementsAre("One", "Two", "? Three", "Four"));
}

TEST_F(TheCaptions, KeepTheirPlacesWhenCorrected) {
  const auto first = static_cast<int64_t>(write(bo, {"Nroth?"}).value());
  ASSERT_TRUE(write(bo, {"No."}) && write(bo, {.text = "North?", .line = first}));
  EXPECT_THAT(read(cy), ElementsAre("North?", "No."));
}

TEST_F(TheCaptions, KeepTheirTypistsOrderHoweverLongEachHasWaited) {
  ASSERT_TRUE(write(bo, {.text = "One", .line = 1}) && write(bo, {.text = "Two", .line = 2, .ago_ms = 7000}));
  EXPECT_THAT(read(cy), ElementsAre("One", "Two"));
}

TEST_F(TheCaptions, OfAnEngineStandWhereTheyBegan) {
  ASSERT_TRUE(write(bo, {"First"}));
  pass(9s);
  ASSERT_TRUE(write(bo, {.text = "Short", .ago_ms = 2000}) && write(bo, {.text = "Long", .ago_ms = 8000}));
  EXPECT_THAT(read(cy), ElementsAre("First", "Long", "Short"));
}

TEST_F(TheCaptions, AlsoIfTheyWereStoredWithTheNumbersOfTheirEnds) {
  const EntryId order = captioning(bo.log()).value().order;
  for (const auto& [ago, text] : {std::pair{Date{2000}, "Short"}, {8000, "Long"}}) {
    push(bo, signed_by(bo, today(), Caption{{order, today(), today() - ago, "", text}}));
    pass(1s);
  }
  EXPECT_THAT(read(cy), ElementsAre("Long", "Short"));
}

// A page numbers its lines from its own date. If that is ahead, the members' date comes to pass them.
TEST_F(TheCaptions, OfAFastClockKeepTheirOrderAsTheDatePassesTheirNumbers) {
  const auto first = static_cast<int64_t>(bo.run->meeting.caption_date()) + 260;
  ASSERT_TRUE(write(bo, {.text = "One", .line = first, .ago_ms = 1000}));
  ASSERT_TRUE(write(bo, {.text = "Two", .line = first + 1, .ago_ms = 100}));
  pass(1s);
  EXPECT_THAT(read(cy), ElementsAre("One", "Two"));
}

TEST_F(TheCaptions, AreThereOnceIfSentAgainInALaterTerm) {
  ASSERT_TRUE(write(bo, {.text = "One", .line = 1}) && write(bo, {.text = "Two", .line = 2}));
  order(ada, Verb::captioner, cy);
  ASSERT_TRUE(write(cy, {"Three"}));
  order(ada, Verb::captioner, bo);
  ASSERT_TRUE(write(bo, {.text = "One", .line = 1}) && write(bo, {.text = "Four", .line = 2}));
  EXPECT_THAT(read(ada), ElementsAre("One", "Two", "Three", "Four"));
}

TEST_F(TheCaptions, AreOneCallThoughAWrongClockHasDatedSome) {
  for (const int64_t ahead_ms : {-7'200'000, 7'200'000}) {
    write_many(bo, 2);
    stop(bo);
    bo.ahead_ms = ahead_ms;
    bo.side = 1;
    gather(bo);
    write_many(bo, 2);
    stop(bo);
    bo.side = 0;
    gather(bo);
    pass(10s);
    write_many(bo, 2);
    EXPECT_EQ(read(cy, CaptionBook::Part::latest_call), written) << ahead_ms;
  }
}

TEST_F(TheCaptions, ShowWhereALineIsMissing) {
  const EntryId order = captioning(bo.log()).value().order;
  const uint64_t first = write(bo, {"One"}).value();
  push(bo, signed_by(bo, today(), Caption{{order, first + 2, today(), "", "Three"}, first + 1}));
  pass(1s);
  EXPECT_THAT(read(cy), ElementsAre("One", "...", "Three"));
  push(bo, signed_by(bo, today(), Caption{{order, first + 1, today() - 1100, "", "Two"}, first}));
  pass(1s);
  EXPECT_THAT(read(cy), ElementsAre("One", "Two", "Three"));
}

TEST_F(TheCaptions, GoOnUnderNewNumbersAfterARestart) {
  const uint64_t before = write(bo, {"Before"}).value();
  stop(bo);
  gather(bo);
  EXPECT_GT(write(bo, {"After"}).value(), before);
  EXPECT_EQ(read(cy).back(), "After");
}

TEST_F(TheCaptions, AreAllKeptThroughRestarts) {
  cy.side = 1;
  for (int run = 0; run < 4; ++run) {
    write_many(bo, 16);
    stop(bo);
    gather(bo);
  }
  cy.side = 0;
  pass(40s);
  EXPECT_EQ(read(cy), written);
}

TEST_F(TheCaptions, AreRefusedWithAReason) {
  const auto refusal = [&](CaptionRequest request) { return write(bo, std::move(request)).error().message; };
  EXPECT_THAT(refusal({std::string(401, 'x')}), HasSubstr("up to 400 bytes"));
  EXPECT_THAT(refusal({"\x1b[2J"}), HasSubstr("plain text"));
  EXPECT_THAT(refusal({"Hello", std::string(65, 'x')}), HasSubstr("a speaker's name"));
  EXPECT_THAT(refusal({.text = "Hello", .line = -1}), HasSubstr("'line'"));
  EXPECT_THAT(refusal({.text = "Hello", .ago_ms = -1}), HasSubstr("'ago_ms'"));
  const auto finished = static_cast<int64_t>(write(bo, {"Hello"}).value());
  EXPECT_THAT(refusal({.text = "Hell", .line = finished, .done = false}), HasSubstr("that line is finished"));
  for (int burst = 0; burst < 20; ++burst) ASSERT_TRUE(bo.run->meeting.caption(now, {"Quick"}));
  EXPECT_THAT(refusal({"Quick"}), HasSubstr("too fast"));
}

TEST_F(TheCaptions, HoldUpNoHandOnThinLines) {
  step = 20ms;
  std::vector all{&ada, &bo, &cy, &mal};
  for (; all.size() < 20; pass(100ms))
    start(*all.emplace_back(&laptop("Member " + std::to_string(all.size()))));
  pass(40s);
  for (Laptop* each : all) each->run->mesh.set_strength(now, Rate::from_kbps(400));
  traffic(12s, true);
  pass(2s);
  for (const Laptop* each : all) EXPECT_EQ(read(*each), read(bo)) << each->name;

  // More than these lines carry.
  traffic(30s, true, kTypistSendsEvery / 2);
  ASSERT_TRUE(act(cy, {Verb::hand}));
  pass(3s);
  for (const Laptop* each : all) EXPECT_FALSE(each->log().raised(Signal::Kind::hand).empty()) << each->name;
}

TEST_F(TheCaptions, CostANodeLessThanOneVoice) { expect_cheap_among(20); }
// These two are for the figures in docs/captions.md.
TEST_F(TheCaptions, DISABLED_AlsoAmong80) { expect_cheap_among(80); }
TEST_F(TheCaptions, DISABLED_AlsoAmong240) { expect_cheap_among(240); }

}  // namespace
}  // namespace tidemesh::meeting
