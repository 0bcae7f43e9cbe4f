#include <gtest/gtest.h>
#include <sodium.h>

#include "guest/pod_rig.h"
#include "receive/pod/siphash.h"

namespace tidemesh::pod {
namespace {

class APod : public testing::Test, public PodRig {
 protected:
  APod() {
    for (int count = 0; count < 10; ++count) add();
  }

  // How many times the host sends each frame's bytes in that time.
  double copies_by_host(Duration time) {
    const size_t bytes = host_bytes, frames = frames_sent;
    run_for(time);
    return static_cast<double>(host_bytes - bytes) /
           static_cast<double>((frames_sent - frames) * frame_of(0).size());
  }

  void expect_every_frame(size_t from_guest = 0) {
    run_for(kDeadline, /*sends_frames=*/false);
    for (size_t id = from_guest; id < guests.size(); ++id) EXPECT_EQ(guests[id].frames, frames_sent) << id;
    EXPECT_EQ(wrong_frames, 0u);
  }
};

TEST_F(APod, TakesLittleMoreThanOneCopyFromItsHost) {
  run_for(1s);
  EXPECT_LT(copies_by_host(2s), 1.3);
  expect_every_frame();
}

TEST_F(APod, IsNotLinkedWhileItsHostHasUploadToSpare) {
  is_short = false;
  run_for(1s);
  for (const Guest& guest : guests) EXPECT_EQ(guest.links_opened, 0u);
  expect_every_frame();
}

TEST_F(APod, LeavesOutAGuestWhoHasNotConsented) {
  add(std::nullopt);
  run_for(1s);
  for (size_t id = 0; id < 10; ++id) EXPECT_EQ(guests[id].links_opened, 9u);
  expect_every_frame();
}

TEST_F(APod, FeedsAGuestWhoOffersNoUploadAndTakesNone) {
  const Guest& phone = add(Rate{});
  run_for(1s);
  EXPECT_LT(copies_by_host(1s), 1.3);
  EXPECT_EQ(phone.copies_sent, 0u);
  expect_every_frame();
}

TEST_F(APod, LetsGoOfAGuestWhoTakesItsConsentBack) {
  run_for(1s);
  guests[0].member->withdraw();
  const size_t copies = guests[0].copies_sent;
  run_for(3s);
  EXPECT_EQ(guests[0].copies_sent, copies);
  EXPECT_EQ(guests[0].links.size(), 0u);
  EXPECT_EQ(guests[1].links.size(), 8u);
  expect_every_frame();
}

TEST_F(APod, TakesAGuestBackEachTimeLater) {
  for (const Duration wait : {5s, 10s}) {
    run_for(2s);
    EXPECT_EQ(guests[0].links.size(), 9u);
    guests[0].member->withdraw();
    guests[0].member->offer(Rate::from_kbps(4000));
    run_for(wait - 100ms);
    EXPECT_EQ(guests[0].links.size(), 0u);
  }
  expect_every_frame();
}

TEST_F(APod, LosesNoFrameToAClosedTab) {
  run_for(1s);
  guests[0].is_open = false;
  run_for(1s);
  EXPECT_LT(copies_by_host(1s), 3);
  expect_every_frame(1);
}

TEST_F(APod, LosesNoFrameToAClosedTabWhenThereIsNoTimeForRepair) {
  age = 100ms;
  run_for(1s);
  EXPECT_LT(copies_by_host(1s), 2.5);
  guests[0].is_open = false;
  run_for(1s);
  expect_every_frame(1);
}

TEST_F(APod, DialsHungLinksAnew) {
  for (Guest& guest : guests) guest.member->offer(Rate::from_kbps(&guest == &guests[0] ? 20'000 : 0));
  run_for(1s);
  guests[0].on_copy = [&](Bytes&) { return guests[0].links_opened > 9; };
  EXPECT_GT(copies_by_host(1s), 9);
  run_for(4s);
  EXPECT_LT(copies_by_host(1s), 3);
  expect_every_frame();
}

TEST_F(APod, ClosesTheLinksOfARelayThatAltersAnyByte) {
  size_t place = 0;
  guests[0].on_copy = [&](Bytes& copy) {
    // From the end, where the lifetime is.
    ++copy[copy.size() - 1 - place++ * 3 % copy.size()];
    return true;
  };
  run_for(2s);
  EXPECT_GT(guests[0].copies_sent, 0u);
  EXPECT_LT(guests[0].copies_sent, 50u);
  expect_every_frame();
}

TEST_F(APod, SendsNothingMoreThroughOrToARemovedGuest) {
  run_for(1s);
  guests[0].is_seated = false;
  run_for(100ms);
  const size_t frames = guests[0].frames, copies = guests[0].copies_sent;
  run_for(1s);
  EXPECT_EQ(guests[0].frames, frames);
  EXPECT_EQ(guests[0].copies_sent, copies);
  EXPECT_EQ(guests[1].links.size(), 8u);
  expect_every_frame(1);
}

TEST_F(APod, PassesASignalOnlyOverALinkOfItsSender) {
  run_for(1s);
  const auto others =
      std::ranges::find_if(guests[1].links, [&](LinkId id) { return !guests[0].links.contains(id); });
  host.handle_word(now, 0, encode(Signal{*others, {1}}));
  EXPECT_TRUE(host.take_output().empty());
}

TEST(ARelay, KeepsToItsOfferWhateverItIsOrdered) {
  const Rate offer = Rate::from_kbps(1000);
  Member member{offer};
  member.handle_word(encode(Terms{{}, {5}}));
  member.note_open(5, 20ms);
  size_t bytes = 0;
  for (Instant now{0s}; now < Instant{1s}; now += 1ms) {
    member.pass_on(now, {{{5, 0, 0}}, false, Bytes(1000)});
    while (const std::optional<Member::Command> command = member.poll(now))
      bytes += command->kind == Member::Command::Kind::copy ? 1000 + kCopyOverheadBytes : 0;
  }
  EXPECT_LE(bytes, offer.bytes_in(1s));
  EXPECT_GE(bytes, offer.bytes_in(900ms));
}

TEST(Siphash, IsLibsodiums) {
  const TagKey key{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
  Bytes message{9, 0, 0, 0, 0, 0, 0, 0};
  for (; message.size() < 300; message.push_back(static_cast<uint8_t>(message.size() * 7))) {
    std::array<uint8_t, crypto_shorthash_BYTES> hash{};
    crypto_shorthash(hash.data(), message.data(), message.size(), key.data());
    EXPECT_EQ(siphash(key, 9, ByteView{message}.subspan(8)), Reader{hash}.u64());
  }
}

}  // namespace
}  // namespace tidemesh::pod
