#pragma once

#include <deque>

#include "base/time.h"
#include "coding/generation.h"

// Carries messages that have little time to be sent again. Each is cut into symbols that fit a packet, with
// enough repair symbols for random loss. More are asked for, once, after a run of losses.
namespace tidemesh::stripe {

// So many more symbols would make one generation of a message whole. Zero: none of the message has come.
struct Shortfall {
  uint16_t message = 0;
  uint8_t generation = 0;
  uint8_t symbols = 0;
  bool operator==(const Shortfall&) const = default;
};

class Sender {
 public:
  // `loss` is the share of packets that the receiver last said it had missed.
  std::vector<Bytes> cut(ByteView message, double loss);
  // Fresh symbols, one more than are lacking. Each generation of the latest few messages is answered once.
  std::vector<Bytes> make_up(const Shortfall& shortfall);

 private:
  struct Sent {
    uint16_t number;
    Bytes bytes;
    std::vector<size_t> next_seeds;  // by generation; zero once it has been made up
  };

  void write_symbols(const Sent& message, size_t place, size_t first_seed, size_t count,
                     std::vector<Bytes>& out);

  uint16_t next_symbol_ = 0;
  uint16_t next_message_ = 0;
  std::deque<Sent> sent_;  // the newest last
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
  // What the latest symbol has shown to be lacking of earlier messages. Each is given once.
  const std::vector<Shortfall>& shortfalls() const { return shortfalls_; }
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
    Instant heard_at = kLongAgo;
    bool is_asked_for = false;
  };

  void count(Instant now, uint16_t symbol);
  void find_shortfalls(Instant now, uint16_t number);
  Message& find(Instant now, uint16_t number, size_t bytes);

  std::deque<Message> messages_;  // the newest last
  std::optional<Piece> piece_;
  Duration time_to_whole_{};
  std::vector<Shortfall> shortfalls_;
  std::optional<uint16_t> newest_;  // message
  uint16_t next_symbol_ = 0;
  std::array<Instant, kLongestGap> overtaken_at_{};  // by symbol
  double expected_ = kWeightOfGuess;                 // lately
  double missed_ = kUsualLoss * expected_;
};

}  // namespace tidemesh::stripe
