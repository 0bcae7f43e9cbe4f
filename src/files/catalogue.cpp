#include "files/catalogue.h"

namespace tidemesh::files {

const PeerId* Catalogue::author_of(const FileId& file) const {
  const auto found = by_file_.find(file);
  if (found == by_file_.end()) return nullptr;
  for (const size_t place : found->second) {
    const PeerId& author = posts()[place].author;
    if (!std::ranges::binary_search(meeting_.hidden_authors(), author)) return &author;
  }
  return nullptr;
}

bool Catalogue::is_for(const PeerId& reader, const FileId& file) const {
  return by_file_.contains(file) && std::ranges::any_of(posts_of(file), [&](size_t place) {
           return meeting_.history().readers().may_read(reader, posts()[place].message, posts()[place].date);
         });
}

std::span<const size_t> Catalogue::posts_by(const PeerId& author) const {
  const auto found = by_author_.find(author);
  return found == by_author_.end() ? std::span<const size_t>{} : found->second;
}

Result<> Catalogue::check_room(const PeerId& author, size_t bytes) const {
  if (store_.used_bytes() + bytes > kMostBytesByAuthor) {
    std::set<FileId> counted;
    uint64_t held = bytes;
    for (const size_t place : posts_by(author)) {
      const FileId& file = posts()[place].file;
      if (store_.is_listed(file) && counted.insert(file).second) held += file.size;
    }
    if (held > kMostBytesByAuthor)
      return fail("the node keeps 2 GB of one person's files, and that is used up; move some away");
  }
  return store_.check_room(bytes);
}

}  // namespace tidemesh::files
