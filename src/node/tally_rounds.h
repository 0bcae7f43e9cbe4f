#pragma once

#include <map>

#include "base/speech_tally.h"
#include "mesh/mesh.h"

namespace tidemesh {

// Carries the question of a node that keeps speech to every other, and their tallies back to it. The question
// is flooded among partners, and each node answers whoever brought it first. So a round costs each node a few
// datagrams, however large the meeting is. While nobody asks, it costs nothing.
class TallyRounds {
 public:
  struct Hooks {
    // This node's and its guests'. With them goes all that it has heard since that time, if it is not kNever.
    std::function<std::vector<SpeechTally>(Instant now, Instant hearsay_since)> own;
    // For a round that this node began then.
    std::function<void(Instant now, Instant asked_at, const SpeechTally&)> take;
  };
  TallyRounds(Mesh& mesh, Hooks hooks) : mesh_(mesh), hooks_(std::move(hooks)) {}

  void set_asking(Instant now, bool asks) { ask_at_ = asks ? std::min(ask_at_, now + gap()) : kNever; }
  // Somebody waits for the next round.
  void hurry(Instant now);
  // Between two rounds, unless they are hurried.
  Duration gap() const;

  void handle(Instant now, Peer from, const AskTallies& ask);
  void handle(Instant now, Peer from, const SpeechTallies& answer);
  void handle_timeout(Instant now);
  Instant next_wake() const { return std::min(ask_at_, answer_at_); }

 private:
  struct Asker {
    uint64_t round = 0;
    Instant heard_at = kLongAgo;
    RunTag way_back{};
    Instant deaf_since = kNever;
    uint64_t hearsay_until = 0;  // that round
    std::vector<SpeechTally> waiting;
  };

  void spread(Instant now, const AskTallies& ask, std::optional<Peer> but);
  void pass_back(Instant now, Asker& asker, std::span<const SpeechTally> tallies);

  Mesh& mesh_;
  Hooks hooks_;
  std::map<RunTag, Asker> askers_;
  Instant answer_at_ = kNever;
  Instant ask_at_ = kNever;
  uint64_t round_ = 0;
  std::array<Instant, 16> asked_at_{};  // the latest rounds, by their number
};

}  // namespace tidemesh
