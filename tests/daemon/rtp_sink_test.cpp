#include "media/sink.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "media/loopback.h"
#include "platform/clock.h"

namespace tidemesh::media {
namespace {

class AReceiverOfRtp : public testing::Test {
 protected:
  AReceiverOfRtp() {
    while (!media || !reports) {
      port = static_cast<uint16_t>(40'000 + std::random_device{}() % 10'000);
      media = LoopbackSocket::listening_on(port);
      reports = LoopbackSocket::listening_on(port + 1);
    }
  }

  Result<LoopbackSocket> media = fail("none yet");
  Result<LoopbackSocket> reports = fail("none yet");
  uint16_t port = 0;
};

TEST_F(AReceiverOfRtp, GetsReportsThroughAGapInTheFrames) {
  const std::unique_ptr<Sink> sink = make_rtp_sink(std::nullopt, port).value();
  // The first frame closes standard output.
  const auto count_reports = [&] {
    std::ignore = sink->write(kOpus, Bytes{0xf8, 0xff, 0xfe}, host_now());
    Bytes buffer(1500);
    int count = 0;
    for (const Instant until = host_now() + 20s; count < 3 && host_now() < until; sink->tend()) {
      count += reports->receive(buffer) ? 1 : 0;
      std::this_thread::sleep_for(Sink::kTendGap);
    }
    std::_Exit(count);
  };
  EXPECT_EXIT(count_reports(), testing::ExitedWithCode(3), "");
}

TEST_F(AReceiverOfRtp, AlsoWhileTheSenderDoesNotRun) {
  const std::unique_ptr<Sink> sink = make_rtp_sink(std::nullopt, port).value();
  Bytes buffer(1500);
  int count = 0;
  for (const Instant until = host_now() + 20s; count < 2 && host_now() < until;
       std::this_thread::sleep_for(10ms))
    count += reports->receive(buffer) ? 1 : 0;
  EXPECT_EQ(count, 2);
}

}  // namespace
}  // namespace tidemesh::media
