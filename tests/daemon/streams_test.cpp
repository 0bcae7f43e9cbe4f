#include <netinet/in.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "daemon/process.h"

// `publish` and `record` with streams' addresses. The other ends are ffmpeg's, on loopback.
namespace tidemesh {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// As OBS sends it, with B-frames and AAC.
constexpr const char* kSender =
    "ffmpeg -nostdin -v error -re -f lavfi -i testsrc=size=320x180:rate=30 -f lavfi -i sine=500:r=44100 "
    "-pix_fmt yuv420p -c:v libx264 -preset ultrafast -bf 2 -g 30 -threads 1 -c:a aac";

uint16_t unused_port() {
  const Fd probe{socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  EXPECT_EQ(bind(probe.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  getsockname(probe.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

class AStream : public testing::Test {
 protected:
  std::string command(const std::string& words) const {
    return fmt::format("tidemesh {} --state {}", words, host.state());
  }
  bool comes_to_listen() const {
    const std::string entry = fmt::format("0100007F:{:04X} 00000000:0000 0", port);
    return eventually([&] {
      return (read_file("/proc/net/tcp") + read_file("/proc/net/udp")).find(entry) != std::string::npos;
    });
  }
  // Until it has played a second of each track.
  testing::AssertionResult is_seen_and_heard() const {
    Client viewer = host.connect();
    viewer.send(Watch{{host.status().id}});
    std::map<Codec, int> played;
    const bool has_played = eventually([&] {
      while (const std::optional<api::Notice> notice = viewer.wait(0s).value()) {
        if (const auto* frame = std::get_if<api::Frame>(&*notice)) ++played[frame->info.codec];
      }
      return played[Codec::vp8] >= 30 && played[Codec::opus] >= 50;
    });
    return testing::AssertionResult{has_played};
  }
  nlohmann::json state() const { return nlohmann::json::parse(run(command("chair show --json")).out); }
  static std::string codecs_in(const std::string& file) {
    return run("ffprobe -v error -show_entries stream=codec_name -of csv=p=0 " + file).out;
  }

  const ScratchFolder folder;
  const RunningNode host{kHost + kLocal, folder / "host"};
  const uint16_t port = unused_port();
  const std::string server = fmt::format("rtmp://127.0.0.1:{}", port);
  const std::string address = server + "/live/SECRET";
};

TEST_F(AStream, ThatIsPushedByRtmpIsPublishedUntilItsSenderDies) {
  Process publisher{command("publish --accept " + address)};
  ASSERT_TRUE(comes_to_listen()) << publisher.err();
  Process sender{fmt::format("{} -f flv {}", kSender, address)};
  ASSERT_TRUE(is_seen_and_heard()) << publisher.err();
  EXPECT_THAT(read_file(fmt::format("/proc/{}/cmdline", publisher.pid())), Not(HasSubstr("SECRET")));
  sender.signal(SIGKILL);
  EXPECT_EQ(publisher.wait(), 1);
  EXPECT_THAT(publisher.err(),
              AllOf(HasSubstr(server + " is no longer published"), Not(HasSubstr("SECRET"))));
}

TEST_F(AStream, IsFetchedBySrtWithItsPassphrase) {
  const std::string source = fmt::format("srt://127.0.0.1:{}?passphrase=SECRET-SECRET", port);
  const Process sender{fmt::format("{} -f mpegts '{}&mode=listener'", kSender, source)};
  ASSERT_TRUE(comes_to_listen());
  const Outcome refused = run(command(fmt::format("publish '{}-WRONG'", source)));
  EXPECT_EQ(refused.exit_code, 1);
  EXPECT_THAT(refused.err, AllOf(HasSubstr("cannot publish srt://127.0.0.1"), Not(HasSubstr("SECRET"))));
  write_file(folder / "address", source + "\r\n");
  const Process publisher{command("publish - <" + folder / "address")};
  EXPECT_TRUE(is_seen_and_heard()) << publisher.err();
}

TEST_F(AStream, GoesOutByRtmpAndEverybodyIsTold) {
  Process sink{fmt::format("ffmpeg -nostdin -v error -listen 1 -i {} -c copy -flush_packets 1 {}", address,
                           folder / "got.flv")};
  ASSERT_TRUE(comes_to_listen());
  Process recorder{command("record --height 360 " + address)};
  ASSERT_TRUE(eventually([&] { return !recorder.out().empty(); })) << recorder.err();
  EXPECT_EQ(state()["streaming"].size(), 1);
  EXPECT_EQ(state()["recording"].size(), 1);
  recorder.signal(SIGINT);
  EXPECT_EQ(recorder.wait(), 0) << recorder.err();
  sink.wait();
  EXPECT_EQ(codecs_in(folder / "got.flv"), "h264\naac\n");
  EXPECT_THAT(recorder.out() + recorder.err() + host.err(), Not(HasSubstr("SECRET")));
  EXPECT_TRUE(eventually([&] { return !state().contains("streaming"); }));
}

TEST_F(AStream, WhoseServerRefusesOrDiesIsAFailure) {
  const Outcome refused = run(command("record " + address));
  EXPECT_EQ(refused.exit_code, 1);
  EXPECT_THAT(refused.err, HasSubstr("cannot stream to " + server + " (Connection refused)"));
  const Process sink{fmt::format("ffmpeg -nostdin -v error -listen 1 -i {} -f null -", address)};
  ASSERT_TRUE(comes_to_listen());
  Process recorder{command("record --height 360 " + address)};
  ASSERT_TRUE(eventually([&] { return !recorder.out().empty(); })) << recorder.err();
  sink.signal(SIGKILL);
  EXPECT_EQ(recorder.wait(), 1);
  EXPECT_THAT(recorder.err(), HasSubstr("the stream to " + server + " has broken off"));
}

TEST_F(AStream, IsWrittenAsHlsAndReplacesNoPlaylist) {
  std::filesystem::create_directory(folder / "100%d");
  const std::string playlist = folder / "100%d/call.m3u8";
  Process recorder{command("record --height 360 " + playlist)};
  ASSERT_TRUE(eventually([&] { return read_file(playlist).find(".ts") != std::string::npos; }))
      << recorder.err();
  EXPECT_EQ(state()["streaming"].size(), 1);
  EXPECT_THAT(run(command("record " + playlist)).err, HasSubstr("choose another name"));
  recorder.signal(SIGINT);
  EXPECT_EQ(recorder.wait(), 0) << recorder.err();
  EXPECT_THAT(read_file(playlist), HasSubstr("#EXT-X-ENDLIST"));
  EXPECT_THAT(codecs_in(playlist), HasSubstr("h264\naac\n"));
}

TEST_F(AStream, HasItsKeyInNoRefusal) {
  for (const std::string& words :
       {"record " + server + " SECRET", "record --height " + address, "publish --ivf " + address,
        "watch Ada " + address, "publish " + address, std::string{"record rtpm://127.0.0.1/SECRET"}}) {
    const Outcome outcome = run(command(words));
    EXPECT_NE(outcome.exit_code, 0) << words;
    EXPECT_THAT(outcome.out + outcome.err, AllOf(HasSubstr("tidemesh: "), Not(HasSubstr("SECRET"))));
  }
}

}  // namespace
}  // namespace tidemesh
