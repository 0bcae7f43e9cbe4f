// A mapping over its whole life, at routers with faults. The network is real, and the minutes are not.

#include "daemon/port_lease.h"

#include <fcntl.h>

#include "daemon/namespaces.h"
#include "platform/descriptor.h"

namespace tidemesh {
namespace {

const std::string kTools = "source " TIDEMESH_SOURCE_DIR "/tests/daemon/internet.sh\n";

class APortLease : public testing::Test {
 protected:
  void SetUp() override {
    if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
    const Outcome built = run(kTools + "home_machine home 2");
    if (built.exit_code != 0) GTEST_SKIP() << "this machine cannot make a NAT: " << built.err;
    ASSERT_EQ(setns(Fd{open("/run/netns/home", O_RDONLY)}.get(), CLONE_NEWNET), 0);
  }
  void TearDown() override { lease.reset(); }

  void start_router(const std::string& fault) {
    router.emplace("ip netns exec home-gw python3 " TIDEMESH_SOURCE_DIR "/tests/daemon/odd_router.py " +
                   fault);
    ASSERT_TRUE(eventually([&] { return !router->out().empty(); })) << router->err();
  }
  std::string table() const {
    const std::string told = router->out();
    const size_t start = told.rfind("table:") + 6;
    return told.substr(start, told.find('\n', start) - start);
  }
  // A busy machine may keep the router from answering in time, and a node would then ask again.
  std::string renewed_at(Duration time) {
    EXPECT_TRUE(eventually([&] { return lease->renew(Instant{time}).has_value(); }));
    return named_at(time);
  }
  std::string named_at(Duration time) const {
    const std::optional<PortMapping> mapping = lease->mapping(Instant{time});
    return mapping ? fmt::format("{} {}", mapping->protocol, mapping->outside.to_string()) : "";
  }
  void expect_closed_on_leaving(const std::string& others = "") {
    lease.reset();
    EXPECT_TRUE(eventually([&] { return table() == others; })) << table();
  }

  std::optional<Process> router;
  std::optional<PortLease> lease{7400};
};

TEST_F(APortLease, IsPermanentAtARouterThatTakesNoOther) {
  start_router("permanent-only");
  EXPECT_EQ(renewed_at(0s), "UPnP 11.0.0.2:7400");
  EXPECT_EQ(table(), " 7400>192.168.1.2/0");
  expect_closed_on_leaving();
}

TEST_F(APortLease, ButNotAtOneThatWasBusy) {
  start_router("busy-once");
  renewed_at(0s);
  EXPECT_EQ(table(), " 7401>192.168.1.2/600");
  expect_closed_on_leaving();
}

TEST_F(APortLease, KeepsItsPortThoughTheRouterRefusesToRenewIt) {
  start_router("refuses-repeats");
  for (const Duration time : {0min, 2min, 20min}) EXPECT_EQ(renewed_at(time), "UPnP 11.0.0.2:7400");
  expect_closed_on_leaving();
}

TEST_F(APortLease, LeavesAnotherMachinesMappingAlone) {
  start_router("port-taken");
  for (const Duration time : {0min, 2min}) EXPECT_EQ(renewed_at(time), "UPnP 11.0.0.2:7401");
  expect_closed_on_leaving(" 7400>192.168.1.3/600");
}

TEST_F(APortLease, EvenIfARestartedRouterHasGivenThatMachineItsPort) {
  start_router("none");
  renewed_at(0s);
  start_router("port-taken");
  expect_closed_on_leaving(" 7400>192.168.1.3/600");
}

TEST_F(APortLease, OutlastsLostRequestsUntilItRunsOutAndIsStillClosed) {
  start_router("none");
  renewed_at(0s);
  write_file("/run/router-silent", "");
  EXPECT_FALSE(lease->renew(Instant{2min}));
  EXPECT_EQ(named_at(9min), "UPnP 11.0.0.2:7400");
  EXPECT_EQ(named_at(10min), "");
  std::filesystem::remove("/run/router-silent");
  expect_closed_on_leaving();
}

TEST_F(APortLease, IsRenewedForThePortAndLastsForTheTimeThatWereGranted) {
  start_router("other-port");
  for (const Duration time : {0s, 30s}) EXPECT_EQ(renewed_at(time), "NAT-PMP 11.0.0.2:8077");
  EXPECT_EQ(named_at(90s), "");
  expect_closed_on_leaving();
}

TEST_F(APortLease, IsAskedForByPcpIfTheRouterSpeaksOnlyThat) {
  start_router("pcp-only");
  EXPECT_EQ(renewed_at(0s), "PCP 11.0.0.2:7400");
  expect_closed_on_leaving();
}

TEST_F(APortLease, IsNotNamedOnceTheMachineHasLeftThatNetwork) {
  start_router("none");
  renewed_at(0s);
  ASSERT_EQ(run("ip address flush dev eth").exit_code, 0);
  EXPECT_FALSE(lease->renew(Instant{1s}));
  EXPECT_EQ(named_at(1s), "");
}

TEST_F(APortLease, ByPcpIsGrantedRenewedAndClosedByARealRouter) {
  if (run("command -v miniupnpd").exit_code != 0)
    GTEST_SKIP() << "miniupnpd is not on the path; ./dev test fetches it";
  // For PCP, miniupnpd 2.3.1 does not always find its own address.
  router.emplace(kTools + "serve_mappings home natpmp ext_ip=11.0.0.2");
  const auto pcp = pcp_router(default_gateway().value(), Address::parse("192.168.1.2:7400").value());
  const Address outside = Address::parse("11.0.0.2:7400").value();
  for (const std::optional<Address>& held : {std::optional<Address>{}, {outside}}) {
    std::optional<HomeRouter::Grant> grant;
    ASSERT_TRUE(eventually([&] { return (grant = pcp->map(held)).has_value(); })) << router->err();
    EXPECT_EQ(grant->outside, outside);
    EXPECT_EQ(grant->lasts, HomeRouter::kLease);
  }
  const auto is_open = [] {
    return run("ip netns exec home-gw nft list ruleset").out.find("7400") != std::string::npos;
  };
  EXPECT_TRUE(is_open());
  pcp->unmap(outside);
  EXPECT_TRUE(eventually([&] { return !is_open(); }));
}

}  // namespace
}  // namespace tidemesh
