// Strangers at the telephone bridge's own port. Each test has a network of its own, and plays the provider.

#include "platform/asio.h"

#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <regex>

#include "daemon/namespaces.h"

namespace tidemesh {
namespace {

using Tcp = asio::ip::tcp;

class SipEntrance : public testing::Test {
 protected:
  void SetUp() override {
    if (const Result<> own = enter_own_namespaces(); !own) GTEST_SKIP() << own.error().message;
    Tcp::acceptor provider{io, {asio::ip::address_v4::loopback(), 5060}};
    node.emplace(kHost + kLocal, scratch / "node");
    bridge.emplace(
        "TIDEMESH_SIP_PASSWORD=x exec tidemesh phone 1@127.0.0.1:5060 --transport tcp "
        "--sip-address 127.0.0.1:5070 --state " +
        node->state());
    provider.non_blocking(true);
    ErrorCode error;
    ASSERT_TRUE(eventually([&] { return !provider.accept(registered, error); })) << bridge->err();
    const std::string request = heard_until(registered, "\r\n\r\n");
    std::smatch found;
    ASSERT_TRUE(std::regex_search(request, found, std::regex{"Contact: <sip:([^@]+)@"}));
    secret_name = found[1];
  }

  Tcp::socket connect() {
    Tcp::socket line{io};
    line.connect({asio::ip::address_v4::loopback(), 5070});
    return line;
  }
  void send(Tcp::socket& line, std::string_view method, std::string_view user) {
    const std::string request = fmt::format(
        "{0} sip:{1}@127.0.0.1 SIP/2.0\r\nVia: SIP/2.0/TCP 127.0.0.1:5060;branch=z9hG4bK{2}\r\n"
        "From: <sip:2@127.0.0.1>;tag=a\r\nTo: <sip:1@127.0.0.1>\r\nCall-ID: {2}\r\nCSeq: 1 {0}\r\n"
        "Contact: <sip:2@127.0.0.1:5060;transport=tcp>\r\nContent-Length: 0\r\n\r\n",
        method, user, ++requests);
    ErrorCode ignored;
    asio::write(line, asio::buffer(request), ignored);
  }
  // Or until it is closed.
  static std::string heard_until(Tcp::socket& line, std::string_view words) {
    std::string heard;
    ErrorCode ignored;
    asio::read_until(line, asio::dynamic_buffer(heard), words, ignored);
    return heard;
  }

  const ScratchFolder scratch;
  asio::io_context io;
  Tcp::socket registered{io};
  std::optional<RunningNode> node;
  std::optional<Process> bridge;
  std::string secret_name;
  int requests = 0;
};

TEST_F(SipEntrance, IdleConnectionsKeepNoCallOutAndAreClosed) {
  rlimit files{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &files), 0);
  files.rlim_cur = files.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &files), 0);
  std::vector<Tcp::socket> strangers;
  while (strangers.size() < 1100) strangers.push_back(connect());
  const auto is_closed = [](Tcp::socket& line) {
    char byte = 0;
    return recv(line.native_handle(), &byte, 1, MSG_DONTWAIT) == 0 || errno != EAGAIN;
  };
  ASSERT_TRUE(eventually([&] { return std::ranges::count_if(strangers, is_closed) > 50; }));

  Tcp::socket call = connect();
  send(call, "INVITE", secret_name);
  ASSERT_THAT(heard_until(call, "a=ptime"), testing::StartsWith("SIP/2.0 200"));
  strangers.push_back(connect());
  EXPECT_TRUE(eventually([&] { return std::ranges::all_of(strangers, is_closed); }));
  send(call, "OPTIONS", secret_name);
  EXPECT_THAT(heard_until(call, "1 OPTIONS"), testing::HasSubstr("1 OPTIONS"));
}

TEST_F(SipEntrance, AStrangerGetsFewAnswers) {
  Tcp::socket line = connect();
  for (int count = 0; count < 300; ++count) send(line, "OPTIONS", "1");
  send(line, "INVITE", secret_name);
  const std::string answers = heard_until(line, "1 INVITE");
  EXPECT_THAT(answers, testing::AllOf(testing::HasSubstr("1 OPTIONS"), testing::HasSubstr("1 INVITE")));
  EXPECT_LT(answers.size(), 40'000);
}

}  // namespace
}  // namespace tidemesh
