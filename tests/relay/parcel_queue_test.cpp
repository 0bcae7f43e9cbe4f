#include "relay/parcel_queue.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

using enum Parcel::Purpose;

constexpr Instant kNow{};

Parcel parcel(uint16_t to, Parcel::Purpose purpose, Duration slack, size_t bytes = 100) {
  return {Peer{to}, purpose, kNow + slack, kNow + 1s, share(Bytes(bytes))};
}

TEST(ParcelQueue, TakingCompanyFromTheMiddleLeavesTheRestInOrder) {
  ParcelQueue queue;
  for (const uint16_t ms : {5, 2, 8, 1, 7, 3, 6, 4}) queue.push(parcel(ms, needed, 1ms * ms));

  EXPECT_EQ(queue.take_company(kNow, parcel(6, needed, 0ms), 100)->leave_by, kNow + 6ms);
  EXPECT_EQ(queue.bytes(), 700u);
  for (const int ms : {1, 2, 3, 4, 5, 7, 8}) EXPECT_EQ(queue.pop().leave_by, kNow + 1ms * ms);
}

TEST(ParcelQueue, NothingSharesADatagramThatItWouldOverfillOrThatItIsMeantToBeLostApartFrom) {
  ParcelQueue queue;
  queue.push(parcel(1, parity, 1ms));
  queue.push(parcel(1, needed, 1ms, 900));
  EXPECT_FALSE(queue.take_company(kNow, parcel(1, needed, 0ms), 899));
  EXPECT_FALSE(queue.take_company(kNow, parcel(1, parity, 0ms), 1000));

  queue.push(parcel(2, request, 1ms));
  EXPECT_FALSE(queue.take_company(kNow, parcel(2, request, 0ms), 1000));
  EXPECT_TRUE(queue.take_company(kNow, parcel(2, needed, 0ms), 1000));
}

}  // namespace
}  // namespace tidemesh
