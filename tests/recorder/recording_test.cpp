// Recordings are made in virtual time, and read back as a player would read them.

#include "recorder/recording.h"

#include "recorder/movie_file.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "recorder/handover.h"

// Fontconfig keeps offsets where others keep pointers, so LeakSanitizer takes its settings for lost.
extern "C" const char* __lsan_default_suppressions() { return "leak:libfontconfig"; }

namespace tidemesh::recorder {
namespace {

using testing::HasSubstr;

const PeerId kAda{{1}};
const PeerId kBo{{2}};
constexpr Box kSize{0, 0, 640, 360};
constexpr Instant kStart{100s};
constexpr int kPacketSamples = 960;

Av<AVCodecContext> open_encoder(const char* name, auto configure) {
  Av<AVCodecContext> encoder{avcodec_alloc_context3(avcodec_find_encoder_by_name(name))};
  encoder->time_base = {1, kSampleRate};
  configure(*encoder);
  EXPECT_EQ(avcodec_open2(encoder.get(), nullptr, nullptr), 0) << name;
  return encoder;
}

Bytes encode(AVCodecContext& encoder, const AVFrame& frame, bool last) {
  const Av<AVPacket> packet{av_packet_alloc()};
  avcodec_send_frame(&encoder, &frame);
  if (last) avcodec_send_frame(&encoder, nullptr);
  EXPECT_EQ(avcodec_receive_packet(&encoder, packet.get()), 0);
  return {packet->data, packet->data + packet->size};
}

// One grey picture, as a key frame of "libvpx" or as a file of "libwebp".
Bytes grey(const char* codec, uint8_t level, int width = 128, int height = 72, AVRational pixel = {}) {
  Picture picture{width, height};
  picture.fill(picture.box(), level);
  const auto encoder = open_encoder(codec, [&](AVCodecContext& it) {
    it.width = width;
    it.height = height;
    it.max_b_frames = 0;
    if (pixel.num > 0) it.sample_aspect_ratio = picture.frame().sample_aspect_ratio = pixel;
    it.pix_fmt = AV_PIX_FMT_YUV420P;
  });
  picture.frame().pts = 0;
  return encode(*encoder, picture.frame(), true);
}

class Tone {
 public:
  Tone(double hertz, float volume) : hertz_(hertz), volume_(volume) {}

  Bytes next_packet() {
    const Av<AVFrame> frame{av_frame_alloc()};
    frame->format = AV_SAMPLE_FMT_FLT;
    frame->nb_samples = kPacketSamples;
    frame->ch_layout = encoder_->ch_layout;
    frame->pts = made_;
    av_frame_get_buffer(frame.get(), 0);
    for (float& sample : std::span{reinterpret_cast<float*>(frame->data[0]), kPacketSamples})
      sample = volume_ * static_cast<float>(std::sin(2 * std::numbers::pi * hertz_ * made_++ / kSampleRate));
    return encode(*encoder_, *frame, false);
  }

 private:
  double hertz_;
  float volume_;
  int made_ = 0;
  Av<AVCodecContext> encoder_ = open_encoder("libopus", [](AVCodecContext& it) {
    it.sample_rate = kSampleRate;
    it.sample_fmt = AV_SAMPLE_FMT_FLT;
    it.bit_rate = 64'000;
    av_channel_layout_default(&it.ch_layout, 1);
  });
};

struct Movie {
  std::vector<std::pair<Duration, Av<AVFrame>>> pictures;
  std::vector<float> sound;

  Duration length() const {
    return std::min(pictures.empty() ? 0s : pictures.back().first,
                    from_seconds(1.0 * sound.size() / kSampleRate));
  }
  int grey_at(Duration time, int x, int y) const {
    const auto shown = std::ranges::find_if(pictures, [&](const auto& each) { return each.first >= time; });
    return shown == pictures.end() ? -1 : shown->second->data[0][y * shown->second->linesize[0] + x];
  }
  // The amplitude of one pitch, over a tenth of a second.
  double level_at(Duration time, double hertz) const {
    const int first = static_cast<int>(to_seconds(time) * kSampleRate), count = kSampleRate / 10;
    double sine = 0, cosine = 0;
    for (int i = first; i < first + count; ++i) {
      sine += sound.at(i) * std::sin(2 * std::numbers::pi * hertz * i / kSampleRate);
      cosine += sound.at(i) * std::cos(2 * std::numbers::pi * hertz * i / kSampleRate);
    }
    return 2 * std::hypot(sine, cosine) / count;
  }
};

Movie play(const std::filesystem::path& path) {
  Movie movie;
  AVFormatContext* file = nullptr;
  if (avformat_open_input(&file, path.c_str(), nullptr, nullptr) < 0) return movie;
  std::vector<Av<AVCodecContext>> decoders;
  for (const AVStream* stream : std::span{file->streams, file->nb_streams}) {
    decoders.emplace_back(avcodec_alloc_context3(avcodec_find_decoder(stream->codecpar->codec_id)));
    avcodec_parameters_to_context(decoders.back().get(), stream->codecpar);
    avcodec_open2(decoders.back().get(), nullptr, nullptr);
  }
  for (const Av<AVPacket> packet{av_packet_alloc()}; av_read_frame(file, packet.get()) == 0;
       av_packet_unref(packet.get())) {
    AVCodecContext* decoder = decoders[packet->stream_index].get();
    Av<AVFrame> frame{av_frame_alloc()};
    if (avcodec_send_packet(decoder, packet.get()) < 0 || avcodec_receive_frame(decoder, frame.get()) < 0)
      continue;
    if (frame->width > 0) {
      const double seconds =
          static_cast<double>(frame->pts) * av_q2d(file->streams[packet->stream_index]->time_base);
      movie.pictures.emplace_back(from_seconds(seconds), std::move(frame));
    } else {
      std::copy_n(reinterpret_cast<const float*>(frame->data[0]), frame->nb_samples,
                  std::back_inserter(movie.sound));
    }
  }
  avformat_close_input(&file);
  return movie;
}

class RecordingTest : public testing::Test {
 protected:
  RecordingTest() { av_log_set_level(AV_LOG_QUIET); }
  ~RecordingTest() override { std::filesystem::remove(path); }

  void send(const PeerId& source, Track track, FrameInfo info, Bytes data) {
    recording.add({source, stream_of(RunTag{source.key[0]}, track), numbers[{source, track}]++, info, now,
                   now + 150ms, std::move(data)});
  }
  void show(const PeerId& source, uint8_t level) {
    send(source, Track::video, {.key = true, .codec = Codec::vp8}, grey("libvpx", level));
  }
  // A screen of two blocks, with a patch for one of them.
  void patch(uint8_t sharing, uint8_t column, uint8_t level) {
    const Bytes webp = grey("libwebp", level);
    Bytes data{'T', 'M', 'S', '1', sharing, 0, 0, 1, 128, 0, 1, 1, 1, column, 0, 1, 1};
    Writer{data}.u16(static_cast<uint16_t>(webp.size()));
    Writer{data}.bytes(webp);
    send(kAda, Track::video, {}, data);
  }
  void run_for(Duration time, const std::map<PeerId, Tone*>& voices = {}) {
    for (const Instant end = now + time; now < end; now += 20ms) {
      for (const auto& [id, tone] : voices)
        send(id, Track::speech, {.codec = Codec::opus}, tone->next_packet());
      ASSERT_TRUE(recording.advance(now));
    }
  }
  Movie finish() {
    EXPECT_TRUE(recording.finish(now));
    return play(path);
  }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / fmt::format("tidemesh-recording-{}.mp4", getpid());
  std::unique_ptr<MovieFile> file = MovieFile::create(path, kSize).value();
  Recording recording{*file, kSize, kStart};
  Instant now = kStart;
  std::map<std::pair<PeerId, Track>, FrameNumber> numbers;
};

TEST_F(RecordingTest, HoldsEveryVoiceAndEachPictureWhereItWasCaptured) {
  recording.set_scene({.names = {{kAda, "Ada"}, {kBo, "بو"}}, .subjects = {{kAda}, {kBo}}});
  Tone low{500, 0.3f}, high{1200, 0.3f};
  show(kAda, 100);
  show(kBo, 200);
  run_for(1s, {{kAda, &low}});
  show(kAda, 150);
  run_for(1s, {{kAda, &low}, {kBo, &high}});
  const Movie movie = finish();

  EXPECT_NEAR(to_seconds(movie.length()), 2, 0.1);
  EXPECT_NEAR(movie.grey_at(900ms, 160, 180), 100, 4);
  EXPECT_NEAR(movie.grey_at(1080ms, 160, 180), 150, 4);
  EXPECT_NEAR(movie.grey_at(1080ms, 480, 180), 200, 4);
  EXPECT_NEAR(movie.level_at(880ms, 500), 0.3, 0.05);
  EXPECT_NEAR(movie.level_at(880ms, 1200), 0, 0.02);
  EXPECT_NEAR(movie.level_at(1080ms, 500), 0.3, 0.05);
  EXPECT_NEAR(movie.level_at(1080ms, 1200), 0.3, 0.05);
}

// The file is read while it is still open, which is what a killed recorder leaves.
TEST_F(RecordingTest, AtEveryMomentTheFilePlaysToWithinTwoSecondsOfThePresent) {
  recording.set_scene({.subjects = {{kAda}}});
  Tone tone{500, 0.3f};
  Duration worst{};
  while (now < kStart + 5s) {
    run_for(140ms, {{kAda, &tone}});
    worst = std::max(worst, now - kStart - play(path).length());
  }
  EXPECT_LT(worst, 1200ms);

  // And so it does if the last fragment was cut short as it was written.
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 3000);
  EXPECT_LT(now - kStart - play(path).length(), 2s);
}

TEST_F(RecordingTest, LoudVoicesTogetherDoNotClip) {
  Tone low{500, 0.9f}, high{1200, 0.9f};
  run_for(1s, {{kAda, &low}, {kBo, &high}});
  const Movie movie = finish();
  EXPECT_LT(std::ranges::max(movie.sound), 1);
  EXPECT_GT(movie.level_at(500ms, 500), 0.3);
  EXPECT_LT(movie.level_at(500ms, 2 * 1200 - 500), 0.02);  // what clipping would add
}

TEST_F(RecordingTest, ARecorderThatIsHeldUpLosesNoSoundAndKeepsItsTime) {
  recording.set_scene({.subjects = {{kAda}}});
  Tone tone{500, 0.3f};
  run_for(1s);
  for (; now < kStart + 4s; now += 20ms)
    send(kAda, Track::speech, {.codec = Codec::opus}, tone.next_packet());
  show(kAda, 200);
  run_for(1s);
  const Movie movie = finish();
  for (Duration at = 1100ms; at < 3900ms; at += 100ms) EXPECT_NEAR(movie.level_at(at, 500), 0.3, 0.05);
  EXPECT_LT(movie.grey_at(3900ms, 320, 180), 60);
  EXPECT_NEAR(movie.grey_at(4100ms, 320, 180), 200, 4);
}

TEST_F(RecordingTest, HoldsAFarPartnersSpeechWholeAndWhereItWasCapturedThoughTheDeadlineGrows) {
  const std::string far = fmt::format(R"({{"id":"{}","extension_ms":800}})", kAda.to_string());
  recording.set_scene(
      scene_of(R"({"standing":"admitted","spotlight":null,"people":[)" + far + "]}", true).value());
  Tone tone{500, 0.3f};
  for (run_for(2s); now < kStart + 6s; run_for(20ms)) {
    if (now == kStart + 3s) recording.allow_for(2s);
    send(kAda, Track::speech, {.codec = Codec::opus, .capture_lead = 840ms}, tone.next_packet());
  }
  EXPECT_THAT(recording.take_warnings(), testing::IsEmpty());
  const Movie movie = finish();
  for (Duration at = 1240ms; at < 5s; at += 100ms) EXPECT_NEAR(movie.level_at(at, 500), 0.3, 0.05);
}

TEST_F(RecordingTest, SpeechThatWasOnItsWayAtTheStartIsNoBurst) {
  Tone tone{500, 0.3f};
  now -= 120ms;
  for (int packet = 0; packet < 6; ++packet, now += 20ms)
    send(kAda, Track::speech, {.codec = Codec::opus}, tone.next_packet());
  run_for(3s, {{kAda, &tone}});
  EXPECT_EQ(recording.losses().times(), "");
  EXPECT_NEAR(finish().level_at(100ms, 500), 0.3, 0.05);
}

TEST_F(RecordingTest, TimeAsleepIsLeftOutWhetherSpeechOrTheClockShowsItFirst) {
  Tone low{500, 0.3f}, high{1200, 0.3f};
  run_for(1s, {{kAda, &low}});
  now += 2min;
  run_for(1s, {{kAda, &high}});
  now += 2min;
  ASSERT_TRUE(recording.advance(now));
  run_for(1s, {{kAda, &low}});
  EXPECT_THAT(recording.take_warnings(), testing::Contains(HasSubstr("is left out")).Times(2));
  const Movie movie = finish();
  ASSERT_NEAR(to_seconds(movie.length()), 7, 0.2);
  for (const Duration at : {100ms, 800ms, 6100ms, 6800ms}) EXPECT_NEAR(movie.level_at(at, 500), 0.3, 0.05);
  for (const Duration at : {3100ms, 3800ms}) EXPECT_NEAR(movie.level_at(at, 1200), 0.3, 0.05);
}

TEST_F(RecordingTest, ABlockOfAScreenWhoseChangeWasMissedIsBlankAndIsAskedFor) {
  recording.set_scene({.subjects = {{kAda, true}}});
  const auto share = [&](uint8_t left_version, uint8_t right_version, uint8_t column) {
    const Bytes webp = grey("libwebp", 200);
    Bytes data{'T', 'M', 'S', '1', 0, 0, 0, 1, 128, 0, left_version, right_version, 1, column, 0, 1, 1};
    Writer{data}.u16(static_cast<uint16_t>(webp.size()));
    Writer{data}.bytes(webp);
    send(kAda, Track::video, {}, data);
  };
  share(1, 1, 0);
  share(1, 1, 1);
  run_for(1s);
  recording.take_key_frames_wanted();
  share(1, 2, 0);
  run_for(1s);
  EXPECT_THAT(recording.take_key_frames_wanted(), testing::ElementsAre(kAda));
  const Movie movie = finish();
  EXPECT_NEAR(movie.grey_at(500ms, 480, 180), 200, 4);
  EXPECT_NEAR(movie.grey_at(1500ms, 160, 180), 200, 4);
  EXPECT_LT(movie.grey_at(1500ms, 480, 180), 60);
}

TEST_F(RecordingTest, AClipTakesThePlaceOfTheSharedScreenAndTheCameraDoesNot) {
  recording.set_scene({.subjects = {{kAda, true}}});
  patch(1, 0, 200);
  show(kAda, 80);
  run_for(1s);
  send(kAda, Track::video, {}, {'T', 'M', 'S', '1', 0, 0, 1, 0, 1, 0, 0});
  show(kAda, 120);
  run_for(1s);
  patch(2, 0, 160);
  show(kAda, 80);
  run_for(1s);
  const Movie movie = finish();
  EXPECT_NEAR(movie.grey_at(500ms, 160, 180), 200, 4);
  EXPECT_NEAR(movie.grey_at(1500ms, 320, 180), 120, 4);
  EXPECT_NEAR(movie.grey_at(2500ms, 160, 180), 160, 4);
}

TEST_F(RecordingTest, ANewSharingNeverBeginsWithThePictureOfTheLast) {
  recording.set_scene({.subjects = {{kAda, true}}});
  patch(1, 0, 200);
  run_for(1s);
  recording.set_scene({.subjects = {{kAda}}});
  patch(1, 0, 200);  // it comes after the news that the sharing has ended
  run_for(1s);
  recording.set_scene({.subjects = {{kAda, true}}});
  run_for(1s);
  patch(2, 0, 120);
  run_for(1s);
  const Movie movie = finish();
  EXPECT_NEAR(movie.grey_at(300ms, 160, 180), 200, 4);
  for (Duration at = 1100ms; at < 2900ms; at += 100ms) EXPECT_LT(movie.grey_at(at, 160, 180), 60);
  EXPECT_NEAR(movie.grey_at(3200ms, 160, 180), 120, 4);
}

// The left block has changed 256 times meanwhile.
TEST_F(RecordingTest, AScreenIsForgottenBeforeItsVersionsCanComeRound) {
  recording.set_scene({.subjects = {{kAda, true}}});
  patch(1, 0, 200);
  run_for(1s);
  now += 30s;
  patch(1, 1, 120);
  run_for(1s);
  const Movie movie = finish();
  EXPECT_LT(movie.grey_at(31'500ms, 160, 180), 60);
  EXPECT_NEAR(movie.grey_at(31'500ms, 480, 180), 120, 4);
}

TEST_F(RecordingTest, AVoiceIsBackInStepSoonAfterABurstAndWhatWasLeftOutIsTold) {
  Tone low{500, 0.3f}, high{1200, 0.3f};
  for (int packet = 0; packet < 100; ++packet)
    send(kAda, Track::speech, {.codec = Codec::opus}, low.next_packet());
  run_for(2s, {{kAda, &low}});
  run_for(1s, {{kAda, &high}});
  EXPECT_THAT(recording.take_warnings(), testing::ElementsAre(HasSubstr("speech")));
  EXPECT_NEAR(finish().level_at(2120ms, 1200), 0.3, 0.05);
}

TEST_F(RecordingTest, SpeechThatComesInLongBatchesIsAllKept) {
  Tone tone{500, 0.3f};
  for (int batch = 0; batch < 3; ++batch) {
    for (int packet = 0; packet < 100; ++packet)
      send(kAda, Track::speech, {.codec = Codec::opus}, tone.next_packet());
    run_for(batch < 2 ? 2s : 0s);
  }
  EXPECT_THAT(recording.take_warnings(), testing::IsEmpty());
  const Movie movie = finish();
  for (const Duration at : {1500ms, 3500ms, 5500ms}) EXPECT_NEAR(movie.level_at(at, 500), 0.3, 0.05);
}

TEST_F(RecordingTest, ACameraThatComesBackDoesNotBeginWithItsOldPicture) {
  recording.set_scene({.subjects = {{kAda}, {kAda, true}}});
  show(kAda, 200);
  run_for(1s);
  recording.set_scene({.subjects = {{kAda, true}}}, now);
  run_for(1s);
  recording.set_scene({.subjects = {{kAda}}}, now);
  run_for(1s);
  EXPECT_LT(finish().grey_at(2500ms, 320, 180), 60);
}

TEST_F(RecordingTest, ASceneBeginsWithWhatWasCapturedAsItBegan) {
  recording.set_scene({.subjects = {{kAda}}});
  show(kAda, 100);
  run_for(1s);
  recording.set_scene({.subjects = {{kBo}}}, now);
  show(kBo, 200);
  run_for(1s);
  const Movie movie = finish();
  EXPECT_NEAR(movie.grey_at(900ms, 320, 180), 100, 4);
  EXPECT_NEAR(movie.grey_at(1080ms, 320, 180), 200, 4);
}

TEST_F(RecordingTest, GoesOnWhileItsDiskHangsAndLosesNothing) {
  std::filesystem::remove(path);
  std::promise<void> over;
  const std::shared_future<void> hang = over.get_future();
  std::atomic<bool> was_waited_for = false;
  const auto sync = [&](int) {
    if (!was_waited_for) was_waited_for = hang.wait_for(60s) == std::future_status::timeout;
    return 0;
  };
  const auto slow = MovieFile::create(path, kSize, {0s, sync}).value();
  Recording onto_slow{*slow, kSize, kStart};
  for (; now < kStart + 3s; now += 20ms) ASSERT_TRUE(onto_slow.advance(now));
  over.set_value();
  ASSERT_TRUE(onto_slow.finish(now));
  EXPECT_FALSE(was_waited_for);
  EXPECT_GE(play(path).pictures.size(), 74);
}

TEST_F(RecordingTest, ADiskThatFailsEndsIt) {
  std::filesystem::remove(path);
  const auto broken = MovieFile::create(path, kSize, {0s, [](int) { return errno = EIO, -1; }}).value();
  EXPECT_THAT(Recording(*broken, kSize, kStart).finish(now + 1s).error().message, HasSubstr("cannot write"));
}

TEST_F(RecordingTest, SaysForWhomTheGridHasNoTile) {
  std::string people;
  for (uint8_t number = 10; number < 60; ++number) {
    people += fmt::format(R"({}{{"id":"{}","name":"No. {}","camera":true}})", people.empty() ? "" : ",",
                          PeerId{{number}}.to_string(), number);
  }
  recording.set_scene(
      scene_of(R"({"standing":"admitted","spotlight":null,"people":[)" + people + "]}", true).value());
  run_for(600ms);
  EXPECT_THAT(recording.take_warnings(), testing::ElementsAre(testing::ContainsRegex("No. 59.*tiles")));
}

TEST_F(RecordingTest, SaysSoIfItHasLeftOutSecondsOfPictures) {
  run_for(1s);
  now += 5s;
  run_for(1s);
  EXPECT_THAT(recording.take_warnings(), testing::ElementsAre(HasSubstr("5 s without a picture")));
}

TEST_F(RecordingTest, CountsEachShorterFreezeToo) {
  recording.set_scene({.subjects = {{kAda}}});
  for (int times = 0; times < 2; ++times, now += 1500ms) run_for(5s);
  run_for(1s);
  EXPECT_EQ(recording.losses().times(), "0:04-0:07, 0:11-0:13");
}

TEST_F(RecordingTest, SaysSoIfNoFontHasAName) {
  recording.set_scene({.names = {{kAda, "Ada"}, {kBo, "\U000ABCDE"}}, .subjects = {{kAda}, {kBo}}});
  run_for(1s);
  EXPECT_THAT(recording.take_warnings(), testing::ElementsAre(HasSubstr("name \U000ABCDE")));
}

TEST_F(RecordingTest, RubbishFromAMemberSpoilsNothing) {
  recording.set_scene({.names = {{kAda, std::string(64, 'W')}}, .subjects = {{kAda}, {kAda, true}, {kBo}}});
  show(kBo, 200);
  for (const Codec codec : {Codec::opaque, Codec::vp8, Codec::vp9, Codec::h264, Codec::opus}) {
    for (const Track track : {Track::video, Track::speech})
      send(kAda, track, {.key = true, .codec = codec}, Bytes(300, 0xf7));
  }
  send(kAda, Track::video, {}, {'T', 'M', 'S', '1', 0, 0, 1, 0, 1, 0, 1, 1, 0, 0, 1, 1, 1, 0, 9});
  run_for(1s);
  EXPECT_NEAR(finish().grey_at(500ms, 320, 270), 200, 4);
}

TEST_F(RecordingTest, APatchThatIsLargerThanItsBlocksIsNotDecoded) {
  recording.set_scene({.subjects = {{kAda, true}}});
  const Bytes webp = grey("libwebp", 200, 512, 512);
  Bytes data{'T', 'M', 'S', '1', 0, 0, 128, 0, 128, 0, 1, 1, 0, 0, 1, 1};
  Writer{data}.u16(static_cast<uint16_t>(webp.size()));
  Writer{data}.bytes(webp);
  send(kAda, Track::video, {}, data);
  run_for(1s);
  EXPECT_LT(finish().grey_at(500ms, 320, 180), 60);
}

// Ada's frames would take minutes, on any machine. Only here does real time matter.
TEST_F(RecordingTest, ACameraThatIsTooMuchToDecodeHoldsUpNobodyElseAndIsAskedToBeginAgain) {
  Recording hasty{*file, kSize, kStart, 1ms};
  hasty.set_scene({.subjects = {{kAda}, {kBo}}});
  const auto frame = [&](const PeerId& source, const Bytes& data) {
    hasty.add({source,
               stream_of(RunTag{source.key[0]}, Track::video),
               numbers[{source, Track::video}]++,
               {.key = true, .codec = Codec::vp8},
               now,
               now + 150ms,
               data});
  };
  const Bytes huge = grey("libvpx", 100, 4096, 2304), small = grey("libvpx", 200);
  const auto began = std::chrono::steady_clock::now();
  frame(kBo, small);
  Tone tone{500, 0.3f};
  for (; now < kStart + 4s; now += 20ms) {
    for (int copy = 0; copy < 100; ++copy) frame(kAda, huge);
    hasty.add(
        {kBo, stream_of(RunTag{2}, Track::speech), 0, {.codec = Codec::opus}, now, now, tone.next_packet()});
    ASSERT_TRUE(hasty.advance(now));
    ASSERT_LT(std::chrono::steady_clock::now() - began, 60s);
  }
  EXPECT_THAT(hasty.take_key_frames_wanted(), testing::Contains(kAda));
  EXPECT_THAT(hasty.take_warnings(), testing::Contains(HasSubstr("cannot decode their video in time")));
  const Movie movie = play(path);
  EXPECT_GT(movie.length(), 2800ms);
  EXPECT_NEAR(movie.level_at(2500ms, 500), 0.3, 0.05);
}

TEST_F(RecordingTest, SaysOnceWhoseVideoItDropsAndWhy) {
  recording.set_scene({.names = {{kAda, "Ada"}, {kBo, "Bo"}}, .subjects = {{kAda}, {kBo}}});
  const Bytes too_large = grey("libvpx", 100, 4112, 2304);
  for (int second = 0; second < 2; ++second) {
    send(kAda, Track::video, {.key = true, .codec = Codec::vp8}, too_large);
    show(kBo, 200);
    run_for(1s);
  }
  EXPECT_THAT(recording.take_warnings(),
              testing::ElementsAre(testing::ContainsRegex("Ada.*too much memory")));

  Handover handover;
  while (handover.put({kBo, stream_of(RunTag{2}, Track::video), 0, {}, now, now, Bytes(1 << 20)})) continue;
  handover.exchange_with(recording);
  EXPECT_THAT(recording.take_warnings(), testing::ElementsAre(testing::ContainsRegex("Bo.*stalled")));
}

TEST_F(RecordingTest, PixelsThatAreNotSquareGiveThePictureItsTrueShape) {
  recording.set_scene({.subjects = {{kAda}}});
  send(kAda, Track::video, {.key = true, .codec = Codec::h264}, grey("libx264", 200, 352, 288, {16, 11}));
  run_for(1s);
  const Movie movie = finish();
  // At 16:9 it fills the recording. With square pixels it would leave 100 at each side.
  for (const int x : {20, kSize.width - 20}) EXPECT_NEAR(movie.grey_at(500ms, x, 100), 200, 5);
}

class FrozenCamera : public RecordingTest {
 protected:
  FrozenCamera() { recording.set_scene({.names = {{kAda, "Ada"}}, .subjects = {{kAda}}}); }
  // Each frame refers to the one before.
  void go_on_for(Duration time) {
    for (const Instant end = now + time; now < end; run_for(100ms))
      send(kAda, Track::video, {.codec = Codec::vp8, .refers_back = 1}, Bytes{1, 0, 0});
  }
  void lose_a_frame() { ++numbers[{kAda, Track::video}]; }
  void expect_warning() {
    run_for(1s);
    EXPECT_THAT(recording.take_warnings(), testing::ElementsAre(testing::ContainsRegex("Ada.*stands still")));
  }
};

TEST_F(FrozenCamera, IsToldOfIfNoKeyFrameEverComes) {
  go_on_for(4s);
  expect_warning();
}

TEST_F(FrozenCamera, OrIfFramesKeepGettingLostButNotForTheFirstWaitOrTheOddLoss) {
  const auto freeze_and_play = [&](Duration frozen, Duration played) {
    lose_a_frame();
    go_on_for(frozen);
    show(kAda, 100);
    go_on_for(played);
  };
  for (int times = 0; times < 3; ++times) freeze_and_play(2s, 20s);
  EXPECT_THAT(recording.take_warnings(), testing::IsEmpty());
  for (int times = 0; times < 5; ++times) freeze_and_play(1s, 1s);
  expect_warning();
}

TEST(Decoder, ManyThatKeepHugePicturesShareOneStockOfMemoryAndLeaveUsualCamerasAlone) {
  av_log_set_level(AV_LOG_QUIET);
  const auto key_frame = [](int width, int height, int references) {
    Picture picture{width, height};
    picture.fill(picture.box(), 100);
    picture.frame().pts = 0;
    const auto encoder = open_encoder("libx264", [&](AVCodecContext& it) {
      it.width = width;
      it.height = height;
      it.max_b_frames = 0;
      it.refs = references;
      it.pix_fmt = AV_PIX_FMT_YUV420P;
    });
    return encode(*encoder, picture.frame(), true);
  };
  // It may come to keep 280 MB.
  const Bytes huge = key_frame(4096, 2304, 16);
  std::vector<Decoder> decoders;
  size_t decoded = 0;
  for (int camera = 0; camera < 8; ++camera)
    decoded += decoders.emplace_back(AV_CODEC_ID_H264).decode(huge) != nullptr;
  EXPECT_EQ(decoded, 4);
  EXPECT_TRUE(Decoder{AV_CODEC_ID_H264}.decode(key_frame(1920, 1080, 4)));
  decoders.clear();
  EXPECT_TRUE(Decoder{AV_CODEC_ID_H264}.decode(huge));
}

TEST(Handover, ThoseWhoSendTooMuchWhileTheDiskStallsLeaveRoomForTheOthers) {
  for (const Track track : {Track::video, Track::speech}) {
    Handover handover;
    const auto put = [&](uint8_t source, size_t bytes) {
      return handover.put(
          {{{source}}, stream_of(RunTag{source}, track), 0, {}, kStart, kStart, Bytes(bytes)});
    };
    size_t taken = 0;
    for (int frame = 0; frame < 3000; ++frame) taken += put(1 + frame % 3, 50'000);
    EXPECT_LT(taken * 50'000, 64 << 20);
    for (int frame = 0; frame < 15'000; ++frame) ASSERT_TRUE(put(9, 160));  // five minutes of speech
  }
}

TEST(Decoder, RefusesAPacketOfMoreSlicesThanAPictureHas) {
  const Bytes picture = grey("libx264", 100);
  EXPECT_TRUE(Decoder{AV_CODEC_ID_H264}.decode(picture));
  Bytes many;
  for (int copy = 0; copy < 600; ++copy) Writer{many}.bytes(picture);
  EXPECT_FALSE(Decoder{AV_CODEC_ID_H264}.decode(many));
}

// In the time of the processor, which a busy machine does not stretch.
TEST(SoundMix, DoesNotDecodeMoreOfAVoiceThanThereIsTimeFor) {
  const Bytes packet = Tone{500, 0.3f}.next_packet();
  const auto time_for = [](auto work) {
    const std::clock_t began = std::clock();
    for (int copy = 0; copy < 10'000; ++copy) work();
    return std::clock() - began;
  };
  sound::Decoder decoder;
  sound::Mixer mix{kSampleRate, media::SpeechLag::Burst::batch};
  EXPECT_LT(time_for([&] { mix.add(kAda, 0, packet, {}); }), time_for([&] { decoder.decode(packet); }) / 3);
}

TEST_F(RecordingTest, NeverReplacesAFile) {
  EXPECT_THAT(MovieFile::create(path, kSize).error().message, HasSubstr("exists"));
}

TEST(ScreenWatch, AScreenThatStopsComingIsStalledUntilItHasComeSteadilyAgain) {
  ScreenWatch watch;
  Instant now = kStart;
  const auto stalled_after = [&](Duration time, const PeerId& sender) {
    for (const Instant end = now + time; now < end; now += 100ms) {
      watch.follow(now, {.subjects = {{kAda, true}}});
      watch.on_screen_frame(now, sender);
    }
    return watch.is_stalled(now);
  };
  EXPECT_FALSE(stalled_after(10s, kAda));
  EXPECT_FALSE(stalled_after(2s, kBo));
  EXPECT_TRUE(stalled_after(2s, kBo));
  EXPECT_TRUE(stalled_after(1s, kAda));
  EXPECT_FALSE(stalled_after(4s, kAda));
  watch.follow(now, {.subjects = {{kAda}}});
  EXPECT_FALSE(watch.is_stalled(now + 1min));
}

TEST(Scene, HasOnlyThoseWhoSendToTheRecordersRoom) {
  const auto subjects = [](int own, int adas, int bos, const std::string& more = "") {
    const std::string json =
        fmt::format(R"({{"standing":"admitted","spotlight":null,"rooms":{{"own":{}}}{},"people":[)"
                    R"({{"id":"{}","camera":true,"room":{}}},{{"id":"{}","camera":true,"room":{}}}]}})",
                    own, more, kAda.to_string(), adas, kBo.to_string(), bos);
    return scene_of(json, true).value().subjects;
  };
  using All = std::vector<Scene::Subject>;
  EXPECT_EQ(subjects(0, 0, 1), (All{{kAda}}));
  EXPECT_EQ(subjects(1, 0, 1), (All{{kBo}}));
  EXPECT_EQ(subjects(1, 255, 2), (All{{kAda}}));
  EXPECT_EQ(subjects(255, 0, 1), (All{{kAda}}));
  const std::string french =
      fmt::format(R"(,"interpreters":[{{"id":"{}","language":"fr"}}])", kBo.to_string());
  EXPECT_EQ(subjects(0, 0, 0, french), (All{{kAda}}));
  EXPECT_EQ(subjects(0, 0, 0, french + R"(,"language":"fr")"), (All{{kAda}, {kBo}}));
}

TEST(Scene, IsAScreenOrElseTheSpotlightOrElseAllCameras) {
  const auto subjects = [](const std::string& spotlight, const char* more, bool grid) {
    const std::string json = fmt::format(
        R"({{"standing":"admitted","spotlight":{},"people":[{{"id":"{}","camera":true{}}},{{"id":"{}","camera":true}}]}})",
        spotlight, kAda.to_string(), more, kBo.to_string());
    return scene_of(json, grid).value().subjects;
  };
  using All = std::vector<Scene::Subject>;
  const std::string bo = '"' + kBo.to_string() + '"';
  EXPECT_EQ(subjects("null", "", false), (All{{kAda}, {kBo}}));
  EXPECT_EQ(subjects(bo, "", false), (All{{kBo}}));
  EXPECT_EQ(subjects(bo, R"(,"screen":true)", false), (All{{kAda, true}}));
  EXPECT_EQ(subjects(bo, R"(,"screen":true,"screen_only":true)", true), (All{{kAda, true}, {kBo}}));
}

}  // namespace
}  // namespace tidemesh::recorder
