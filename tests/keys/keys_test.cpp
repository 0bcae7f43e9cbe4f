#include <gmock/gmock.h>

#include "keys/key_records.h"
#include "keys/key_ring.h"
#include "keys/own_keys.h"
#include "meeting/admission.h"
#include "meeting/rig.h"
#include "mesh/mesh.h"

namespace tidemesh {
namespace {

using namespace meeting;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr RunTag kRun{7};
constexpr Instant kStart{1000s};

MediaKey key_by(const Identity& source, KeyNumber number, BarrierNames names = {}) {
  MediaKey key{kRun, number, derive_key({}, std::to_string(number)), std::move(names)};
  key.sign(source, kSecret);
  return key;
}

// Twenty removals by one chair, of which each log is given some.
class Removals : public testing::Test {
 protected:
  Removals() {
    for (uint64_t i = 0; i < 20; ++i)
      all.push_back(order_by(founded_log(), kAda.id(), i, Removal{stranger(i)}));
  }
  Log log_of(size_t count, std::set<size_t> but = {}) const {
    Log log = founded_log();
    for (size_t i = 0; i < count; ++i) EXPECT_TRUE(but.contains(i) || offer(log, all[i]));
    return log;
  }
  static Barriers barriers_of(const Log& log) {
    Barriers barriers{log};
    barriers.follow_log();
    return barriers;
  }

  std::vector<Entry> all;
};

TEST_F(Removals, ANodeThatLacksAnyOneOfThemPassesNoKeyOn) {
  for (size_t count = 1; count <= all.size(); ++count) {
    const BarrierNames names = barriers_of(log_of(count)).names();
    for (size_t missed = 0; missed < count; ++missed) {
      const Log behind = log_of(all.size(), {missed});
      EXPECT_FALSE(barriers_of(behind).covers(names));
      EXPECT_THAT(barriers_of(behind).lacking(names), ElementsAre(all[missed].name()));
    }
  }
}

TEST_F(Removals, NorDoesOneThatLacksSeveralOrHasOthersInTheirPlace) {
  EXPECT_FALSE(barriers_of(log_of(20, {1, 2})).covers(barriers_of(log_of(20)).names()));
  EXPECT_FALSE(barriers_of(log_of(20, {1})).covers(barriers_of(log_of(20, {2})).names()));
}

TEST_F(Removals, OneThatKnowsOfMoreDoes) {
  const Log ahead = log_of(all.size());
  for (size_t count = 0; count <= all.size(); ++count) {
    for (size_t missed = 0; missed <= count; ++missed) {
      const BarrierNames names = barriers_of(log_of(count, {missed})).names();
      EXPECT_TRUE(barriers_of(ahead).covers(names));
      EXPECT_THAT(barriers_of(ahead).lacking(names), IsEmpty());
    }
  }
}

TEST_F(Removals, LettingSomebodyBackInHoldsUpNoKeyWhicheverEndHearsFirst) {
  for (const uint64_t who : {0, 19}) {
    const Log before = log_of(20);
    Log after = log_of(20);
    ASSERT_TRUE(offer(after, order_by(after, kAda.id(), 30, Certificate{stranger(who), "Mal", 2 * kToday})));
    EXPECT_NE(barriers_of(after).names(), barriers_of(before).names());
    EXPECT_TRUE(barriers_of(after).covers(barriers_of(before).names()));
    EXPECT_TRUE(barriers_of(before).covers(barriers_of(after).names()));
  }
}

TEST_F(Removals, ThatOfADeputyIsNotEnoughWithoutItsDismissal) {
  Log behind = founded_log();
  Log ahead = founded_log();
  const Entry dismissal = entry_by(kOrganiser.id(), 2, Dismissal{.who = kBo.id(), .number = 1});
  for (Log* log : {&behind, &ahead})
    ASSERT_TRUE(offer(*log, entry_by(kOrganiser.id(), 1, Appointment{kBo.id()})));
  ASSERT_TRUE(offer(ahead, dismissal));
  const Entry removal = order_by(ahead, kAda.id(), 3, Removal{kBo.id()});
  for (Log* log : {&behind, &ahead}) ASSERT_TRUE(offer(*log, removal));
  ASSERT_EQ(standing_of(ahead, kBo.id(), kToday), Standing::removed);
  ASSERT_EQ(standing_of(behind, kBo.id(), kToday), Standing::admitted);

  const BarrierNames names = barriers_of(ahead).names();
  EXPECT_FALSE(barriers_of(behind).covers(names));
  EXPECT_THAT(barriers_of(behind).lacking(names), ElementsAre(dismissal.id));
  ASSERT_TRUE(offer(behind, dismissal));
  EXPECT_TRUE(barriers_of(behind).covers(names));
}

TEST_F(Removals, NorIsADismissalWithoutThePageThatVoidsAnAdmission) {
  Log behind = founded_log();
  Log ahead = founded_log();
  for (Log* log : {&behind, &ahead})
    ASSERT_TRUE(offer(*log, entry_by(kOrganiser.id(), 1, Appointment{kBo.id()})));
  const auto admission = [&](Stamp after) {
    return order_by(ahead, kBo.id(), after, Certificate{stranger(0), "Mal", 2 * kToday});
  };
  Stamp after = 2;
  while (RollPage::page_of(veil_of(ahead.key(), admission(after).fingerprint()), 2) == 0) ++after;
  const auto page = [&](uint64_t number) {
    return entry_by(
        kOrganiser.id(), 100,
        Dismissal{.who = kBo.id(), .number = 1, .roll = {.pages = 2, .page = number, .veiled = true}});
  };
  for (Log* log : {&behind, &ahead}) ASSERT_TRUE(offer(*log, admission(after)));
  for (Log* log : {&behind, &ahead}) ASSERT_TRUE(offer(*log, page(0)));
  ASSERT_TRUE(offer(ahead, page(1)));
  ASSERT_NE(certificate_of(behind, stranger(0), kToday), nullptr);
  ASSERT_EQ(certificate_of(ahead, stranger(0), kToday), nullptr);

  const BarrierNames names = barriers_of(ahead).names();
  EXPECT_FALSE(barriers_of(behind).covers(names));
  EXPECT_THAT(barriers_of(behind).lacking(names), ElementsAre(page(1).id));
  ASSERT_TRUE(offer(behind, page(1)));
  EXPECT_TRUE(barriers_of(behind).covers(names));
}

TEST(KeySchedule, NoFloodOfOrdersKeepsAnyFromBeingObeyedWithinASecond) {
  KeySchedule schedule;
  EXPECT_FALSE(schedule.poll(kStart, {}, true));
  std::map<EntryId, Instant> used_from;  // by the latest order that the key names
  for (EntryId tick = 1; tick <= 600; ++tick) {
    const Instant now = kStart + 10ms * tick;
    const EntryId latest = std::min<EntryId>(tick, 500);
    if (const auto lead = schedule.poll(now, {{latest}}, true)) used_from[latest] = now + *lead;
  }
  EXPECT_LE(used_from.size(), 21);
  for (EntryId order = 1; order <= 500; ++order)
    EXPECT_LE(used_from.lower_bound(order)->second, kStart + 10ms * order + 750ms);
}

TEST(KeySchedule, OneWhoBeginsAfterAnOrderSendsNothingUnderTheOldKey) {
  KeySchedule schedule;
  EXPECT_FALSE(schedule.poll(kStart, {{1}}, false));
  EXPECT_EQ(schedule.poll(kStart + 1min, {{1}}, true), 0ms);
}

TEST(KeySchedule, AKeyIsRenewedOnceARollHasHadTimeToComeAndThenEachMinute) {
  KeySchedule schedule;
  std::vector<Duration> drawn;
  for (Duration time{}; time < 150s; time += 100ms) {
    if (schedule.poll(kStart + time, {{1}}, true)) drawn.push_back(time);
  }
  EXPECT_THAT(drawn, ElementsAre(0s, 15s, 75s, 135s));
}

TEST(KeyRing, OpensAFrameOnlyWithTheKeyThatItsSourceSignedForIt) {
  const Bytes words(40, 7);
  const StreamId speech = stream_of(kRun, Track::speech);
  OwnKeys own;
  own.add(key_by(kAda, 1), kStart);
  own.add(key_by(kAda, 2), kStart + kKeyLead);
  PlainFrame early{.data = words};
  PlainFrame late = early;
  PlainFrame picture = early;
  own.encrypt(kStart + kKeyLead - 1us, Track::speech, 5, early);
  own.encrypt(kStart + kKeyLead, Track::speech, 6, late);
  own.encrypt(kStart + kKeyLead, Track::video, 6, picture);
  EXPECT_NE(late.data, words);
  EXPECT_NE(late.data, picture.data);

  KeyRing ring{kSecret, 150ms};
  ASSERT_TRUE(ring.add(kStart, kAda.id(), key_by(kAda, 1)));
  EXPECT_TRUE(ring.decrypt(kAda.id(), speech, 5, early));
  EXPECT_EQ(early.data, words);
  EXPECT_FALSE(ring.add(kStart, kAda.id(), key_by(kBo, 2)));
  EXPECT_FALSE(ring.decrypt(kAda.id(), speech, 6, late));
  ASSERT_TRUE(ring.add(kStart, kAda.id(), key_by(kAda, 2)));
  EXPECT_FALSE(ring.decrypt(kBo.id(), speech, 6, late));
  EXPECT_TRUE(ring.decrypt(kAda.id(), speech, 6, late));
  EXPECT_EQ(late.data, words);
}

TEST(MediaKey, NoBitOfItCanBeChangedAndItHoldsForOneMeeting) {
  const MediaKey key = key_by(kAda, 300, {{1, 2, 3, 4, 5, 6, 7, 8}, 9});
  EXPECT_FALSE(key.is_by(kAda.id(), Seed{1}));
  Bytes bytes;
  Writer out{bytes};
  key.write(out);
  for (size_t bit = 0; bit <= 8 * bytes.size(); ++bit) {
    Bytes changed = bytes;
    const bool is_whole = bit == 8 * bytes.size();
    if (!is_whole) changed[bit / 8] ^= 1U << bit % 8;
    Reader in{changed};
    const MediaKey read = MediaKey::read(in);
    EXPECT_EQ(in.ok() && read.is_by(kAda.id(), kSecret), is_whole) << bit;
  }
}

TEST(KeyRecords, TheLargestFitADatagramAndNoneThatIsCutShortIsRead) {
  const std::vector<EntryId> most(BarrierNames::kMostListed, 1);
  const MediaKey key = key_by(kAda, kLastKeyNumber, {most, 1});
  for (const KeyRecord& record :
       {KeyRecord{GivenKeys{std::vector(KeyRing::kMostOfOneSource, key)}},
        KeyRecord{KeyReceipt{kRun, 3, most}}, KeyRecord{KeyWant{kRun, 3}}, KeyRecord{KeyWithheld{kRun, 3}}}) {
    const Bytes bytes = encode(record);
    EXPECT_LE(bytes.size(), kMaxPayloadBytes);
    Reader whole{bytes};
    EXPECT_EQ(encode(read_key_record(whole).value()), bytes);
    for (size_t size = 0; size < bytes.size(); ++size) {
      Reader cut{ByteView{bytes}.first(size)};
      EXPECT_FALSE(read_key_record(cut));
    }
  }
}

TEST(MediaKey, CostsAFrameOneByte) {
  FrameSeal seal{kSecret, kAda.id(), stream_of(kRun, Track::video)};
  PlainFrame frame{.info = {.capture_lead = 30ms}, .data = Bytes(40, 7)};
  const size_t without = seal.seal(kAda, 0, frame).size();
  frame.key_number = 127;
  const Bytes sealed = seal.seal(kAda, 0, frame);
  EXPECT_EQ(sealed.size(), without + 1);
  const PlainFrame opened = seal.open(0, sealed).value();
  EXPECT_EQ(opened.key_number, 127);
  EXPECT_EQ(opened.info, frame.info);
}

}  // namespace
}  // namespace tidemesh
