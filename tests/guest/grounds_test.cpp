// The page reads and judges these same bytes, in web/test/guest_slander.test.ts.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "guest/messages.h"
#include "meeting/admission.h"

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
  sign(organiser, Dismissal{chair.id(), {1, 0, {named, fingerprint_of(witness.id())}}});
  sign(organiser,
       NewLink{id(4), {1, 0, {fingerprint_of(id(10)), fingerprint_of(id(11)), fingerprint_of(id(12))}}});
  sign(Identity{Seed{13}}, make_ticket(Seed{4}, id(13)));
  sign(organiser, Certificate{id(14), "Vouched", 5000});
  sign(Identity{Seed{16}}, make_ticket(Seed{4}, id(16)));
  sign(organiser,
       meeting::Door{DoorMode::locked, page_with(16, {fingerprint_of(id(12)), fingerprint_of(id(13))})});

  Bytes all;
  for (const Entry& entry : entries) {
    if (log.weigh(entry, 2000) == Log::Verdict::wanted) log.add(entry);
    const Bytes ground = encode(Ground{entry});
    Writer{all}.varint(ground.size());
    Writer{all}.bytes(ground);
  }
  std::vector<int> shut_out;
  for (uint8_t member = 10; member <= 16; ++member) {
    if (standing_of(log, id(member), 2000) != Standing::admitted) shut_out.push_back(member);
  }
  EXPECT_EQ(shut_out, (std::vector{10, 11, 15, 16}));
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(mac_of(secret_of(Seed{1}), all), "")), "20ec24ed2ff87e81d267a9d6ecafb316")
      << fmt::format("{:02x} {:02x}", fmt::join(secret_of(Seed{1}), ""), fmt::join(all, ""));
}

}  // namespace
}  // namespace tidemesh::guest
