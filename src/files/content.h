#pragma once

#include <bitset>
#include <memory>

#include "base/algorithms.h"
#include "base/file_id.h"

namespace tidemesh::files {

// A block fits a datagram, and a piece's blocks fit the bits of a word.
inline constexpr size_t kBlockBytes = 1024;
inline constexpr size_t kPieceBytes = 64 * kBlockBytes;
// Piece 0 is the manifest, which lists the hashes of the others. Its own hash names the file.
inline constexpr size_t kMostPieces = 1 + kMaxChatFileBytes / kPieceBytes;
using PieceSet = std::bitset<kMostPieces>;

inline size_t pieces_in(const FileId& file) { return 1 + divide_up(file.size, kPieceBytes); }
inline PieceSet every_piece_of(const FileId& file) { return ~PieceSet{} >> (kMostPieces - pieces_in(file)); }
size_t piece_bytes(const FileId& file, size_t piece);
// A bit for each of its blocks.
uint64_t blocks_in(const FileId& file, size_t piece);

// The pieces of a file that are here. Each has been checked against the file's hash.
class Content {
 public:
  explicit Content(const FileId& file) : id_(file), pieces_(pieces_in(file)) {}

  const FileId& id() const { return id_; }
  const PieceSet& held() const { return held_; }
  bool is_whole() const { return held_.count() == pieces_.size(); }
  size_t held_bytes() const { return held_bytes_; }
  ByteView piece(size_t index) const { return pieces_[index]; }
  // Of the file itself, from there to the end of a piece.
  ByteView bytes_at(size_t offset) const {
    return piece(1 + offset / kPieceBytes).subspan(offset % kPieceBytes);
  }

  // False if that is not the piece. The manifest must come first.
  bool add(size_t index, Bytes bytes);

 private:
  friend class ContentBuilder;

  FileId id_;
  std::vector<Bytes> pieces_;
  PieceSet held_;
  size_t held_bytes_ = 0;
};

// Whole, so it no longer changes, and any thread may read it.
using WholeFile = std::shared_ptr<const Content>;

// Hashes a file as its bytes come.
class ContentBuilder {
 public:
  void append(ByteView bytes);
  size_t size() const { return size_; }
  // The size must be one that a file may have.
  WholeFile finish() &&;

 private:
  void list_last_piece();

  std::vector<Bytes> pieces_ = std::vector<Bytes>(1);
  size_t size_ = 0;
};

WholeFile content_of(ByteView bytes);

}  // namespace tidemesh::files
