#pragma once

#include <boost/beast/zlib/deflate_stream.hpp>

#include "base/bytes.h"
#include "base/check.h"

namespace tidemesh::field {

// One endless stream of DEFLATE (RFC 1951), which can be read up to the end of each piece.
class Deflater {
 public:
  Bytes deflate(ByteView piece) {
    if (piece.empty()) return {};
    Bytes out(stream_.upper_bound(piece.size()) + kFlushBytes);
    boost::beast::zlib::z_params ends{
        .next_in = piece.data(), .avail_in = piece.size(), .next_out = out.data(), .avail_out = out.size()};
    boost::beast::error_code error;
    stream_.write(ends, boost::beast::zlib::Flush::sync, error);
    TM_CHECK(!error && ends.avail_in == 0 && ends.avail_out > 0);
    out.resize(ends.total_out);
    return out;
  }

 private:
  static constexpr size_t kFlushBytes = 16;

  boost::beast::zlib::deflate_stream stream_;
};

}  // namespace tidemesh::field
