#include "captions/transcriber.h"

#include <nlohmann/json.hpp>

#include "captions/lines.h"
#include "client/copies.h"

namespace tidemesh::captions {
namespace {

// Beyond the deadline: by then the speech for a moment has come.
constexpr Duration kSpeechSlack = 100ms;
// Its machine has slept, and hours of silence would take long to go through.
constexpr Duration kLongestSilence = 10s;
constexpr Duration kLongestAgo = 10min;  // that a node takes
// A loss that lasts is noted about once a second.
constexpr Duration kGapEndsAfter = 2s;
constexpr Duration kLongestUnmarked = 30s;
constexpr Duration kLongestDoubt = 5min;  // for one mark

}  // namespace

api::Act caption_act(const std::string& speaker, const std::string& text, Duration ago,
                     std::optional<Instant> since) {
  nlohmann::json act{{"do", "caption"},
                     {"speaker", speaker},
                     {"text", text},
                     {"ago_ms", std::clamp(ago, Duration{}, kLongestAgo) / 1ms}};
  if (since) act["since"] = (*since - Instant{}) / 1us;
  return {act.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

bool will_pass(std::string_view refusal) { return refusal.ends_with("a moment"); }

void Transcriber::take_turn(Instant now, const std::optional<api::Notice>& notice) {
  now_ = now;
  if (speech_.take_turn(now)) {
    out_.tell_node(api::GetStatus{});
    out_.tell_node(api::GetUnknownSpeech{});
  }
  // Time goes on only as far as has been read, or the speech that waits after a pause would lose its place.
  if (!notice && !speech_.breaks().has_backlog()) cut_speech(now);
  if (notice) std::visit([this](const auto& which) { handle(which); }, *notice);
  follow_losses();
  while (const std::optional<Engine::Heard> heard = engine_.poll(now)) take(*heard);
  send_line();
}

bool Transcriber::is_done() const {
  return now_ - lag() >= stopped_at_ && mixer_.taken() == mixer_.end() && cutter_.is_idle() &&
         engine_.is_idle() && gaps_.empty() && !doubt_ && unsent_.empty() && unanswered_.empty();
}

void Transcriber::handle(const api::Welcome& welcome) {
  self_ = welcome.id;
  deadline_ = welcome.deadline;
  // Watching its own node brings what this user says.
  out_.tell_node(Watch{{self_}});
}

void Transcriber::handle(const api::Frame& frame) {
  if (!is_listening() || frame.info.codec != Codec::opus || track_of(frame.stream) != Track::speech) return;
  speech_.note_played(frame);
  const Instant sent_at = std::min(frame.sent_at, frame.read_at);
  heard_at_ = sent_at;
  cut_speech(sent_at);
  const Duration sent = sent_at - start_;
  if (!mixer_.add(frame.source, mixer_.samples_in(sent - frame.info.capture_lead), frame.data, sent))
    speech_.note_missed({frame.source, frame.stream, frame.number, frame.number});
}

void Transcriber::handle(const Status& status) {
  deadline_ = std::max(deadline_, status.deadline);
  speech_.note_status(now_, status);
}

void Transcriber::handle(const api::MeetingState& notice) {
  const auto state = nlohmann::json::parse(notice.json);
  for (const nlohmann::json& person : state["people"]) {
    names_[PeerId::parse(person["id"].get<std::string>()).value_or(PeerId{})] = person["name"];
    extension_ = std::max<Duration>(extension_, person.value("extension_ms", 0) * 1ms);
  }
  const bool is_named = state.value("captioner", "") == self_.to_string();
  if (state["standing"] == "catching_up" || std::exchange(is_named_, is_named) == is_named) return;
  out_.report(is_named ? "Writing captions. Ctrl-C ends it."
                       : fmt::format("Waiting for a chair to name this node: tidemesh chair captioner {:.8}",
                                     self_.to_string()));
}

void Transcriber::handle(const api::Done& done) {
  const auto json = nlohmann::json::parse(done.json.empty() ? "{}" : done.json);
  pending_.note(json);
  const std::string saving = api::describe_saving(json);
  if (std::exchange(saving_, saving) != saving && !saving.empty())
    out_.report("The latest captions: " + saving);
  if (!unanswered_.empty()) unanswered_.pop_front();
}

void Transcriber::handle(const api::Refused& refused) {
  if (refused.request != api::type_of(api::Act{}) || unanswered_.empty()) return out_.warn(refused.reason);
  if (will_pass(refused.reason)) {
    unsent_.push_front(std::move(unanswered_.front()));
  } else {
    is_whole_ = false;
    out_.warn(fmt::format("the caption \"{}\" was refused: {}", unanswered_.front().text, refused.reason));
  }
  unanswered_.pop_front();
}

Duration Transcriber::lag() const { return deadline_ + extension_ + kSpeechSlack; }

void Transcriber::cut_speech(Instant until) {
  const auto next = [this] { return start_ + mixer_.time_of(mixer_.taken()); };
  while (next() + lag() <= until) {
    if (until > next() + lag() + kLongestSilence && mixer_.taken() == mixer_.end() && cutter_.is_idle())
      start_ += until - lag() - next();
    const Instant at = next();
    for (Utterance& each : cutter_.add(at, mixer_.take(UtteranceCutter::kStepSamples)))
      engine_.add(std::move(each));
  }
}

void Transcriber::follow_losses() {
  for (const auto& [kind, source, from] : speech_.take(now_)) {
    using enum SpeechGaps::Gap::Kind;
    switch (kind) {
      case missed:
        note_gap(source, from, fmt::format("what {} said has not come in time", names_[source]));
        break;
      case node_silent:
        note_gap({}, from, cause_of(Break::Kind::node_silent));
        break;
      case cut_off:
        note_gap({}, from, cause_of(Break::Kind::cut_off));
        break;
      case many_voices:
        note_gap({}, from, "six people sound at once among many microphones, and a quieter one is not heard");
        break;
      case unknown:
        // A node that is cut off hears no tally either, and that has its own mark.
        if (!speech_.breaks().is_on(Break::Kind::cut_off)) note_doubt(source, from);
        break;
      case out_of_touch:
      case awaits_others:
        break;
    }
  }
  if (doubt_ &&
      (!is_listening() || now_ >= std::min(doubt_->to + kGapEndsAfter, doubt_->from + kLongestDoubt))) {
    unsent_.push_back({{}, doubt_->from, doubt_mark(doubt_->to - doubt_->from)});
    doubted_until_ = std::exchange(doubt_, std::nullopt)->to;
  }
  std::erase_if(gaps_, [this](const auto& each) {
    const auto& [speaker, gap] = each;
    // A mark for the node's own break could not go anywhere before that is over.
    const bool is_long = speaker != PeerId{} && gap.to - gap.from >= kLongestUnmarked;
    if (is_listening() && now_ < gap.to + kGapEndsAfter && !is_long) return false;
    // If the talk has gone on here and the others never came back, it is they who have missed it.
    const bool went_on_here = speaker == PeerId{} && speech_.breaks().is_on(Break::Kind::cut_off) &&
                              heard_at_ > gap.from + kLongestSilence;
    if (!went_on_here) unsent_.push_back({speaker, gap.from, gap_mark(gap.to - gap.from)});
    return true;
  });
}

void Transcriber::note_gap(const PeerId& speaker, Instant from, const std::string& why) {
  if (!is_listening()) return;
  is_whole_ = false;
  const auto [gap, is_new] = gaps_.try_emplace(speaker, Gap{from, now_});
  gap->second = {std::min(gap->second.from, from), now_};
  if (is_new) out_.warn("some speech is not captioned: " + why);
}

// A mark cannot be taken back, so it stays though the tally may yet come.
void Transcriber::note_doubt(const PeerId& speaker, Instant from) {
  if (!is_listening()) return;
  is_in_doubt_ = true;
  if (!doubt_)
    out_.warn(fmt::format("this node has lost touch with {}",
                          names_.contains(speaker) ? names_[speaker] : "somebody"));
  doubt_ = Gap{doubt_ ? doubt_->from : std::max(from, doubted_until_), now_};
}

void Transcriber::take(const Engine::Heard& heard) {
  std::vector<std::string> lines = cut_into_lines(heard.words.value_or(""));
  // Nobody says more in one breath, but an engine that has lost its way repeats itself.
  constexpr size_t kMostLines = 4;
  if (!heard.words || lines.size() > kMostLines) {
    is_whole_ = false;
    out_.warn("the engine has missed some speech: " +
              (heard.words ? "it printed more than can have been said" : heard.words.error().message));
    lines.resize(std::min(lines.size(), kMostLines));
    lines.push_back(gap_mark());
  }
  Instant began = heard.began;
  for (std::string& text : lines) {
    unsent_.push_back({heard.speaker, began, std::move(text)});
    began += kLineSpacing;
  }
}

// A paused node would date a line from when it reads it.
void Transcriber::send_line() {
  if (unsent_.empty() || now_ < sent_at_ + kLineSpacing || speech_.breaks().is_on(Break::Kind::node_silent))
    return;
  const Line& line = unanswered_.emplace_back(std::move(unsent_.front()));
  unsent_.pop_front();
  out_.tell_node(caption_act(names_[line.speaker], line.text, now_ - line.began));
  sent_at_ = now_;
}

}  // namespace tidemesh::captions
