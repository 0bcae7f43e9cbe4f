#include "meeting/recall.h"

namespace tidemesh::meeting {

Retention::Spares Recall::spares() const {
  return [this](const Entry& message) {
    const auto found = credits_.find(fingerprint_of(message.author));
    return found == credits_.end() ? 0 : found->second;
  };
}

bool Recall::wants(const Entry& message) const {
  return spares()(message) > 0 && !messages_.contains(message.id) && retention_.would_keep(message, spares());
}

void Recall::add(const Entry& message) {
  if (const Entry* going = retention_.add(messages_.emplace(message.id, message).first->second, spares()))
    messages_.erase(EntryId{going->id});
}

std::vector<Entry> Recall::take() && {
  std::vector<Entry> messages;
  for (auto& [id, message] : messages_) messages.push_back(std::move(message));
  return messages;
}

}  // namespace tidemesh::meeting
