#include "files/content.h"

#include <openssl/sha.h>

namespace tidemesh::files {
namespace {

using Hash = decltype(FileId::hash);

// SHA-256, which browsers have too.
Hash hash_of(ByteView bytes) {
  Hash hash{};
  SHA256(bytes.data(), bytes.size(), hash.data());
  return hash;
}

}  // namespace

size_t piece_bytes(const FileId& file, size_t piece) {
  if (piece == 0) return (pieces_in(file) - 1) * sizeof(Hash);
  return std::min(kPieceBytes, file.size - (piece - 1) * kPieceBytes);
}

uint64_t blocks_in(const FileId& file, size_t piece) {
  return UINT64_MAX >> (64 - divide_up(piece_bytes(file, piece), kBlockBytes));
}

bool Content::add(size_t index, Bytes bytes) {
  if (index >= pieces_.size() || bytes.size() != piece_bytes(id_, index) || (index > 0 && !held_[0]))
    return false;
  const ByteView due = index == 0 ? id_.hash : piece(0).subspan((index - 1) * sizeof(Hash), sizeof(Hash));
  if (!std::ranges::equal(hash_of(bytes), due)) return false;
  if (held_[index]) return true;
  if (index > 0) held_bytes_ += bytes.size();
  pieces_[index] = std::move(bytes);
  held_.set(index);
  return true;
}

void ContentBuilder::append(ByteView bytes) {
  while (!bytes.empty()) {
    if (size_ % kPieceBytes == 0) pieces_.emplace_back().reserve(kPieceBytes);
    const ByteView part = bytes.first(std::min(bytes.size(), kPieceBytes - pieces_.back().size()));
    Writer{pieces_.back()}.bytes(part);
    size_ += part.size();
    bytes = bytes.subspan(part.size());
    if (size_ % kPieceBytes == 0) list_last_piece();
  }
}

void ContentBuilder::list_last_piece() { Writer{pieces_.front()}.bytes(hash_of(pieces_.back())); }

WholeFile ContentBuilder::finish() && {
  if (size_ % kPieceBytes != 0) list_last_piece();
  pieces_.back().shrink_to_fit();
  auto content = std::make_shared<Content>(FileId{hash_of(pieces_.front()), static_cast<uint32_t>(size_)});
  content->held_ = every_piece_of(content->id_);
  content->held_bytes_ = size_;
  content->pieces_ = std::move(pieces_);
  return content;
}

WholeFile content_of(ByteView bytes) {
  ContentBuilder builder;
  builder.append(bytes);
  return std::move(builder).finish();
}

}  // namespace tidemesh::files
