#pragma once

#include <map>

#include "base/playback.h"

namespace tidemesh::overview {

// Its number is on the wire. docs/overview.md says when each is given.
enum class Trouble : uint8_t {
  download,
  computer,
  too_far,
  no_host,
  speaker,
  shortage,
  network,
  disconnected
};
inline constexpr std::array kTroubleNames{"download", "computer", "too_far", "no_host",
                                          "speaker",  "shortage", "network", "disconnected"};
inline constexpr size_t kTroubles = kTroubleNames.size();

// Somebody who does not hear or see well.
struct Case {
  ShortId who{};
  Trouble cause = Trouble::network;
  uint8_t speech_lost = 0;  // in percent; zero if they hear well
  uint8_t video_lost = 0;
  ShortId suspect{};  // the source that it may be due to instead

  int severity() const { return 2 * speech_lost + video_lost; }
};

struct Diagnosis {
  std::optional<Case> trouble;
  bool is_receiving = false;
  // A source that comes badly while most others come well, and nothing at this end explains it.
  ShortId suspect{};
  uint16_t delay_ms = 0;  // zero while nothing is played
};

// Judges one person. A hiccup names nobody: trouble has to last for three readings, or keep coming back.
class Examiner {
 public:
  explicit Examiner(bool is_guest) : is_guest_(is_guest) {}

  // About twice a second, or less often while all is well.
  void add(Instant now, const Playback& playback, const Circumstances& around);
  Diagnosis diagnosis(ShortId who) const;

 private:
  class Symptom {
   public:
    // `lost` is nothing if there was nothing to receive.
    void add(Duration elapsed, std::optional<double> lost, double bearable);
    uint8_t percent() const;

   private:
    Duration level_{};
    bool shows_ = false;
    double lost_ = 0;
  };
  struct Picture {
    Instant moved_at;  // or was first wanted
    bool has_played = false;
  };

  double loss_of_picture(Instant now, const Playback::Stream& stream, Picture& picture, bool is_explained);
  Trouble cause_of(const Playback& playback, const Circumstances& around) const;

  bool is_guest_;
  Instant added_at_ = kLongAgo;
  Instant short_downlink_at_ = kLongAgo;
  std::map<ShortId, Picture> pictures_;
  Symptom speech_;
  Symptom video_;
  Symptom one_source_;
  std::array<double, kTroubles> votes_{};
  ShortId suspect_{};
  Instant received_at_ = kLongAgo;
  uint16_t delay_ms_ = 0;
};

}  // namespace tidemesh::overview
