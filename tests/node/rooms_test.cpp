// Working groups, interpreters and private words among whole nodes, under cuts and restarts.

#include <gmock/gmock.h>

#include "audience/sealed.h"
#include "base/random.h"
#include "keys/media_keys.h"
#include "node/gathering.h"

namespace tidemesh::test {
namespace {

using meeting::Action;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using WordState = meeting::PrivateWords::Line::State;

// Everybody talks all the time, and each frame says where its speaker believed it was.
class Audiences : public testing::Test {
 protected:
  using Do = Action::Verb;
  static constexpr size_t kChair = 0;

  explicit Audiences(size_t count = 6) : call(count) {
    call.on_frame = [this](size_t listener, const PlayFrame& frame) {
      Reader in{frame.data};
      const size_t speaker = in.u8();
      const AudienceId believed{in.u64()};
      EXPECT_EQ(frame.audience, believed);
      // A frame and an order can come in one turn, after which the events are read.
      EXPECT_TRUE(placement(listener).hears(call[listener].id(), believed) ||
                  audience::is_heard_in(last_room[listener], believed))
          << speaker << " was heard by " << listener;
      ++heard[listener][speaker];
    };
    for (size_t each = 0; each < count; ++each) call[each].set_microphone(call.now, true);
    talk_for(2s);
  }

  const audience::Placement& placement(size_t node) { return call[node].meeting().placement(); }
  std::string id(size_t node) { return call[node].id().to_string(); }
  Result<meeting::EntryId> act(size_t node, const Action& action) {
    return call[node].meeting().act(call.now, action);
  }
  std::string refusal(size_t node, const Action& action) {
    const auto done = act(node, action);
    return done ? "" : done.error().message;
  }
  void assign(size_t who, const char* room) {
    ASSERT_TRUE(act(kChair, {.verb = Do::assign, .who = id(who), .text = room}));
  }
  // 1 and 2 are in the first room, 3 and 4 in the second, and 5 stays with the chair.
  void divide() {
    ASSERT_TRUE(act(kChair, {.verb = Do::open_rooms, .count = 2, .division = Action::Division::hand}));
    for (const size_t each : {1, 2}) assign(each, "1");
    for (const size_t each : {3, 4}) assign(each, "2");
    talk_for(2s);
  }
  void restart(size_t node) {
    call.start(node);
    call[node].set_microphone(call.now, true);
  }

  void talk_for(Duration time) {
    for (const Instant end = call.now + time; call.now < end; call.run_for(40ms)) {
      for (size_t each = 0; each < call.machines.size(); ++each) {
        if (!call.machines[each].node || call.machines[each].paused) continue;
        last_room[each] = placement(each).company_of(call[each].id());
        Bytes words{static_cast<uint8_t>(each)};
        Writer{words}.u64(static_cast<uint64_t>(placement(each).audience_of(call[each].id())));
        call[each].set_speech_level(call.now, static_cast<AudioLevel>(10 + 4 * (each % 12)));
        std::ignore = call[each].publish(call.now, call.now, Track::speech, {.key = true}, words);
      }
    }
  }
  meeting::Action message(size_t writer, const std::string& text) {
    return {.verb = Do::say, .text = text, .audience = placement(writer).company_of(call[writer].id())};
  }

  // Whom each listener hears in the next second. It must be all that they say, or nothing.
  std::vector<std::string> who_hears_whom() {
    heard.clear();
    talk_for(1s);
    std::vector<std::string> speakers(call.machines.size());
    for (const auto& [listener, counts] : heard) {
      for (const auto& [speaker, count] : counts)
        speakers[listener] += count >= 24 ? char('0' + speaker) : '?';
    }
    return speakers;
  }
  bool holds_key_of(size_t holder, size_t source) {
    const auto ring_of = [&](size_t node) {
      return call[node].insides().keys.ring().find(call[source].id(), call[source].mesh().self().run);
    };
    return ring_of(holder) != nullptr && ring_of(holder)->keys.contains(ring_of(source)->newest().number);
  }
  // All that this node's key opens of the chat that it holds.
  std::vector<std::string> readable_at(size_t node) {
    const meeting::Meeting& meeting = call[node].meeting();
    std::vector<std::string> texts;
    for (const auto& place : meeting.history().transcript().order()) {
      const meeting::Entry entry = meeting.history().archive().find(place.id).value();
      const meeting::Post& post = *entry.as<meeting::Post>();
      if (!post.enclosed.part) texts.push_back(post.text);
      if (const auto text =
              post.enclosed.part ? meeting.open(post.enclosed.part->sealed, entry.author) : std::nullopt)
        texts.emplace_back(text->begin(), text->end());
    }
    return texts;
  }
  const auto& words_at(size_t node) { return call[node].meeting().words().lines(); }

  Gathering call;
  std::map<size_t, std::map<size_t, size_t>> heard;
  std::map<size_t, AudienceId> last_room;  // at most 40 ms ago
};

const std::vector<std::string> kPlenary{"12345", "02345", "01345", "01245", "01235", "01234"};
const std::vector<std::string> kDivided{"5", "2", "1", "4", "3", "0"};

TEST_F(Audiences, EachRoomHearsOnlyItselfAndAllComeBackWithNoSpeechMissed) {
  EXPECT_EQ(who_hears_whom(), kPlenary);
  divide();
  EXPECT_EQ(who_hears_whom(), kDivided);
  for (const size_t outsider : {0, 3, 4, 5}) EXPECT_FALSE(holds_key_of(outsider, 1)) << outsider;
  for (Gathering::Machine& machine : call.machines) machine.missed = 0;
  ASSERT_TRUE(act(kChair, {Do::recall}));
  talk_for(2s);
  EXPECT_EQ(who_hears_whom(), kPlenary);
  // A few at the move itself, and none of what was said elsewhere.
  for (const Gathering::Machine& machine : call.machines) EXPECT_LE(machine.missed, 5);
}

TEST_F(Audiences, KeysPassBetweenTwoWhoCannotReachEachOtherAndNotToThoseWhoCarryThem) {
  for (const size_t each : {1, 2}) call.machines[each].walled = true;
  talk_for(10s);
  divide();
  talk_for(1s);
  EXPECT_EQ(who_hears_whom(), kDivided);
  for (const size_t outsider : {0, 3, 4, 5}) EXPECT_FALSE(holds_key_of(outsider, 1)) << outsider;
}

TEST_F(Audiences, WhoeverIsMovedOutLosesTheKeyWithinASecondAndAHalfAndTheRestMissNothing) {
  divide();
  assign(5, "1");
  talk_for(2s);
  ASSERT_TRUE(holds_key_of(5, 1));
  call.machines[2].missed = 0;
  assign(5, "2");
  talk_for(1500ms);
  EXPECT_FALSE(holds_key_of(5, 1));
  EXPECT_THAT(who_hears_whom(), ElementsAre("", "2", "1", "45", "35", "34"));
  EXPECT_EQ(call.machines[2].missed, 0);
}

TEST_F(Audiences, ANewcomerToARoomGetsNoKeyToWhatWasSaidBefore) {
  divide();
  const RunTag run = call[1].mesh().self().run;
  const KeyNumber before = call[1].insides().keys.ring().find(call[1].id(), run)->newest().number;
  ASSERT_TRUE(act(kChair, {.verb = Do::room, .text = "1"}));
  for (int step = 0; step < 50; ++step) {
    talk_for(40ms);
    ASSERT_FALSE(call[kChair].insides().keys.ring().has(call[1].id(), run, before));
  }
  EXPECT_THAT(who_hears_whom(), ElementsAre("12", "02", "01", "4", "3", ""));
  EXPECT_EQ(call[1].meeting().view(call.now).rooms->people.size(), 3);
}

TEST_F(Audiences, OneWhoIsNotAssignedGetsNoKeyByClaimingToBeInTheRoom) {
  divide();
  EXPECT_THAT(refusal(3, {.verb = Do::room, .text = "1"}), HasSubstr("not your room"));
  const meeting::Entry claim = meeting::Entry::sign(call[3].mesh().identity(), call[1].meeting().log().key(),
                                                    call[1].meeting().next_stamp(call.now),
                                                    meeting::RoomChoice{{}, placement(1).plan().id, 99, 1});
  ASSERT_TRUE(call[1].meeting().submit(call.now, claim));
  // As a changed program would: it takes itself to be in that room, and so asks for the keys.
  audience::Plan plan = placement(3).plan();
  plan.assigned[audience::name_of(call[3].id())].room = 1;
  talk_for(1s);
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<audience::Placement&>(placement(3)).set_plan(call.now, plan, {});
  call[5].set_microphone(call.now, false);  // so that it draws up its list of streams afresh
  talk_for(3s);
  EXPECT_GT(call[3].insides().keys.tally().lost, 50);
  EXPECT_EQ(placement(1).room_of(call[3].id()), kMainRoom);
  EXPECT_FALSE(call[1].meeting().serves(call[3].id(), call[2].id()));
  EXPECT_FALSE(holds_key_of(3, 1));
}

TEST_F(Audiences, AVisitThatADismissalHasEndedDoesNotBeginAgainWithTheNextAppointment) {
  divide();
  for (const char* room : {"1", "all"}) {
    for (const bool is_heard_of : {true, false}) {
      ASSERT_TRUE(act(kChair, {.verb = Do::appoint, .who = id(5)}));
      talk_for(1s);
      ASSERT_EQ(placement(5).room_of(call[5].id()), kMainRoom);
      ASSERT_TRUE(act(5, {.verb = Do::room, .text = room}));
      if (is_heard_of) talk_for(1s);
      ASSERT_NE(placement(5).room_of(call[5].id()), kMainRoom);
      ASSERT_TRUE(act(kChair, {.verb = Do::dismiss, .who = id(5)}));
      talk_for(1s);
    }
  }
  ASSERT_TRUE(act(kChair, {.verb = Do::appoint, .who = id(5)}));
  talk_for(2s);
  EXPECT_THAT(who_hears_whom(), ElementsAre("5", "2", "1", "4", "3", "0"));
}

TEST_F(Audiences, AChairWhoSpeaksToAllIsHeardEverywhereAndHearsOnlyTheMainRoom) {
  divide();
  EXPECT_THAT(refusal(1, {.verb = Do::room, .text = "all"}), HasSubstr("only a chair"));
  ASSERT_TRUE(act(kChair, {.verb = Do::room, .text = "all"}));
  talk_for(2s);
  EXPECT_THAT(who_hears_whom(), ElementsAre("5", "02", "01", "04", "03", "0"));
}

TEST_F(Audiences, OneWhoLeavesARoomIsNotHeardThereByThoseWhoHaveYetToLearnOfIt) {
  divide();
  // No signature will check against another meeting's key, so node 2 learns nothing more.
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<Key&>(call[2].meeting().log().key()) = {};
  ASSERT_TRUE(act(1, {.verb = Do::room, .text = "main"}));
  talk_for(200ms);
  EXPECT_EQ(who_hears_whom()[2], "");
  assign(1, "2");
  talk_for(2s);
  ASSERT_EQ(placement(2).room_of(call[1].id()), 1);
  EXPECT_THAT(who_hears_whom(), ElementsAre("5", "34", "", "14", "13", "0"));
}

TEST_F(Audiences, ARoomThatIsCutOffFromARecallGoesOnUnheardAndJoinsWhenTheCutHeals) {
  divide();
  for (const size_t each : {1, 2}) call.machines[each].side = 1;
  ASSERT_TRUE(act(kChair, {Do::recall}));
  talk_for(8s);
  EXPECT_THAT(who_hears_whom(), ElementsAre("345", "2", "1", "045", "035", "034"));
  for (const size_t each : {1, 2}) call.machines[each].side = 0;
  talk_for(12s);
  EXPECT_EQ(who_hears_whom(), kPlenary);
}

TEST_F(Audiences, ARestartKeepsAnAssignmentAndAChoiceAndCatchesUpWithAMove) {
  divide();
  ASSERT_TRUE(act(2, {.verb = Do::room, .text = "main"}));
  talk_for(200ms);
  const std::string absent = id(4);
  call.machines[4].node.reset();
  ASSERT_TRUE(act(kChair, {.verb = Do::assign, .who = absent, .text = "1"}));
  for (const size_t each : {1, 2, 4}) restart(each);
  talk_for(6s);
  EXPECT_THAT(who_hears_whom(), ElementsAre("25", "4", "05", "", "1", "02"));
}

TEST_F(Audiences, RoomsGoOnAndPeopleChooseWithNoChairThere) {
  ASSERT_TRUE(
      act(kChair,
          {.verb = Do::open_rooms, .choices = {"Agua", "Logística"}, .division = Action::Division::choice}));
  talk_for(1s);
  call.machines[kChair].node.reset();
  for (const size_t each : {1, 2}) ASSERT_TRUE(act(each, {.verb = Do::room, .text = "logistica"}));
  for (const size_t each : {3, 4}) ASSERT_TRUE(act(each, {.verb = Do::room, .text = "1"}));
  talk_for(4s);
  EXPECT_THAT(who_hears_whom(), ElementsAre("", "2", "1", "4", "3", ""));
}

TEST_F(Audiences, ARoomsChatIsSavedByAllAndReadOnlyByThoseWhoWereInIt) {
  divide();
  const auto said = act(1, message(1, "the well is dry"));
  ASSERT_TRUE(said);
  talk_for(2s);
  EXPECT_EQ(call[1].meeting().state_of_parts(*said, 1), meeting::ChatState::sent);
  assign(2, "2");
  assign(5, "1");
  talk_for(1s);
  ASSERT_TRUE(act(1, message(1, "and the pump")));
  ASSERT_TRUE(act(kChair, message(kChair, "five minutes")));
  talk_for(2s);
  restart(2);
  talk_for(3s);
  EXPECT_THAT(readable_at(2), ElementsAre("the well is dry", "five minutes"));
  EXPECT_THAT(readable_at(5), testing::UnorderedElementsAre("and the pump", "five minutes"));
  for (const size_t outsider : {0, 3}) {
    EXPECT_THAT(readable_at(outsider), ElementsAre("five minutes"));
    const Bytes& disk = call.machines[outsider].disk;
    EXPECT_THAT(std::string(disk.begin(), disk.end()), testing::Not(HasSubstr("well is dry")));
    EXPECT_TRUE(call[outsider].meeting().history().transcript().contains(*said));
  }
}

TEST_F(Audiences, NothingThatGoesToEverybodyCanBeSentFromARoomByMistake) {
  ASSERT_TRUE(act(kChair, {.verb = Do::captioner, .who = id(1)}));
  divide();
  const AudienceId room = placement(1).company_of(call[1].id());
  EXPECT_FALSE(call[1].meeting().caption(call.now, {.text = "overheard"}));
  EXPECT_THAT(refusal(1, {.verb = Do::say, .text = "map.png", .file = FileId{}, .audience = room}),
              HasSubstr("main room"));
  ASSERT_TRUE(act(kChair, {Do::recall}));
  talk_for(1s);
  EXPECT_THAT(refusal(1, {.verb = Do::say, .text = "between us", .audience = room}),
              HasSubstr("another room"));
}

TEST_F(Audiences, AMessageThatNamesNoAudienceIsRefusedUntilItsWriterShowsThatTheyKnowOfTheRecall) {
  const meeting::Action plain{.verb = Do::say, .text = "plain"};
  EXPECT_TRUE(act(1, plain));
  divide();
  EXPECT_THAT(refusal(1, plain), HasSubstr("--room"));
  assign(1, "main");
  talk_for(1s);
  EXPECT_TRUE(act(1, message(1, "named")));
  EXPECT_THAT(refusal(1, plain), HasSubstr("--room"));
  ASSERT_TRUE(act(kChair, {Do::recall}));
  talk_for(1s);
  restart(2);
  talk_for(3s);
  for (const size_t writer : {1, 2}) {
    EXPECT_THAT(refusal(writer, plain), HasSubstr("--room"));
    EXPECT_TRUE(act(writer, message(writer, "named")));
    EXPECT_TRUE(act(writer, plain));
  }
}

TEST_F(Audiences, BadOrdersAreRefusedWithAReason) {
  EXPECT_THAT(refusal(kChair, {Do::recall}), HasSubstr("no working groups"));
  EXPECT_THAT(refusal(1, {.verb = Do::open_rooms, .count = 2}), HasSubstr("only a chair"));
  for (const int64_t count : {-1, 51})
    EXPECT_THAT(refusal(kChair, {.verb = Do::open_rooms, .count = count}), HasSubstr("1 to 50"));
  EXPECT_THAT(refusal(kChair, {Do::open_rooms}), HasSubstr("give either"));
  EXPECT_THAT(refusal(kChair, {.verb = Do::open_rooms, .choices = {"Agua", "agua"}}), HasSubstr("two rooms"));
  EXPECT_THAT(refusal(kChair, {.verb = Do::open_rooms, .choices = {"2"}}), HasSubstr("bare number"));
  EXPECT_THAT(refusal(kChair, {.verb = Do::open_rooms, .division = Action::Division::region}),
              HasSubstr("--place"));
  EXPECT_THAT(refusal(1, {.verb = Do::listen, .text = "Creole"}), HasSubstr("nobody interprets"));
  divide();
  EXPECT_THAT(refusal(kChair, {.verb = Do::assign, .who = id(1), .text = "3"}), HasSubstr("no room '3'"));
}

TEST_F(Audiences, RegionsThatAreSpeltAlikeShareARoom) {
  for (const auto& [node, place] : {std::pair{1, "Bogotá"}, {2, "bogota"}, {3, "Lima"}, {4, "Lima"}})
    call[node].meeting().set_region(place);
  talk_for(1s);
  ASSERT_TRUE(act(kChair, {.verb = Do::open_rooms, .division = Action::Division::region}));
  talk_for(2s);
  EXPECT_THAT(placement(5).plan().rooms, ElementsAre("Bogotá", "Lima"));
  EXPECT_EQ(who_hears_whom(), kDivided);
}

TEST_F(Audiences, TheListsOfEarlierOpeningsAreLetGoOf) {
  for (int day = 0; day < 8; ++day) {
    ASSERT_TRUE(act(kChair, {.verb = Do::open_rooms, .count = 2}));
    talk_for(200ms);
    ASSERT_TRUE(act(kChair, {Do::recall}));
    talk_for(200ms);
  }
  talk_for(2s);
  restart(3);
  talk_for(3s);
  for (const size_t node : {0, 3}) {
    const meeting::Log& log = call[node].meeting().log();
    EXPECT_EQ(std::ranges::count_if(
                  log.by_id(meeting::Section::orders),
                  [](const auto& each) { return each.second->template as<meeting::Assignments>(); }),
              1);
    EXPECT_EQ(log.hash(meeting::Section::orders), call[1].meeting().log().hash(meeting::Section::orders));
  }
}

TEST_F(Audiences, AnInterpreterIsHeardOnlyByThoseWhoChooseThatLanguageAlsoAfterRestarts) {
  ASSERT_TRUE(act(kChair, {.verb = Do::interpreter, .who = id(1), .text = "Español"}));
  talk_for(1s);
  ASSERT_TRUE(act(2, {.verb = Do::listen, .text = "espanol"}));
  talk_for(2s);
  const std::vector<std::string> interpreted{"2345", "02345", "01345", "0245", "0235", "0234"};
  EXPECT_EQ(who_hears_whom(), interpreted);
  for (const size_t each : {1, 2}) restart(each);
  talk_for(6s);
  EXPECT_EQ(who_hears_whom(), interpreted);
  ASSERT_TRUE(act(kChair, {.verb = Do::interpreter, .who = id(1)}));
  talk_for(2s);
  EXPECT_EQ(who_hears_whom(), kPlenary);
}

TEST_F(Audiences, APrivateWordReachesOnlyItsReaderAndNoDisk) {
  for (const size_t each : {1, 2}) call.machines[each].walled = true;
  divide();
  ASSERT_TRUE(act(1, {.verb = Do::whisper, .who = id(2), .text = "mind the press"}));
  ASSERT_TRUE(act(3, {.verb = Do::whisper, .all = true, .text = "we need help"}));
  talk_for(5s);
  ASSERT_EQ(words_at(2).size(), 1);
  EXPECT_EQ(words_at(2)[0].text, "mind the press");
  EXPECT_EQ(words_at(1)[0].state, WordState::delivered);
  ASSERT_EQ(words_at(kChair).size(), 1);
  EXPECT_TRUE(words_at(kChair)[0].is_to_chairs);
  for (const size_t other : {4, 5}) EXPECT_THAT(words_at(other), IsEmpty());
  for (const Gathering::Machine& machine : call.machines) {
    meeting::for_each_record(machine.disk, call[0].meeting().log().key(),
                             [](const meeting::Record& record, size_t, size_t) {
                               const auto* entry = std::get_if<meeting::Entry>(&record);
                               EXPECT_FALSE(entry != nullptr && meeting::PrivateWords::carries(*entry));
                             });
  }
}

TEST_F(Audiences, APrivateWordOutlastsAShortCutAndIsNotDeliveredAcrossALongOne) {
  call.machines[2].side = 1;
  ASSERT_TRUE(act(1, {.verb = Do::whisper, .who = id(2), .text = "first"}));
  talk_for(1s);
  EXPECT_EQ(words_at(1)[0].state, WordState::sending);
  call.machines[2].side = 0;
  talk_for(6s);
  EXPECT_EQ(words_at(1)[0].state, WordState::delivered);
  call.machines[2].side = 1;
  ASSERT_TRUE(act(1, {.verb = Do::whisper, .who = id(2), .text = "second"}));
  talk_for(11s);
  call.machines[2].side = 0;
  talk_for(10s);
  EXPECT_EQ(words_at(1)[1].state, WordState::not_delivered);
  EXPECT_EQ(words_at(2).size(), 1);
}

TEST_F(Audiences, APrivateWordToNobodyInParticularIsRefused) {
  EXPECT_THAT(refusal(1, {.verb = Do::whisper, .text = "hello"}), HasSubstr("one person, or for the chairs"));
  EXPECT_THAT(refusal(1, {.verb = Do::whisper, .who = "Zed", .text = "hello"}), HasSubstr("nobody"));
  EXPECT_THAT(refusal(1, {.verb = Do::whisper, .who = id(2), .text = " "}), HasSubstr("empty"));
  EXPECT_THAT(refusal(1, {.verb = Do::whisper, .who = id(2), .text = std::string(501, 'a')}),
              HasSubstr("500 bytes"));
  EXPECT_THAT(refusal(kChair, {.verb = Do::whisper, .all = true, .text = "hello"}),
              HasSubstr("no other chair"));
}

class DrawnAudiences : public Audiences, public testing::WithParamInterface<uint64_t> {};

TEST_P(DrawnAudiences, AllAgreeOnTheRoomsAndHearTheirOwnOnceTheFaultsAreOver) {
  Random random{GetParam()};
  const size_t count = call.machines.size();
  ASSERT_TRUE(act(kChair, {.verb = Do::appoint, .who = id(5)}));
  divide();
  for (int step = 0; step < 40; ++step) {
    const size_t node = random() % count;
    const size_t chair = random() % 2 * 5;
    const std::string room = std::to_string(random() % 3);
    const uint64_t draw = random() % 16;
    if (draw < 5) std::ignore = act(chair, {.verb = Do::assign, .who = id(node), .text = room});
    if (draw >= 5 && draw < 9) std::ignore = act(node, {.verb = Do::room, .text = room});
    if (draw == 9) std::ignore = act(chair, {Do::recall});
    if (draw == 10 || draw == 11) std::ignore = act(chair, {.verb = Do::open_rooms, .count = 2});
    if (draw == 12 || draw == 13) restart(node);
    if (draw > 13) call.machines[node].side ^= 1;
    talk_for(40ms * (1 + random() % 20));
  }
  for (Gathering::Machine& machine : call.machines) machine.side = 0;
  talk_for(20s);
  std::vector<std::string> expected(count);
  for (size_t listener = 0; listener < count; ++listener) {
    for (size_t speaker = 0; speaker < count; ++speaker) {
      if (speaker != listener && placement(kChair).hears(call[listener].id(), call[speaker].id()))
        expected[listener] += std::to_string(speaker);
    }
  }
  EXPECT_EQ(who_hears_whom(), expected);
}
INSTANTIATE_TEST_SUITE_P(Seeds, DrawnAudiences, testing::Range<uint64_t>(1, 9));

class CrowdedAudiences : public Audiences {
 protected:
  CrowdedAudiences() : Audiences(23) {}
};

TEST_F(CrowdedAudiences, EachRoomHasPlacesOfItsOwnForVoices) {
  heard.clear();
  talk_for(1s);
  EXPECT_LE(heard[1].size(), 10);
  ASSERT_TRUE(act(kChair, {.verb = Do::open_rooms, .count = 2}));
  talk_for(3s);
  heard.clear();
  talk_for(1s);
  for (size_t listener = 1; listener < call.machines.size(); ++listener)
    EXPECT_EQ(heard[listener].size(), 10);
}

TEST_F(CrowdedAudiences, ALongMessageGoesInPartsOfWhichEachPersonReadsOne) {
  ASSERT_TRUE(act(kChair, {.verb = Do::open_rooms, .count = 1}));
  talk_for(1s);
  const std::string text(meeting::Enclosure::kMostTextBytes, 'x');
  call[1].set_name(call.now, std::string(meeting::kMaxLabelBytes, 'n'));
  const auto said = act(1, message(1, text));
  talk_for(3s);
  EXPECT_EQ(call[kChair].meeting().history().transcript().order().size(), 2);
  EXPECT_EQ(call[1].meeting().state_of_parts(said.value(), 2), meeting::ChatState::sent);
  for (size_t reader = 1; reader < call.machines.size(); ++reader)
    EXPECT_THAT(readable_at(reader), ElementsAre(text));
  EXPECT_THAT(refusal(1, message(1, text + "x")), HasSubstr("600 bytes"));
}

}  // namespace
}  // namespace tidemesh::test
