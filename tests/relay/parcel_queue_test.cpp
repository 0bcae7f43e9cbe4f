#include "relay/parcel_queue.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

using enum Parcel::Purpose;

constexpr Instant kNow{};

Parcel parcel(uint16_t to, Parcel::Purpose purpose, Duration slack, size_t bytes = 100) {
  return {Peer{to}, purpose, kNow + slack, kNow + 1s, share(Bytes(bytes))};
}

std::vector<Parcel> company_of(ParcelQueue& queue, const Parcel& first, size_t room) {
  std::vector<Parcel> company;
  queue.take_company(kNow, first, room, company);
  return company;
}

TEST(ParcelQueue, TakingCompanyFromTheMiddleLeavesTheRestInOrder) {
  ParcelQueue queue;
  for (const uint16_t ms : {5, 2, 8, 1, 7, 3, 6, 4}) queue.push(parcel(ms, needed, 1ms * ms));

  EXPECT_EQ(company_of(queue, parcel(6, needed, 0ms), 100).at(0).leave_by, kNow + 6ms);
  EXPECT_EQ(queue.bytes(), 700u);
  for (const int ms : {1, 2, 3, 4, 5, 7, 8}) EXPECT_EQ(queue.pop().leave_by, kNow + 1ms * ms);
}

TEST(ParcelQueue, NothingSharesADatagramThatItWouldOverfillOrThatItIsMeantToBeLostApartFrom) {
  ParcelQueue queue;
  queue.push(parcel(1, parity, 1ms));
  queue.push(parcel(1, needed, 1ms, 900));
  EXPECT_EQ(company_of(queue, parcel(1, needed, 0ms), 899).size(), 0u);
  EXPECT_EQ(company_of(queue, parcel(1, parity, 0ms), 1000).size(), 0u);

  queue.push(parcel(2, request, 1ms));
  EXPECT_EQ(company_of(queue, parcel(2, request, 0ms), 1000).size(), 0u);
  EXPECT_EQ(company_of(queue, parcel(2, needed, 0ms), 1000).size(), 1u);
}

TEST(ParcelQueue, CompanyFillsTheRoomWithAtMostOneRequest) {
  ParcelQueue queue;
  for (const auto purpose : {request, request, needed, needed, needed}) queue.push(parcel(1, purpose, 1ms));
  EXPECT_EQ(company_of(queue, parcel(1, needed, 0ms), 1000).size(), 4u);
  EXPECT_EQ(queue.pop().purpose, request);

  for (int count = 0; count < 5; ++count) queue.push(parcel(1, needed, 1ms));
  EXPECT_EQ(company_of(queue, parcel(1, needed, 0ms), 399).size(), 3u);
}

}  // namespace
}  // namespace tidemesh
