#include "daemon/store/file_keeper.h"

#include <spdlog/spdlog.h>

#include "platform/folder.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;
using files::DiskAnswer;
using files::DiskJob;

constexpr std::string_view kSentSuffix = ".sent";
// For the orders and the chat, and for whatever else its user does.
constexpr uintmax_t kLeftFreeBytes = 500 << 20;

uintmax_t free_bytes_in(const fs::path& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(fs::exists(folder, error) ? folder : folder.parent_path(), error);
  return error ? 0 : space.available - std::min(space.available, kLeftFreeBytes);
}

// FILE.MESSAGE.sent, or FILE.sent.
std::optional<files::SentMark> mark_in(const fs::path& path) {
  const std::optional<FileId> file = FileId::parse(path.stem().stem().string());
  if (!file || path.extension() != kSentSuffix) return std::nullopt;
  const std::string message = path.stem().extension().string();
  if (message.empty()) return files::SentMark{*file};
  return files::SentMark{*file, std::strtoull(message.c_str() + 1, nullptr, 16)};
}

DiskAnswer list_files(const fs::path& folder) {
  DiskAnswer listing;
  std::error_code error;
  listing.free_bytes = free_bytes_in(folder);
  if (!fs::exists(folder, error)) return listing;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder, error}) {
    const std::optional<FileId> file = FileId::parse(entry.path().stem().string());
    const fs::path suffix = entry.path().extension();
    if (file && suffix.empty()) listing.saved.insert(*file);
    if (const std::optional<files::SentMark> mark = mark_in(entry.path())) listing.sent.insert(*mark);
    // A write that a kill has cut short.
    if (std::error_code ignored; file && suffix == ".new") fs::remove(entry.path(), ignored);
  }
  if (error) listing.failure = error.message();
  return listing;
}

DiskAnswer read_stored_file(const fs::path& path, const FileId& file) {
  const Folder folder = Folder::look_at(path);
  folder.sync(file.to_string());
  const Result<std::optional<std::string>> read = folder.read(file.to_string(), file.size);
  if (!read) return {read.error().message};
  if (!*read) return {"it has gone"};
  const ByteView bytes{reinterpret_cast<const uint8_t*>((*read)->data()), (*read)->size()};
  files::WholeFile content = bytes.size() == file.size ? files::content_of(bytes) : nullptr;
  if (content && content->id() == file) return {.content = std::move(content)};
  spdlog::warn("{} is damaged; this node will fetch it again when it is needed",
               (path / file.to_string()).string());
  return {};
}

DiskAnswer write_stored_file(const fs::path& path, const std::string& name, const files::WholeFile& content) {
  std::string bytes;
  bytes.reserve(content ? content->id().size : 0);
  while (content && bytes.size() < content->id().size) {
    const ByteView piece = content->bytes_at(bytes.size());
    bytes.append(reinterpret_cast<const char*>(piece.data()), piece.size());
  }
  Result<Folder> folder = Folder::make(path);
  if (folder && folder->replace(name, bytes, "")) return {};
  const std::string why = folder ? folder->why_not() : folder.error().message;
  spdlog::warn("cannot save a file of the chat in {} ({})", path.string(), why);
  return {why};
}

}  // namespace

DiskAnswer work_in_folder(const fs::path& folder, const DiskJob& job) {
  switch (job.kind) {
    case DiskJob::Kind::read:
      return read_stored_file(folder, job.file);
    case DiskJob::Kind::write:
      // Other programs may have filled the disk since it was listed.
      if (job.file.size > free_bytes_in(folder)) return {"the disk is too full; free some space"};
      return write_stored_file(folder, job.file.to_string(), job.content);
    case DiskJob::Kind::mark_sent:
      return write_stored_file(
          folder, fmt::format("{}.{:016x}{}", job.file.to_string(), job.message, kSentSuffix), nullptr);
    case DiskJob::Kind::list:
      break;
  }
  return list_files(folder);
}

bool FileKeeper::tend(Instant now) {
  const bool has_ended = is_busy() && has_answer_.exchange(false);
  if (has_ended) files_.handle(now, working_.get());
  if (std::optional<DiskJob> job = files_.poll_disk_job()) {
    working_ = std::async(std::launch::async, [this, job = std::move(*job)] {
      DiskAnswer answer = work_in_folder(folder_, job);
      has_answer_ = true;
      wake_();
      return answer;
    });
  }
  return has_ended;
}

}  // namespace tidemesh
