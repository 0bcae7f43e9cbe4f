#include "files/spares.h"

namespace tidemesh::files {
namespace {

constexpr double kSpareCopies = 16;
constexpr meeting::Date kRecent = 7 * meeting::kDay;
constexpr uint64_t kSparesStopAt = uint64_t{1} << 30;
// A thinner line may well be paid for by the byte.
constexpr Rate kLeastUploadForSpares = Rate::from_kbps(3000);
constexpr Duration kLookAgainAfter = 1min;
constexpr Duration kTryAgainAfter = 5min;
constexpr size_t kLooksAtOnce = 32;

}  // namespace

bool SpareCopies::draws_lot(const FileId& file) const {
  const double lot = to_unit(scramble(Reader{file.hash}.u64() ^ Reader{mesh_.self().id.key}.u64()));
  return lot * static_cast<double>(mesh_.members().size()) < kSpareCopies;
}

std::optional<FileId> SpareCopies::poll(Instant now) {
  if (mesh_.linked().empty() || !mesh_.settled() || meeting_.is_counting_heads() ||
      uplink_.capacity_with_guests() < kLeastUploadForSpares || uplink_.site().gateways_report().shortage)
    return std::nullopt;
  for (size_t looks = 0; looks < kLooksAtOnce && !due_.empty() && due_.top().first <= now; ++looks) {
    const size_t place = due_.top().second;
    due_.pop();
    const meeting::PostedFile& post = catalogue_.posts()[place];
    if (post.date + kRecent < meeting_.certificate_date()) continue;
    const bool takes = !store_.has(post.file) && store_.used_bytes() + post.file.size <= kSparesStopAt &&
                       draws_lot(post.file) && catalogue_.has_room_for(post.file);
    add(now + (takes ? kTryAgainAfter : kLookAgainAfter), place);
    if (takes) return post.file;
  }
  return std::nullopt;
}

}  // namespace tidemesh::files
