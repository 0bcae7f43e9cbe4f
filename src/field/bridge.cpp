#include "field/bridge.h"

#include "base/playback.h"
#include "field/answers.h"
#include "field/deflater.h"
#include "field/post.h"

namespace tidemesh::field {
namespace {

using guest::GuestId;

// In a silence every third frame is still sent, empty, so that a page soon knows when its bridge has died.
constexpr int kFramesInASignOfLife = 3;
// On a line whose round trip is twice this, nothing is sent at all.
constexpr Duration kVoiceLasts = 1s;
// What has waited through a longer stall is not sent after it.
constexpr Duration kMostBehind = 500ms;
// How often a mixing is asked whether it is done.
constexpr Duration kMixingTakes = 3ms;
// At 64 kbit/s a piece holds speech up for 30 ms. So many last from one call of fill() to the next.
constexpr size_t kPieceBytes = 240;
constexpr size_t kPiecesReady = 3;
// As in web/src/screen/player.ts.
constexpr Duration kScreenStallsAfter = 3s;

Bytes take_piece(Bytes& from) {
  const auto end = from.begin() + static_cast<ptrdiff_t>(std::min(from.size(), kPieceBytes));
  Bytes piece{from.begin(), end};
  from.erase(from.begin(), end);
  return piece;
}

}  // namespace

struct Bridge::Line {
  parity_stream::Sender voice;
  int frames_skipped = 0;
  Answers answers;
  uint64_t last_answer = 0;  // the highest number of a packet
  std::optional<webrtc::Tsn> last_answer_came_as;
  Post post;
  Instant dialled_at = kLongAgo;
  Deflater deflater;
  Bytes news;  // that has yet to be sent
  std::optional<StreamId> screen;
  Stills stills;
  Bytes still;                   // the same
  std::optional<Motion> motion;  // as the page was told

  void forget_screen() {
    stills = {};
    motion.reset();
  }
};

Bridge::Bridge(guest::Guests& guests, AssociationOf association_of, std::launch launch)
    : guests_(guests), association_of_(std::move(association_of)), launch_(launch) {}
Bridge::~Bridge() = default;

void Bridge::handle(Instant now, GuestId id, const webrtc::Message& message) {
  if (!serves(id) && message.channel != voice_channel) open(now, id);
  if (!serves(id)) return;
  Line& line = *lines_.at(id);
  if (message.channel == voice_channel) {
    take_answer(now, id, message);
  } else if (message.channel == post_channel) {
    line.post.add(message.bytes);
  } else if (message.bytes == Bytes{make_room}) {
    // A page that is cut off dials without end, and speech would leave no room for news.
    const webrtc::Sctp* association = association_of_(id);
    const bool news_waits = association != nullptr && association->reliable_waiting() > 0;
    if (!news_waits || now >= line.dialled_at + 2 * kDialTakes) line.dialled_at = now;
  } else {
    line.forget_screen();  // a page asks again when it has dropped what it had of a screen
  }
}

std::optional<webrtc::Message> Bridge::poll_post(Instant now, GuestId id) {
  return serves(id) ? lines_.at(id)->post.poll(now) : std::nullopt;
}

void Bridge::open(Instant now, GuestId id) {
  webrtc::Sctp* association = association_of_(id);
  if (association == nullptr || !guests_.bridge(id)) return;
  association->limit_to(kLineRate);
  association->send({guest::api_channel, Bytes(4, UINT8_MAX)});  // all that follows there is deflated
  if (lines_.empty()) {
    mixing_ = {};  // that for the last lines, which is not waited for when they go
    voice_ = std::make_unique<RoomVoices>(now, guests_.deadline());
    voice_due_ = now;
  }
  lines_.emplace(id, std::make_unique<Line>());
}

// The packets are numbered, so those that are missing were speech, which is never sent again.
void Bridge::take_answer(Instant now, GuestId id, const webrtc::Message& message) {
  Line& line = *lines_.at(id);
  line.answers.add(now, message.bytes);
  answer_due_ = std::min(answer_due_, line.answers.next_due());
  const uint64_t number = Reader{message.bytes}.varint();
  if (number < line.last_answer) return;
  webrtc::Sctp* association = association_of_(id);
  if (association != nullptr && line.last_answer_came_as && number > line.last_answer + 1)
    association->excuse(*line.last_answer_came_as, message.came_as, number - line.last_answer - 1);
  line.last_answer = number;
  line.last_answer_came_as = message.came_as;
}

void Bridge::forget(GuestId id) {
  lines_.erase(id);
  if (!lines_.empty()) return;
  guests_.take_bridged();
  voice_.reset();
  speech_.clear();
  screens_.clear();
  voice_due_ = answer_due_ = kNever;
}

void Bridge::tend(Instant now) {
  if (lines_.empty()) return;
  if (now >= answer_due_) publish_answers(now);
  for (PlayFrame& frame : guests_.take_bridged()) {
    if (const auto screen = screens_.find(frame.stream); screen != screens_.end()) {
      screen->second.source = frame.source;
      screen->second.stalls_at = now + kScreenStallsAfter;
      screen->second.kept.add(frame.number, frame.data);
    } else if (track_of(frame.stream) == Track::speech) {
      speech_.push_back(std::move(frame));
    }
  }
  if (now < voice_due_) return;
  if (!voice_ && mixing_.wait_for(0s) != std::future_status::timeout) {
    voice_ = mixing_.get();
    send_voice(now);
    follow_screens();
  }
  if (voice_ && (now > voice_->next_due() + kMostBehind || voice_->lag() != guests_.deadline())) {
    voice_ = std::make_unique<RoomVoices>(now, guests_.deadline());
    std::erase_if(speech_, [&](const PlayFrame& frame) { return frame.play_by < now; });
  }
  if (voice_ && now >= voice_->next_due()) begin_mixing();
  voice_due_ = voice_ ? voice_->next_due() : now + kMixingTakes;
}

void Bridge::begin_mixing() {
  RoomVoices::Listeners listeners;
  for (const auto& [id, line] : lines_) {
    if (const PeerId* listener = guests_.listener(id))
      listeners[guests_.room_of(*listener)].push_back(*listener);
  }
  mixing_ = std::async(launch_, [voice = std::move(voice_), speech = std::exchange(speech_, {}),
                                 listeners = std::move(listeners)]() mutable {
    voice->advance(speech, std::move(listeners));
    return std::move(voice);
  });
}

void Bridge::publish_answers(Instant now) {
  answer_due_ = kNever;
  for (const auto& [id, line] : lines_) {
    while (std::optional<Answers::Answer> answer = line->answers.poll(now)) {
      guests_.set_speech_level(now, id, answer->level);
      if (!answer->frame.sealed.empty()) guests_.handle(now, id, std::move(answer->frame));
    }
    answer_due_ = std::min(answer_due_, line->answers.next_due());
  }
}

void Bridge::send_voice(Instant now) {
  for (const auto& [id, line] : lines_) {
    const PeerId* listener = guests_.listener(id);
    const Bytes frame =
        listener != nullptr ? voice_->frame_for(*listener, guests_.room_of(*listener)) : Bytes{};
    if (frame.empty() && !line->voice.owes_parity() && ++line->frames_skipped < kFramesInASignOfLife)
      continue;
    line->frames_skipped = 0;
    if (webrtc::Sctp* association = guests_.is_here(id) ? association_of_(id) : nullptr)
      association->send({voice_channel, line->voice.pack(frame), now + kVoiceLasts, true});
  }
}

void Bridge::follow_screens() {
  std::map<StreamId, Screen> wanted;
  for (const auto& [id, line] : lines_) {
    const std::optional<StreamId> screen = guests_.first_video(id);
    if (std::exchange(line->screen, screen) != screen) line->forget_screen();
    if (screen) wanted.try_emplace(*screen, std::move(screens_[*screen]));
  }
  screens_ = std::move(wanted);
}

void Bridge::fill(Instant now, GuestId id, const std::function<Bytes()>& poll_news) {
  Line& line = *lines_.at(id);
  webrtc::Sctp& association = *association_of_(id);
  association.limit_to(now < line.dialled_at + kDialTakes ? kRateBesideADial : kLineRate);
  const auto has_room = [&] { return association.reliable_waiting() < kPiecesReady; };
  if (line.news.empty() && has_room()) line.news = line.deflater.deflate(poll_news());
  while (!line.news.empty() && has_room()) association.send({guest::api_channel, take_piece(line.news)});
  while (has_room()) {
    if (line.still.empty() && line.screen && screens_.at(*line.screen).stalls_at != kNever) {
      const Screen& screen = screens_.at(*line.screen);
      const Motion motion = now < screen.stalls_at ? moving : stalled;
      line.still =
          std::exchange(line.motion, motion) == motion ? line.stills.next(screen.kept) : Bytes{motion};
      if (!line.still.empty()) Writer{line.still}.u32(static_cast<uint32_t>(short_id(screen.source)));
    }
    if (line.still.empty()) return;
    Bytes piece = take_piece(line.still);
    piece.push_back(line.still.empty() ? 1 : 0);
    association.send({control_channel, std::move(piece)});
  }
}

}  // namespace tidemesh::field
