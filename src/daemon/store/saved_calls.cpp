#include "daemon/store/saved_calls.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <fstream>
#include <nlohmann/json.hpp>

#include "platform/folder.h"

namespace tidemesh {
namespace overview {

// These names, and the numbers of the causes, are in users' files.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeline::Sample, at, people, guests, hear_badly, see_badly, delay_ms,
                                   slowest_region_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeline::Episode, id, name, cause, from, to, speech_lost, video_lost,
                                   viewers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeline::Silence, id, name, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeline::Sums, most_people, people, hear_badly, see_badly, playing,
                                   delay_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeline, title, last_at, step, samples, episodes, episodes_left_out, all,
                                   regions, causes)

}  // namespace overview

namespace {

using overview::Timeline;
using Path = std::filesystem::path;

constexpr const char* kCallsFolder = "calls";
constexpr Duration kSaveEvery = 4s;  // so a crash with a quick restart is still no more than a hitch

std::string suffix_of(const Seed& meeting) {
  return fmt::format("-{:.8}.json", PeerId{derive_key(meeting, "tidemesh 1 saved calls")}.to_string());
}

// Calls are numbered as they come, since a clock can be wrong. A name that begins with its date has no
// number, and is older than any that has.
uint64_t number_of(const Path& file) {
  const std::string name = file.filename().string();
  uint64_t number = 0;
  const char* end = std::from_chars(name.data(), name.data() + name.size(), number).ptr;
  return *end == '-' ? number : 0;
}

std::vector<Path> newest_first(const Path& folder, const std::string& suffix) {
  std::vector<Path> files;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator{folder, missing}) {
    if (entry.path().filename().string().ends_with(suffix)) files.push_back(entry.path());
  }
  std::ranges::sort(files, std::greater{}, [](const Path& file) { return std::pair{number_of(file), file}; });
  return files;
}

bool is_sound(const Timeline& call) {
  constexpr int64_t kLastDate = int64_t{1} << 34;
  const auto is_date = [&](int64_t at) { return at > 0 && at <= call.last_at + 1; };
  const auto is_episode = [&](const Timeline::Episode& each) {
    return static_cast<size_t>(each.cause) < overview::kTroubles && is_date(each.from) && is_date(each.to);
  };
  const auto is_silence = [&](const Timeline::Silence& each) {
    return each.from > 0 && each.from < each.to && each.to < kLastDate;
  };
  return std::max(call.last_at, call.ran_until) < kLastDate && is_date(call.step) && !call.samples.empty() &&
         std::ranges::all_of(call.samples, is_date, &Timeline::Sample::at) &&
         std::ranges::all_of(call.episodes, is_episode) && std::ranges::all_of(call.silences, is_silence);
}

std::optional<Timeline> read_call(const Path& file) {
  try {
    const nlohmann::json saved = nlohmann::json::parse(std::ifstream{file});
    Timeline call = saved;
    call.unknown = saved.value("unknown", uint64_t{0});
    call.silences = saved.value("silences", call.silences);
    call.lacks_start = saved.value("lacks_start", false);
    call.was_outnumbered = saved.value("was_outnumbered", false);
    call.ran_until = saved.value("ran_until", int64_t{0});
    call.lacks_end = saved.value("lacks_end", false);
    if (is_sound(call)) return call;
  } catch (const nlohmann::json::exception& error) {
    spdlog::debug("{}", error.what());
  }
  return std::nullopt;
}

std::string name_for(const Path& folder, const std::string& ending) {
  if (const std::vector<Path> own = newest_first(folder, ending); !own.empty())
    return own.front().filename().string();
  const std::vector<Path> all = newest_first(folder, ".json");
  return fmt::format("{:06}-{}", all.empty() ? 1 : number_of(all.front()) + 1, ending);
}

SavedProgress progress_of(const Timeline& call) {
  SavedProgress progress{std::max(call.last_at, call.ran_until), call.lacks_end || call.is_under_way};
  for (const Timeline::Silence& each : call.silences_that_count()) progress.seconds += each.to - each.from;
  return progress;
}

// Returns the progress that is now on the disk, or none.
SavedProgress write_call(const Path& path, const std::string& suffix, const Timeline& call) {
  Result<Folder> folder = Folder::make(path);
  const std::string name =
      name_for(path, fmt::format("{:%Y%m%dT%H%M%SZ}{}",
                                 fmt::gmtime(static_cast<std::time_t>(call.samples.front().at)), suffix));
  nlohmann::json saved = call;
  if (call.unknown > 0) saved["unknown"] = call.unknown;
  if (!call.silences.empty()) saved["silences"] = call.silences;
  if (call.ran_until > call.last_at) saved["ran_until"] = call.ran_until;
  if (call.was_outnumbered) saved["was_outnumbered"] = true;
  if (call.lacks_start) saved["lacks_start"] = true;
  if (progress_of(call).lacks_end) saved["lacks_end"] = true;
  const std::string text = saved.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (folder && folder->replace(name, text, "")) return progress_of(call);
  spdlog::warn("the call's report is not saved: {}", folder ? folder->why_not() : folder.error().message);
  return {.lacks_end = progress_of(call).lacks_end};  // so the next try is in no hurry
}

}  // namespace

CallsOnDisk read_saved_calls(const Path& state, const Seed& meeting, const std::string& day, size_t most) {
  CallsOnDisk found;
  for (const Path& file : newest_first(state / kCallsFolder, suffix_of(meeting))) {
    if (found.calls.size() == most) break;
    std::optional<Timeline> call = read_call(file);
    if (!call) {
      found.unreadable.push_back(file);
      continue;
    }
    const std::tm began = fmt::localtime(static_cast<std::time_t>(call->samples.front().at));
    if (day.empty() || day == fmt::format("{:%Y-%m-%d}", began)) found.calls.push_back(std::move(*call));
  }
  return found;
}

CallKeeper::CallKeeper(const Path& state, const Seed& meeting, Timeline& timeline)
    : folder_(state / kCallsFolder), suffix_(suffix_of(meeting)), timeline_(timeline) {
  if (const std::vector<Path> files = newest_first(folder_, suffix_); !files.empty())
    timeline = read_call(files.front()).value_or(Timeline{});
  saved_ = progress_of(timeline);
}

CallKeeper::~CallKeeper() {
  if (saving_.valid()) saved_ = saving_.get();
  Timeline call = timeline_;
  call.is_under_way = false;
  if (saved_ != progress_of(call)) write_call(folder_, suffix_, call);
}

void CallKeeper::tend(Instant now) {
  if (saving_.valid() && saving_.wait_for(0s) == std::future_status::ready) saved_ = saving_.get();
  const SavedProgress progress = progress_of(timeline_);
  if (saving_.valid() || progress == saved_ || (now < save_at_ && progress.lacks_end == saved_.lacks_end))
    return;
  save_at_ = now + kSaveEvery;
  saving_ = std::async(std::launch::async, write_call, folder_, suffix_, timeline_);
}

}  // namespace tidemesh
