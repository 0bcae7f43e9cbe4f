#pragma once

#include <map>
#include <unordered_map>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// The order in which an archive lists its entries.
using Position = std::pair<Stamp, EntryId>;

// Stands for a message, a batch of ballots or a caption at a node that has not been given its body. With it
// all nodes hold the same ids, and so compare their archives alike. Nobody signs it, so it counts for nothing
// unless the keepers have saved that id.
struct Stub {
  Section section = Section::chat;
  Stamp stamp = 0;
  EntryId id = 0;
  // What the entry would leave a hole in: a message's run, a ballot's question, or a caption's line.
  uint64_t thread = 0;

  Position position() const { return {stamp, id}; }
  static void fields(auto& code, auto& m) {
    code(m.section, m.stamp, Fixed{m.id}, Fixed{m.thread});
    code.require(m.stamp <= kLatestStamp && (m.section == Section::chat || m.section == Section::visits ||
                                             m.section == Section::captions));
  }
};

// Nothing for an entry that every member may read.
std::optional<Stub> stub_of(const Entry& entry);
inline uint64_t thread_of_run(RunTag run) { return static_cast<uint32_t>(run); }
inline uint64_t thread_of_line(EntryId order, uint64_t line) { return order + line; }

// The stubs of one archive.
class Stubs {
 public:
  // Five years of a daily call, for somebody who first comes then.
  static constexpr size_t kMost = 1 << 19;
  using Shelf = std::map<Position, Stub>;

  void add(const Stub& stub);
  void remove(Section section, Position position);

  const Shelf& in(Section section) const { return shelves_[static_cast<size_t>(section)]; }
  size_t count_in_thread(uint64_t thread) const { return peek(by_thread_, thread); }
  size_t size() const { return size_; }
  uint64_t additions() const { return additions_; }

 private:
  std::array<Shelf, kSections> shelves_;
  std::unordered_map<uint64_t, size_t> by_thread_;
  size_t size_ = 0;
  uint64_t additions_ = 0;
};

}  // namespace tidemesh::meeting
