#include "files/store.h"

#include <ranges>
#include <utility>

namespace tidemesh::files {
namespace {

constexpr Duration kCachedFor = 30s;
// It is in use.
constexpr Duration kCachedAtLeast = 3s;
constexpr size_t kMostCachedFiles = 256;
constexpr size_t kMostWaitingJobs = 64;
constexpr Duration kListSpacing = 5s;
// Receipts are given for the files in memory, which their user may delete at any time.
constexpr Duration kListSpacingInUse = 500ms;

}  // namespace

Store::Store(std::optional<DiskAnswer> listing) : has_disk_(listing.has_value()) {
  if (listing) take_listing(std::move(*listing));
}

void Store::take_listing(DiskAnswer listing) {
  failure_ = std::move(listing.failure);
  if (!failure_.empty()) return;
  saved_ = std::move(listing.saved);
  std::erase_if(damaged_, [&](const FileId& file) { return !saved_.contains(file); });
  for (const FileId& file : damaged_) saved_.erase(file);
  sent_.merge(listing.sent);
  free_bytes_ = listing.free_bytes;
  used_bytes_ = 0;
  for (const FileId& file : saved_) used_bytes_ += file.size;
}

bool Store::has_job(DiskJob::Kind kind, const FileId& file) const {
  return std::ranges::any_of(jobs_, [&](const DiskJob& job) { return job.kind == kind && job.file == file; });
}

uint64_t Store::bytes_in_jobs(DiskJob::Kind kind) const {
  uint64_t bytes = 0;
  for (const DiskJob& job : jobs_) bytes += job.kind == kind ? job.file.size : 0;
  return bytes;
}

WholeFile Store::open(Instant now, const FileId& file) {
  if (const auto found = cache_.find(file); found != cache_.end()) {
    found->second.used_at = now;
    return found->second.content;
  }
  if (is_listed(file) && jobs_.size() < kMostWaitingJobs && !has_job(DiskJob::Kind::read, file) &&
      can_hold(now, file.size))
    jobs_.push_back({DiskJob::Kind::read, file});
  return nullptr;
}

void Store::hold(Instant now, WholeFile content) {
  const FileId file = content->id();
  can_hold(now, file.size);
  cache_.insert_or_assign(file, Cached{std::move(content), now});
}

bool Store::can_hold(Instant now, size_t bytes) {
  uint64_t held = bytes + bytes_in_jobs(DiskJob::Kind::read);
  for (const FileId& file : cache_ | std::views::keys) held += file.size;
  while (held > kMostCachedBytes || cache_.size() >= kMostCachedFiles) {
    const auto oldest =
        std::ranges::min_element(cache_, {}, [](const auto& each) { return each.second.used_at; });
    if (oldest == cache_.end() || now < oldest->second.used_at + kCachedAtLeast) return false;
    held -= oldest->first.size;
    cache_.erase(oldest);
  }
  return true;
}

Result<> Store::check_room(size_t bytes) const {
  const uint64_t coming = bytes + bytes_in_jobs(DiskJob::Kind::write);
  if (!failure_.empty()) return fail("the node cannot save files ({})", failure_);
  if (used_bytes_ + coming > kMostDiskBytes)
    return fail("the node keeps 4 GB of a meeting's files, and that is used up; move some away");
  if (coming > free_bytes_) return fail("the node's disk is too full for that file; free some space");
  return {};
}

void Store::save(const FileId& file) {
  if (!is_safe(file) && !is_saving(file))
    jobs_.push_back({DiskJob::Kind::write, file, cache_.at(file).content});
}

void Store::doubt(const FileId& file) {
  if (!is_safe(file)) return;
  cache_.at(file).is_saved = false;
  jobs_.push_back({DiskJob::Kind::read, file});
}

void Store::mark_sent(const SentMark& mark) {
  if (sent_.insert(mark).second && has_disk_)
    jobs_.push_back({DiskJob::Kind::mark_sent, mark.file, nullptr, mark.message});
}

std::optional<DiskJob> Store::poll_job() {
  if (jobs_.empty() || std::exchange(is_working_, true)) return std::nullopt;
  return jobs_.front();
}

void Store::handle(Instant now, DiskAnswer answer) {
  const auto [kind, file, content, message] = std::move(jobs_.front());
  jobs_.pop_front();
  is_working_ = false;
  if (kind == DiskJob::Kind::list) {
    take_listing(std::move(answer));
  } else if (kind == DiskJob::Kind::read && answer.content && answer.content->id() == file) {
    cache_.insert_or_assign(file, Cached{std::move(answer.content), now, true});
  } else if (kind == DiskJob::Kind::read) {
    if (saved_.erase(file) > 0) used_bytes_ -= file.size;
    if (answer.failure.empty()) damaged_.insert(file);
    is_list_in_doubt_ |= !answer.failure.empty();
  } else if (kind == DiskJob::Kind::write && answer.failure.empty()) {
    if (saved_.insert(file).second) used_bytes_ += file.size;
    free_bytes_ -= std::min<uint64_t>(free_bytes_, file.size);
    damaged_.erase(file);
    cache_.insert_or_assign(file, Cached{content, now, true});
  } else if (kind == DiskJob::Kind::write) {
    failure_ = std::move(answer.failure);
    listed_at_ = now;
  }
}

void Store::tidy(Instant now) {
  std::erase_if(cache_, [&](const auto& each) { return now > each.second.used_at + kCachedFor; });
  if (!cache_.empty() || is_list_in_doubt_ || !check_room(kMaxChatFileBytes)) list_again(now);
}

void Store::list_again(Instant now) {
  const Duration spacing = cache_.empty() || !failure_.empty() ? kListSpacing : kListSpacingInUse;
  if (!has_disk_ || now < listed_at_ + spacing || has_job(DiskJob::Kind::list, {})) return;
  listed_at_ = now;
  is_list_in_doubt_ = false;
  jobs_.emplace_back();
}

}  // namespace tidemesh::files
