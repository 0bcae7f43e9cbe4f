#include "sim/application.h"

#include "meeting/meeting.h"
#include "sim/browser.h"

namespace tidemesh::lab {
namespace {

// A paused node's socket takes about this many before the application has to drop frames itself.
constexpr size_t kMaxWaitingFrames = 200;

}  // namespace

Application::Application(const Scenario& scenario, const Cast& cast, PeerIndex peer, PeerLog& log,
                         const SimOptions& options)
    : peer_(peer), options_(options), clock_(cast.peers[peer].clock), log_(log) {
  const std::optional<CameraIndex> camera = cast.peers[peer].camera;
  if (!camera) return;
  const EncoderHabits encoder =
      options.odd_encoders.contains(*camera) ? options.odd_encoders.at(*camera) : options.encoder;
  performer_.emplace(cast.cameras[*camera], scenario.seed, encoder);
}

void Application::watch(Duration now, Watch watch) { ask({now, std::move(watch)}); }

void Application::set_cap(Duration now, Rate cap) { ask({now, cap}); }

void Application::set_camera(Duration now, bool on) {
  ask({now, CameraSwitch{on}});
  if (!on) return performer_->stop();
  performer_->start(now);
  log_.targets.push_back({now, performer_->camera().rates.min});
}

void Application::disconnect() {
  requests_.clear();
  if (performer_) performer_->stop();
}

Duration Application::next_request() const {
  if (!requests_.empty()) return requests_.front().at;
  return performer_ ? performer_->next_at() : Duration::max();
}

template <typename NodeOrBrowser>
void Application::hand_over(Duration now, NodeOrBrowser& node) {
  capture_until(now);
  const Instant reading = clock_.reading(now);
  for (; !requests_.empty(); requests_.pop_front()) {
    auto& what = requests_.front().what;
    if (const auto* frame = get_if<CapturedFrame>(&what)) {
      publish(reading, *frame, node);
    } else if (const auto* camera = get_if<CameraSwitch>(&what)) {
      node.set_thumbnail(reading, performer_->camera().thumbnail);
      node.set_camera(reading, camera->on ? std::optional{performer_->camera().rates} : std::nullopt);
      if (performer_->camera().talking) node.set_microphone(reading, camera->on);
    } else if (const auto* cap = get_if<Rate>(&what)) {
      node.set_cap(reading, *cap);
    } else if (const auto* order = get_if<meeting::Action>(&what)) {
      if constexpr (std::same_as<NodeOrBrowser, Node>) {
        if (const auto given = node.meeting().act(reading, *order); !given)
          fmt::print(stderr, "The chair's order was refused: {}\n", given.error().message);
      }
    } else {
      node.watch(reading, std::move(get<Watch>(what)));
    }
  }
}

template <typename NodeOrBrowser>
void Application::take_events(Duration now, NodeOrBrowser& node) {
  while (const std::optional<Event> event = node.poll_event()) {
    if (const auto* frame = get_if<PlayFrame>(&*event)) {
      play(now, *frame);
    } else if (const auto* missed = get_if<MissedFrames>(&*event)) {
      log_.missed.push_back({now, missed->stream, missed->first, missed->last});
    } else if (const auto* target = get_if<TargetRate>(&*event); target && performer_) {
      log_.targets.push_back({now, target->rate});
      performer_->set_target(now, target->rate);
    } else if (const auto* limit = get_if<FrameRateLimit>(&*event); limit && performer_) {
      performer_->limit_frame_rate(limit->per_second);
    } else if (const auto* size = get_if<FrameSizeLimit>(&*event); size && performer_) {
      performer_->limit_frame_size(size->bytes);
    } else if (holds_alternative<KeyFrameWanted>(*event) && performer_) {
      performer_->request_key_frame(Track::video);
    } else if (holds_alternative<ThumbnailKeyWanted>(*event) && performer_) {
      performer_->request_key_frame(Track::thumbnail);
    }
  }
}

void Application::ask(Request request) {
  capture_until(request.at);
  requests_.push_back(std::move(request));
}

void Application::capture_until(Duration now) {
  while (performer_ && performer_->next_at() <= now) {
    std::optional<CapturedFrame> frame = performer_->capture();
    if (frame && requests_.size() < kMaxWaitingFrames) requests_.push_back({frame->at, std::move(*frame)});
  }
}

void Application::publish(Instant now, const CapturedFrame& frame, auto& node) {
  const Result<FrameNumber> number =
      node.publish(now, clock_.reading(frame.at), frame.track, frame.info, frame.data);
  log_.sent.push_back({.at = frame.at,
                       .stream = node.own_stream(frame.track),
                       .number = number ? std::optional{*number} : std::nullopt,
                       .hash = frame_hash(node.id(), frame.info, frame.data),
                       .bytes = static_cast<uint32_t>(frame.data.size()),
                       .key = frame.info.key});
}

void Application::play(Duration now, const PlayFrame& frame) {
  if (options_.on_frame) options_.on_frame(peer_, frame, clock_.when(frame.play_by));
  // The client library's rule.
  if (clock_.reading(now) > frame.play_by) {
    log_.missed.push_back({now, frame.stream, frame.number, frame.number});
  } else {
    log_.played.push_back(
        {now, frame.stream, frame.number, frame_hash(frame.source, frame.info, frame.data)});
  }
}

template void Application::hand_over(Duration, Node&);
template void Application::hand_over(Duration, Browser&);
template void Application::take_events(Duration, Node&);
template void Application::take_events(Duration, Browser&);

}  // namespace tidemesh::lab
