#include "overview/timeline.h"

#include "overview/words.h"

namespace tidemesh::overview {
namespace {

using Sample = Timeline::Sample;
using Episode = Timeline::Episode;

// Trouble that is back within so many seconds is the same trouble.
constexpr int64_t kRelapseWithin = 20;
constexpr size_t kMostRegionNames = 64;
// Longer than from a goodbye to its seal, and than from a speaker's last frame to the news of its silence.
constexpr int64_t kLeastSilence = 8;
// Longer than a node takes to find the others, and to hear how they fare.
constexpr int64_t kSeesCallWithin = 20;
constexpr int64_t kLongestCall = 6 * 3600;

void keep_most(Sample& sample, const Sample& other) {
  for (const auto field : {&Sample::people, &Sample::guests, &Sample::hear_badly, &Sample::see_badly,
                           &Sample::delay_ms, &Sample::slowest_region_ms})
    sample.*field = std::max(sample.*field, other.*field);
}

void add_sample(Timeline& timeline, const Sample& sample) {
  std::vector<Sample>& samples = timeline.samples;
  if (!samples.empty() && sample.at < samples.back().at + timeline.step)
    return keep_most(samples.back(), sample);
  samples.push_back(sample);
  if (samples.size() <= Timeline::kMostSamples) return;
  timeline.step *= 2;
  for (const Sample& each : std::exchange(samples, {})) add_sample(timeline, each);
}

void add_episode(Timeline& timeline, int64_t at, const Picture::Person& person) {
  std::vector<Episode>& episodes = timeline.episodes;
  const std::string id = person.id.to_string();
  const auto is_open = [at](const Episode& each) { return at <= each.to + kRelapseWithin; };
  auto episode = std::ranges::find_if(episodes, [&](const Episode& each) {
    return is_open(each) && each.cause == person.cause && each.id == id;
  });
  if (episode == episodes.end()) {
    if (episodes.size() >= Timeline::kMostEpisodes) {
      ++timeline.episodes_left_out;
      episodes.erase(std::ranges::min_element(episodes, {}, [&](const Episode& each) {
        return std::pair{is_open(each), each.to - each.from};
      }));
    }
    episode = episodes.insert(episodes.end(), {id, person.name, person.cause, at});
  }
  episode->to = at + 1;
  episode->speech_lost = std::max(episode->speech_lost, person.speech_lost);
  episode->video_lost = std::max(episode->video_lost, person.video_lost);
  episode->viewers = std::max(episode->viewers, person.viewers);
}

// One whose name is new carries on the row of one whose name has just gone.
void follow_renamed_regions(Timeline& timeline, const Picture& picture) {
  std::map<std::string, std::string> before = std::exchange(timeline.rows_of_regions, {});
  std::vector<std::string> renamed;
  for (const Picture::Area& area : picture.areas) {
    if (!area.place.empty() || area.totals.people == 0) continue;
    const std::string name = describe_region("", area.member);
    if (!timeline.rows_of_regions.insert(before.extract(name)).inserted) renamed.push_back(name);
  }
  const bool is_plain = renamed.size() == 1 && before.size() == 1;
  for (const std::string& name : renamed)
    timeline.rows_of_regions.emplace(name, is_plain ? before.begin()->second : name);
}

}  // namespace

void Timeline::Sums::add(const Totals& totals) {
  most_people = std::max(most_people, totals.people);
  people += totals.people;
  hear_badly += totals.hear_badly;
  see_badly += totals.see_badly;
  playing += totals.playing;
  delay_ms += totals.delay_ms;
}

void Timeline::add(int64_t at, const Picture& picture) {
  const Totals& totals = picture.totals;
  is_under_way = totals.receiving > 0;
  const bool is_just_back = back_at != 0 && at <= back_at + kSeesCallWithin;
  const bool is_new = samples.empty() || std::abs(at - last_at) > kLongestBreak;
  if (is_new && !is_just_back) blind_seconds = 0;
  // An absence that has yet to count is not saved, so a later run must find it again.
  if (!is_new && absent_seconds == 0) ran_until = at;
  if (!is_under_way) return;
  if (is_new) {
    // One that has been blind all night has only outlasted somebody who shut the lid.
    const bool was_cut_off = blind_seconds >= kLeastSilence && blind_seconds < kLongestCall;
    const bool was_off = lacks_end && is_just_back && at > last_at && at < last_at + kLongestCall;
    *this = {.title = title, .lacks_start = was_cut_off || was_off, .is_under_way = true};
  }
  lacks_end = false;
  blind_seconds += std::exchange(absent_seconds, 0);
  last_at = at = std::max(at, last_at);  // the clock may have been set back
  unknown += std::exchange(blind_seconds, 0) * (samples.empty() ? 0 : samples.back().people);

  Sample sample{
      at, totals.people, totals.guests, totals.hear_badly, totals.see_badly, totals.mean_delay_ms()};
  all.add(totals);
  follow_renamed_regions(*this, picture);
  for (const Picture::Area& area : picture.areas) {
    if (area.totals.people == 0) continue;
    sample.slowest_region_ms = std::max(sample.slowest_region_ms, area.totals.mean_delay_ms());
    std::string name = describe_region(area.place, area.member);
    if (area.place.empty()) name = rows_of_regions.at(name);
    const bool has_room = regions.contains(name) || regions.size() < kMostRegionNames;
    regions[has_room ? name : describe_region("", "")].add(area.totals);
  }
  add_sample(*this, sample);
  for (size_t i = 0; i < kTroubles; ++i) causes[i] += picture.causes[i];
  for (const Picture::Person& person : picture.troubled) add_episode(*this, at, person);
}

void Timeline::add_blind_second(int64_t at) {
  ++blind_seconds;
  back_at = at;
}

void Timeline::add_absence(int64_t at, int64_t seconds) {
  if (samples.empty() || seconds < kLeastSilence) return;
  lacks_end |= std::exchange(is_under_way, false);
  absent_seconds += static_cast<uint64_t>(std::min(seconds, kLongestBreak));
  back_at = at;
}

void Timeline::add_silent(int64_t at, std::span<const meeting::Silent> nodes,
                          const std::function<bool(const PeerId&)>& is_in_digest) {
  if (samples.empty() || std::abs(at - last_at) > kLongestBreak) return;
  at = std::max(at, last_at);
  const auto has_ended = [&](const Silence& each) { return each.to + 1 < at; };
  std::erase_if(silences,
                [&](const Silence& each) { return has_ended(each) && each.to < each.from + kLeastSilence; });
  std::map<std::string, size_t> open;
  for (size_t place = 0; place < silences.size(); ++place) {
    if (!has_ended(silences[place])) open.emplace(silences[place].id, place);
  }
  for (const meeting::Silent& node : nodes) {
    const std::string id = node.id.to_string();
    if (const auto known = open.find(id); known != open.end()) {
      Silence& silence = silences[known->second];
      const bool counted = silence.to >= silence.from + kLeastSilence;
      silence.to = at + 1;
      if (!counted && silence.to >= silence.from + kLeastSilence && is_in_digest && is_in_digest(node.id))
        silence.from = at;
    } else if (silences.size() < kMostEpisodes) {
      silences.push_back({id, node.name, at, at + 1});
    }
  }
}

std::vector<Timeline::Silence> Timeline::silences_that_count() const {
  std::vector<Silence> counted;
  std::ranges::copy_if(silences, std::back_inserter(counted), [&](const Silence& each) {
    return each.to >= each.from + kLeastSilence && each.from <= last_at + kLeastSilence;
  });
  return counted;
}

meeting::Verdict Timeline::verdict() const {
  using Kind = meeting::Verdict::Kind;
  if (lacks_end) return {Kind::but_for_silent, "this computer stopped while the call was going on"};
  if (lacks_start)
    return {Kind::but_for_silent,
            "it was under way when this computer came back from being off, or cut off from everybody"};
  if (unknown > 0)
    return {Kind::but_for_silent, "this computer was off, or cut off from everybody, for some of it"};
  // One who never came back has closed a lid, and the report shows that as the end of their part.
  const auto may_hide_some = [&](const Silence& each) { return was_outnumbered || each.to < last_at; };
  if (std::ranges::any_of(silences_that_count(), may_hide_some))
    return {Kind::but_for_silent, "for some of it there was no word from the nodes that the report names"};
  return {Kind::whole};
}

}  // namespace tidemesh::overview
