#include "recorder/ingest.h"

#include <fmt/format.h>

#include <set>

#include "media/publisher.h"
#include "recorder/source.h"
#include "recorder/transcoders.h"

namespace tidemesh::recorder {
namespace {

constexpr Duration kSourcePatience = 10s;  // also for its first key frame
constexpr Duration kStallWorthTelling = 2s;
// A server begins with what it has kept since a key frame, which is from before we came.
constexpr Duration kBacklogEndsWithin = 2s;
constexpr int kPicturesASecond = 30;
constexpr const char* kTooFast = "it came faster than it can be played, and some was left out";

int lines_for(Rate rate) { return rate.kbps() >= 4000 ? 1080 : rate.kbps() >= 1200 ? 720 : 360; }

// Lets through as much as real time holds, and a burst. To wait instead would delay all that follows for
// good.
class Pace {
 public:
  explicit Pace(Duration burst) : burst_(burst) {}

  bool admits(Instant now, Duration length) {
    busy_until_ = std::max(busy_until_, now);
    if (busy_until_ > now + burst_) return false;
    busy_until_ += length * 49 / 50;  // its clock may be fast
    return true;
  }

 private:
  Duration burst_;
  Instant busy_until_ = kLongAgo;
};

class Ingest {
 public:
  Ingest(Client& client, Rate rate, const std::atomic<bool>& stop)
      : publisher_(client), rate_(rate), stop_(stop) {}

  Result<> run(const media::StreamAddress& address, bool accepts) {
    const std::string name = address.shown();
    if (accepts) fmt::print(stderr, "Waiting for a sender at {}\n", name);
    heard_at_ = accepts ? kNever : host_now();
    Result<> going = source_.open(address, accepts);
    heard_at_ = std::min(heard_at_, host_now());
    while (going && !gives_up()) {
      going = source_.read([&](AVMediaType type, const AVFrame& frame, Duration time) {
        note_life(name);
        return type == AVMEDIA_TYPE_VIDEO ? take_picture(frame, time) : take_sound(frame, time);
      });
    }
    if (!node_) return node_;
    if (stop_) return conclude(name);
    const std::string why =
        has_stalled_ ? fmt::format("nothing that can be played has come for {} s", kSourcePatience / 1s)
                     : going.error().message;
    if (began_at_ == kNever) return fail("cannot publish {}: {}", name, why);
    return fail("{} is no longer published, after {} s: {}", name, (host_now() - began_at_) / 1s, why);
  }

 private:
  // Also attends to the node, since the source may keep us for long.
  bool gives_up() {
    const Instant now = host_now();
    if (node_) node_ = publisher_.attend();
    has_stalled_ |= heard_at_ != kNever && now >= heard_at_ + kSourcePatience;
    return stop_ || !node_ || has_stalled_;
  }

  void note_life(const std::string& name) {
    if (began_at_ == kNever) {
      began_at_ = heard_at_ = host_now();
      fmt::print(stderr, "Publishing {}. Ctrl-C ends it.\n", name);
    }
    note_silence();
  }

  void note_silence() {
    const Duration silence = host_now() - std::exchange(heard_at_, host_now());
    if (silence >= kStallWorthTelling) note_loss("the source stalled");
  }

  void note_standstill() {
    const Instant last = std::exchange(picture_at_, host_now());
    if (last != kNever && picture_at_ >= last + 2 * kStallWorthTelling) note_loss("its picture stood still");
  }

  void note_loss(const std::string& what) {
    if (losses_.insert(what).second) fmt::print(stderr, "tidemesh: {}\n", what);
  }

  void lose_speech(Duration length) {
    publisher_.count_as_missed(length);
    note_loss("some of its sound did not come");
  }

  Result<> turn_on(Track track, Codec codec) {
    return tracks_.insert(track).second ? publisher_.turn_on(track, codec, rate_) : Result<>{};
  }

  Result<> take_picture(const AVFrame& picture, Duration time) {
    note_standstill();
    const Duration length = std::clamp<Duration>(time - std::exchange(picture_time_, time), 0s, 100ms);
    if (!picture_pace_.admits(host_now(), length)) {
      if (host_now() >= began_at_ + kBacklogEndsWithin) skipped_ += length;
      if (skipped_ >= kStallWorthTelling) note_loss(kTooFast);
      return {};
    }
    skipped_ = std::max<Duration>(skipped_ - length / 10, 0s);
    return turn_on(Track::thumbnail, Codec::vp8)
        .and_then([&] { return turn_on(Track::video, Codec::vp8); })
        .and_then([&] { return publish(Track::video, video_, picture, time); })
        .and_then([&] { return publish(Track::thumbnail, thumbnail_, picture, time); });
  }

  Result<> publish(Track track, PictureTranscoder& transcoder, const AVFrame& picture, Duration time) {
    if (publisher_.take_key_frame_wanted(track)) transcoder.want_key_frame();
    return transcoder.take(picture, time).map([&](const std::optional<media::FeedFrame>& frame) {
      if (frame) publisher_.publish(track, *frame);
    });
  }

  Result<> take_sound(const AVFrame& sound, Duration time) {
    return turn_on(Track::speech, Codec::opus)
        .and_then([&] { return sound_.take(sound, time); })
        .map([&](const std::vector<SoundTranscoder::Packet>& packets) {
          for (const SoundTranscoder::Packet& packet : packets) publish(packet);
        });
  }

  void publish(const SoundTranscoder::Packet& packet) {
    const Instant now = host_now();
    const Duration lost = publisher_.tally().hear(now, 0, packet.frame.time, SoundTranscoder::kPacket);
    if (lost > 0s) lose_speech(lost);
    if (sound_pace_.admits(now, SoundTranscoder::kPacket))
      return publisher_.publish(Track::speech, packet.frame);
    if (now < began_at_ + kBacklogEndsWithin) return;
    publisher_.count_as_missed(SoundTranscoder::kPacket);
    note_loss(kTooFast);
  }

  Result<> conclude(const std::string& name) {
    if (began_at_ == kNever) return fail("stopped before anything had come from {}", name);
    note_silence();
    note_standstill();
    if (source_.damaged() > 0)
      losses_.insert(fmt::format("{} of its packets came damaged", source_.damaged()));
    if (!losses_.empty()) return fail("the meeting lacks some of {}: {}", name, fmt::join(losses_, "; "));
    return publisher_.outcome();
  }

  media::Publisher publisher_;
  Rate rate_;
  const std::atomic<bool>& stop_;
  Result<> node_;
  std::set<Track> tracks_;
  std::set<std::string> losses_;
  Instant began_at_ = kNever;
  Instant heard_at_ = kNever;
  bool has_stalled_ = false;
  PictureTranscoder video_{rate_, lines_for(rate_), kPicturesASecond};
  PictureTranscoder thumbnail_{kUsualThumbnailRate, 180, kPicturesASecond / 2};
  Instant picture_at_ = kNever;
  Duration picture_time_{};
  Duration skipped_{};  // what is played pays it off
  Pace picture_pace_{400ms};
  SoundTranscoder sound_;
  Pace sound_pace_{1s};
  Source source_{[this] { return gives_up(); }};  // the last, since its end asks that too
};

}  // namespace

Result<> ingest(const std::filesystem::path& api_socket, const media::StreamAddress& address, bool accepts,
                Rate rate, const std::atomic<bool>& stop) {
  return Client::connect(api_socket).and_then([&](Client client) {
    return Ingest{client, rate, stop}.run(address, accepts);
  });
}

}  // namespace tidemesh::recorder
