#include "daemon/api/page_recorder.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "media/record.h"

namespace tidemesh {

std::optional<Result<std::string>> PageRecorder::answer(std::string_view form) {
  const auto asks = [&](const char* verb) { return form == nlohmann::json{{"record", verb}}.dump(); };
  if (!asks("start") && !asks("stop") && !asks("look")) return std::nullopt;
  follow();
  if (asks("stop") && child_) child_->ask_to_stop();
  return (asks("start") && !child_ ? start() : Result<>{}).map([this] {
    const nlohmann::json state{{"on", child_ != nullptr},
                               {"file", file_.string()},
                               {"complaint", complaint_},
                               {"failed", has_failed_}};
    return state.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  });
}

Result<> PageRecorder::start() {
  const std::filesystem::path folder = videos_folder();
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail("cannot make {} ({})", folder.string(), error.message());
  file_ = folder / fmt::format("Tidemesh {:%F %H.%M.%S}.mp4", fmt::localtime(std::time(nullptr)));
  complaint_.clear();
  has_failed_ = false;
  return Child::start(media::kRecorder, media::recorders_arguments(api_socket_, {file_}))
      .map([this](std::unique_ptr<Child> child) { child_ = std::move(child); });
}

void PageRecorder::follow() {
  if (!child_) return;
  const std::optional<bool> succeeded = child_->outcome();
  constexpr std::string_view kPrefix = "tidemesh: ";
  std::istringstream lines{child_->take_complaints()};
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kPrefix)) complaint_ = line.substr(kPrefix.size());
  }
  if (!succeeded.has_value()) return;
  has_failed_ = !*succeeded;
  child_.reset();
}

}  // namespace tidemesh
