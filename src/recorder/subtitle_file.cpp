#include "recorder/subtitle_file.h"

#include <fcntl.h>

#include "platform/descriptor.h"

namespace tidemesh::recorder {
namespace {

// An hour of speech is about 100 kB.
constexpr Duration kRewriteGap = 5s;

}  // namespace

SubtitleFile::SubtitleFile(std::filesystem::path path)
    : subtitles_(std::chrono::system_clock::now().time_since_epoch() / 1ms), path_(std::move(path)) {}

void SubtitleFile::put(Instant earliest, Instant latest, std::string notice) {
  if (path_.empty()) return;
  const std::scoped_lock lock{mutex_};
  notices_.push_back({earliest, latest, std::move(notice)});
}

void SubtitleFile::put_hidden(const std::set<std::string>& ids) {
  const std::scoped_lock lock{mutex_};
  is_hidden_new_ |= std::exchange(hidden_, ids) != ids;
}

void SubtitleFile::take_notices(const Recording& recording) {
  std::unique_lock lock{mutex_};
  const std::vector<Notice> notices = std::exchange(notices_, {});
  if (std::exchange(is_hidden_new_, false)) {
    subtitles_.set_hidden(hidden_);
    has_changed_ = true;
  }
  lock.unlock();
  for (const auto& [earliest, latest, json] : notices) {
    const auto news = nlohmann::json::parse(json);
    subtitles_.note_captioners(news.value("captioners", std::map<std::string, std::string>{}));
    subtitles_.add(recording.length(earliest), recording.length(latest), news);
  }
  has_changed_ |= !notices.empty();
}

Result<> SubtitleFile::tend(Instant now, const Recording& recording) {
  take_notices(recording);
  if (writing_.valid()) {
    if (writing_.wait_for(0s) == std::future_status::timeout) return {};
    const Result<> written = writing_.get();
    return std::exchange(has_failed_, !written) ? Result<>{} : written;
  }
  if (now < write_at_ || !(std::exchange(has_changed_, false) || has_failed_)) return {};
  write_at_ = now + kRewriteGap;
  writing_ = std::async(std::launch::async | std::launch::deferred, &SubtitleFile::write, this,
                        subtitles_.text(false));
  return {};
}

Result<> SubtitleFile::finish(const Recording& recording) {
  take_notices(recording);
  if (writing_.valid()) writing_.wait();
  return write(subtitles_.text(true));
}

Result<> SubtitleFile::write(const std::string& text) {
  if (text.empty()) {
    is_made_ = is_made_ && unlink(path_.c_str()) != 0;
    return is_made_ ? fail("cannot delete {} ({})", path_.native(), errno_text()) : Result<>{};
  }
  is_made_ = is_made_ || Fd{open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  std::string draft = path_.native() + ".XXXXXX";
  const Fd file{is_made_ ? mkostemp(draft.data(), O_CLOEXEC) : -1};
  if (file) errno = ENOSPC;  // a short write gives no reason
  if (file && ::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
      fdatasync(file.get()) == 0 && rename(draft.c_str(), path_.c_str()) == 0)
    return {};
  const std::string reason = errno_text();
  if (file) unlink(draft.c_str());
  return fail("cannot write the subtitles to {} ({}); the transcript still has them", path_.native(), reason);
}

}  // namespace tidemesh::recorder
