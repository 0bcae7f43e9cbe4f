#pragma once

#include "captions/engine.h"
#include "captions/pending_lines.h"
#include "client/messages.h"
#include "media/speech_gaps.h"

namespace tidemesh::captions {

inline constexpr Duration kLineSpacing = 250ms;  // a little more than a node asks

api::Act caption_act(const std::string& speaker, const std::string& text, Duration ago,
                     std::optional<Instant> since = {});
// The node has not taken the caption, and soon would.
bool will_pass(std::string_view refusal);

// Has an engine write down what a node hears, and marks whatever it could not. It has no clock or socket.
class Transcriber {
 public:
  struct Outputs {
    std::function<void(const api::Request&)> tell_node;
    std::function<void(const std::string&)> report;
    std::function<void(const std::string&)> warn;
  };

  Transcriber(Instant now, Engine::Recognise recognise, Outputs outputs)
      : out_(std::move(outputs)), engine_(std::move(recognise)), speech_(now), now_(now), start_(now) {}

  // With no notice, the socket is empty.
  void take_turn(Instant now, const std::optional<api::Notice>& notice);
  // What has been said so far is still written down.
  void stop_listening() { stopped_at_ = std::min(stopped_at_, now_); }
  // It is marked as missing instead.
  void hurry() { engine_.give_up(); }
  bool is_done() const;
  bool is_named() const { return is_named_ == true; }
  bool is_whole() const { return is_whole_; }
  // Members fell silent, and may have talked on.
  bool is_in_doubt() const { return is_in_doubt_; }
  const PendingLines& pending() const { return pending_; }

 private:
  struct Line {
    PeerId speaker;
    Instant began;
    std::string text;
  };
  struct Gap {
    Instant from;
    Instant to;
  };

  void handle(const api::Welcome& welcome);
  void handle(const api::Frame& frame);
  void handle(const MissedFrames& missed) { speech_.note_missed(missed); }
  void handle(const api::UnknownSpeech& unknown) { speech_.note_unknown(unknown.spans); }
  void handle(const Status& status);
  void handle(const api::MeetingState& notice);
  void handle(const api::Done& done);
  void handle(const api::Refused& refused);
  void handle(const auto& /*notice*/) {}
  Duration lag() const;
  bool is_listening() const { return is_named_ == true && now_ - lag() < stopped_at_; }
  void cut_speech(Instant until);
  void follow_losses();
  void note_gap(const PeerId& speaker, Instant from, const std::string& why);
  void note_doubt(const PeerId& speaker, Instant from);
  void take(const Engine::Heard& heard);
  void send_line();

  Outputs out_;
  Engine engine_;
  sound::Mixer mixer_{kSampleRate, media::SpeechLag::Burst::batch};
  UtteranceCutter cutter_;
  SpeechGaps speech_;
  Instant now_;
  Instant start_;  // of the mixer's time
  Instant heard_at_ = kLongAgo;
  Instant stopped_at_ = kNever;
  Duration deadline_{};   // the longest so far
  Duration extension_{};  // the same, of any far partner
  PeerId self_;
  std::optional<bool> is_named_;
  std::map<PeerId, std::string> names_;
  std::map<PeerId, Gap> gaps_;  // that have no mark yet
  std::optional<Gap> doubt_;    // the same
  std::deque<Line> unsent_;
  std::deque<Line> unanswered_;
  Instant sent_at_ = kLongAgo;
  std::string saving_;  // what the user was told of the last line
  PendingLines pending_;
  bool is_whole_ = true;
  bool is_in_doubt_ = false;
  Instant doubted_until_ = kLongAgo;  // by the marks so far
};

}  // namespace tidemesh::captions
