// The archive, the order of the chat, quotas and the rows of the attendance, with no network.

#include "meeting/history/attendance.h"
#include "meeting/history/quotas.h"
#include "meeting/history/transcript.h"
#include "meeting/history/walk.h"
#include "meeting/messages.h"
#include "meeting/rig.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Key kKey{7};

Entry message(uint64_t number) {
  return entry_by(stranger(number % 50), number * 1000,
                  Post{RunTag{1}, number / 50, 0, "", std::to_string(number)});
}

struct Filed {
  void save() {
    Writer{file}.bytes(archive.take_unsaved(false));
    archive.confirm_saved(file.size());
  }
  Bytes read(Extent part) const {
    const ByteView rest = ByteView{file}.subspan(std::min<size_t>(part.offset, file.size()));
    return {rest.begin(), rest.begin() + static_cast<ptrdiff_t>(std::min<size_t>(part.length, rest.size()))};
  }
  std::optional<Entry> fetch(EntryId id) {
    archive.prefetch(id);
    for (const auto& [wanted, extent] : archive.take_wanted()) archive.supply(wanted, read(extent));
    return archive.find(id);
  }
  void restart() {
    archive = Archive{kKey};
    archive.load([&](Extent part) { return read(part); }, [](const Entry&, size_t) {});
  }

  Archive archive{kKey};
  Bytes file;
};

TEST(Archive, KeepsAllOnTheDiskAndOnlyTheLatestInMemory) {
  Filed own;
  constexpr uint64_t kCount = 50'000;  // more than one part of the file
  for (uint64_t number = 0; number < kCount; ++number) {
    own.archive.add(message(number));
    if (number % 100 == 99) own.save();
  }
  EXPECT_FALSE(own.archive.find(message(0).id));
  EXPECT_TRUE(own.archive.find(message(kCount - 1).id));
  const uint64_t hash = own.archive.hash(Section::chat);
  own.restart();
  EXPECT_EQ(own.archive.hash(Section::chat), hash);
  for (uint64_t number = 0; number < kCount; number += 7)
    ASSERT_EQ(own.fetch(message(number).id)->as<Post>()->text, std::to_string(number));
}

TEST(Archive, ForgetsAnEntryThatTheDiskHasLostSoThatItIsFetchedAgain) {
  Filed own;
  for (uint64_t number = 0; number < 3; ++number) own.archive.add(message(number));
  own.save();
  own.restart();
  own.file[20] ^= 1;
  EXPECT_FALSE(own.fetch(message(0).id));
  EXPECT_FALSE(own.archive.contains(message(0).id));
  EXPECT_EQ(own.archive.hash(Section::chat), message(1).id + message(2).id);
  EXPECT_TRUE(own.fetch(message(1).id));
}

TEST(Archive, CallsNothingSavedWhoseWriteFailed) {
  Filed own;
  own.archive.add(message(0));
  std::ignore = own.archive.take_unsaved(false);
  own.archive.add(message(1));
  EXPECT_FALSE(own.archive.is_saved(message(0).id));
  own.file = Bytes(33, 1);
  Writer{own.file}.bytes(own.archive.take_unsaved(true));
  own.archive.confirm_saved(own.file.size());
  EXPECT_TRUE(own.archive.is_saved(message(0).id));
  own.restart();
  EXPECT_EQ(own.archive.size(Section::chat), 2u);
}

// Returns the bytes of the questions and answers. `meanwhile` runs after each answer.
size_t walk(
    Archive& own, const Archive& theirs, const std::function<void()>& meanwhile = [] {}) {
  const Instant now{1s};
  size_t bytes = 0;
  for (Walk walk{own, Section::chat, 1, 0, now}; !walk.is_done();) {
    if (const std::optional<AskPart> ask = walk.poll_question(now)) {
      const PartHolds holds = answer(theirs, *ask);
      bytes += encode(*ask).size() + encode(holds).size();
      walk.handle(now, holds);
      meanwhile();
    }
    for (const EntryId id : walk.poll_wanted(now, [](EntryId) { return true; }).value_or(Want{}).ids) {
      own.add(*theirs.find(id));
      walk.note_come(now, id, true, true);
    }
  }
  return bytes;
}

TEST(Walk, FindsOneMissingMessageAmongAHundredThousandInUnderTwoKilobytes) {
  Archive own{kKey}, theirs{kKey};
  for (uint64_t number = 0; number < 100'000; ++number) {
    theirs.add(message(number));
    if (number != 31'415) own.add(message(number));
  }
  EXPECT_LT(walk(own, theirs), 2000u);
  EXPECT_EQ(own.hash(Section::chat), theirs.hash(Section::chat));
  EXPECT_LT(walk(own, theirs), 100u);
}

TEST(Walk, EndsThoughTheOtherGoesOnBackdating) {
  Archive own{kKey}, theirs{kKey};
  for (uint64_t number = 0; number < 10'000; number += 2) theirs.add(message(number));
  uint64_t next = 1;
  walk(own, theirs, [&] {
    for (int count = 0; count < 20; ++count, next += 2) theirs.add(message(next));
  });
  EXPECT_EQ(own.size(Section::chat), 5000u);
}

std::vector<EntryId> in_order(const Transcript& transcript) {
  std::vector<EntryId> ids;
  for (const Transcript::Place& place : transcript.order()) ids.push_back(place.id);
  return ids;
}

TEST(Transcript, AReplyComesAfterWhatItAnswersWhateverTheClocksSayAndWhicheverCameFirst) {
  std::vector<Entry> messages{entry_by(kAda.id(), 0, Post{})};
  for (const Stamp date : {kLatestStamp - kToday, Stamp{5}, Stamp{1}, kDay})
    messages.push_back(entry_by(stranger(date), date, Post{.after = messages.back().id}));
  std::vector<size_t> arrival{0, 1, 2, 3, 4};
  do {
    Transcript transcript;
    for (const size_t each : arrival) transcript.add(messages[each]);
    ASSERT_THAT(in_order(transcript),
                ElementsAre(messages[0].id, messages[1].id, messages[2].id, messages[3].id, messages[4].id));
  } while (std::ranges::next_permutation(arrival).found);
}

TEST(Transcript, ShowsAGapUntilItIsFilled) {
  Transcript transcript;
  for (const uint64_t number : {0, 2}) transcript.add(entry_by(kAda.id(), 0, Post{RunTag{1}, number}));
  transcript.add(entry_by(kAda.id(), 0, Post{RunTag{2}, 0}));
  EXPECT_THAT(transcript.authors_with_gaps(), ElementsAre(kAda.id()));
  transcript.add(entry_by(kAda.id(), 0, Post{RunTag{1}, 1}));
  EXPECT_THAT(transcript.authors_with_gaps(), IsEmpty());
}

TEST(Quotas, KeysThatOneMemberLetInShareOneAndTakeNothingFromIt) {
  using enum Quotas::Account::Of;
  Quotas quotas{[](const PeerId& id) {
    return id == kAda.id() ? Quotas::Account{itself, id} : Quotas::Account{those_let_in_by, kAda.id()};
  }};
  for (uint64_t key = 0; key < 16; ++key) {
    EXPECT_TRUE(quotas.has_room(stranger(key), Section::chat));
    quotas.add(entry_by(stranger(key), 0, Post{}), Quotas::kBytes / 16);
  }
  EXPECT_FALSE(quotas.has_room(stranger(99), Section::chat));
  EXPECT_TRUE(quotas.takes(stranger(99), Section::chat)) << "it may have been called sent beyond a cut";
  EXPECT_TRUE(quotas.has_room(stranger(99), Section::visits));
  EXPECT_TRUE(quotas.has_room(kAda.id(), Section::chat));
}

std::vector<Attendee> rows_in(const std::vector<Entry>& entries) {
  Attendance attendance;
  for (const Entry& entry : entries) attendance.add(entry);
  return attendance.rows([](const PeerId&, RunTag) { return false; },
                         [](const PeerId&, Date) { return false; });
}

MATCHER_P3(Ran, arrived, left, end, "") {
  return arg.arrived == arrived && arg.left == left && arg.end == end;
}

TEST(AttendanceRows, AreTheSameInWhateverOrderTheirEntriesCome) {
  using enum Attendee::End;
  const RunTag run{1};
  const Pass pass{kCy.id(), RunTag{2}, run, 1, "Cy"};
  const std::vector<Entry> entries{entry_by(kAda.id(), 0, Attended{run, 0, 1, "Ada", 100, 100}),
                                   entry_by(kAda.id(), 0, Attended{run, 0, 2, "Ada", 100, 200, End::goodbye}),
                                   entry_by(kAda.id(), 0, Attended{run, 1, 1, "Ada", 300, 300}),
                                   entry_by(kAda.id(), 0, GuestVisits{run, 1, 1, {{0, pass, 400}}}),
                                   entry_by(kBo.id(), 0, LastHeard{{{kAda.id(), run, 500}}}),
                                   entry_by(kAda.id(), 0, LastHeard{{{kAda.id(), run, 900}}})};
  std::vector<size_t> arrival{0, 1, 2, 3, 4, 5};
  do {
    std::vector<Entry> shuffled;
    for (const size_t each : arrival) shuffled.push_back(entries[each]);
    ASSERT_THAT(rows_in(shuffled),
                ElementsAre(Ran(100u, 200u, left), Ran(300u, 900u, last_heard), Ran(400u, 900u, last_heard)));
  } while (std::ranges::next_permutation(arrival).found);
}

TEST(AttendanceRows, OfOldFoldersEndWhenTheirOwnerSaidOrElseWhenAWitnessDid) {
  using enum Attendee::End;
  std::vector<Entry> entries;
  for (uint32_t who = 1; who <= 3; ++who) {
    entries.push_back(entry_by(stranger(who), 1, Visit{RunTag{who}, "", who}));
    if (who < 3) entries.push_back(entry_by(kBo.id(), 2, Departure{stranger(who), RunTag{who}, 90}));
  }
  entries.push_back(entry_by(stranger(1), 3, Visit{RunTag{1}, "", 1, 50}));
  EXPECT_THAT(rows_in(entries),
              ElementsAre(Ran(1u, 50u, left), Ran(2u, 90u, last_heard), Ran(3u, 0u, unknown)));
}

// 1,000 nodes, each with four guests who come one by one, on each of 30 days.
TEST(AttendanceRows, HoldFiveThousandPeopleOverThirtyCalls) {
  Filed own;
  for (uint32_t call = 0; call < 30; ++call) {
    for (uint32_t node = 0; node < 1000; ++node) {
      const PeerId host = stranger(node);
      const RunTag run{1 + call * 1000 + node};
      const Date came = kToday + call * kDay + node;
      GuestVisits farewell{run, 5, 0};
      for (uint32_t seat = 0; seat < 4; ++seat) {
        const Pass pass{stranger(1000 + node * 4 + seat), RunTag{1 + seat}, run, came, "A guest with a name"};
        own.archive.add(
            entry_by(host, call * kDay, GuestVisits{run, seat + 1, seat + 1, {{seat, pass, came}}}));
        farewell.went.push_back({seat, came + kHour, End::goodbye});
      }
      own.archive.add(entry_by(host, call * kDay, farewell));
      own.archive.add(entry_by(host, call * kDay, Attended{run, 0, 1, "A member with a name", came, came}));
      own.archive.add(entry_by(
          host, call * kDay, Attended{run, 0, 2, "A member with a name", came, came + kHour, End::goodbye}));
      own.save();
    }
  }
  Attendance attendance;
  Archive{kKey}.load([&](Extent part) { return own.read(part); },
                     [&](const Entry& entry, size_t) { attendance.add(entry); });
  const std::vector<Attendee> rows =
      attendance.rows([](const PeerId&, RunTag) { return false; }, [](const PeerId&, Date) { return false; });
  EXPECT_EQ(rows.size(), 150'000u);
  EXPECT_TRUE(std::ranges::all_of(rows, [](const Attendee& row) { return row.left == row.arrived + kHour; }));
  EXPECT_LT(own.file.size(), 150'000u * 350);
}

}  // namespace
}  // namespace tidemesh::meeting
