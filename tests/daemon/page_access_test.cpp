#include "daemon/api/page_access.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

constexpr std::string_view kToken = "s3cret";
constexpr std::string_view kHost = "127.0.0.1:7000";

bool websocket_admitted(std::string_view host, std::optional<std::string_view> origin) {
  return admit({.target = "/s3cret/api", .host = host, .origin = origin, .websocket = true}, kToken)
      .has_value();
}

TEST(PageAccess, ThePrintedAddressOpensThePageAndItsFiles) {
  EXPECT_EQ(admit({"/s3cret/", kHost}, kToken).value(), "index.html");
  EXPECT_EQ(admit({"/s3cret/page.js?v=1", "localhost:9000"}, kToken).value(), "page.js");
  EXPECT_TRUE(websocket_admitted(kHost, "http://127.0.0.1:7000"));
}

TEST(PageAccess, NothingIsServedWithoutTheToken) {
  for (const auto* target : {"", "/", "/page.js", "/api", "/s3cre/", "/s3cretx/", "/S3CRET/", "/?/s3cret/"}) {
    EXPECT_FALSE(admit({target, kHost}, kToken)) << target;
  }
}

TEST(PageAccess, ASiteThatPointsItsNameAtLoopbackIsRefused) {
  for (const auto* host : {"", "evil.test:7000", "127.0.0.1.evil.test", "localhost:80@evil.test"}) {
    EXPECT_FALSE(admit({"/s3cret/", host}, kToken)) << host;
  }
}

TEST(PageAccess, AnotherSiteCannotOpenTheApiEvenWithTheToken) {
  for (const auto* origin : {"http://evil.test", "http://127.0.0.1:7001", "null", ""}) {
    EXPECT_FALSE(websocket_admitted(kHost, origin)) << origin;
  }
  EXPECT_FALSE(websocket_admitted(kHost, std::nullopt));
}

}  // namespace
}  // namespace tidemesh
