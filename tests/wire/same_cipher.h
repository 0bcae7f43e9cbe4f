#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "wire/gcm.h"

namespace tidemesh {

// Each opens what the other has sealed, at every size, and refuses it with any bit changed.
inline void expect_same_as_openssl(std::unique_ptr<Gcm> (*make)(ByteView), size_t key_bytes = 32) {
  Random random{1};
  Bytes key(key_bytes);
  std::ranges::generate(key, std::ref(random));
  std::array ciphers{make(key), make_openssl_gcm(key)};
  if (!ciphers[0]) GTEST_SKIP() << "this machine has only OpenSSL's";

  for (size_t size = 0; size <= 3000; ++size) {
    Gcm& sender = *ciphers[size / 2 % 2];
    Gcm& receiver = *ciphers[1 - size / 2 % 2];
    Gcm::Iv iv;
    Bytes associated(random.below(40)), text(size);
    for (MutableBytes bytes : {MutableBytes{iv}, MutableBytes{associated}, MutableBytes{text}}) {
      std::ranges::generate(bytes, std::ref(random));
    }
    Bytes sealed = text;
    sealed.resize(size + Gcm::Tag::extent);
    const auto opens = [&](MutableBytes m) {
      return receiver.decrypt(iv, associated, m.first(size), m.last<16>());
    };
    sender.encrypt(iv, associated, MutableBytes{sealed}.first(size), MutableBytes{sealed}.last<16>());

    Bytes forged = sealed;
    forged[random.below(forged.size())] ^= 1 << random.below(8);
    ASSERT_FALSE(opens(forged)) << size;
    ASSERT_TRUE(opens(sealed)) << size;
    ASSERT_TRUE(std::ranges::equal(text, ByteView{sealed}.first(size))) << size;
  }
}

}  // namespace tidemesh
