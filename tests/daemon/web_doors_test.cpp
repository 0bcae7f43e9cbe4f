// Web doors as operators meet them: in links, behind firewalls, and at a renewal. Each test has a network of
// its own.

#include "daemon/namespaces.h"
#include "wire/invitation.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kHosts =
    "127.0.0.1 localhost\n198.18.0.1 one.example.org\n198.18.0.2 two.example.org\n";
const std::string kBothDoors = "host --door https://one.example.org --door https://two.example.org";

class WebDoors : public testing::Test {
 protected:
  void SetUp() override {
    if (const Result<> own = enter_own_namespaces(); !own) GTEST_SKIP() << own.error().message;
    write_file(scratch / "hosts", kHosts);
    must("mount --bind hosts /etc/hosts && for n in 1 2 3 4; do ip address add 198.18.0.$n/32 dev lo; done");
    certify("door.pem", "door.pem");
  }

  void must(const std::string& command) const {
    const Outcome done = run(fmt::format("cd {} && {}", scratch / "", command));
    ASSERT_EQ(done.exit_code, 0) << done.err;
  }
  void certify(const std::string& chain, const std::string& key,
               const std::string& name = "*.example.org") const {
    must(fmt::format(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=door "
        "-addext 'subjectAltName=DNS:{}' -keyout {} -out {}",
        name, key, chain));
  }
  void drop(const std::string& what) const {
    must(fmt::format(
        "nft 'table inet wall {{ chain in {{ type filter hook input priority 0; {} drop; }}; }}'", what));
  }
  RunningNode start(int machine, const std::string& words, const std::string& variables = "") const {
    return {fmt::format(
                "env -u https_proxy -u HTTPS_PROXY SSL_CERT_FILE={} {} tidemesh {} --listen 198.18.0.{}:7400 "
                "--no-port-mapping --no-page --cap-kbps 200000",
                scratch / "door.pem", variables, words, machine),
            scratch / std::to_string(machine)};
  }
  std::string door(const char* name) const {
    return fmt::format(" --https {}.example.org --certificate {}", name, scratch / "door.pem");
  }
  static std::string ask(const RunningNode& node, const std::string& words) {
    const Outcome done = run(fmt::format("tidemesh {} --state {}", words, node.state()));
    EXPECT_EQ(done.exit_code, 0) << done.err;
    return done.out;
  }
  static bool goes_by_a_door(const RunningNode& node) {
    return eventually([&] { return node.err().find("so this node goes by") != std::string::npos; }) &&
           eventually([&] { return node.status().links > 0; });
  }

  ScratchFolder scratch;
};

TEST_F(WebDoors, ThatOfARemovedMemberIsInNoLink) {
  RunningNode amara = start(3, kBothDoors);
  const std::string join = "join --relay " + amara.invitation();
  RunningNode one = start(1, join + door("one")), two = start(2, join + door("two"));
  ASSERT_TRUE(amara.comes_to_know(3));
  EXPECT_TRUE(eventually([&] { return ask(amara, "invite").starts_with("https://one.example.org/#"); }));
  ask(amara, "chair remove " + one.status().id.to_string());
  EXPECT_THAT(ask(amara, "chair new-link"), StartsWith("https://two.example.org/#tidemesh1_"));
  EXPECT_EQ(Invitation::parse(amara.invitation()).value().web_doors.size(), 1);

  ask(amara, "leave");
  amara.wait();
  for (const RunningNode* relay : {&one, &two}) relay->signal(SIGKILL);
  const RunningNode again = start(3, "host");
  EXPECT_THAT(link_for(again.invitation()), StartsWith("https://two.example.org/#"));
}

TEST_F(WebDoors, TheHostsFlagsReplaceThoseOfTheLink) {
  start(3, kBothDoors).invitation();
  const Invitation link =
      Invitation::parse(start(3, "host --door https://two.example.org").invitation()).value();
  EXPECT_THAT(link.web_doors, testing::ElementsAre(DoorName{"two.example.org", 443}));
}

TEST_F(WebDoors, AMistypedNameCanBeTakenOutOfTheLink) {
  const auto names_after = [&](const std::string& flags) {
    return Invitation::parse(start(3, "host" + flags).invitation()).value().names.size();
  };
  EXPECT_EQ(names_after(" --door mistyped.example.org:7400"), 1U);
  EXPECT_EQ(names_after(" --door one.example.org:7400"), 2U);
  EXPECT_EQ(names_after(" --door none --door one.example.org:7400"), 1U);
  EXPECT_EQ(names_after(""), 1U);
}

TEST_F(WebDoors, WarnOfACertificateThatLacksItsChain) {
  must(
      "openssl req -x509 -key door.pem -subj /CN=door -addext 'subjectAltName=DNS:*.example.org' -addext "
      "'authorityInfoAccess=caIssuers;URI:http://example.org/' -out alone.pem; openssl pkey -in door.pem "
      ">>alone.pem");
  const RunningNode host = start(1, "host --https one.example.org --certificate " + scratch / "alone.pem");
  EXPECT_TRUE(eventually([&] { return host.err().find("without its chain") != std::string::npos; }));
}

TEST_F(WebDoors, AreTakenWhenUdpComesInButDoesNotGetOut) {
  const RunningNode host = start(1, "host" + door("one"));
  const std::string join = "join " + host.invitation();
  const RunningNode ben = start(2, join), cy = start(3, join), tom = start(4, join);
  ASSERT_TRUE(eventually([&] { return tom.status().links == 3; }));
  drop("ip daddr != 198.18.0.4 ip saddr 198.18.0.4 meta l4proto udp");
  // As from members who seek it, but with no lucky pause.
  const Process knocks{"while sleep 0.2; do echo knock >/dev/udp/198.18.0.4/7400; done"};
  EXPECT_TRUE(goes_by_a_door(tom)) << tom.err();
}

TEST_F(WebDoors, AreReachedPastAnAddressThatDropsPackets) {
  write_file(scratch / "hosts",
             "198.18.0.1 one.example.org\n198.18.0.2 one.example.org\n198.18.0.3 one.example.org\n");
  drop("ip daddr { 198.18.0.1, 198.18.0.3 }");
  drop("ip saddr 198.18.0.4 meta l4proto udp");
  const RunningNode host = start(2, "host" + door("one"));
  const RunningNode tom = start(4, "join " + host.invitation(), "RESOLV_MULTI=on");
  EXPECT_TRUE(goes_by_a_door(tom)) << tom.err();
}

TEST_F(WebDoors, AreReachedWithoutTheProxyIfNoProxyNamesThem) {
  drop("ip saddr 198.18.0.4 meta l4proto udp");
  const RunningNode host = start(1, "host" + door("one"));
  const RunningNode tom =
      start(4, "join " + host.invitation(), "https_proxy=http://localhost:3128 no_proxy=.example.org");
  EXPECT_TRUE(goes_by_a_door(tom)) << tom.err();
}

TEST_F(WebDoors, SayThatAChainIsInTheWrongOrder) {
  certify("other.pem", "other.key", "authority.test");
  must("cat door.pem >>other.pem");
  EXPECT_THAT(
      run("tidemesh host --https one.example.org --certificate " + scratch / "other.pem" + kLocal).err,
      HasSubstr("in the wrong order"));
}

TEST_F(WebDoors, TheHookNeverReplacesAGoodPairWithABrokenOne) {
  must("mount -t tmpfs none /var/lib");
  const std::string installed = "/var/lib/tidemesh-relay/https.pem";
  const std::string hook =
      fmt::format("RENEWED_LINEAGE={} sh {}/packaging/certbot-hook", scratch / "", TIDEMESH_SOURCE_DIR);
  for (const char* as_saved : {"truncate -s -1 fullchain.pem privkey.pem",
                               R"(sed -i 's/$/\r/; 1s/^/\xef\xbb\xbf/' fullchain.pem privkey.pem)"}) {
    certify("fullchain.pem", "privkey.pem");
    must(as_saved);
    must(hook);
    start(1, "host --https one.example.org --certificate " + installed);
  }
  const std::string good = read_file(installed);
  for (const char* damage : {"truncate -s 300 fullchain.pem", ": >fullchain.pem", ": >privkey.pem",
                             "cp door.pem privkey.pem", "rm fullchain.pem"}) {
    certify("fullchain.pem", "privkey.pem");
    must(damage);
    const Outcome done = run(hook);
    EXPECT_EQ(done.exit_code, 1) << damage;
    EXPECT_THAT(done.err, HasSubstr("is left as it was")) << damage;
    EXPECT_EQ(read_file(installed), good) << damage;
  }
}

}  // namespace
}  // namespace tidemesh
