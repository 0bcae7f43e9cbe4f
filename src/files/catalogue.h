#pragma once

#include "files/store.h"
#include "meeting/meeting.h"

namespace tidemesh::files {

// The files that the chat names. No other is fetched or served.
class Catalogue {
 public:
  static constexpr uint64_t kMostBytesByAuthor = uint64_t{2} << 30;

  Catalogue(const meeting::Meeting& meeting, const Store& store) : meeting_(meeting), store_(store) {}

  // In the order in which they came.
  std::span<const meeting::PostedFile> posts() const { return meeting_.history().transcript().files(); }
  bool has_news() const { return known_ < posts().size(); }
  // Takes in those that have come since the last call, and returns their places.
  auto follow() {
    const size_t first = known_;
    for (; has_news(); ++known_) {
      by_file_[posts()[known_].file].push_back(known_);
      by_author_[posts()[known_].author].push_back(known_);
    }
    return std::views::iota(first, known_);
  }

  // Of the first message that names it and is not hidden. Null if there is none.
  const PeerId* author_of(const FileId& file) const;
  // Some message names it that this reader is given.
  bool is_for(const PeerId& reader, const FileId& file) const;
  // Places in posts().
  std::span<const size_t> posts_by(const PeerId& author) const;
  std::span<const size_t> posts_of(const FileId& file) const { return by_file_.at(file); }
  // Whether this node's disk takes so much more of that author's.
  Result<> check_room(const PeerId& author, size_t bytes) const;
  bool has_room_for(const FileId& file) const {
    return author_of(file) && check_room(*author_of(file), file.size);
  }

 private:
  const meeting::Meeting& meeting_;
  const Store& store_;
  size_t known_ = 0;
  std::map<FileId, std::vector<size_t>> by_file_;
  std::map<PeerId, std::vector<size_t>> by_author_;
};

}  // namespace tidemesh::files
