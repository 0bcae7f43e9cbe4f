#include "files/files.h"

#include <gmock/gmock.h>

#include "meeting/history_rig.h"
#include "node/gathering.h"

namespace tidemesh::test {
namespace {

using meeting::ChatState;
using testing::HasSubstr;

files::WholeFile drawn_file(size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [random = Random{size}]() mutable { return static_cast<uint8_t>(random()); });
  return files::content_of(bytes);
}

// Counts the messages about files that reach a node, and may spoil the blocks that it sends.
struct FileTap : PayloadTap {
  void opened(Instant, Peer, ByteView payload) override { heard += payload.front() == kFileRecord; }
  ByteView sealing(Instant, Peer, ByteView payload) override {
    const std::optional<files::Message> message = files::decode(payload);
    if (!forges || !message || !holds_alternative<files::Block>(*message)) return payload;
    forged.assign(payload.begin(), payload.end());
    forged.back() ^= 1;
    return forged;
  }

  bool forges = false;
  size_t heard = 0;
  Bytes forged;
};

struct FileCall : Gathering {
  using Gathering::Gathering;

  meeting::EntryId send(size_t from, const files::WholeFile& sent) {
    Node& node = (*this)[from];
    node.files().add(now, node.id(), sent);
    run_for(5ms);
    return node.meeting().act(now, {.text = "report.pdf", .file = sent->id()}).value();
  }
  Result<> open(size_t at, const files::WholeFile& wanted) {
    for (const Instant end = now + 60s; now < end; run_for(100ms)) {
      const Result<files::Files::Progress> progress = (*this)[at].files().fetch(now, wanted->id());
      if (!progress) return tl::unexpected{progress.error()};
      if (!progress->whole) continue;
      for (size_t piece = 0; piece < files::pieces_in(wanted->id()); ++piece)
        EXPECT_TRUE(std::ranges::equal(progress->whole->piece(piece), wanted->piece(piece)));
      return {};
    }
    return fail("it never came");
  }
  bool reaches(size_t at, meeting::EntryId message, ChatState state) {
    for (const Instant end = now + 20s; now < end && state_at(at, message) != state;) run_for(1ms);
    return state_at(at, message) == state;
  }
  ChatState state_at(size_t at, meeting::EntryId message) { return (*this)[at].meeting().state_of(message); }
  size_t copies() const {
    return static_cast<size_t>(
        std::ranges::count_if(machines, [](const Machine& each) { return !each.files.contents.empty(); }));
  }
  size_t add_member() {
    machines.emplace_back();
    start(machines.size() - 1);
    run_for(4s);
    return machines.size() - 1;
  }

  const files::WholeFile file = drawn_file(300'001);
};

TEST(Files, OfEverySizeArriveWhole) {
  FileCall call{2};
  for (const size_t size : {1, 1023, 1024, 1025, 65'535, 65'536, 65'537, 33 * 65'536}) {
    const files::WholeFile file = drawn_file(size);
    call.send(0, file);
    call.run_for(500ms);
    EXPECT_TRUE(call.open(1, file)) << size;
  }
}

TEST(Files, OneThatIsSentOutlastsAPowerCutAndTheLossOfItsSenderAndTwoOthers) {
  FileCall call{4};
  ASSERT_TRUE(call.reaches(1, call.send(1, call.file), ChatState::sent));
  EXPECT_EQ(call.copies(), 4);
  for (Gathering::Machine& machine : call.machines) machine.node.reset();
  call.start(3);
  const size_t latecomer = call.add_member();
  call.run_for(10s);
  EXPECT_TRUE(call.open(latecomer, call.file));
}

TEST(Files, OfAnEarlierCallAreServedOnlyToThoseWhoWereInItOrAreAdmitted) {
  FileCall call{3};
  const meeting::EntryId message = call.send(1, call.file);
  ASSERT_TRUE(call.reaches(1, message, ChatState::delivered));
  const meeting::Entry post = call[1].meeting().history().archive().find(message).value();
  for (size_t each = 0; each < 3; ++each) call[each].leave(call.now);
  call.run_for(10s);
  call.now += 24h;
  for (size_t each = 0; each < 3; ++each) call.start(each);
  const size_t eve = call.add_member();
  EXPECT_THAT(call.open(eve, call.file).error().message, HasSubstr("no such file"));
  EXPECT_FALSE(call[1].files().fetch(call.now, call.file->id(), call[eve].id())) << "nor as a guest";
  EXPECT_TRUE(call[1].files().fetch(call.now, call.file->id(), call[2].id()));

  // Its hash does not open it.
  ASSERT_TRUE(give(call[eve].meeting(), post));
  EXPECT_FALSE(call.open(eve, call.file));

  const auto admitted = call[0].meeting().act(
      call.now, {.verb = meeting::Action::Verb::admit, .who = call[eve].id().to_string(), .text = "Eve"});
  ASSERT_TRUE(admitted) << admitted.error().message;
  call.run_for(3s);
  EXPECT_TRUE(call.open(eve, call.file));
}

TEST(Files, OneThatIsSentAgainGetsOntoThreeDisksAgain) {
  // While they still have it in memory, and afterwards.
  for (const Duration later : {Duration{100ms}, Duration{2min}}) {
    FileCall call{4};
    ASSERT_TRUE(call.reaches(0, call.send(0, call.file), ChatState::sent));
    call.run_for(later);
    for (const size_t keeper : {1, 2, 3}) call.machines[keeper].files.contents.clear();
    ASSERT_TRUE(call.reaches(0, call.send(0, call.file), ChatState::sent));
    EXPECT_EQ(call.copies(), 4);
  }
}

TEST(Files, ACopyThatItsKeeperHasDeletedDoesNotCount) {
  FileCall call{3};
  const meeting::EntryId message = call.send(0, call.file);
  ASSERT_TRUE(call.reaches(0, message, ChatState::delivered));
  for (const size_t keeper : {1, 2}) call.machines[keeper].files.contents.clear();
  call.run_for(2s);
  call.add_member();
  ASSERT_TRUE(call.reaches(0, message, ChatState::sent));
  EXPECT_EQ(call.copies(), 4);
}

TEST(Files, ThoseThatAreHandedInTogetherShareTheRoom) {
  FileCall call{1};
  call.machines[0].files.free_bytes = 1500;
  call.start(0);
  const auto first = call[0].files().reserve(call.now, call[0].id(), 1000);
  EXPECT_TRUE(first);
  EXPECT_FALSE(call[0].files().reserve(call.now, call[0].id(), 1000));
}

TEST(Files, ThoseThatAKeeperHasMovedAwayLeaveRoomForTheirAuthorsNext) {
  FileCall call{2};
  for (uint8_t number = 0; number < 82; ++number) {
    const FileId large{{number}, kMaxChatFileBytes};
    ASSERT_TRUE(call[0].meeting().act(call.now, {.text = "film.mp4", .file = large}));
    call.machines[1].files.contents.push_back(std::make_shared<files::Content>(large));
    call.machines[0].files.sent.insert({large});
    call.run_for(500ms);
  }
  for (const size_t each : {0, 1}) call.start(each);
  call[0].set_cap(call.now, Rate::from_kbps(2500));  // so that it fetches no spare copies of those
  call.run_for(1min);
  const meeting::EntryId message = call.send(0, call.file);
  ASSERT_FALSE(call.reaches(0, message, ChatState::delivered));
  call.machines[1].files.contents.clear();
  call.run_for(30s);
  EXPECT_TRUE(call.reaches(0, message, ChatState::delivered));
}

TEST(Files, AMarkThatNamesNoMessageStandsForTheFirstOnly) {
  FileCall call{4};
  const meeting::EntryId first = call.send(0, call.file);
  ASSERT_TRUE(call.reaches(0, first, ChatState::sent));
  call.run_for(3s);
  call.machines[0].files.sent = {{call.file->id()}};
  for (const size_t keeper : {1, 2, 3}) call.machines[keeper].files = {.free_bytes = 0};
  for (const size_t each : {0, 1, 2, 3}) call.start(each);
  call.run_for(5s);
  EXPECT_TRUE(call.reaches(0, first, ChatState::sent));
  EXPECT_FALSE(call.reaches(0, call.send(0, call.file), ChatState::sent));
}

TEST(Files, LeavingWithTheOnlyCopyFailsWhileAnybodyStays) {
  for (const bool is_taken : {false, true}) {
    FileCall call{3};
    call.machines[1].file_disk_works = is_taken;
    call.machines[2].file_disk_works = false;
    call.send(0, call.file);
    call[0].leave(call.now);
    call.run_for(40s);
    ASSERT_TRUE(call[0].has_left());
    const Result<> left = call[0].check_handed_over();
    ASSERT_EQ(left.has_value(), is_taken);
    EXPECT_TRUE(left || left.error().message.find("1 of the files") != std::string::npos);
  }
}

TEST(Files, SoItDoesForTheMemberOnWhoseCopyItsSenderHasLeft) {
  for (const bool is_taken : {false, true}) {
    FileCall call{3};
    call.machines[2].file_disk_works = is_taken;
    call.send(0, call.file);
    call.run_for(10s);
    for (const size_t each : {0, 1}) {
      call[each].leave(call.now);
      call.run_for(40s);
      ASSERT_TRUE(call[each].has_left());
      EXPECT_EQ(call[each].check_handed_over().has_value(), is_taken || each == 0);
    }
  }
}

TEST(Files, ThatWereLeftWithAMemberAreMindedAfterItsRestartAndAfterTheSendersCrash) {
  for (const bool crashes : {false, true}) {
    FileCall call{3};
    call.machines[2].file_disk_works = false;
    call.send(0, call.file);
    call.run_for(10s);
    crashes ? call.machines[0].node.reset() : call[0].leave(call.now);
    call.run_for(crashes ? 100s : 40s);
    call.start(1);
    call.run_for(10s);
    call[1].leave(call.now);
    call.run_for(40s);
    const Result<> left = call[1].check_handed_over();
    EXPECT_TRUE(!left && left.error().message.find("1 of the files") != std::string::npos) << crashes;
  }
}

TEST(Files, ButNotOnceTheyAreSent) {
  FileCall call{4};
  ASSERT_TRUE(call.reaches(0, call.send(0, call.file), ChatState::sent));
  call.machines[call.add_member()].file_disk_works = false;
  for (const size_t each : {0, 1, 2, 3}) {
    call.run_for(10s);
    call[each].leave(call.now);
    call.run_for(3s);
    EXPECT_TRUE(call[each].has_left() && call[each].check_handed_over()) << each;
  }
}

TEST(Files, SoItDoesForOneWhoHasBeenRemoved) {
  for (const bool is_taken : {false, true}) {
    FileCall call{2};
    call.machines[0].file_disk_works = is_taken;
    ASSERT_EQ(call.reaches(1, call.send(1, call.file), ChatState::delivered), is_taken);
    ASSERT_TRUE(call[0].meeting().act(
        call.now, {.verb = meeting::Action::Verb::remove, .who = call[1].id().to_string()}));
    call.run_for(2s);
    call[1].leave(call.now);
    call.run_for(40s);
    EXPECT_EQ(call[1].check_handed_over().has_value(), is_taken);
  }
}

TEST(Files, TheLastToLeaveASmallMeetingDoesNotFailForThem) {
  FileCall call{2};
  ASSERT_TRUE(call.reaches(0, call.send(0, call.file), ChatState::delivered));
  for (const size_t each : {1, 0}) {
    call[each].leave(call.now);
    call.run_for(3s);
    EXPECT_TRUE(call[each].has_left() && call[each].check_handed_over());
  }
}

TEST(Files, AreNotSentWhileTheThirdDiskHangsOrIsFull) {
  for (const bool is_full : {false, true}) {
    FileCall call{4};
    Gathering::Machine& third = call.machines[3];
    third.files.free_bytes = is_full ? 1000 : 1 << 30;
    third.file_disk_works = is_full;
    call.start(3);
    const meeting::EntryId message = call.send(0, call.file);
    EXPECT_FALSE(call.reaches(0, message, ChatState::sent));
    EXPECT_EQ(call.state_at(0, message), ChatState::sending);
    EXPECT_TRUE(call.open(3, call.file));
    third.files.free_bytes = 1 << 30;
    third.file_disk_works = true;
    EXPECT_TRUE(call.reaches(0, message, ChatState::sent));
    EXPECT_EQ(call.copies(), 4);
  }
}

TEST(Files, AmongFewAreDeliveredAndThenSentOnceMoreHaveCome) {
  FileCall call{1};
  const meeting::EntryId message = call.send(0, call.file);
  call.run_for(3s);
  EXPECT_EQ(call.state_at(0, message), ChatState::sending);
  call.start(0);
  call.add_member();
  EXPECT_TRUE(call.reaches(0, message, ChatState::delivered));
  call.add_member();
  EXPECT_TRUE(call.reaches(0, message, ChatState::delivered));
  call.add_member();
  ASSERT_TRUE(call.reaches(0, message, ChatState::sent));
  call.run_for(100ms);
  for (Gathering::Machine& machine : call.machines) machine.node.reset();
  call.start(0);
  EXPECT_TRUE(call.reaches(0, message, ChatState::sent));
}

TEST(Files, PassThroughAMemberWithNoRoomToThoseWhoCannotLinkToTheSender) {
  FileCall call{5};
  call.machines[0].files.free_bytes = 0;
  for (size_t each = 0; each < 5; ++each) {
    call.machines[each].walled = each > 0;
    call.start(each);
  }
  call.run_for(8s);
  EXPECT_TRUE(call.reaches(1, call.send(1, call.file), ChatState::sent));
  EXPECT_EQ(call.copies(), 4);
  EXPECT_TRUE(call.machines[0].files.contents.empty());
}

TEST(Files, ASenderWhoLeavesAtOnceHandsTheFileOverFirst) {
  FileCall call{5};
  const files::WholeFile large = drawn_file(2 << 20);
  call.send(1, large);
  call[1].leave(call.now);
  call.run_for(25s);
  EXPECT_TRUE(call[1].has_left());
  EXPECT_GE(call.copies(), 4);
  EXPECT_TRUE(call.open(4, large));
}

TEST(Files, ForgedPiecesAreRefusedAndFetchedFromSomebodyElse) {
  FileTap forger;
  FileCall call{2};
  ASSERT_TRUE(call.reaches(0, call.send(0, call.file), ChatState::delivered));
  forger.forges = true;
  call[1].insides().mesh.set_tap(&forger);
  call.machines[0].node.reset();
  const size_t latecomer = call.add_member();
  call.run_for(10s);
  EXPECT_THAT(call.open(latecomer, call.file).error().message, HasSubstr("nobody who is here has that file"));
  EXPECT_FALSE(forger.forged.empty());
  call.start(0);
  EXPECT_TRUE(call.open(latecomer, call.file));
}

TEST(Files, ADownloadGoesOnWhenItsSourcesDie) {
  FileCall call{4};
  const files::WholeFile large = drawn_file(2 << 20);
  ASSERT_TRUE(call.reaches(0, call.send(0, large), ChatState::sent));
  call.machines.emplace_back().files.free_bytes = 0;
  call.start(4);
  call.run_for(4s);
  while (call[4].files().fetch(call.now, large->id()).value().bytes == 0) call.run_for(50ms);
  for (const size_t each : {0, 2, 3}) call.machines[each].node.reset();
  EXPECT_TRUE(call.open(4, large));
}

TEST(Files, SomebodyWhoIsRemovedIsSentNothingHoweverTheyAsk) {
  FileTap tap;
  FileCall call{3};
  ASSERT_TRUE(call.reaches(0, call.send(0, call.file), ChatState::delivered));
  Mesh& mesh = call[2].insides().mesh;
  const auto answers = [&] {
    call.run_for(2s);
    mesh.set_tap(&tap);
    tap.heard = 0;
    const Bytes request = files::encode(files::Request{.file = call.file->id(), .parts = {{1, 1}}});
    for (int turn = 0; turn < 1000; ++turn, call.run_for(1ms)) {
      mesh.set_serving(true);
      if (turn % 100 == 0) call[2].insides().uplink.send_control(call.now, *mesh.find(call[0].id()), request);
    }
    return tap.heard;
  };
  EXPECT_GT(answers(), 0);
  ASSERT_TRUE(call[0].meeting().act(
      call.now, {.verb = meeting::Action::Verb::remove, .who = call[2].id().to_string()}));
  EXPECT_EQ(answers(), 0);
}

TEST(Files, ThoseOfAHiddenAuthorCannotBeOpened) {
  FileCall call{3};
  ASSERT_TRUE(call.reaches(2, call.send(2, call.file), ChatState::delivered));
  const meeting::Action removal{
      .verb = meeting::Action::Verb::remove, .who = call[2].id().to_string(), .hide = true};
  ASSERT_TRUE(call[0].meeting().act(call.now, removal));
  call.run_for(2s);
  EXPECT_THAT(call.open(1, call.file).error().message, HasSubstr("no such file"));
}

TEST(Files, AreRefusedBeyondEachLimit) {
  FileCall call{1};
  const auto refusal = [&](size_t bytes) {
    return call[0].files().reserve(call.now, call[0].id(), bytes).error().message;
  };
  EXPECT_THAT(refusal(0), HasSubstr("empty"));
  EXPECT_THAT(refusal(kMaxChatFileBytes + 1), HasSubstr("25 MB"));
  std::array<files::Files::Reservation, 4> held;
  for (auto& each : held) each = call[0].files().reserve(call.now, call[0].id(), kMaxChatFileBytes).value();
  EXPECT_THAT(refusal(1), HasSubstr("at once"));
  call.machines[0].files.free_bytes = 1000;
  call.start(0);
  EXPECT_THAT(refusal(1001), HasSubstr("too full"));

  files::DiskAnswer listing{.free_bytes = UINT64_MAX};
  for (uint8_t each = 0; each < 163; ++each) listing.saved.insert({{each}, kMaxChatFileBytes});
  const files::Store store{listing};
  EXPECT_TRUE(store.check_room(21 << 20));
  EXPECT_THAT(store.check_room((21 << 20) + 1).error().message, HasSubstr("4 GB"));
}

}  // namespace
}  // namespace tidemesh::test
