#include "daemon/chat_recaller.h"

#include "daemon/state_folder.h"

namespace tidemesh {
namespace {

// So that no frame waits for them.
constexpr size_t kMostInATurn = 200;

}  // namespace

void ChatRecaller::tend(Instant now, meeting::Meeting& meeting) {
  if (reading_.valid()) {
    if (reading_.wait_for(0s) != std::future_status::ready) return;
    Read read = reading_.get();
    timer_.note_read(now, read.is_whole ? &read.found : nullptr);
    found_ = std::move(read.found.entries);
  }
  for (size_t count = 0; count < kMostInATurn && !found_.empty(); ++count, found_.pop_back())
    meeting.recall(now, std::move(found_.back()));

  std::optional<meeting::Recall> due = found_.empty() ? timer_.take_due(now, meeting.log()) : std::nullopt;
  if (!due) return;
  reading_ = std::async(std::launch::async, [this, recall = std::move(*due)]() mutable {
    const bool is_whole = StateFolder::recall_chat(folder_, invitation_, recall, stop_).has_value();
    return Read{std::move(recall).take(), is_whole};
  });
}

}  // namespace tidemesh
