#pragma once

#include <boost/crc.hpp>

// Stands in for ISA-L's CRC-32C, which leaves it to the caller to invert the result. `start` is all ones.
inline unsigned crc32_iscsi(const unsigned char* bytes, int length, unsigned start) {
  boost::crc_optimal<32, 0x1edc6f41, 0, 0, true, true> crc{start};
  crc.process_bytes(bytes, static_cast<size_t>(length));
  return crc.checksum();
}
