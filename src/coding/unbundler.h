#pragma once

#include <deque>

#include "coding/bundle.h"

namespace tidemesh {

// The receiving end of a line: see bundle.h.
class Unbundler {
 public:
  // Runs of whole records: all that this message brings, completes, or lets be worked out.
  std::vector<Bytes> add(ByteView message);

 private:
  struct Held {
    std::optional<bundle::Number> number;
    Bytes body;
  };
  // Of a record that was cut.
  struct Piece {
    bundle::Number ends_in;
    bool is_end;
    Bytes bytes;
  };
  struct Mix {
    uint8_t seed;
    std::vector<bundle::Number> lacking;  // the others have been taken out of the sum
    Bytes sum;
  };

  const Bytes* find(bundle::Number number) const;
  void open(bundle::Number number, ByteView body);
  void join(bundle::Number ends_in, bool is_end, ByteView bytes);
  bool is_recent(bundle::Number number) const;
  void take_out_known_parts();
  void solve();

  std::array<Held, kMaxGenerationSymbols> held_;  // by number
  bundle::Number newest_ = 0;
  std::deque<Mix> mixes_;
  std::deque<Piece> pieces_;  // that lack their other half
  std::vector<Bytes> found_;
};

}  // namespace tidemesh
