#pragma once

#include <queue>

#include "files/fetcher.h"

namespace tidemesh::files {

// The three who keep a file may all be away when somebody opens it. So about sixteen of the members who are
// present each take a copy of every recent file, by lot. As people leave, the lot falls on more of the rest.
class SpareCopies {
 public:
  SpareCopies(const Mesh& mesh, const Uplink& uplink, const meeting::Meeting& meeting, const Store& store,
              const Catalogue& catalogue)
      : mesh_(mesh), uplink_(uplink), meeting_(meeting), store_(store), catalogue_(catalogue) {}

  // With its place in the catalogue.
  void add(Instant now, size_t post) { due_.emplace(now, post); }
  // One to fetch, if any. Call about once a second, while nothing else is being fetched.
  std::optional<FileId> poll(Instant now);

 private:
  using Due = std::pair<Instant, size_t>;

  bool draws_lot(const FileId& file) const;

  const Mesh& mesh_;
  const Uplink& uplink_;
  const meeting::Meeting& meeting_;
  const Store& store_;
  const Catalogue& catalogue_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
};

}  // namespace tidemesh::files
