// Calls through the kernel's own NAT, and a real router's port-mapping server.

#include "base/datagram.h"
#include "daemon/namespaces.h"
#include "wire/invitation.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;
using testing::Not;

const std::string kTools = "source " TIDEMESH_SOURCE_DIR "/tests/daemon/internet.sh\n";

class NatTest : public testing::Test {
 protected:
  void SetUp() override {
    if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
    const Outcome trial = run(kTools + "home_machine trial 250");
    if (trial.exit_code != 0) GTEST_SKIP() << "this machine cannot make a NAT: " << trial.err;
  }

  static void build(const std::string& machines) {
    const Outcome built = run(kTools + machines);
    ASSERT_EQ(built.exit_code, 0) << built.err;
  }

  RunningNode start(const std::string& machine, const std::string& command) {
    return {fmt::format("ip netns exec {} {} --no-page --cap-kbps 50000", machine, command),
            folder_ / machine};
  }

  static void expect_all_see_each_other(const std::vector<const RunningNode*>& nodes) {
    for (const RunningNode* source : nodes) {
      Camera camera{*source};
      for (const RunningNode* receiver : nodes) {
        if (receiver == source) continue;
        Client viewer = receiver->connect();
        viewer.send(Watch{{camera.id()}});
        ASSERT_TRUE(camera.is_seen_by(viewer)) << source->state() << " to " << receiver->state();
      }
    }
  }

 private:
  ScratchFolder folder_;
};

TEST_F(NatTest, PeopleBehindConeAndSymmetricNatsAllSeeEachOther) {
  build(
      "open_machine office 1; home_machine cone 2; home_machine strict 3 fully-random; home_machine hotel 4 "
      "fully-random");
  const RunningNode office = start("office", kHost);
  const std::string join = "tidemesh join --no-port-mapping " + office.invitation();
  const RunningNode cone = start("cone", join), strict = start("strict", join), hotel = start("hotel", join);
  expect_all_see_each_other({&office, &cone, &strict, &hotel});
}

TEST_F(NatTest, TwoHomesCarryOnThroughAPunchedHoleAfterTheOnlyOpenMemberDies) {
  build("open_machine office 1; home_machine north 2; home_machine south 3");
  RunningNode office = start("office", kHost);
  const std::string join = "tidemesh join --no-port-mapping " + office.invitation();
  const RunningNode north = start("north", join), south = start("south", join);
  ASSERT_TRUE(eventually([&] { return north.status().links == 2 && south.status().links == 2; }));
  office.signal(SIGKILL);
  office.wait();
  expect_all_see_each_other({&north, &south});
}

TEST_F(NatTest, SomeoneWithOnlyIpv6MeetsSomeoneWithOnlyIpv4) {
  build("open_machine office 1; ipv6_machine six 2; home_machine four 3");
  const RunningNode office = start("office", kHost);
  const std::string join = "tidemesh join --no-port-mapping " + office.invitation();
  const RunningNode six = start("six", join), four = start("four", join);
  expect_all_see_each_other({&office, &six, &four});
}

TEST_F(NatTest, AHostBehindASilentRouterIsToldThatNobodyCanReachIt) {
  build("home_machine home 2");
  EXPECT_THAT(run("ip netns exec home tidemesh netcheck").out, HasSubstr("opens no port"));
  const RunningNode home = start("home", kHost);
  ASSERT_TRUE(eventually([&] { return home.out().find("forward UDP port 7400") != std::string::npos; }));
  EXPECT_THAT(home.out(), HasSubstr("Nobody outside your own network"));
  EXPECT_THAT(home.out(), HasSubstr("tidemesh join"));
}

TEST_F(NatTest, ADeviceThatIsNotTheDefaultGatewayIsNotTakenForTheRouter) {
  build("home_machine home 2; ip -n home-gw address add 192.168.1.11/24 dev lan");
  const Process device{"ip netns exec home-gw python3 " TIDEMESH_SOURCE_DIR
                       "/tests/daemon/false_router.py 192.168.1.11"};
  ASSERT_TRUE(eventually([&] { return !device.out().empty(); })) << device.err();
  EXPECT_THAT(run("ip netns exec home tidemesh netcheck").out, HasSubstr("opens no port"));
  EXPECT_THAT(device.out(), HasSubstr("asked"));
}

TEST_F(NatTest, ARouterThatAnswersARepeatedRequestTooHasStillOpenedThePort) {
  build("home_machine home 2");
  const Process router{"ip netns exec home-gw python3 " TIDEMESH_SOURCE_DIR "/tests/daemon/slow_router.py"};
  ASSERT_TRUE(eventually([&] { return !router.out().empty(); })) << router.err();
  const RunningNode home = start("home", kHost);
  EXPECT_TRUE(eventually([&] { return home.err().find("forwards 11.0.0.2:7400") != std::string::npos; }));
}

TEST_F(NatTest, InvitationsNameTheForwardedPortThoughOnlyColleaguesHaveJoined) {
  build("home_machine home 2");
  const RunningNode host = start("home", kHost + " --advertise 11.0.0.2:7400 --advertise 192.168.1.2:7400");
  const ScratchFolder folder;
  const RunningNode colleague{
      "ip netns exec home tidemesh join --no-page --no-port-mapping " + host.invitation(),
      folder / "colleague"};
  ASSERT_TRUE(eventually([&] {
    return host.status().seen_at && colleague.status().seen_at && colleague.status().members == 2;
  }));
  for (const RunningNode* node : {&host, &colleague}) {
    EXPECT_THAT(
        Invitation::parse(node->invitation())->doors,
        testing::IsSupersetOf({*Address::parse("11.0.0.2:7400"), *Address::parse("192.168.1.2:7400")}));
  }
}

TEST_F(NatTest, InvitationsNameTheAddressOnTheLanThoughOnlyOutsidersHaveJoined) {
  build(
      "home_machine home 2; home_machine hotel 3; ip netns exec home-gw nft add rule inet filter prerouting "
      "iifname wan udp dport 7400 dnat ip to 192.168.1.2; ip netns exec home-gw nft insert rule inet filter "
      "forward udp dport 7400 accept");
  const RunningNode host = start("home", kHost + " --advertise 11.0.0.2:7400 --advertise 192.168.1.2:7400");
  const RunningNode hotel = start("hotel", "tidemesh join --no-port-mapping " + host.invitation());
  ASSERT_TRUE(eventually([&] { return host.status().seen_at && host.status().links == 1; }));
  EXPECT_THAT(Invitation::parse(host.invitation())->doors,
              testing::IsSupersetOf({*Address::parse("11.0.0.2:7400"), *Address::parse("192.168.1.2:7400")}));
}

TEST_F(NatTest, TheAddressOnTheLanComesBeforeThatOfAContainersBridge) {
  build("home_machine home 2; ip -n home address add 172.17.0.1/16 dev lo");
  const RunningNode host = start("home", kHost + " --no-port-mapping");
  EXPECT_EQ(Invitation::parse(host.invitation())->doors.at(0), Address::parse("192.168.1.2:7400"));
}

TEST_F(NatTest, TheAddressOnTheLanIsNamedBesideAVpnAndAheadOfBridgesAndSpareIpv6Addresses) {
  build(
      "home_machine home 2; ip -n home link add vpn up type veth peer name far; ip -n home link set far up;"
      "for n in 17 18 19; do ip -n home address add 172.$n.0.1/16 dev lo; done;"
      "for n in 1 2 3; do ip -n home address add 2001:db8:1::$n/64 dev eth; done;"
      "ip -n home address add 10.8.0.2/24 dev vpn; ip -n home route add 128.0.0.0/1 dev vpn");
  const RunningNode host = start("home", kHost + " --no-port-mapping");
  EXPECT_TRUE(eventually([&] {
    const std::vector<Address> doors = Invitation::parse(host.invitation())->doors;
    return doors.size() == 3 && !doors[0].is_v4() && doors[1] == Address::parse("192.168.1.2:7400") &&
           doors[2] == Address::parse("10.8.0.2:7400");
  }));
}

TEST_F(NatTest, AndStillIsOnceSomebodyHasJoinedThroughTheVpn) {
  build(
      "home_machine home 2; machine office; ip -n home link add vpn up type veth peer name vpn netns office;"
      "ip -n office address add 10.8.0.1/24 dev vpn; ip -n office link set vpn up;"
      "ip -n home address add 10.8.0.2/24 dev vpn; ip -n home route add 128.0.0.0/1 dev vpn");
  const RunningNode host = start("home", kHost + " --no-port-mapping");
  ASSERT_TRUE(eventually([&] { return Invitation::parse(host.invitation())->doors.size() == 2; }));
  const RunningNode office = start("office", "tidemesh join --no-port-mapping " + host.invitation());
  ASSERT_TRUE(eventually([&] { return host.status().seen_at && host.status().links == 1; }));
  EXPECT_THAT(Invitation::parse(host.invitation())->doors,
              testing::IsSupersetOf({*Address::parse("10.8.0.2:7400"), *Address::parse("192.168.1.2:7400")}));
}

TEST_F(NatTest, AHostAnswersFromTheAddressThatWasAsked) {
  build(
      "plug_in office 11.0.0.1/24 11.0.0.9/24 2001:db8::1/64; home_machine home 2; ipv6_machine six 3;"
      "ip -n office address add 2001:db8::9/64 dev wan preferred_lft 0; only_answers_come_in six");
  for (const auto& [listen, door, machine] : {std::array{"0.0.0.0", "11.0.0.9", "home"},
                                              {"[::]", "11.0.0.9", "home"},
                                              {"[::]", "[2001:db8::9]", "six"}}) {
    const ScratchFolder folder;
    const std::string flags = " --no-page --no-port-mapping --cap-kbps 50000";
    const RunningNode host{fmt::format("ip netns exec office {} --listen {}:7400 --advertise {}:7400 {}",
                                       kHost, listen, door, flags),
                           folder / "host"};
    const RunningNode member{
        fmt::format("ip netns exec {} tidemesh join {} {}", machine, host.invitation(), flags),
        folder / "member"};
    ASSERT_TRUE(member.comes_to_know(2)) << listen << " " << door;
    expect_all_see_each_other({&host, &member});
  }
}

TEST_F(NatTest, SomeoneBehindANat64JoinsByAnIpv4AddressOrByAName) {
  build("open_machine office 1; nat64_machine phone 2 11.0.0.1");
  const Process nat64{"ip netns exec phone-gw python3 " TIDEMESH_SOURCE_DIR
                      "/tests/daemon/nat64.py 11.0.0.1"};
  ASSERT_TRUE(eventually([&] { return !nat64.out().empty(); })) << nat64.err();
  const RunningNode office = start("office", kHost + " --listen 11.0.0.1:7400");
  Invitation by_name = Invitation::parse(office.invitation()).value();
  by_name.doors.clear();
  by_name.names = {{"call.example.org", 7400}};
  for (const std::string& link : {office.invitation(), by_name.to_string()}) {
    const ScratchFolder folder;
    const RunningNode phone{"ip netns exec phone tidemesh join --no-page --cap-kbps 50000 " + link,
                            folder / "phone"};
    ASSERT_TRUE(eventually([&] { return phone.status().links > 0; })) << phone.err();
    expect_all_see_each_other({&office, &phone});
  }
}

TEST(Nat64, ItsHeadersCountAgainstTheCap) {
  Datagram datagram{.to = Address::v4(0x0b000001, 7400), .size = 100};
  EXPECT_EQ(datagram.packet_bytes(), 128u);
  datagram.through_nat64 = true;
  EXPECT_EQ(datagram.packet_bytes(), 148u);
}

class PortMappingTest : public NatTest, public testing::WithParamInterface<std::string> {};

TEST_P(PortMappingTest, AHostAtHomeHasItsRouterLetOthersInUntilItLeaves) {
  if (run("command -v miniupnpd").exit_code != 0)
    GTEST_SKIP() << "miniupnpd is not on the path; ./dev test fetches it";
  build("home_machine home 2; home_machine hotel 3 fully-random");
  const Process router{kTools + "serve_mappings home " + GetParam()};
  ASSERT_TRUE(eventually([] {
    return run("ip netns exec home tidemesh netcheck").out.find("opens 11.0.0.2:7400") != std::string::npos;
  })) << router.err();

  RunningNode home = start("home", kHost);
  ASSERT_TRUE(eventually([&] { return home.out().find("can reach this machine") != std::string::npos; }));
  ASSERT_THAT(home.out(), HasSubstr("tidemesh join"));
  EXPECT_THAT(home.out(), HasSubstr("can reach this machine at 11.0.0.2:7400"));
  const RunningNode hotel = start("hotel", "tidemesh join --no-port-mapping " + home.invitation());
  expect_all_see_each_other({&home, &hotel});

  const std::string list_rules = "ip netns exec home-gw nft list ruleset";
  EXPECT_THAT(run(list_rules).out, HasSubstr("7400"));
  home.signal(SIGTERM);
  EXPECT_EQ(home.wait(), 0) << home.err();
  EXPECT_THAT(run(list_rules).out, Not(HasSubstr("7400")));
}

TEST_P(PortMappingTest, ANodeThatStartsBeforeItsNetworkIsUpAsksTheRouterLater) {
  if (run("command -v miniupnpd").exit_code != 0)
    GTEST_SKIP() << "miniupnpd is not on the path; ./dev test fetches it";
  build("home_machine home 2; ip -n home address flush dev eth");
  const Process router{kTools + "serve_mappings home " + GetParam()};
  const RunningNode home = start("home", kHost);
  ASSERT_TRUE(eventually([&] { return home.out().find("tidemesh join") != std::string::npos; }));
  build("ip -n home address add 192.168.1.2/24 dev eth; ip -n home route add default via 192.168.1.1");
  EXPECT_TRUE(eventually([&] { return home.err().find("forwards 11.0.0.2:7400") != std::string::npos; }));
}

INSTANTIATE_TEST_SUITE_P(By, PortMappingTest, testing::Values("natpmp", "upnp"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace tidemesh
