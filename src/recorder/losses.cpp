#include "recorder/losses.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemesh::recorder {
namespace {

// Members can be made up without end.
constexpr size_t kMostEntries = 4096;
constexpr size_t kMostSpans = 12;
// What lasts is noted about once a second.
constexpr Duration kShortestPause = 3s;
// A node that has no link to a member suspects it after some 10 s.
constexpr Duration kSilenceShowsWithin = 15s;

const char* words_for(Loss loss) {
  switch (loss) {
    case Loss::too_slow:
      return "this machine cannot decode their video in time";
    case Loss::undecodable:
      return "their camera's pictures are damaged, or need too much memory";
    case Loss::frozen:
      return "their camera stands still or is blank, because frames are lost or it sends too few key frames";
    case Loss::no_pictures:
      return "their camera stands still or is blank, because it has stopped, has no room or awaits a key "
             "frame";
    case Loss::stalled_disk:
      return "the disk or the encoder has stalled";
    case Loss::burst:
      return "more of their speech came at once than there is time for";
    case Loss::no_tile:
      return "there are more cameras and screens than the picture has tiles";
    case Loss::missed_speech:
      return "their speech did not reach this program in time";
    case Loss::missed_video:
      return "their video does not reach this node, or its line has no room for it";
    case Loss::unknown_speech:
      return "this node has lost touch with their microphone, so what they say is unknown";
    case Loss::out_of_touch:
      return "this node has lost touch with some members, and does not know whether they have spoken";
    case Loss::out_of_meeting:
      return "this node is cut off or out of the meeting, and nobody else is recorded meanwhile";
    case Loss::node_silent:
      return "the node does not answer, and nothing is recorded meanwhile";
    case Loss::many_voices:
      return "six people sound at once among many microphones, and any quieter voice is not recorded";
    case Loss::time_left_out:
      return "over a minute is left out, in which this program did not run";
    case Loss::pictures_left_out:
      break;
  }
  return "the picture stands still, because this program was held up or the disk or the encoder has stalled";
}

bool is_a_doubt(Loss loss) { return loss == Loss::unknown_speech || loss == Loss::out_of_touch; }

}  // namespace

std::string clock_time(Duration at) {
  if (at >= 1h) return fmt::format("{}:{:02}:{:02}", at / 1h, at % 1h / 1min, at % 1min / 1s);
  return fmt::format("{}:{:02}", at / 1min, at % 1min / 1s);
}

void add_to(Losses& losses, const Lack& lack) {
  const Lack& known = *losses.insert(lack).first;
  known.from = std::min(known.from, lack.from);
  known.to = std::max(known.to, lack.to);
}

void LossReport::Spans::add(Duration from, Duration to) {
  if (to < from) return;
  spans_.insert(std::ranges::upper_bound(spans_, std::pair{from, to}), {from, to});
  const auto pause_before = [this](size_t at) { return spans_[at].first - spans_[at - 1].second; };
  while (spans_.size() > 1) {
    size_t nearest = 1;
    for (size_t at = 2; at < spans_.size(); ++at) {
      if (pause_before(at) < pause_before(nearest)) nearest = at;
    }
    if (pause_before(nearest) >= kShortestPause && spans_.size() <= kMostSpans) return;
    spans_[nearest - 1].second = std::max(spans_[nearest - 1].second, spans_[nearest].second);
    spans_.erase(spans_.begin() + static_cast<ptrdiff_t>(nearest));
  }
}

void LossReport::Spans::add(const Spans& others) {
  for (const auto& [from, to] : others.spans_) add(from, to);
}

bool LossReport::Spans::is_within(Duration from, Duration to) const {
  return spans_.empty() || (spans_.front().first >= from && spans_.back().second <= to);
}

std::string LossReport::Spans::to_string() const {
  std::string text;
  for (const auto& [from, to] : spans_)
    text += fmt::format("{}{}-{}", text.empty() ? "" : ", ", clock_time(from), clock_time(to + 1s));
  return text;
}

std::optional<std::string> LossReport::note(const PeerId& source, const std::string& name, Loss loss,
                                            Duration from, Duration to) {
  from = std::max(from, Duration{});
  const bool is_nobodys = loss >= Loss::out_of_touch;
  if (entries_.size() >= kMostEntries && !is_nobodys && !entries_.contains({source, loss})) {
    unlisted_.add(from, to);
    return std::nullopt;
  }
  Entry& entry = entries_[{source, loss}];
  entry.spans.add(from, to);
  if (!entry.words.empty()) return std::nullopt;
  return entry.words =
             is_nobodys ? words_for(loss)
                        : fmt::format("some of what {} sends is not being recorded: {}",
                                      name.empty() ? source.to_string().substr(0, 8) : name, words_for(loss));
}

void LossReport::excuse_camera(const PeerId& source, Duration from, Duration to) {
  for (const Loss loss : {Loss::frozen, Loss::no_pictures, Loss::missed_video}) {
    const auto entry = entries_.find({source, loss});
    if (entry != entries_.end() &&
        entry->second.spans.is_within(from - kSilenceShowsWithin, to + kSilenceShowsWithin))
      entries_.erase(entry);
  }
}

std::string LossReport::times() const {
  Spans all = unlisted_;
  for (const auto& [which, entry] : entries_) {
    if (!is_a_doubt(which.second)) all.add(entry.spans);
  }
  return all.to_string();
}

std::string LossReport::doubts() const {
  Spans all;
  for (const auto& [which, entry] : entries_) {
    if (is_a_doubt(which.second)) all.add(entry.spans);
  }
  return all.to_string();
}

std::vector<std::string> LossReport::lines() const {
  std::vector<std::string> lines;
  lines.reserve(entries_.size());
  for (const auto& [which, entry] : entries_) {
    if (entry.spans.to_string().empty()) continue;
    lines.push_back(fmt::format("at {}: {}", entry.spans.to_string(), entry.words));
  }
  return lines;
}

}  // namespace tidemesh::recorder
