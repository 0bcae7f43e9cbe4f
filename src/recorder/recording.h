#pragma once

#include <set>

#include "recorder/feed.h"
#include "recorder/movie.h"
#include "recorder/scene.h"
#include "sound/limiter.h"
#include "sound/mixer.h"

namespace tidemesh::recorder {

// Turns a meeting's frames into one movie. Each frame goes where it was captured.
class Recording {
 public:
  // The movie is made this far behind the present, by when the frames for it have come, and is saved this
  // often. A crash loses the sum of the two.
  static constexpr Duration kLag = 500ms;
  static constexpr Duration kSaveInterval = 500ms;

  // Each picture waits for the streams to be decoded, but no longer than `patience`, in real time.
  Recording(Movie& file, Box size, Instant start, Duration patience = 1h)
      : file_(file), size_(size), start_(start), patience_(patience) {}

  // A longer deadline than the usual adds to kLag, for good. So does a far partner's extension in a scene.
  void allow_for(Duration deadline) { deadline_ = std::max(deadline_, deadline); }
  // For what is captured from then on.
  void set_scene(Scene scene, Instant from = kLongAgo);
  void add(PlayFrame frame);
  // If it is called late, pictures are left out. Sound never is, but a minute or more with no call and no
  // sound is cut short.
  Result<> advance(Instant now);
  Result<> finish(Instant now);
  Duration length(Instant now) const { return now - start_; }

  std::vector<PeerId> take_key_frames_wanted();
  void note_loss(const Lack& lack);
  const LossReport& losses() const { return losses_; }
  // For the user: one line for each member and kind of loss, when it first happens.
  std::vector<std::string> take_warnings() { return std::exchange(warnings_, {}); }

 private:
  static constexpr Duration kUsualDeadline = 150ms;

  Duration lag() const { return kLag + deadline_ - kUsualDeadline + extension_; }
  void cut_gap_before(Instant next);
  void follow_scenes(Instant to);
  void decode(Instant to);
  Picture draw();
  std::string shown_name(const PeerId& id);
  void label(Picture& canvas, const std::string& text, Box tile, bool at_top);

  Movie& file_;
  Box size_;
  Instant start_;
  Duration patience_;
  Duration deadline_ = kUsualDeadline;
  Duration extension_{};
  Scene scene_;
  std::deque<std::pair<Instant, Scene>> coming_;  // those of the last kLag
  std::vector<Box> tiles_;                        // of its subjects
  sound::Mixer sound_{kSampleRate, media::SpeechLag::Burst::batch};
  sound::Limiter limiter_{kSampleRate};
  std::map<PeerId, Feed> feeds_;
  std::map<std::pair<std::string, int>, Picture> labels_;  // by their text and their tile's width
  std::map<std::string, bool> drawable_;                   // by name
  LossReport losses_;
  std::vector<std::string> warnings_;
  Duration next_picture_{};
  Duration saved_{};
  bool told_of_gap_ = false;
  bool told_of_font_ = false;
};

}  // namespace tidemesh::recorder
