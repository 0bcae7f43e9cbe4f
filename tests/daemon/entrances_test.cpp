// No connection exceeds its budget, and bad input ends only that connection. Each test has a network of its
// own.

#include "platform/asio.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <regex>

#include <sys/fsuid.h>

#include "daemon/namespaces.h"
#include "session/request_json.h"

namespace tidemesh {
namespace {

using Tcp = asio::ip::tcp;
using Tls = asio::ssl::stream<Tcp::socket>;
using testing::HasSubstr;

constexpr uint16_t kDoorPort = 8443;
constexpr uint16_t kPagePort = 8080;
constexpr size_t kEndless = 64 << 20;

std::string chunked(const std::string& first_line) {
  return first_line + "\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
}

std::string with_long_trailer(const std::string& first_line) {
  return chunked(first_line) + "0\r\nNote: " + std::string(66'000, 'a') + "\r\n\r\n";
}

std::string repeated(std::string_view text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

// All that comes back, until the other end closes.
std::string answer_to(auto&& line, const std::string& request) {
  ErrorCode ignored;
  asio::write(line, asio::buffer(request), ignored);
  std::string answer;
  asio::read(line, asio::dynamic_buffer(answer), ignored);
  return answer;
}

size_t bytes_taken(auto&& line, const std::string& start, const std::string& again_and_again) {
  ErrorCode error;
  size_t taken = asio::write(line, asio::buffer(start), error);
  while (!error && taken < kEndless) taken += asio::write(line, asio::buffer(again_and_again), error);
  return taken;
}

class Entrances : public testing::Test {
 protected:
  void SetUp() override {
    if (const Result<> own = enter_own_namespaces(); !own) GTEST_SKIP() << own.error().message;
    ASSERT_EQ(run(fmt::format("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes "
                              "-subj /CN=localhost -addext subjectAltName=DNS:localhost -keyout {0} -out {0}",
                              pem))
                  .exit_code,
              0);
  }

  RunningNode start(const std::string& flags = "") const {
    return {
        fmt::format("env -u https_proxy -u HTTPS_PROXY SSL_CERT_FILE={} tidemesh host --listen 127.0.0.1:0 "
                    "--no-port-mapping --cap-kbps 200000 --page-port {} {}",
                    pem, kPagePort, flags),
        scratch / "node"};
  }
  RunningNode start_door() const {
    return start(fmt::format("--https localhost:{} --certificate {}", kDoorPort, pem));
  }
  Tcp::socket connect(uint16_t port) {
    Tcp::socket line{io};
    line.connect({asio::ip::address_v4::loopback(), port});
    return line;
  }
  Tls visit_door() {
    Tls line{connect(kDoorPort), tls};
    line.handshake(Tls::client);
    return line;
  }
  static bool goes_on(const RunningNode& node) {
    return run("tidemesh status --state " + node.state()).exit_code == 0;
  }
  // The port and the path of the page that it prints.
  static std::pair<uint16_t, std::string> page_of(const Process& program) {
    const std::regex address{R"(http://127.0.0.1:(\d+)(/\S+/)\s)"};
    std::string out;
    std::smatch found;
    EXPECT_TRUE(eventually([&] { return std::regex_search(out = program.out(), found, address); }));
    return {std::stoi(found[1]), found[2]};
  }

  const ScratchFolder scratch;
  const std::string pem = scratch / "door.pem";
  asio::io_context io;
  asio::ssl::context tls{asio::ssl::context::tls};
};

TEST_F(Entrances, ALongTrailerAtAWebDoorHarmsNobody) {
  const RunningNode node = start_door();
  answer_to(visit_door(), with_long_trailer("GET / HTTP/1.1"));
  ASSERT_TRUE(goes_on(node)) << node.err();
  EXPECT_THAT(answer_to(visit_door(), "GET / HTTP/1.1\r\nCookie: " + std::string(15'000, 'a') + "\r\n\r\n"),
              HasSubstr("</script>"));
}

TEST_F(Entrances, NorOneAtThePageWithItsTokenOrWithout) {
  const RunningNode node = start();
  answer_to(connect(kPagePort), with_long_trailer("GET / HTTP/1.1"));
  ASSERT_TRUE(goes_on(node)) << node.err();
  answer_to(connect(kPagePort), with_long_trailer("POST " + page_of(node).second + "form HTTP/1.1"));
  EXPECT_TRUE(goes_on(node)) << node.err();
}

TEST_F(Entrances, NorOneInADoorsAnswer) {
  tls.use_certificate_chain_file(pem);
  tls.use_private_key_file(pem, asio::ssl::context::pem);
  Tcp::acceptor door{io, {asio::ip::address_v4::loopback(), kDoorPort}};
  const RunningNode node = start(fmt::format("--door https://localhost:{}", kDoorPort));
  Process asking{"tidemesh invite --state " + node.state()};
  Tls line{door.accept(), tls};
  line.handshake(Tls::server);
  answer_to(line, with_long_trailer("HTTP/1.1 200 OK"));
  asking.wait();
  EXPECT_TRUE(goes_on(node)) << node.err();
}

TEST_F(Entrances, NothingEndlessIsReadFromAStranger) {
  const RunningNode node = start();
  const std::string letters(1 << 20, 'a');
  EXPECT_LT(bytes_taken(connect(kPagePort), chunked("GET / HTTP/1.1") + "0;", letters), kEndless);
  EXPECT_LT(bytes_taken(connect(kPagePort), "GET / HTTP/1.1\r\nNote: ", letters), kEndless);
  EXPECT_TRUE(goes_on(node)) << node.err();
}

TEST_F(Entrances, ADoorSendsNoGzipToThoseWhoRefuseIt) {
  const RunningNode node = start_door();
  for (const auto& [weight, is_sent] : {std::pair{"0", false}, {"0.000", false}, {"0.5", true}}) {
    const std::string request =
        fmt::format("HEAD / HTTP/1.1\r\nAccept-Encoding: br, gzip;q={}\r\n\r\n", weight);
    EXPECT_EQ(answer_to(visit_door(), request).find(": gzip") != std::string::npos, is_sent) << weight;
  }
}

TEST_F(Entrances, AnotherUserGetsOnlyTheMetricsWithThePagesToken) {
  constexpr uid_t kNobody = 65'534;
  const RunningNode node = start();
  const std::string path = page_of(node).second;
  const auto status_for = [&](uid_t user, const char* name) {
    const auto own = static_cast<uid_t>(setfsuid(user));
    Tcp::socket line = connect(kPagePort);
    setfsuid(own);
    return answer_to(line, fmt::format("GET {}{} HTTP/1.1\r\nHost: localhost\r\n\r\n", path, name))
        .substr(9, 3);
  };
  EXPECT_EQ(status_for(geteuid(), ""), "200");
  for (const char* name : {"", "api", "form"}) EXPECT_EQ(status_for(kNobody, name), "403") << name;
  EXPECT_EQ(status_for(kNobody, "metrics"), "200");
}

TEST_F(Entrances, AStrangerGetsFewPongs) {
  const RunningNode node = start_door();
  Tls line = visit_door();
  asio::write(line,
              asio::buffer(std::string_view{
                  "GET /socket HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                  "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"}));
  std::string head;
  asio::read_until(line, asio::dynamic_buffer(head), "\r\n\r\n");
  ASSERT_THAT(head, HasSubstr(" 101 "));
  EXPECT_LT(answer_to(line, repeated({"\x89\x80\0\0\0\0", 6}, 2000)).size(), 200);
  EXPECT_TRUE(goes_on(node)) << node.err();
}

TEST_F(Entrances, TheStartPageRefusesADeepFormAndGoesOn) {
  const Process program{"exec tidemesh start --listen 127.0.0.1:0 --no-port-mapping --state " +
                        scratch / "n"};
  const auto [port, path] = page_of(program);
  const auto post = [&](const std::string& form) {
    return answer_to(connect(port),
                     fmt::format("POST {}form HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{}",
                                 path, form.size(), form));
  };
  ASSERT_THAT(post(R"({"join":)" + std::string(400'000, '[') + std::string(400'000, ']') + "}"),
              HasSubstr(" 400 "));
  EXPECT_THAT(post("{" + std::string(900'000, ' ') + "}"), HasSubstr(" 200 "));
}

TEST_F(Entrances, AnswersThatWaitTheirTurnCountAsUnread) {
  const RunningNode chair = start();
  const RunningNode other{"tidemesh join " + chair.invitation() + kLocal, scratch / "other"};
  ASSERT_TRUE(chair.comes_to_know(2));
  Client client = chair.connect();
  const auto act = [&](const nlohmann::json& json) {
    return client.ask<api::Done>(api::Act{json.dump()}, kPatience);
  };
  for (int number = 0; number < 40; ++number) {
    ASSERT_TRUE(eventually([&] {
      return act({{"do", "ask"}, {"text", repeated("Go on? ", 35)}}).has_value();
    }));
    ASSERT_TRUE(act({{"do", "close_vote"}}));
  }
  other.signal(SIGSTOP);
  std::ignore = client.send(api::Act{R"({"do":"title","text":"Another"})"});
  std::ignore = client.send(api::Act{R"({"do":"spread"})"});
  for (int asked = 0; asked < 3000 && client.send(api::Act{R"({"do":"votes"})"});) ++asked;
  size_t answers = 0;
  Result<std::optional<api::Notice>> notice;
  while ((notice = client.wait(kPatience)) && *notice && ++answers < 3000) continue;
  EXPECT_FALSE(notice) << answers << " answers were kept for it";
}

TEST(ARequestInJson, IsAnObjectThatIsNeitherLongNorDeep) {
  EXPECT_EQ(parse_request(R"({"a":[{"b":1}]})", 15, "it").value()["a"][0]["b"], 1);
  EXPECT_FALSE(parse_request(R"({"a":[{"b":1}]})", 14, "it"));
  for (const char* text :
       {"", "[]", "{", R"({"a":[[[[[[[[[1]]]]]]]]]})", "{\"a\":\"\xff\"}", R"({"a":1e999})"})
    EXPECT_FALSE(parse_request(text, 100, "it")) << text;
}

TEST(ARequestInJson, TakesNoLongerForObjectsThanForLists) {
  const auto time_for = [](std::string_view item) {
    const std::string text = R"({"search":[)" + repeated(item, 100'000) + "0]}";
    const std::clock_t began = std::clock();
    EXPECT_TRUE(parse_request(text, text.size(), "it"));
    return std::clock() - began;
  };
  // To walk the list again for each object takes a thousand times as long.
  EXPECT_LT(time_for("{},"), 30 * time_for("[],"));
}

}  // namespace
}  // namespace tidemesh
