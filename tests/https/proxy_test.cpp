#include "https/proxy.h"

#include <gtest/gtest.h>

namespace tidemesh::https {
namespace {

TEST(Proxies, AreNotAskedForWhatNoProxyNames) {
  const DoorName door{"call.example.org", 443};
  for (const char* names : {"*", "call.example.org", "localhost, .Example.ORG", "example.org",
                            "*.example.org", "call.example.org:443"})
    EXPECT_FALSE(Proxy{.exceptions = names}.serves(door)) << names;
  for (const char* names :
       {"", ",", "localhost, ", "ample.org", "call.example.org:8443", "my.call.example.org"})
    EXPECT_TRUE(Proxy{.exceptions = names}.serves(door)) << names;
}

}  // namespace
}  // namespace tidemesh::https
