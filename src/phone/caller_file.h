#pragma once

#include <future>

#include "base/time.h"
#include "phone/caller_book.h"
#include "platform/folder.h"

namespace tidemesh::phone {

// Keeps the book of one account's callers in the state folder. No call waits for the disk.
class CallerFile {
 public:
  static Result<CallerFile> open(const std::filesystem::path& state_folder, const std::string& account);

  Result<CallerBook> read() const;
  // Begins to write what has changed, or what could not be written before. It fails once for each run of
  // writes that do.
  Result<> tend(Instant now, CallerBook& book);
  Result<> finish(CallerBook& book);

 private:
  CallerFile(Folder folder, std::filesystem::path path)
      : folder_(std::move(folder)), path_(std::move(path)) {}
  Result<> write();

  Folder folder_;
  std::filesystem::path path_;
  std::string unsaved_;
  std::optional<Instant> retry_at_;
  std::future<Result<>> writing_;  // while it runs, the folder and the unsaved book are its own
};

}  // namespace tidemesh::phone
