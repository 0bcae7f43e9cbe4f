#pragma once

#include "overview/picture.h"

namespace tidemesh::overview {

// One call as a chair's node saw it, for the report. Times are in seconds since 1970. Its size is bounded.
struct Timeline {
  // A call begins when somebody has something to hear or see, and is over once nobody has had for so long.
  static constexpr int64_t kLongestBreak = 900;
  static constexpr size_t kMostSamples = 720;
  static constexpr size_t kMostEpisodes = 500;

  // The most that each was, from `at` until the next.
  struct Sample {
    int64_t at = 0;
    uint32_t people = 0;
    uint32_t guests = 0;
    uint32_t hear_badly = 0;
    uint32_t see_badly = 0;
    uint32_t delay_ms = 0;
    uint32_t slowest_region_ms = 0;
  };
  // One person's time on the chair's list, with the worst that it came to.
  struct Episode {
    std::string id;
    std::string name;
    Trouble cause = Trouble::network;
    int64_t from = 0;
    int64_t to = 0;
    uint8_t speech_lost = 0;
    uint8_t video_lost = 0;
    uint32_t viewers = 0;
  };
  // A node fell silent with no goodbye. Its people may have gone on beyond a cut.
  struct Silence {
    std::string id;
    std::string name;
    int64_t from = 0;
    int64_t to = 0;
  };
  // Each but the first is summed over the seconds.
  struct Sums {
    uint32_t most_people = 0;
    uint64_t people = 0;
    uint64_t hear_badly = 0;
    uint64_t see_badly = 0;
    uint64_t playing = 0;
    uint64_t delay_ms = 0;

    void add(const Totals& totals);
  };

  std::string title{};
  int64_t last_at = 0;
  int64_t step = 1;  // between samples
  std::vector<Sample> samples{};
  std::vector<Episode> episodes{};  // in the order in which they began
  uint64_t episodes_left_out = 0;   // the shortest
  Sums all{};
  std::map<std::string, Sums> regions{};
  std::array<uint64_t, kTroubles> causes{};  // people, summed over the seconds
  uint64_t unknown = 0;                      // likewise, while this node was off, or cut off from all

  std::vector<Silence> silences{};  // the first kMostEpisodes

  // This node stopped unawares while the call went on, and has seen nothing of it since.
  bool lacks_end = false;
  // It came back from such a stop, or from a cut, into a call that was under way and is new to it.
  bool lacks_start = false;
  // Those who fell silent held a majority of the keepers, so the call may have gone on among them.
  bool was_outnumbered = false;
  int64_t ran_until = 0;  // the last second of the call that this node saw, even in a pause

  // These are not saved. If the call is under way, what is saved of it lacks its end.
  bool is_under_way = false;
  uint64_t blind_seconds = 0;   // since the last sample. They count only if the call goes on.
  uint64_t absent_seconds = 0;  // likewise
  int64_t back_at = 0;          // from an absence or a cut

  // A region that has no name goes by a member's, which changes. These say which row each such name adds to.
  // They are not saved.
  std::map<std::string, std::string> rows_of_regions{};

  // Once a second. After a long break it begins anew.
  void add(int64_t at, const Picture& picture);
  // In place of that, while this node is cut off.
  void add_blind_second(int64_t at);
  // Before the first second that is added after this node was stopped, dead or asleep for so long.
  void add_absence(int64_t at, int64_t seconds);
  // Once a second too, since those who speak may be among them.
  // `is_in_digest` may stay true for some seconds of a cut. If it outlasts those, only a link was lost.
  void add_silent(int64_t at, std::span<const meeting::Silent> nodes,
                  const std::function<bool(const PeerId&)>& is_in_digest = nullptr);

  // Those that began during the call, and were no mere hitch.
  std::vector<Silence> silences_that_count() const;
  meeting::Verdict verdict() const;
};

}  // namespace tidemesh::overview
