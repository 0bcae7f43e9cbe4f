#pragma once

#include <variant>

#include "base/time.h"
#include "files/content.h"
#include "receive/limits.h"
#include "wire/keys.h"

// What members say to each other about files. Each message has a payload to itself: see docs/protocol.md.
namespace tidemesh::files {

// A node asks each of its sources once in a round, for a round's worth.
inline constexpr Duration kRound = 100ms;
inline constexpr size_t kMostBlocksInRound = 255;

// What the sender has of a file. One that asks is answered with the same.
struct Have {
  enum class Asks : uint8_t { nothing, answer, to_keep, to_find_near, to_find };
  // `refused`: it has no room, or is leaving.
  enum class Disk : uint8_t { lacks, saved, refused };

  FileId file;
  Asks asks = Asks::nothing;
  Disk disk = Disk::lacks;
  uint8_t grant = 0;  // how many blocks it would send the receiver in a round
  PieceSet pieces{};
};
struct Request {
  struct Part {
    uint16_t piece = 0;
    uint64_t blocks = 0;  // a bit for each
  };
  static constexpr size_t kMostParts = 32;

  FileId file;
  uint16_t transfer = 0;  // the asker's own number for the file
  uint8_t queue_ms = 0;   // that the latest blocks met
  std::vector<Part> parts{};
};
struct Block {
  uint16_t transfer = 0;
  uint16_t piece = 0;
  uint8_t index = 0;
  ByteView bytes;
};
// Asks a member to keep a file, or says that it has, by way of one that is linked to both.
struct Receipt {
  FileId file;
  RunTag from{};
  RunTag to{};
  bool is_answer = false;
  Mac proof{};
};

using Message = std::variant<Have, Request, Block, Receipt>;

Bytes encode(const Message& message);
// Pieces and blocks are within the file that it names. A block's bytes lie in the payload.
std::optional<Message> decode(ByteView payload);

}  // namespace tidemesh::files
