#include <deque>

#include "meeting/comparison.h"
#include "meeting/rig.h"
#include "meeting/saved.h"

namespace tidemesh::meeting {
namespace {

// Compares every section once, with no loss. Returns the bytes that it took.
size_t compare(Log& first, Log& second) {
  std::deque<std::pair<Log*, Message>> in_flight;
  for (const Section section : kLogSections) {
    const Range all{section};
    if (first.hash(all.section) != second.hash(all.section))
      in_flight.emplace_back(&second, describe(first, all));
  }
  size_t bytes = 0;
  for (; !in_flight.empty(); in_flight.pop_front()) {
    const auto [to, message] = in_flight.front();
    bytes += encode(message).size();
    std::vector<Message> answers;
    if (const auto* fetched = std::get_if<Fetched>(&message)) offer(*to, fetched->entry);
    if (const auto* branches = std::get_if<Branches>(&message)) answers = answer(*to, *branches);
    if (const auto* listing = std::get_if<Listing>(&message)) answers = answer(*to, *listing);
    for (Message& each : answers) in_flight.emplace_back(to == &first ? &second : &first, std::move(each));
  }
  return bytes;
}

std::vector<Entry> a_quarrelsome_day(Random& random) {
  std::vector<Entry> entries{entry_by(kOrganiser.id(), 0, founding_of(kOrganiserKey))};
  for (int count = 0; count < 300; ++count) {
    const PeerId author = stranger(random.below(4));
    const PeerId who = stranger(random.below(12));
    const std::array<Body, 6> bodies{
        Mute{who, random.chance(0.5)}, Removal{who}, Certificate{who}, Spotlight{who}, Signal{}, Register{}};
    entries.push_back(entry_by(author, random.below(100), bodies[random.below(bodies.size())]));
    if (random.chance(0.05))
      entries.push_back(
          entry_by(kOrganiser.id(), random.below(100), Appointment{author, random.chance(0.6)}));
  }
  return entries;
}

TEST(Log, NodesThatWereToldDifferentThingsInAnyOrderEndTheSame) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random{seed};
    std::vector<Entry> entries = a_quarrelsome_day(random);
    std::array logs{founded_log(), Log{kSecret}, Log{kSecret}};
    for (Log& log : logs) {
      std::ranges::shuffle(entries, random);
      for (const Entry& entry : std::span{entries}.first(200)) offer(log, entry);
    }
    for (size_t round = 0; round < 12; ++round) compare(logs[round % 3], logs[(round + 1) % 3]);
    EXPECT_EQ(hashes_of(logs[0]), hashes_of(logs[1])) << seed;
    EXPECT_EQ(hashes_of(logs[0]), hashes_of(logs[2])) << seed;
  }
}

TEST(Log, FindingOneMissingEntryAmongThousandsTakesUnderAKilobyte) {
  Log full = founded_log(), lacking = founded_log();
  for (uint64_t number = 0; number < 5000; ++number) {
    const Entry message = entry_by(stranger(number % 100), number, Register{});
    offer(full, message);
    if (number != 1234) offer(lacking, message);
  }
  EXPECT_LT(compare(lacking, full), 1000u);
  EXPECT_EQ(hashes_of(full), hashes_of(lacking));
}

TEST(Log, OnlyTheKeyBehindTheSecretFoundsAndOnlyItAppoints) {
  Log empty{kSecret};
  EXPECT_FALSE(offer(empty, entry_by(kBo.id(), 0, founding_of(kOrganiserKey))));
  EXPECT_FALSE(offer(empty, entry_by(kOrganiser.id(), 0, Founding{})));
  Log log = founded_log();
  EXPECT_FALSE(offer(log, entry_by(kAda.id(), 1, Appointment{kBo.id()})));
  EXPECT_FALSE(offer(log, entry_by(kBo.id(), 1, Mute{})));
  EXPECT_TRUE(offer(log, entry_by(kAda.id(), 1, Mute{})));
}

TEST(Log, ASignatureHoldsForOneMeetingAndOneWording) {
  const Key meeting = Log{kSecret}.key();
  Entry order = Entry::sign(kAda, meeting, 5, Mute{kBo.id()});
  EXPECT_TRUE(order.is_authentic(meeting));
  EXPECT_FALSE(order.is_authentic(Log{Seed{}}.key()));
  order.body = Mute{kCy.id()};
  EXPECT_FALSE(order.is_authentic(meeting));
  EXPECT_FALSE(Entry::sign(kBo, meeting, 5, make_ticket({7}, kCy.id())).is_authentic(meeting));
}

TEST(Log, ADismissalVoidsAChairsOrdersEvenIfTheyAreAppointedAgain) {
  Log log = founded_log();
  const Entry order = entry_by(kAda.id(), 1, Mute{});
  offer(log, order);
  offer(log, entry_by(kOrganiser.id(), 5, Appointment{kAda.id(), false}));
  EXPECT_FALSE(log.find<Mute>());
  EXPECT_FALSE(offer(log, order));
  offer(log, entry_by(kOrganiser.id(), 9, Appointment{kAda.id(), true, kToday + 5}));
  EXPECT_FALSE(offer(log, order));
  EXPECT_TRUE(offer(log, entry_by(kAda.id(), 10, Mute{})));
}

TEST(Log, OneAuthorCannotPushOutAnothersEntriesAndAllTogetherAreBounded) {
  Log log = founded_log();
  const Entry early = entry_by(kCy.id(), 0, Register{});
  offer(log, early);
  for (Stamp at = 1; at < 3000; ++at) offer(log, entry_by(kBo.id(), at, Register{}));
  EXPECT_EQ(log.by_id(Section::badges).size(), 1025u);
  EXPECT_TRUE(log.by_id(Section::badges).contains(early.id));
  for (Stamp at = 1; at < 10'000; ++at) offer(log, entry_by(stranger(at), at, Register{}));
  EXPECT_EQ(log.by_id(Section::badges).size(), 8192u);
  EXPECT_FALSE(offer(log, early));
}

TEST(Log, AFloodByMadeUpKeysPushesOutNothingOfThoseWhomAChairHasSeen) {
  Log log = founded_log();
  const Entry message = entry_by(kBo.id(), 1, Register{});
  const Entry seen = entry_by(kAda.id(), 2, Acquaintance{{fingerprint_of(kBo.id())}});
  offer(log, entry_by(kCy.id(), 2, Acquaintance{{fingerprint_of(kCy.id())}}));
  EXPECT_FALSE(log.is_regular(kCy.id()));
  offer(log, message);
  offer(log, seen);
  for (uint64_t key = 0; key < 9000; ++key) {
    offer(log, entry_by(stranger(key), kDay + key, Register{}));
    offer(log, entry_by(stranger(key), kDay + key, Acquaintance{{fingerprint_of(stranger(key))}}));
  }
  log.tidy();
  EXPECT_TRUE(log.by_id(Section::badges).contains(message.id));
  EXPECT_EQ(log.by_id(Section::badges).size(), 8194u);

  Log latecomer{kSecret};
  for (int round = 0; round < 20; ++round) compare(latecomer, log);
  EXPECT_EQ(hashes_of(latecomer), hashes_of(log));

  Bytes file;
  for (const Entry* entry : take_entries_to_save(log, true)) append_record(file, log.key(), *entry);
  Log reloaded{kSecret};
  load_records(file, reloaded);
  EXPECT_EQ(hashes_of(reloaded), hashes_of(log));

  offer(log, entry_by(kAda.id(), 3, Removal{kBo.id()}));
  log.tidy();
  EXPECT_TRUE(log.by_id(Section::badges).contains(message.id));
}

TEST(Log, WhatARemovedMemberWroteTakesNoRoomFromAnybodyElse) {
  Log log = founded_log();
  for (uint64_t key = 0; key < 8; ++key) {
    offer(log, entry_by(kAda.id(), 1, Certificate{stranger(key), "", kToday + kDay}));
    offer(log, entry_by(kAda.id(), 1, Removal{stranger(100 + key)}));
  }
  for (Stamp at = 0; at < 8192; ++at) {
    offer(log, entry_by(stranger(at % 8), at, Register{}));
    offer(log, entry_by(stranger(100 + at % 8), kDay + at, Register{}));
    offer(log, entry_by(stranger(1000 + at), 2 * kDay + at, Register{}));
  }
  log.tidy();
  for (uint64_t key = 0; key < 8; ++key) {
    EXPECT_EQ(std::ranges::count(log.all<Register>(), stranger(key), &Entry::author), 1024);
    EXPECT_EQ(std::ranges::count(log.all<Register>(), stranger(100 + key), &Entry::author), 0);
  }
}

TEST(Log, NorDoesWhatWasSparedForItBeforeItsRemoval) {
  Log log = founded_log();
  for (uint64_t key = 0; key < 16; ++key)
    offer(log, entry_by(kAda.id(), 1, Certificate{stranger(key), "", kToday + kDay}));
  for (Stamp at = 0; at < 8192; ++at) {
    offer(log, entry_by(stranger(8 + at % 8), kDay + at, Register{}));
    offer(log, entry_by(stranger(1000 + at), 2 * kDay + at, Register{}));
  }
  for (uint64_t key = 8; key < 16; ++key) offer(log, entry_by(kAda.id(), 2, Removal{stranger(key)}));
  log.tidy();
  for (Stamp at = 0; at < 8192; ++at) offer(log, entry_by(stranger(at % 8), at, Register{}));
  for (uint64_t key = 0; key < 16; ++key)
    EXPECT_EQ(std::ranges::count(log.all<Register>(), stranger(key), &Entry::author), key < 8 ? 1024 : 0)
        << key;
}

TEST(Log, ThoseWhoAreThereShareTheRoomEvenlyAndEveryOrderOfArrivalEndsTheSame) {
  std::vector<Entry> entries;
  for (Stamp at = 0; at < 100; ++at) entries.push_back(entry_by(kBo.id(), at, Register{}));
  for (Stamp at = 0; at < 17'000; ++at)
    entries.push_back(entry_by(stranger(at % 64), kDay + at / 3, Register{}));
  Random random{1};
  std::set<uint64_t> hashes;
  for (int order = 0; order < 2; ++order) {
    Log log{kSecret, [](const Entry&) { return true; }};
    for (const Entry& entry : entries) offer(log, entry);
    EXPECT_EQ(log.by_id(Section::badges).size(), 16'384u);
    EXPECT_EQ(std::ranges::count(log.all<Register>(), kBo.id(), &Entry::author), 100);
    hashes.insert(log.hash(Section::badges));
    EXPECT_TRUE(std::ranges::none_of(entries, [&](const Entry& entry) { return offer(log, entry); }));
    std::ranges::shuffle(entries, random);
  }
  EXPECT_EQ(hashes.size(), 1u);
}

TEST(SavedLog, DamageAnywhereCostsOneRecordAtMost) {
  const Key key = Log{kSecret}.key();
  Bytes file;
  for (Stamp at = 0; at < 3; ++at) append_record(file, key, entry_by(kBo.id(), at, Register{}));
  const auto messages_in = [](const Bytes& bytes) {
    Log log{kSecret};
    load_records(bytes, log);
    return log.by_id(Section::badges).size();
  };
  for (size_t place = 0; place < file.size(); ++place) {
    Bytes damaged = file;
    damaged[place] ^= 0x41;
    EXPECT_EQ(messages_in(damaged), 2u) << place;
    Bytes torn(file.begin(), file.begin() + static_cast<ptrdiff_t>(place));
    const size_t whole = messages_in(torn);
    append_record(torn, key, entry_by(kCy.id(), 9, Register{}));
    EXPECT_EQ(messages_in(torn), whole + 1) << place;
  }
}

TEST(Log, KeepsAndPassesOnAKindThatItDoesNotKnow) {
  Log log = founded_log();
  const auto of_later_version = [&](const Identity& author, Stamp after, Section section, uint64_t slot) {
    Entry entry{author.id(), kToday + after, Unknown{200, section, slot}};
    entry.unread = {1, 2, 3};
    Bytes bytes, again;
    Writer out{bytes}, out_again{again};
    entry.write(out);
    Reader in{bytes};
    entry = Entry::read(in);
    entry.write(out_again);
    EXPECT_TRUE(in.ok() && in.empty() && again == bytes);
    return entry;
  };
  EXPECT_TRUE(offer(log, of_later_version(kBo, 1, Section::signals, 7)));
  EXPECT_TRUE(offer(log, of_later_version(kBo, 2, Section::signals, 7)));
  EXPECT_TRUE(offer(log, of_later_version(kBo, 3, Section::signals, 0)));
  EXPECT_EQ(log.by_id(Section::signals).size(), 2u);
  EXPECT_FALSE(offer(log, of_later_version(kBo, 4, Section::orders, 0)));
  EXPECT_TRUE(offer(log, of_later_version(kAda, 5, Section::orders, 0)));
}

TEST(Log, AHandComesAfterThoseBeforeItWhateverTheClocksSayAndNoStampIsRefused) {
  Log log = founded_log();
  log.set_dates(kToday, kToday);
  for (const Stamp ahead : {Stamp{60'000}, 5 * kHour, 2 * kDay, kLatestDate}) {
    EXPECT_TRUE(offer(log, entry_by(kBo.id(), ahead, Signal{})));
    EXPECT_EQ(log.next_stamp(kToday), kToday + ahead + 1);
  }
  EXPECT_TRUE(offer(log, entry_by(kCy.id(), kLatestStamp - kToday, Signal{})));
  log.follow_clock(kLatestStamp);
  EXPECT_EQ(log.next_stamp(kToday), kToday + kLatestDate + 1);
}

// Seven calls that each admit 5,000 new keys used to leave no room for it.
TEST(Log, NoNumberOfAdmissionsKeepsARemovalOut) {
  Log log = founded_log();
  uint64_t admitted = 0;
  while (offer(log, order_by(log, kAda.id(), 1, Certificate{stranger(admitted), "", kToday + kDay})))
    ++admitted;
  EXPECT_EQ(admitted, Ledger::kMostCertificates);
  EXPECT_TRUE(offer(log, order_by(log, kAda.id(), 2, Removal{kBo.id()})));
  EXPECT_TRUE(log.is_removed(kBo.id()));
}

}  // namespace
}  // namespace tidemesh::meeting
