#include <gtest/gtest.h>

#include "wire/session.h"

namespace tidemesh {
namespace {

// As docs/protocol.md gives it.
constexpr uint64_t kDatagramsPerKey = 1 << 20;

class ALinksKey : public testing::Test {
 protected:
  Datagram seal() {
    Datagram datagram;
    sender.seal({}, datagram);
    ++counter;
    return datagram;
  }
  // All those before it are lost.
  Datagram seal_number(uint64_t number) {
    for (Datagram lost; counter < number; ++counter) sender.seal({}, lost);
    return seal();
  }
  std::optional<Session::Order> open(Datagram datagram) {
    const auto opened = receiver.open({datagram.bytes.data(), datagram.size});
    return opened ? std::optional{opened->order} : std::nullopt;
  }
  static bool opens(const Key& key, uint64_t number, Datagram datagram) {
    const MutableBytes all{datagram.bytes.data(), datagram.size};
    return Aead{key}
        .open(number, all.first(Session::kHeaderBytes), all.subspan(Session::kHeaderBytes))
        .has_value();
  }

  const Key first{1};
  Session sender{{first, Key{2}}, Slot{7}};
  Session receiver{{Key{2}, first}, Slot{8}};
  uint64_t counter = 0;
};

TEST_F(ALinksKey, IsReplacedByItsHashEveryMillionDatagramsAndNoneIsLostInAnyOrder) {
  Key key = first;
  for (const uint64_t border : {kDatagramsPerKey, 2 * kDatagramsPerKey}) {
    const Datagram last_but_one = seal_number(border - 2);
    const Datagram last = seal();
    const Datagram renewed = seal();
    const Datagram second = seal();
    EXPECT_TRUE(opens(key, border - 1, last));
    EXPECT_FALSE(opens(key, border, renewed));
    key = derive_key(key, "tidemesh 1 next link key");
    EXPECT_TRUE(opens(key, border, renewed));

    EXPECT_EQ(open(second), Session::Order::newest);
    EXPECT_EQ(open(last), Session::Order::overtaken);
    EXPECT_EQ(open(renewed), Session::Order::overtaken);
    EXPECT_EQ(open(last_but_one), Session::Order::overtaken);
    EXPECT_EQ(open(last), Session::Order::repeated);
    EXPECT_EQ(open(seal()), Session::Order::newest);
  }
}

TEST_F(ALinksKey, IsNotRenewedByForgedCounters) {
  const Datagram genuine = seal();
  for (uint32_t keys = 1; keys < 512; ++keys) {
    Datagram forged = genuine;
    const auto number = static_cast<uint32_t>(keys * kDatagramsPerKey);
    std::memcpy(&forged.bytes[sizeof(Slot)], &number, sizeof number);
    EXPECT_FALSE(open(forged));
  }
  EXPECT_EQ(open(genuine), Session::Order::newest);
}

}  // namespace
}  // namespace tidemesh
