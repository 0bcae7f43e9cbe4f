#pragma once

#include <deque>

#include "base/time.h"
#include "coding/generation.h"

// Carries messages over paths that cannot send them again in time. Each is cut into symbols that fit a
// packet, with enough repair symbols for the loss, and any of them may take any path.
namespace tidemesh::stripe {

class Sender {
 public:
  // `loss` is the share of packets that the receiver last said it had missed.
  std::vector<Bytes> cut(ByteView message, double loss);

 private:
  uint16_t next_symbol_ = 0;
  uint16_t next_message_ = 0;
};

// A stretch of a message's own bytes.
struct Piece {
  uint16_t message;
  size_t message_bytes;
  size_t place;  // among its symbols
  size_t offset;
  ByteView bytes;
};

class Receiver {
 public:
  // The largest frame, with its seal.
  static constexpr size_t kMaxMessageBytes = 263'000;
  // Until it has been measured.
  static constexpr double kUsualLoss = 0.02;

  // The message, if this symbol makes it whole. One that makes no sense is passed over.
  std::optional<Bytes> add(Instant now, ByteView symbol);
  // The latest that add() was given, if it is no repair and its message is not yet whole. It lasts as long as
  // that symbol.
  const std::optional<Piece>& piece() const { return piece_; }
  // From its first symbol, of the message that add() has just returned.
  Duration time_to_whole() const { return time_to_whole_; }
  double loss() const { return std::max(missed_ / expected_, 0.0); }
  // The paths have changed.
  void forget_loss();

 private:
  // A longer gap is an outage, and says nothing of the loss to come.
  static constexpr int kLongestGap = 32;
  static constexpr double kWeightOfGuess = 100;  // in symbols

  struct Message {
    uint16_t number;
    size_t bytes;
    Instant begun_at;
    std::vector<std::optional<Generation>> generations;  // none once it has been whole
  };

  void count(Instant now, uint16_t symbol);
  Message& find(Instant now, uint16_t number, size_t bytes);

  std::deque<Message> messages_;  // the newest last
  std::optional<Piece> piece_;
  Duration time_to_whole_{};
  uint16_t next_symbol_ = 0;
  std::array<Instant, kLongestGap> overtaken_at_{};  // by symbol
  double expected_ = kWeightOfGuess;                 // lately
  double missed_ = kUsualLoss * expected_;
};

}  // namespace tidemesh::stripe
