#pragma once

#include <wasm_simd128.h>

#include <array>
#include <cstdint>
#include <cstring>

// As much of ISA-L as coding/field.cpp calls, which is with one output only. ISA-L has no build for
// WebAssembly.

inline constexpr struct Logarithms {
  std::array<uint8_t, 256> log{};
  std::array<uint8_t, 2 * 255> power{};

  constexpr Logarithms() {
    for (unsigned at = 0, value = 1; at < 255; ++at, value = value << 1 ^ (value & 0x80 ? 0x11d : 0)) {
      power[at] = power[at + 255] = static_cast<uint8_t>(value);
      log[value] = static_cast<uint8_t>(at);
    }
  }
} kLogarithms;

inline uint8_t gf_mul(uint8_t a, uint8_t b) {
  return a && b ? kLogarithms.power[kLogarithms.log[a] + kLogarithms.log[b]] : 0;
}

inline uint8_t gf_inv(uint8_t a) { return kLogarithms.power[255 - kLogarithms.log[a]]; }

// A weight's table has its products with every low half of a byte, and then with every high half.
inline void ec_init_tables(int terms, int /*outputs*/, const uint8_t* weights, uint8_t* tables) {
  for (int term = 0; term < terms; ++term, tables += 32) {
    for (uint8_t half = 0; half < 16; ++half) {
      tables[half] = gf_mul(weights[term], half);
      tables[16 + half] = gf_mul(weights[term], static_cast<uint8_t>(half << 4));
    }
  }
}

inline void ec_encode_data_update(int size, int /*terms*/, int /*outputs*/, int term, const uint8_t* tables,
                                  const uint8_t* data, uint8_t** outputs) {
  const uint8_t* table = tables + 32 * term;
  const v128_t low = wasm_v128_load(table), high = wasm_v128_load(table + 16);
  uint8_t* sum = *outputs;
  int at = 0;
  for (; at + 16 <= size; at += 16) {
    const v128_t bytes = wasm_v128_load(data + at);
    const v128_t product = wasm_v128_xor(wasm_i8x16_swizzle(low, wasm_v128_and(bytes, wasm_u8x16_splat(15))),
                                         wasm_i8x16_swizzle(high, wasm_u8x16_shr(bytes, 4)));
    wasm_v128_store(sum + at, wasm_v128_xor(wasm_v128_load(sum + at), product));
  }
  for (; at < size; ++at) sum[at] ^= table[data[at] & 15] ^ table[16 + (data[at] >> 4)];
}

inline void ec_encode_data(int size, int terms, int /*outputs*/, const uint8_t* tables, uint8_t** data,
                           uint8_t** outputs) {
  std::memset(*outputs, 0, static_cast<size_t>(size));
  for (int term = 0; term < terms; ++term)
    ec_encode_data_update(size, terms, 1, term, tables, data[term], outputs);
}
