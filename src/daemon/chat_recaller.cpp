#include "daemon/chat_recaller.h"

#include "daemon/state_folder.h"
#include "meeting/recall.h"

namespace tidemesh {
namespace {

// A chair may be removing many.
constexpr Duration kRest = 5s;
// So that no frame waits for them.
constexpr size_t kMostInATurn = 200;

}  // namespace

void ChatRecaller::tend(Instant now, meeting::Meeting& meeting) {
  if (reading_.valid()) {
    if (reading_.wait_for(0s) != std::future_status::ready) return;
    Result<std::vector<meeting::Entry>> read = reading_.get();
    // A log may have been put aside just then.
    if (!read) removals_.reset();
    found_ = std::move(read).value_or(std::vector<meeting::Entry>{});
    again_at_ = now + kRest;
  }
  for (size_t count = 0; count < kMostInATurn && !found_.empty(); ++count, found_.pop_back())
    meeting.recall(now, std::move(found_.back()));

  const meeting::Log& log = meeting.log();
  if (!log.is_trimmed(meeting::Section::chat) || removals_ == log.removals_hash() || now < again_at_ ||
      !found_.empty())
    return;
  removals_ = log.removals_hash();
  reading_ = std::async(std::launch::async, [this, recall = meeting::Recall{log}]() mutable {
    return StateFolder::recall_chat(folder_, invitation_, recall, stop_).map([&] {
      return std::move(recall).take();
    });
  });
}

}  // namespace tidemesh
