// The page reads and judges these same bytes, in web/test/guest_slander.test.ts.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/algorithms.h"
#include "guest/messages.h"
#include "guest/testimony.h"
#include "meeting/chair.h"

namespace tidemesh::guest {
namespace {

using namespace meeting;

TEST(Grounds, AreTheBytesThatThePageIsTestedWith) {
  const Identity organiser{Seed{1}}, chair{Seed{2}}, witness{Seed{3}};
  const auto id = [](uint8_t member) { return Identity{Seed{member}}.id(); };
  Log log{secret_of(Seed{1})};
  std::vector<Entry> entries;
  const auto sign = [&](const Identity& author, Body body) -> Entry& {
    return entries.emplace_back(Entry::sign(author, log.key(), 1001 + 2 * entries.size(), std::move(body)));
  };
  const auto page_with = [&](uint8_t member, std::vector<Fingerprint> listed) {
    return RollPage{2, RollPage::page_of(fingerprint_of(id(member)), 2), std::move(listed)};
  };
  sign(organiser, founding_of(Seed{1}));
  sign(organiser, Appointment{chair.id()});
  const Fingerprint named = sign(chair, Removal{id(10), "Named"}).fingerprint();
  sign(chair, Removal{id(11), "Witnessed"}).countersign(witness, log.key());
  sign(chair, Removal{id(12), "Void"});
  sign(organiser, OldDismissal{chair.id(), {1, 0, {named, fingerprint_of(witness.id())}}});
  sign(organiser,
       OldLink{id(4), {1, 0, {fingerprint_of(id(10)), fingerprint_of(id(11)), fingerprint_of(id(12))}}});
  sign(Identity{Seed{13}}, make_ticket(Seed{4}, id(13)));
  sign(organiser, Certificate{id(14), "Vouched", 5000});
  sign(Identity{Seed{16}}, make_ticket(Seed{4}, id(16)));
  sign(organiser,
       meeting::Door{DoorMode::locked, page_with(16, {fingerprint_of(id(12)), fingerprint_of(id(13))})});

  Bytes all;
  for (const Entry& entry : entries) {
    if (log.weigh(entry) == Log::Verdict::wanted) log.add(entry);
    const Bytes ground = encode(Ground{entry});
    Writer{all}.varint(ground.size());
    Writer{all}.bytes(ground);
  }
  std::vector<int> shut_out;
  for (uint8_t member = 10; member <= 16; ++member) {
    if (standing_of(log, id(member), 2000) != Standing::admitted) shut_out.push_back(member);
  }
  EXPECT_EQ(shut_out, (std::vector{10, 11, 15, 16}));
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(mac_of(secret_of(Seed{1}), all), "")),
            "a17f868f9e4bd9767a6a4a3078a5973a")
      << fmt::format("{:02x} {:02x}", fmt::join(secret_of(Seed{1}), ""), fmt::join(all, ""));
}

TEST(Grounds, SoAreThoseOfAnOrderWithATerm) {
  const Entry order{.author = Identity{Seed{2}}.id(), .stamp = 2000, .body = Removal{}, .term = 1500};
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(order.fingerprint(), "")), "2c7ed02bc863b813bd72a9eccec51170")
      << fmt::format("{:02x}", fmt::join(encode(Ground{order}), ""));
}

// The organiser and its deputy Bo give orders that cross, and Bo is dismissed and appointed again.
TEST(Grounds, SoAreThoseOfOrdersThatNameEachOther) {
  const Identity organiser{Seed{1}}, bo{Seed{2}}, witness{Seed{3}};
  const auto id = [](uint8_t member) { return Identity{Seed{member}}.id(); };
  Log log{secret_of(Seed{1})};
  Bytes all;
  Stamp stamp = 1000;
  const auto add = [&](const Entry& entry) {
    if (log.weigh(entry) == Log::Verdict::wanted) log.add(entry);
    const Bytes ground = encode(Ground{entry});
    Writer{all}.varint(ground.size());
    Writer{all}.bytes(ground);
    return entry;
  };
  const auto give = [&](const Identity& author, Draft draft) {
    const Entry* term = log.orders().chairs().term_of(author.id());
    if (term && draft.basis) draft.basis->term = term->id;
    return add(Entry::sign(author, log.key(), ++stamp, draft.body, draft.basis));
  };
  const auto close = [&](Closing closing, const std::vector<uint8_t>& in) {
    closing.pages = 1;
    const Entry order = give(organiser, draft_of(log, closing));
    Roll page{{}, order.id};
    page.last.fill(0xff);
    for (const uint8_t member : in) page.rows.push_back({veil_of(log.key(), id(member)), 5});
    give(organiser, {page, Basis{}});
    return order.id;
  };
  give(organiser, {founding_of(Seed{1})});
  add(Entry::sign(organiser, log.key(), kFirstAppointment, Appointment{bo.id()}));
  const Draft unaware = draft_of(log, Certificate{id(10), "Crossed", 5000});
  for (const uint8_t member : {10, 11}) give(organiser, draft_of(log, Removal{id(member)}));
  give(bo, unaware);
  give(organiser, draft_of(log, Certificate{id(11), "Back", 5000}));
  const Entry named = give(bo, draft_of(log, Removal{id(12)}));
  Entry witnessed = give(bo, draft_of(log, Removal{id(13)}));
  give(bo, draft_of(log, Removal{id(14)}));
  give(organiser,
       {Dismissal{
           {}, bo.id(), 7, {}, false, false, {1, 0, {named.fingerprint(), fingerprint_of(witness.id())}}}});
  witnessed.countersign(witness, log.key());
  add(witnessed);
  give(organiser, {appointment_of(log, bo.id())});
  const EntryId first = close({.mode = DoorMode::waiting_room}, {10, 12, 13, 14, 15, 16, 18, 19});
  const EntryId second =
      close({.mode = DoorMode::locked, .continues = {first}}, {10, 12, 13, 14, 15, 17, 19});
  const auto late = [&](uint8_t member, Stay in, Stay over) {
    return Amendment::Late{{veil_of(log.key(), id(member)), in, over}, witness.id()};
  };
  give(organiser, {Amendment{{}, second, {late(18, 6, 0), late(19, 0, 5)}}, Basis{}});

  std::vector<int> shut_out;
  for (uint8_t member = 10; member <= 20; ++member) {
    if (standing_of(log, id(member), 2000) != Standing::admitted) shut_out.push_back(member);
  }
  EXPECT_EQ(shut_out, (std::vector{10, 12, 13, 16, 17, 19, 20}));
  std::string saved;
  std::getline(std::ifstream{TIDEMESH_SOURCE_DIR "/web/test/grounds_by_name.hex"}, saved);
  EXPECT_EQ(saved, fmt::format("{:02x} {:02x}", fmt::join(secret_of(Seed{1}), ""), fmt::join(all, "")));
}

class Evidence : public testing::Test {
 protected:
  Evidence() {
    log.add(sign(organiser, founding_of(Seed{1})));
    log.add(sign(organiser, Appointment{chair.id()}));
  }
  Entry sign(const Identity& author, Body body) {
    return Entry::sign(author, log.key(), ++stamp, std::move(body));
  }
  template <typename Kind>
  std::vector<Entry> shown_about(const PeerId& id) {
    std::vector<Entry> shown;
    for (const Entry* entry : new_evidence_about(log, id, 2000, sent)) {
      if (entry->as<Kind>()) shown.push_back(*entry);
    }
    return shown;
  }

  const Identity organiser{Seed{1}}, chair{Seed{2}}, member{Seed{3}}, outsider{Seed{4}};
  Log log{secret_of(Seed{1})};
  Stamp stamp = 1000;
  std::set<EntryId> sent;
};

TEST_F(Evidence, ARemovalIsShownAgainOnceItIsCountersigned) {
  Entry removal = sign(chair, Removal{outsider.id(), "Out"});
  log.add(removal);
  EXPECT_EQ(shown_about<Removal>(outsider.id()).size(), 1);
  log.add(sign(organiser, OldDismissal{chair.id(), {1, 0, {fingerprint_of(member.id())}}}));
  removal.countersign(member, log.key());
  ASSERT_EQ(log.weigh(removal), Log::Verdict::wanted);
  log.add(removal);
  const std::vector<Entry> shown = shown_about<Removal>(outsider.id());
  ASSERT_EQ(shown.size(), 1);
  EXPECT_TRUE(shown[0].witness);
  EXPECT_TRUE(shown_about<Removal>(outsider.id()).empty());
}

TEST_F(Evidence, NamesNoChairButThoseWhoseOrdersAreShownOrVoid) {
  log.add(sign(organiser, Removal{outsider.id(), "Out"}));
  EXPECT_TRUE(shown_about<Appointment>(outsider.id()).empty());
  log.add(sign(chair, Removal{outsider.id(), "Out"}));
  EXPECT_EQ(shown_about<Appointment>(outsider.id()).size(), 1);
  for (const bool chairs : {false, true}) {
    log.add(sign(organiser, Appointment{member.id(), chairs, chairs ? stamp : 0}));
    EXPECT_EQ(shown_about<Appointment>(outsider.id()).size(), 1);
  }
}

// A page of the roll is the proof that somebody is not on it. Nodes that are shut out are sent the same.
TEST_F(Evidence, ShowsNobodyWhoIsLockedOutTheIdsOfThoseInside) {
  log.add(sign(chair, meeting::Door{DoorMode::locked, {1, 0, {fingerprint_of(member.id())}}}));
  for (const Entry& page : shown_about<meeting::Door>(outsider.id()))
    EXPECT_FALSE(contains(page.as<meeting::Door>()->roll.listed, fingerprint_of(member.id())));
}

}  // namespace
}  // namespace tidemesh::guest
