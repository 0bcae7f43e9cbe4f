#include "exports.h"

namespace tidemesh::wasm {
namespace {

Bytes& given() {
  static Bytes bytes;
  return bytes;
}

}  // namespace

ByteView input() { return given(); }

Bytes& output() {
  static Bytes bytes;
  return bytes;
}

TM_EXPORT(resize_input) uint8_t* resize_input(size_t size) {
  given().resize(size);
  return given().data();
}

TM_EXPORT(output_start) const uint8_t* output_start() { return output().data(); }
TM_EXPORT(output_size) size_t output_size() { return output().size(); }

}  // namespace tidemesh::wasm
