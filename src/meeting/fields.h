#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/ids.h"

// A layout is written once, as a function `fields(coder, value)` that lists a type's fields, beside
// the type or as its static member. Packer and Unpacker walk it. A number that is a u64 is a varint; texts
// and lists are led by their length. Only the last field of a frame can be optional.
namespace tidemesh::meeting {

template <typename M, typename... Types>
concept Is = (std::same_as<std::remove_const_t<M>, Types> || ...);

// For hashes, which a varint would only lengthen.
template <typename Number>
struct Fixed {
  Number& value;
};
template <typename Number>
Fixed(Number&) -> Fixed<Number>;

class Packer {
 public:
  explicit Packer(Writer& out) : out_(out) {}
  void operator()(const auto&... values) { (put(values), ...); }
  void require(bool) {}
  // For a field that takes no bytes unless it `is_there`, and then follows its mark. True if it follows.
  bool marks(uint8_t mark, bool is_there) {
    if (is_there) out_.u8(mark);
    return is_there;
  }

 private:
  template <typename T>
  void put(const T& value) {
    if constexpr (sizeof(T) == 1 && std::is_scalar_v<T>)
      out_.u8(static_cast<uint8_t>(value));
    else if constexpr (requires { value.write(out_); })
      value.write(out_);
    else if constexpr (requires { T::fields(*this, value); })
      T::fields(*this, value);
    else
      fields(*this, value);
  }
  void put(uint64_t number) { out_.varint(number); }
  void put(Fixed<const uint64_t> hash) { out_.u64(hash.value); }
  void put(RunTag run) { out_.u32(static_cast<uint32_t>(run)); }
  void put(const PeerId& id) { out_.bytes(id.key); }
  template <size_t N>
  void put(const std::array<uint8_t, N>& bytes) {
    out_.bytes(bytes);
  }
  void put(const std::string& text) {
    out_.varint(text.size());
    out_.bytes({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
  }
  template <typename T>
  void put(const std::vector<T>& list) {
    out_.varint(list.size());
    for (const T& item : list) {
      if constexpr (std::is_integral_v<T>)
        put(Fixed{item});
      else
        put(item);
    }
  }
  template <typename T>
  void put(const std::optional<T>& last) {
    if (last) put(*last);
  }
  template <typename... Types>
  void put(const std::variant<Types...>& choice) {
    out_.u8(static_cast<uint8_t>(choice.index()));
    std::visit([this](const auto& chosen) { put(chosen); }, choice);
  }

  Writer& out_;
};

Bytes packed(const auto&... values) {
  Bytes bytes;
  Writer out{bytes};
  Packer{out}(values...);
  return bytes;
}

class Unpacker {
 public:
  explicit Unpacker(Reader& in) : in_(in) {}
  void operator()(auto&&... values) { (get(values), ...); }
  void require(bool condition) {
    if (!condition) in_.reject();
  }
  bool marks(uint8_t mark, bool /*is_there*/) {
    if (in_.empty() || in_.rest().front() != mark) return false;
    in_.u8();
    require(!in_.empty());
    return true;
  }

 private:
  template <typename T>
  void get(T& value) {
    if constexpr (sizeof(T) == 1 && std::is_scalar_v<T>)
      value = static_cast<T>(in_.u8());
    else if constexpr (requires { T::read(in_); })
      value = T::read(in_);
    else if constexpr (requires { T::fields(*this, value); })
      T::fields(*this, value);
    else
      fields(*this, value);
  }
  void get(uint64_t& number) { number = in_.varint(); }
  void get(Fixed<uint64_t>& hash) { hash.value = in_.u64(); }
  void get(RunTag& run) { run = RunTag{in_.u32()}; }
  void get(PeerId& id) { in_.fill(id.key); }
  template <size_t N>
  void get(std::array<uint8_t, N>& bytes) {
    in_.fill(bytes);
  }
  void get(std::string& text) {
    const ByteView bytes = in_.bytes(in_.varint());
    text.assign(bytes.begin(), bytes.end());
  }
  template <typename T>
  void get(std::vector<T>& list) {
    for (uint64_t left = in_.varint(); left > 0 && in_.ok(); --left) {
      if constexpr (std::is_integral_v<T>)
        list.push_back(in_.u64());
      else
        get(list.emplace_back());
    }
  }
  template <typename T>
  void get(std::optional<T>& last) {
    if (!in_.empty()) get(last.emplace());
  }
  template <typename... Types>
  void get(std::variant<Types...>& choice) {
    const size_t type = in_.u8();
    require(type < sizeof...(Types));
    size_t place = 0;
    ((place++ == type ? get(choice.template emplace<Types>()) : void()), ...);
  }

  Reader& in_;
};

}  // namespace tidemesh::meeting
