#include "base/nat64.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

Address at(std::string_view ip) { return Address::parse(std::string{ip} + ":7400").value(); }

// The answer for ipv4only.arpa, and 192.0.2.33 under the same prefix, as in RFC 6052, 2.4.
TEST(Nat64, IsLearntAndUsedWithEveryLengthOfPrefix) {
  for (const auto& [answer, example] : {std::pair{"[2001:db8:c000:aa::]", "[2001:db8:c000:221::]"},
                                        {"[2001:db8:1c0:0:aa::]", "[2001:db8:1c0:2:21::]"},
                                        {"[2001:db8:122:c000:0:aa00::]", "[2001:db8:122:c000:2:2100::]"},
                                        {"[2001:db8:122:3c0:0:ab::]", "[2001:db8:122:3c0:0:221::]"},
                                        {"[2001:db8:122:344:c0:0:aa00:0]", "[2001:db8:122:344:c0:2:2100:0]"},
                                        {"[64:ff9b::192.0.0.170]", "[64:ff9b::192.0.2.33]"}}) {
    const Nat64 nat64 = Nat64::from_answers(std::array{at("192.0.0.170"), at(answer)}).value();
    EXPECT_EQ(nat64.to_v6(at("192.0.2.33")), at(example));
    EXPECT_EQ(nat64.to_v4(at(example)), at("192.0.2.33"));
    for (const Address& other : {at("192.168.1.2"), at("127.0.0.1"), at("[2001:db9::1]")}) {
      EXPECT_EQ(nat64.to_v6(other), other);
      EXPECT_EQ(nat64.to_v4(other), other);
    }
  }
}

TEST(Nat64, IsNotSeenInAnOrdinaryAnswerOrAPortalsOwnAddress) {
  EXPECT_FALSE(Nat64::from_answers(std::array{at("192.0.0.170"), at("192.0.0.171"), at("[2001:db8::1]")}));
}

}  // namespace
}  // namespace tidemesh
