#pragma once

#include <cstdint>

namespace tidemesh::recorder {

// One decoder's claim on the memory for pictures. A few bytes of H.264 can make a decoder keep a gigabyte of
// them, and one member can make up many cameras. So each has enough for any usual camera, and beyond that all
// the program's decoders share a stock.
class PictureMemory {
 public:
  PictureMemory() = default;
  PictureMemory(const PictureMemory&) = delete;
  ~PictureMemory();

  // Whether it may hold so much in all. A claim never shrinks, since a decoder keeps its buffers.
  bool claim(int64_t bytes);

 private:
  int64_t from_stock_ = 0;
};

}  // namespace tidemesh::recorder
