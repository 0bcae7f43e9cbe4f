#include "recorder/recording.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tidemesh::recorder {
namespace {

constexpr uint8_t kEmptyTile = 40;
constexpr size_t kMaxLabels = 256;
// Those that are shown, and those that were and are still busy. Each has a thread.
constexpr size_t kMaxFeeds = 128;

// A gap with nothing to record that is longer than this is cut to the second figure.
constexpr Duration kLongestGap = 1min;
constexpr Duration kCutGap = 2s;
constexpr Duration kGapWorthTelling = kCutGap + Recording::kLag;
constexpr Duration kLongestStill = 1s;

}  // namespace

// Its feeds are made at once, to take the frames that come before the movie has got that far.
void Recording::set_scene(Scene scene, Instant from) {
  for (const Scene::Subject& subject : scene.subjects) {
    if (feeds_.size() < kMaxFeeds) feeds_.try_emplace(subject.id);
  }
  extension_ = std::max(extension_, scene.extension);
  coming_.emplace_back(from, std::move(scene));
}

void Recording::follow_scenes(Instant to) {
  if (coming_.empty() || coming_.front().first > to) return;
  for (; !coming_.empty() && coming_.front().first <= to; coming_.pop_front())
    scene_ = std::move(coming_.front().second);
  tiles_ = arrange(scene_.subjects.size(), size_);
  for (auto& [id, feed] : feeds_) {
    for (const bool screen : {false, true}) feed.show(screen, std::nullopt);
  }
  std::set<PeerId> wanted;
  for (const Scene::Subject& subject : scene_.subjects) wanted.insert(subject.id);
  for (const auto& [from, scene] : coming_) {
    for (const Scene::Subject& subject : scene.subjects) wanted.insert(subject.id);
  }
  // One that is busy stays, or a member would get a new thread whenever it turned its camera on.
  for (auto at = feeds_.begin(); at != feeds_.end();)
    at = !wanted.contains(at->first) && at->second.wait_until({}) ? feeds_.erase(at) : std::next(at);
  for (size_t at = 0; at < tiles_.size(); ++at) {
    const auto& [id, screen] = scene_.subjects[at];
    if (feeds_.contains(id) || feeds_.size() < kMaxFeeds) {
      feeds_[id].show(screen, tiles_[at]);
    } else {
      note_loss({id, Loss::too_slow});
    }
  }
}

void Recording::add(PlayFrame frame) {
  if (track_of(frame.stream) == Track::video) {
    if (const auto feed = feeds_.find(frame.source); feed != feeds_.end()) feed->second.add(std::move(frame));
  } else if (frame.info.codec == Codec::opus) {
    if (captured_at(frame) < start_) return;  // it would push all that follows back
    cut_gap_before(captured_at(frame));
    if (!sound_.add(frame.source, sound_.samples_in(captured_at(frame) - start_), frame.data,
                    frame.sent_at - start_))
      note_loss({frame.source, Loss::burst});
  }
}

// The machine has slept, or this program was stopped. Hours of silence would take gigabytes to mix and
// minutes to encode, and nothing would be saved or shown meanwhile.
void Recording::cut_gap_before(Instant next) {
  const Duration gap = next - start_ - sound_.time_of(sound_.end());
  if (gap <= kLongestGap) return;
  start_ += gap - kCutGap;
  losses_.note({}, {}, Loss::time_left_out, next - start_ - kCutGap, next - start_);
  warnings_.push_back(
      fmt::format("nothing could be recorded for {} min, and that time is left out of the file", gap / 1min));
}

Result<> Recording::advance(Instant now) {
  cut_gap_before(now);
  const Duration time = now - lag() - start_;
  if (time < next_picture_) return {};
  const Duration gap = time - next_picture_;
  if (gap > kGapWorthTelling && !std::exchange(told_of_gap_, true))
    warnings_.push_back(
        fmt::format("the file has {:.0f} s without a picture: this program was held up, or {}",
                    to_seconds(gap), "the disk or the encoder has stalled"));
  const bool had_tiles = !tiles_.empty();
  follow_scenes(start_ + time);
  if (gap > kLongestStill && (had_tiles || !tiles_.empty())) {
    const auto warning = losses_.note({}, {}, Loss::pictures_left_out, next_picture_, time);
    if (warning && !told_of_gap_) warnings_.push_back(*warning);
  }
  for (const PeerId& id : scene_.left_out) note_loss({id, Loss::no_tile});
  decode(start_ + time);
  // Some players want the first picture at the very beginning.
  Result<> done = file_.add_picture(draw(), next_picture_ == 0s ? 0s : time);
  next_picture_ = (time / Movie::kPictureInterval + 1) * Movie::kPictureInterval;
  while (done && sound_.taken() < sound_.samples_in(time)) {
    const std::vector<float> run = limiter_.limit(sound_.take(Movie::kSamplesPerRun).all);
    done = file_.add_sound(std::span{run}.first<Movie::kSamplesPerRun>());
  }
  if (!done || time - saved_ < kSaveInterval) return done;
  saved_ = time;
  return file_.save();
}

// One that was late for the last picture is not waited for again.
void Recording::decode(Instant to) {
  std::vector<Feed*> begun;
  for (auto& [id, feed] : feeds_) {
    if (feed.advance(to)) begun.push_back(&feed);
  }
  const auto until = std::chrono::steady_clock::now() + patience_;
  for (Feed* feed : begun) feed->wait_until(until);
  for (auto& [id, feed] : feeds_) {
    if (const std::optional<Loss> loss = feed.poll_loss()) note_loss({id, *loss});
  }
}

void Recording::note_loss(const Lack& lack) {
  const PeerId& source = lack.source;
  // One who has just come is only in a scene that the movie has yet to reach.
  const bool is_new = !coming_.empty() && coming_.back().second.names.contains(source);
  const std::string& name = (is_new ? coming_.back().second : scene_).names[source];
  const bool is_timed = lack.from != kNever;
  if (const auto warning = losses_.note(source, name, lack.loss, is_timed ? length(lack.from) : next_picture_,
                                        is_timed ? length(lack.to) : next_picture_))
    warnings_.push_back(*warning);
}

Result<> Recording::finish(Instant now) {
  Result<> done;
  // Speech that came in a batch reaches beyond the present.
  for (Duration more{}; done && (more <= lag() || sound_.taken() < sound_.end());
       more += Movie::kPictureInterval)
    done = advance(now + more);
  return done.and_then([&] { return file_.finish(); });
}

std::vector<PeerId> Recording::take_key_frames_wanted() {
  std::vector<PeerId> sources;
  for (auto& [id, feed] : feeds_) {
    if (feed.poll_key_frame_wanted()) sources.push_back(id);
  }
  return sources;
}

Picture Recording::draw() {
  Picture canvas{size_.width, size_.height};
  for (size_t at = 0; at < tiles_.size(); ++at) {
    const auto& [id, screen] = scene_.subjects[at];
    const Box tile = tiles_[at];
    const auto feed = feeds_.find(id);
    if (const Picture* picture = feed == feeds_.end() ? nullptr : feed->second.picture(screen)) {
      const Box box = picture->box();
      canvas.paste(*picture, box, tile.x + ((tile.width - box.width) / 2 & ~1),
                   tile.y + ((tile.height - box.height) / 2 & ~1));
    } else {
      canvas.fill(tile, kEmptyTile);
    }
    label(canvas, shown_name(id) + (screen ? "’s screen" : ""), tile, false);
  }
  if (tiles_.empty()) label(canvas, scene_.title.empty() ? "No camera is on" : scene_.title, size_, false);

  std::vector<std::string> speakers;
  for (const PeerId& id : sound_.speakers()) speakers.push_back(shown_name(id));
  if (!speakers.empty()) label(canvas, fmt::format("Speaking: {}", fmt::join(speakers, ", ")), size_, true);
  return canvas;
}

// One that comes out as boxes can still be found in the attendance by its id.
std::string Recording::shown_name(const PeerId& id) {
  const std::string& name = scene_.names[id];
  if (drawable_.size() > kMaxLabels) drawable_.clear();
  if (!drawable_.contains(name)) drawable_[name] = Picture::has_letters_for(name);
  if (drawable_[name]) return name;
  if (!std::exchange(told_of_font_, true))
    warnings_.push_back(fmt::format(
        "no font here has the letters of the name {}, so its id is shown too; install the Noto fonts", name));
  return fmt::format("{:.8} {}", id.to_string(), name);
}

// At the bottom left of the tile, or at its top right.
void Recording::label(Picture& canvas, const std::string& text, Box tile, bool at_top) {
  if (labels_.size() > kMaxLabels) labels_.clear();
  auto known = labels_.find({text, tile.width});
  if (known == labels_.end()) {
    const int text_px = std::min(tile.height / 8, size_.height / 45);
    known = labels_.emplace(std::pair{text, tile.width}, Picture::of_text(text, text_px, tile.width)).first;
  }
  const Box box = known->second.box();
  if (box.width > tile.width || box.height > tile.height) return;
  canvas.paste(known->second, box, at_top ? tile.x + tile.width - box.width : tile.x,
               at_top ? tile.y : tile.y + tile.height - box.height);
}

}  // namespace tidemesh::recorder
