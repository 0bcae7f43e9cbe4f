// What the daemon needs of a system. These run on Linux, under Wine and under qemu.
#include "platform/asio.h"

#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <fstream>
#include <random>
#include <thread>

#include "platform/clock.h"
#include "platform/folder.h"
#include "platform/inet.h"
#include "platform/listeners.h"
#include "platform/metronome.h"
#include "platform/network.h"
#include "platform/sockets.h"
#include "platform/udp_socket.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = 60s;
const Address kLoopback = Address::v4(0x7f000001, 0);

class Platform : public testing::Test {
 protected:
  Platform() { fs::create_directories(scratch); }
  ~Platform() override { fs::remove_all(scratch); }

  bool run_until(const std::function<bool()>& done) {
    for (const Instant until = host_now() + kPatience; !done() && host_now() < until; io.restart())
      io.run_one_for(10ms);
    return done();
  }

  const fs::path scratch =
      fs::temp_directory_path() / fmt::format("tidemesh-Åsa-李-{}", std::random_device{}());
  asio::io_context io{1};
};

TEST_F(Platform, AFolderKeepsWhatIsWrittenByteForByte) {
  Folder folder = Folder::make(scratch / "a/b").value();
  const std::string bytes{"one\r\n\x1a\0two\n", 11};
  EXPECT_EQ(folder.read("file", 100), std::nullopt);
  ASSERT_TRUE(folder.replace("file", "old", ""));
  ASSERT_TRUE(folder.replace("file", bytes, "kept"));
  EXPECT_EQ(folder.append("file", "!"), 12u);
  EXPECT_EQ(folder.append("log", ""), 0u);
  folder.rename("kept", "log");

  const Folder again = Folder::look_at(scratch / "a/b");
  EXPECT_EQ(again.read("file", 100), bytes + "!");
  EXPECT_EQ(again.read("log", 100), "old");
  EXPECT_EQ(again.read("kept", 100), std::nullopt);
}

TEST_F(Platform, APathBeyondAsciiNamesTheFileThatOtherProgramsSee) {
  const std::string typed = "Zoë 李 Ωμ 🌊.txt";
  const fs::path real = u"Zoë 李 Ωμ 🌊.txt";
  EXPECT_EQ(fs::path{typed}, real);
  EXPECT_EQ(real.string(), typed);

  ASSERT_TRUE(Folder::make(scratch).value().replace(typed, "text", ""));
  EXPECT_TRUE(fs::exists(scratch / real));
  EXPECT_EQ(Folder::look_at(scratch.string()).read(real.string(), 100), "text");
}

TEST_F(Platform, AFolderThatWasBarredToOlderProgramsStillTakesOneNodeAtATime) {
#ifdef _WIN32
  fs::create_directories(scratch / "lock");
#else
  fs::create_directories(scratch);
  fs::permissions(scratch, fs::perms{01700});
#endif
  Folder folder = Folder::make(scratch).value();
  ASSERT_TRUE(folder.try_lock());
  EXPECT_FALSE(Folder::make(scratch).value().try_lock());
  EXPECT_TRUE(folder.replace("file", "new", ""));
}

TEST_F(Platform, AWriteThatFailsSaysSo) {
  Folder folder = Folder::make(scratch).value();
  fs::create_directories(scratch / "taken/inside");
  EXPECT_FALSE(folder.append("taken", "x"));
  EXPECT_FALSE(folder.replace("taken", "x", ""));
  EXPECT_NE(folder.why_not(), "");
}

TEST_F(Platform, AFileIsNotReplacedIfItCannotBeKept) {
  Folder folder = Folder::make(scratch).value();
  ASSERT_TRUE(folder.replace("file", "old", ""));
  fs::create_directories(scratch / "taken/inside");
  EXPECT_FALSE(folder.replace("file", "new", "taken"));
  EXPECT_EQ(folder.read("file", 100), "old");
  EXPECT_TRUE(folder.replace("first", "with nothing to keep", "kept"));
}

#ifdef _WIN32
TEST_F(Platform, AFileThatAnotherProgramHoldsForAMomentIsReadAllTheSame) {
  Folder folder = Folder::make(scratch).value();
  ASSERT_TRUE(folder.replace("key", "secret", ""));
  const HANDLE held =
      CreateFileW((scratch / "key").c_str(), GENERIC_READ, 0, nullptr, OPEN_EXISTING, 0, nullptr);
  ASSERT_NE(held, INVALID_HANDLE_VALUE);
  const std::jthread scanner{[held] {
    std::this_thread::sleep_for(200ms);
    CloseHandle(held);
  }};
  EXPECT_EQ(folder.read("key", 100), "secret");
}
#endif

TEST_F(Platform, OnlyOneHoldsAFoldersLock) {
  std::optional first{Folder::make(scratch).value()};
  ASSERT_TRUE(first->try_lock());
  Folder second = Folder::make(scratch).value();
  EXPECT_FALSE(second.try_lock());
  first.reset();
  EXPECT_TRUE(second.try_lock());
}

TEST_F(Platform, AClientFindsAListenerByItsPathForAsLongAsItListens) {
  std::optional<LocalListener::Socket> taken;
  std::optional<LocalListener> listener{std::in_place, io, [&](auto socket) { taken = std::move(socket); }};
  ASSERT_FALSE(listener->listen(scratch / "api"));
  const Fd client = connect_locally(scratch / "api").value();
  ASSERT_EQ(send_some(client.get(), Bytes{1, 2, 3}), 3);
  ASSERT_TRUE(run_until([&] { return taken.has_value(); }));
  Bytes heard(3);
  asio::read(*taken, asio::buffer(heard));
  EXPECT_EQ(heard, (Bytes{1, 2, 3}));

  EXPECT_LT(receive_some(client.get(), heard), 0);
  EXPECT_TRUE(would_block());
  taken.reset();
  Awaited closing{client.get()};
  wait_for({&closing, 1}, kPatience);
  EXPECT_TRUE(closing.ready);

  listener.reset();
  EXPECT_FALSE(connect_locally(scratch / "api"));
}

TEST_F(Platform, AListenerLeavesAnotherKindOfFileAlone) {
  std::ofstream{scratch / "notes"} << "the only copy";
  EXPECT_TRUE(LocalListener(io, nullptr).listen(scratch / "notes"));
  EXPECT_EQ(Folder::look_at(scratch).read("notes", 100), "the only copy");
}

#ifdef _WIN32
TEST_F(Platform, AListenerTakesNobodyWhoLacksItsPassword) {
  LocalListener listener{io, [](auto) { ADD_FAILURE(); }};
  ASSERT_FALSE(listener.listen(scratch / "api"));
  const std::string file = Folder::look_at(scratch).read("api", 100).value().value();
  const auto port = static_cast<uint16_t>(uint8_t(file.at(8)) | uint8_t(file.at(9)) << 8);
  asio::ip::tcp::socket stranger{io};
  stranger.connect({asio::ip::address_v4::loopback(), port});
  Bytes guess(32);
  stranger.send(asio::buffer(guess));
  ErrorCode closed;
  stranger.async_receive(asio::buffer(guess), [&](ErrorCode error, size_t) { closed = error; });
  EXPECT_TRUE(run_until([&] { return closed.failed(); }));
}
#endif

TEST_F(Platform, NoTwoListenersShareAPort) {
  const auto first = listen_tcp(io, {asio::ip::address_v4::loopback(), 0});
  EXPECT_ANY_THROW(listen_tcp(io, first.local_endpoint()));
  const UdpSocket socket = UdpSocket::open(kLoopback).value();
  EXPECT_THAT(UdpSocket::open(socket.bound()).error().message,
              testing::HasSubstr("stop what uses that port"));
}

TEST_F(Platform, DatagramsComeInOrderAndWakeTheirWatcherThoughAPeerHasGone) {
  const Address gone = UdpSocket::open(kLoopback)->bound();
  UdpSocket socket = UdpSocket::open(kLoopback).value();
  // Enough to go round any ring.
  for (size_t round = 0; round < 300; ++round) {
    std::vector<Datagram> batch{{gone, 1}};
    for (uint8_t i = 0; i < 20; ++i) batch.push_back({socket.bound(), kMaxDatagramBytes, {i}});
    socket.send(batch);
    for (uint8_t expected = 0; expected < 20;) {
      bool woken = false;
      socket.watch(io, [&] { woken = true; });
      ASSERT_TRUE(run_until([&] { return woken; }));
      for (const UdpSocket::Arrival& arrival : socket.receive()) {
        ASSERT_EQ(arrival.from, socket.bound());
        ASSERT_EQ(arrival.bytes.size(), kMaxDatagramBytes);
        ASSERT_EQ(arrival.bytes[0], expected++);
      }
    }
  }
}

TEST_F(Platform, ASocketAtEveryAddressAnswersFromTheOneThatWasAsked) {
#ifdef _WIN32
  if (GetProcAddress(GetModuleHandleA("ntdll"), "wine_get_version"))
    GTEST_SKIP() << "Wine's WSASendMsg passes on no source address";
#endif
  for (const Address& everywhere : {Address::v4(0, 0), Address{}}) {
    UdpSocket host = UdpSocket::open(everywhere).value();
    UdpSocket peer = UdpSocket::open(kLoopback).value();
    const auto sender_at = [](UdpSocket& socket) {
      std::span<const UdpSocket::Arrival> arrivals;
      for (int tries = 0; tries < 10'000 && (arrivals = socket.receive()).empty(); ++tries)
        std::this_thread::sleep_for(1ms);
      return arrivals.empty() ? Address{} : arrivals[0].from;
    };
    const Address asked = Address::v4(0x7f000009, host.bound().port);
    peer.send(std::vector<Datagram>{{asked, 1}});
    ASSERT_EQ(sender_at(host), peer.bound());
    host.send(std::vector<Datagram>{{peer.bound(), 1}});
    EXPECT_EQ(sender_at(peer).to_string(), asked.to_string());
  }
}

TEST_F(Platform, ADatagramIsStampedWhenItComesNotWhenItIsRead) {
#ifdef SO_TIMESTAMPNS
  if (!set_socket_option(open_udp(AF_INET), SOL_SOCKET, SO_TIMESTAMPNS, 1))
    GTEST_SKIP() << "qemu passes on no stamps";
#endif
  UdpSocket socket = UdpSocket::open(kLoopback).value();
  EXPECT_TRUE(run_until([&, stamped = false]() mutable {
    const Instant sent_at = host_now();
    socket.send(std::vector<Datagram>{{socket.bound(), 1}});
    std::this_thread::sleep_for(20ms);
    const Instant read_at = host_now();
    for (const UdpSocket::Arrival& arrival : socket.receive())
      stamped |= arrival.at >= sent_at && arrival.at < read_at;
    return stamped;
  }));
}

TEST_F(Platform, AMetronomeBeatsNoFasterThanItIsSetAndStartsAgain) {
  int beats = 0;
  Metronome metronome{io, [&](Duration) { ++beats; }};
  for (const int wanted : {20, 40}) {
    const Duration began = steady_now();
    metronome.set_period(2500us);
    ASSERT_TRUE(run_until([&] { return beats >= wanted; }));
    EXPECT_GE(steady_now() - began, 18 * 2500us);
    metronome.set_period(0s);
    io.run_for(10ms);
    EXPECT_EQ(beats, wanted);
  }
}

TEST_F(Platform, TheMachineKnowsItsOwnAddresses) {
  EXPECT_THAT(interface_addresses(),
              testing::Contains(testing::Field(&InterfaceAddress::address, kLoopback)));
}

}  // namespace
}  // namespace tidemesh
