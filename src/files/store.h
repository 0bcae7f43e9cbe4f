#pragma once

#include <deque>
#include <map>

#include "base/time.h"
#include "files/disk.h"

namespace tidemesh::files {

// The whole files of one node: which are on its disk, and a cache of those in use. It deletes none.
class Store {
 public:
  static constexpr uint64_t kMostDiskBytes = uint64_t{4} << 30;
  static constexpr size_t kMostCachedBytes = 8 * kMaxChatFileBytes;

  // `listing` is the disk's answer to a list. A node that has no disk takes no files.
  explicit Store(std::optional<DiskAnswer> listing);

  // As far as the disk's list goes. Reading it may show otherwise.
  bool is_listed(const FileId& file) const { return saved_.contains(file); }
  bool has(const FileId& file) const { return is_listed(file) || cache_.contains(file); }
  // Null unless it is in memory. One that is on the disk is read, for a later call.
  WholeFile open(Instant now, const FileId& file);
  // It has lately been written, or read and found whole.
  bool is_safe(const FileId& file) const {
    return is_listed(file) && is_held(file) && cache_.at(file).is_saved;
  }
  bool is_held(const FileId& file) const { return cache_.contains(file); }
  // For a while.
  void hold(Instant now, WholeFile content);
  bool can_hold(Instant now, size_t bytes);

  uint64_t used_bytes() const { return used_bytes_; }
  Result<> check_room(size_t bytes) const;
  // It must be held. Once that is no longer under way, it is safe or check_room() says why not.
  void save(const FileId& file);
  bool is_saving(const FileId& file) const { return has_job(DiskJob::Kind::write, file); }

  // Its user may have deleted it since it came into memory, so it is not safe until it has been read again.
  void doubt(const FileId& file);

  bool is_sent(const SentMark& mark) const { return sent_.contains(mark); }
  void mark_sent(const SentMark& mark);
  const std::set<SentMark>& marks() const { return sent_; }

  std::optional<DiskJob> poll_job();
  void handle(Instant now, DiskAnswer answer);
  // Call about once a second.
  void tidy(Instant now);
  bool is_at_rest() const { return cache_.empty() && jobs_.empty(); }
  // Its user may have made room, or deleted files.
  void list_again(Instant now);

 private:
  struct Cached {
    WholeFile content;
    Instant used_at;
    bool is_saved = false;
  };

  bool has_job(DiskJob::Kind kind, const FileId& file) const;
  void take_listing(DiskAnswer listing);
  uint64_t bytes_in_jobs(DiskJob::Kind kind) const;

  bool has_disk_;
  std::set<FileId> saved_;
  std::set<SentMark> sent_;
  std::set<FileId> damaged_;
  uint64_t used_bytes_ = 0;
  uint64_t free_bytes_ = 0;
  std::string failure_;  // since the last list
  std::map<FileId, Cached> cache_;
  std::deque<DiskJob> jobs_;
  bool is_working_ = false;  // on the first
  bool is_list_in_doubt_ = false;
  Instant listed_at_ = kLongAgo;
};

}  // namespace tidemesh::files
