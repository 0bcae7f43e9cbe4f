#include "meeting/history/stubs.h"

#include "base/check.h"

namespace tidemesh::meeting {

std::optional<Stub> stub_of(const Entry& entry) {
  Stub stub{entry.section(), entry.stamp, entry.id};
  if (const auto* post = entry.as<Post>()) stub.thread = thread_of_run(post->run);
  if (const auto* batch = entry.as<Ballots>()) stub.thread = batch->question;
  if (const auto* line = entry.as<Caption>()) stub.thread = thread_of_line(line->order, line->line);
  const bool is_private = stub.section != Section::visits || entry.as<Ballots>() != nullptr;
  return is_private ? std::optional{stub} : std::nullopt;
}

void Stubs::add(const Stub& stub) {
  TM_CHECK(shelves_[static_cast<size_t>(stub.section)].emplace(stub.position(), stub).second);
  ++by_thread_[stub.thread];
  ++size_;
  ++additions_;
}

void Stubs::remove(Section section, Position position) {
  const auto removed = shelves_[static_cast<size_t>(section)].extract(position);
  TM_CHECK(!removed.empty());
  const uint64_t thread = removed.mapped().thread;
  if (--by_thread_.at(thread) == 0) by_thread_.erase(thread);
  --size_;
}

}  // namespace tidemesh::meeting
