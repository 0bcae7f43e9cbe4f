#include "guest/receipts.h"

namespace tidemesh::guest {
namespace {

// Time for a slow disk, and for a few rounds of asking the others.
constexpr Duration kPatience = 10s;

}  // namespace

std::optional<Receipt> OwedReceipts::poll(Instant now, const meeting::Meeting& meeting) {
  if (owed_.empty()) return std::nullopt;
  const Owed& first = owed_.front();
  Receipt receipt;
  if (!first.taken) {
    receipt.refusal = first.taken.error().message;
  } else if (!meeting.is_on_a_disk(first.message)) {
    if (now < first.since + kPatience) return std::nullopt;
    receipt.refusal = "your message is in the chat, but nobody has been able to save it yet";
  }
  owed_.pop_front();
  return receipt;
}

}  // namespace tidemesh::guest
