#include "phone/caller_file.h"

#include <utility>

namespace tidemesh::phone {
namespace {

constexpr size_t kMostBookBytes = 16 << 20;
constexpr Duration kRewriteGap = 2s;

}  // namespace

Result<CallerFile> CallerFile::open(const std::filesystem::path& state_folder, const std::string& account) {
  const std::filesystem::path path = state_folder / "telephone";
  Result<Folder> folder = Folder::make(path);
  if (!folder) return fail("cannot use {} ({}); see --state", path.string(), folder.error().message);
  return CallerFile{std::move(*folder), path / (account + ".callers")};
}

Result<CallerBook> CallerFile::read() const {
  Result<CallerBook> book = folder_.read(path_.filename(), kMostBookBytes).and_then([](const auto& saved) {
    return saved ? CallerBook::parse(*saved) : CallerBook{};
  });
  if (book) return book;
  return fail(
      "cannot read {} ({}); restore it, or delete it and replace the link to keep removed callers out",
      path_.string(), book.error().message);
}

Result<> CallerFile::tend(Instant now, CallerBook& book) {
  if (writing_.valid()) {
    if (writing_.wait_for(0s) == std::future_status::timeout) return {};
    const Result<> written = writing_.get();
    const bool had_failed =
        std::exchange(retry_at_, written ? std::nullopt : std::optional{now + kRewriteGap}).has_value();
    return had_failed ? Result<>{} : written;
  }
  if (now < retry_at_) return {};
  if (std::optional<std::string> changed = book.take_unsaved()) unsaved_ = std::move(*changed);
  if (!unsaved_.empty()) writing_ = std::async(std::launch::async, &CallerFile::write, this);
  return {};
}

Result<> CallerFile::finish(CallerBook& book) {
  if (writing_.valid()) writing_.wait();
  if (std::optional<std::string> changed = book.take_unsaved()) unsaved_ = std::move(*changed);
  return unsaved_.empty() ? Result<>{} : write();
}

Result<> CallerFile::write() {
  if (!folder_.replace(path_.filename(), unsaved_, "")) {
    return fail("cannot write {} ({}), so a restart would let in the numbers of callers who are removed now",
                path_.string(), folder_.why_not());
  }
  unsaved_.clear();
  return {};
}

}  // namespace tidemesh::phone
