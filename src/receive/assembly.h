#pragma once

#include <boost/container/small_vector.hpp>

#include "base/shared_bytes.h"
#include "coding/generation.h"
#include "receive/records.h"
#include "receive/sender.h"

namespace tidemesh {

// One frame's generations, as they fill up, and the making of fresh symbols from them.
class Assembly {
 public:
  explicit Assembly(const FrameHeader& header);
  Assembly(const FrameHeader& header, ByteView sealed);  // complete from the start

  // The symbol's header matches. Returns whether it raised the rank.
  bool absorb(Sender from, const Symbol& symbol);

  const FrameHeader& header() const { return header_; }
  const Layout& layout() const { return layout_; }
  const Generation& generation(size_t at) const { return generations_[at]; }
  bool complete() const { return lacking_ == 0; }

  // Once complete. `scratch` holds the result if the frame has several generations.
  ByteView sealed(Bytes& scratch) const;

  // The record of one of a complete generation's own symbols.
  SharedBytes plain_symbol(size_t generation, uint8_t place) const;
  // The record of a combination that this node has not sent before; recoded, if the rank is not full.
  SharedBytes fresh_symbol(size_t generation, bool asked_for, Random& random);

  // Once complete. No signature covers the zeros that fill up the last symbol, yet every combination does.
  bool is_padded_with_zeros() const;

  // Of those who vouched for its header or raised its rank.
  std::vector<Sender> senders() const;
  std::optional<Sender> first_sender() const;
  std::optional<Sender> sole_sender() const;
  // Of an assembly that is not the true frame: who sent it symbols that disagree with that.
  std::vector<Sender> liars(const Assembly& truth) const;
  void forget(Peer peer);

 private:
  struct Witness {
    Sender sender;
    uint8_t generation;
    Coefficients coefficients;
  };

  SharedBytes seeded_symbol(size_t generation, uint8_t seed, bool asked_for) const;

  FrameHeader header_;
  Layout layout_;
  size_t lacking_;
  boost::container::small_vector<Generation, 1> generations_;
  boost::container::small_vector<Witness, 3> witnesses_;
  std::optional<uint8_t> last_seed_;
};

}  // namespace tidemesh
