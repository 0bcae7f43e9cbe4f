#pragma once

#include <optional>
#include <vector>

#include "base/shared_bytes.h"
#include "mesh/peer.h"

namespace tidemesh {

// A media record on its way to one peer.
struct Parcel {
  enum class Purpose : uint8_t { needed, parity, repair, request };

  Peer to;
  Purpose purpose;
  Instant leave_by;  // to arrive with time for all that must follow; the earliest goes first
  Instant expires;   // after this it cannot arrive in time at all
  SharedBytes record;
};

// The parcels that wait for the uplink, least slack first.
class ParcelQueue {
 public:
  void push(Parcel parcel);
  // It must not be empty.
  Parcel pop() { return take(0); }
  // Fills `company` with others that may share `first`'s datagram, and together fit in `room`.
  void take_company(Instant now, const Parcel& first, size_t room, std::vector<Parcel>& company);

  Instant next_leave_by() const { return empty() ? kNever : heap_.front().leave_by; }
  bool empty() const { return heap_.empty(); }
  size_t size() const { return heap_.size(); }
  size_t bytes() const { return bytes_; }

 private:
  Parcel take(size_t place);

  std::vector<Parcel> heap_;
  size_t bytes_ = 0;
};

}  // namespace tidemesh
