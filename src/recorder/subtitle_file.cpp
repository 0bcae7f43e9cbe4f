#include "recorder/subtitle_file.h"

#include <fcntl.h>

namespace tidemesh::recorder {

void SubtitleFile::put(Instant at, std::string notice) {
  const std::scoped_lock lock{mutex_};
  notices_.emplace_back(at, std::move(notice));
}

Result<> SubtitleFile::write(Instant now, const Recording& recording, bool is_last) {
  std::unique_lock lock{mutex_};
  const auto notices = std::exchange(notices_, {});
  lock.unlock();
  for (const auto& [at, json] : notices) subtitles_.add(recording.length(at), nlohmann::json::parse(json));
  std::string text = subtitles_.take(recording.length(now), is_last);
  if (has_failed_ || (text.empty() && !(is_last && file_))) return {};
  if (!file_) {
    text.insert(0, captions::Subtitles::kHeading);
    file_ = Fd{open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  }
  has_failed_ = !file_ || ::write(file_.get(), text.data(), text.size()) != std::ssize(text) ||
                (is_last && fdatasync(file_.get()) != 0);
  if (!has_failed_) return {};
  return fail("cannot write the subtitles to {} ({}); the transcript still has them", path_.native(),
              errno_text());
}

}  // namespace tidemesh::recorder
