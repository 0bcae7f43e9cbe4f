#pragma once

#include <string>
#include <type_traits>
#include <vector>

#include "base/bytes.h"

// Values as bytes, between hosts that run the same build. A plain value goes as it lies in memory, and a list
// after its length. For any other type, define `auto fields(T&)` to tie its members together.
namespace tidemesh::lab {

template <typename T>
concept Plain = std::is_trivially_copyable_v<T>;
template <typename T>
concept Growable = requires(T list) {
  list.resize(0);
};

template <typename T>
void pack(Writer& out, const T& value) {
  if constexpr (Plain<T>) {
    out.bytes({reinterpret_cast<const uint8_t*>(&value), sizeof value});
  } else if constexpr (Growable<T>) {
    out.varint(value.size());
    for (const auto& item : value) pack(out, item);
  } else {
    std::apply([&](const auto&... field) { (pack(out, field), ...); }, fields(const_cast<T&>(value)));
  }
}

template <typename T>
void unpack(Reader& in, T& value) {
  if constexpr (Plain<T>) {
    in.fill({reinterpret_cast<uint8_t*>(&value), sizeof value});
  } else if constexpr (Growable<T>) {
    const uint64_t size = in.varint();
    if (size > in.rest().size()) return in.reject();
    value.resize(size);
    for (auto& item : value) unpack(in, item);
  } else {
    std::apply([&](auto&... field) { (unpack(in, field), ...); }, fields(value));
  }
}

}  // namespace tidemesh::lab
