#include "mesh/hole_puncher.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

const Address kOwn = *Address::parse("198.51.100.1:7400");

size_t drain(HolePuncher& puncher) {
  size_t bytes = 0;
  for (Datagram out; puncher.poll_transmit(out);) bytes += out.size;
  return bytes;
}

TEST(AHolePuncher, SendsOneByteASecondHoweverOftenItIsAsked) {
  HolePuncher puncher;
  size_t bytes = 0;
  for (Instant now; now < Instant{3s}; now += 10ms) {
    puncher.punch(now, kOwn, *Address::parse("203.0.113.9:50000"));
    bytes += drain(puncher);
  }
  EXPECT_EQ(bytes, 3u);
}

TEST(AHolePuncher, SendsNothingInwardsOrToServices) {
  HolePuncher puncher;
  for (const char* text : {"127.0.0.1:5000", "192.168.1.1:5000", "169.254.1.1:5000", "0.0.0.0:5000",
                           "224.0.0.251:5353", "255.255.255.255:5000", "[::1]:5000", "[::]:5000",
                           "[ff02::1]:5000", "[fe80::1]:5000", "203.0.113.9:53"}) {
    puncher.punch(Instant{}, kOwn, *Address::parse(text));
    EXPECT_EQ(drain(puncher), 0u) << text;
  }
}

TEST(AHolePuncher, RationsEachNetworkAndAllTogether) {
  HolePuncher puncher;
  for (uint16_t port = 2000; port < 3000; ++port)
    puncher.punch(Instant{}, kOwn, Address::v4(0xcb007100, port));
  EXPECT_EQ(drain(puncher), 8u);
  for (uint32_t host = 1; host < 250; ++host)
    puncher.punch(Instant{}, kOwn, Address::v4(0xcb007100 + host, 2000));
  EXPECT_EQ(drain(puncher), 56u);
}

}  // namespace
}  // namespace tidemesh
