#include "captions/transcript.h"

#include <fmt/chrono.h>

#include <fstream>
#include <set>

#include "base/text.h"
#include "platform/descriptor.h"
#include "platform/folder.h"

namespace tidemesh::captions {
namespace {

constexpr size_t kMostUnsaved = 16 << 20;  // a day and a night of typing

// Nothing for what a crash has cut short.
std::optional<api::CaptionLine> parse_line(const std::string& text) {
  try {
    return nlohmann::json::parse(text).get<api::CaptionLine>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace

Result<> TranscriptFiles::append(std::span<const api::CaptionLine> lines) {
  for (const api::CaptionLine& line : lines) {
    if (unsaved_.size() < kMostUnsaved) unsaved_ += "\n" + nlohmann::json(line).dump();
  }
  if (unsaved_.empty()) return {};
  Result<Folder> folder = Folder::make(folder_);
  if (!folder || !folder->append(fmt::format("{:%F}{}", fmt::gmtime(std::time(nullptr)), suffix_), unsaved_))
    return fail("the transcript is not saved: {}", folder ? folder->why_not() : folder.error().message);
  unsaved_.clear();
  return {};
}

Result<std::vector<api::CaptionLine>> TranscriptFiles::read(Part part) const {
  std::set<std::filesystem::path> files;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator{folder_, missing}) {
    if (entry.path().filename().string().ends_with(suffix_)) files.insert(entry.path());
  }
  // A call may go on past midnight.
  while (part == Part::latest_call && files.size() > 2) files.erase(files.begin());

  std::map<api::CaptionLine::Id, api::CaptionLine> latest;
  for (const std::filesystem::path& path : files) {
    std::ifstream file{path};
    for (std::string text; std::getline(file, text);) {
      if (const std::optional<api::CaptionLine> line = parse_line(text)) latest[line->id()] = *line;
    }
    if (!file.eof()) return fail("cannot read {} ({})", path.string(), errno_text());
  }
  std::vector<api::CaptionLine> lines;
  for (auto& [id, line] : latest) {
    if (!line.text.empty()) lines.push_back(std::move(line));
  }
  std::ranges::sort(lines, {}, &api::CaptionLine::place);
  const auto gap =
      std::adjacent_find(lines.rbegin(), lines.rend(), [](const auto& later, const auto& earlier) {
        return later.time > earlier.time + api::kBetweenCallsMs;
      });
  if (part == Part::latest_call && gap != lines.rend()) lines.erase(lines.begin(), std::prev(gap.base()));
  return lines;
}

std::string transcript_to_text(std::span<const api::CaptionLine> lines) {
  std::string text;
  for (const api::CaptionLine& line : lines) {
    text += fmt::format("{:%F %T}  {}\n", fmt::localtime(static_cast<std::time_t>(line.time / 1000)),
                        printable(line.with_speaker()));
  }
  return text;
}

}  // namespace tidemesh::captions
