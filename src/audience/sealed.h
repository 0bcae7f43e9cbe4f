#pragma once

#include <span>
#include <string>
#include <vector>

#include "wire/keys.h"

namespace tidemesh::audience {

// A text that only the listed readers can open: ECIES over X25519, BLAKE2b and AES-256-GCM, with one row for
// each reader. It says nothing of who wrote it, so whatever holds it must be signed. docs/protocol.md has the
// bytes.
struct Sealed {
  struct Row {
    std::array<uint8_t, 2> hint{};  // the start of its reader's key
    Mac secret{};                   // under a pad that only that reader can work out

    static void fields(auto& code, auto& m) { code(m.hint, m.secret); }
  };
  static constexpr size_t kRowBytes = 18;
  // Beside its rows and its text.
  static constexpr size_t kOverheadBytes = 32 + 1 + 2 + 16;

  Key shown{};  // of a key pair that was thrown away
  std::vector<Row> rows{};
  std::string cipher_text{};

  // Without any key. It is wrong for one stranger in a thousand.
  bool may_be_for(const PeerId& reader) const;
  static void fields(auto& code, auto& m) { code(m.shown, m.rows, m.cipher_text); }
};

// `fresh` must be a secret that is never used again. An id that is no key gets no row. It opens only as that
// author's, so nobody can pass it off as their own.
Sealed seal(const Key& fresh, const PeerId& author, std::span<const PeerId> readers, ByteView text);
std::optional<Bytes> open(const Sealed& sealed, const PeerId& author, const Identity& reader);

// The same text, in as many parts as it takes for each to have at most so many bytes. Each opens by itself.
std::vector<Sealed> split(const Sealed& sealed, size_t most_bytes);

}  // namespace tidemesh::audience
