#pragma once

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace tidemesh {

// 7 bytes for IPv4 and 19 for IPv6.
inline void write_address(Writer& out, const Address& address) {
  const size_t length = address.is_v4() ? 4 : 16;
  out.u8(static_cast<uint8_t>(length));
  out.bytes(ByteView{address.ip}.last(length));
  out.u16(address.port);
}

inline Address read_address(Reader& in) {
  Address address = Address::v4(0, 0);
  const size_t length = in.u8();
  if (length != 4 && length != 16) {
    in.reject();
    return address;
  }
  in.fill(MutableBytes{address.ip}.last(length));
  address.port = in.u16();
  return address;
}

inline void write_instant(Writer& out, Instant at) {
  out.u64(static_cast<uint64_t>(at.time_since_epoch().count()));
}

// Refuses a time so large that sums with it could overflow. A thousand years either way pass.
inline Instant read_instant(Reader& in) {
  constexpr int64_t kLimit = int64_t{1} << 55;
  const auto count = static_cast<int64_t>(in.u64());
  if (count > -kLimit && count < kLimit) return Instant{Duration{count}};
  in.reject();
  return {};
}

}  // namespace tidemesh
