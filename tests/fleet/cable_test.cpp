#include <gtest/gtest.h>

#include <thread>

#include "base/bytes.h"
#include "fleet/shared_cable.h"

namespace tidemesh::lab {
namespace {

Bytes datagram(uint32_t number) {
  Bytes bytes(1 + number % 1400, static_cast<uint8_t>(number));
  return bytes;
}

bool push(DatagramQueue& queue, uint32_t number) {
  const Bytes bytes = datagram(number);
  return queue.push({.ip = number, .size = static_cast<uint16_t>(bytes.size())}, bytes.data());
}

TEST(Cable, CarriesDatagramsWholeAndInOrderBetweenThreads) {
  constexpr uint32_t kCount = 50'000;
  const SharedCable shared = SharedCable::create().value();
  DatagramQueue& queue = shared.cable->to_node;
  const std::jthread sender{[&] {
    for (uint32_t number = 0; number < kCount; ++number) {
      while (!push(queue, number)) std::this_thread::yield();
    }
  }};
  uint32_t next = 0, right = 0;
  const auto check = [&](const DatagramQueue::Header& header, ByteView bytes) {
    right += header.ip == next && std::ranges::equal(bytes, datagram(next)) ? 1 : 0;
    ++next;
  };
  while (next < kCount) {
    if (queue.take(32, check) == 0) std::this_thread::yield();
  }
  EXPECT_EQ(right, kCount);
}

TEST(Cable, RefusesWhatDoesNotFitUntilItHasBeenRead) {
  const SharedCable shared = SharedCable::create().value();
  DatagramQueue& queue = shared.cable->to_switch;
  size_t held = 0;
  while (push(queue, 1199)) ++held;
  EXPECT_GT(held, 2000U);
  EXPECT_EQ(queue.take(SIZE_MAX, [](const auto&, ByteView) {}), held);
  EXPECT_TRUE(push(queue, 1199));
}

}  // namespace
}  // namespace tidemesh::lab
