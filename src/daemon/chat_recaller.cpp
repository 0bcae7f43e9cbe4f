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
    // It fails if a log was put aside just then.
    Result<meeting::Recall::Found> read = reading_.get();
    timer_.note_read(now, read ? &*read : nullptr);
    if (read) found_ = std::move(read->entries);
  }
  for (size_t count = 0; count < kMostInATurn && !found_.empty(); ++count, found_.pop_back())
    meeting.recall(now, std::move(found_.back()));

  std::optional<meeting::Recall> due = found_.empty() ? timer_.take_due(now, meeting.log()) : std::nullopt;
  if (!due) return;
  reading_ = std::async(std::launch::async, [this, recall = std::move(*due)]() mutable {
    return StateFolder::recall_chat(folder_, invitation_, recall, stop_).map([&] {
      return std::move(recall).take();
    });
  });
}

}  // namespace tidemesh
