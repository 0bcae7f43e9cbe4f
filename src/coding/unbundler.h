#pragma once

#include <deque>

#include "coding/bundle.h"

namespace tidemesh {

// The receiving end of a line: see bundle.h.
class Unbundler {
 public:
  // The records of each bundle that this message brings, or lets be worked out. Zeros may follow them.
  std::vector<Bytes> add(ByteView message);

 private:
  struct Held {
    std::optional<bundle::Number> number;
    Bytes records;
  };
  struct Mix {
    uint8_t seed;
    std::vector<bundle::Number> lacking;  // the others have been taken out of the sum
    Bytes sum;
  };

  const Bytes* find(bundle::Number number) const;
  void keep(bundle::Number number, ByteView records);
  bool is_recent(bundle::Number number) const;
  void take_out_known_parts();
  void solve(std::vector<Bytes>& found);

  std::array<Held, kMaxGenerationSymbols> held_;  // by number
  bundle::Number newest_ = 0;
  std::deque<Mix> mixes_;
};

}  // namespace tidemesh
