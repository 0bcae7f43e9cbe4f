#include "audience/sealed.h"

#include <algorithm>

#include "base/check.h"
#include "wire/aead.h"

namespace tidemesh::audience {
namespace {

bool is_hinted(const Sealed::Row& row, const PeerId& reader) {
  return std::ranges::equal(row.hint, std::span{reader.key}.first(row.hint.size()));
}

// It undoes itself.
Mac padded(Mac secret, const Key& shared, const Key& shown, const PeerId& reader) {
  Bytes both{shown.begin(), shown.end()};
  Writer{both}.bytes(reader.key);
  const Mac pad = mac_of(shared, both);
  std::ranges::transform(secret, pad, secret.begin(), std::bit_xor{});
  return secret;
}

Aead cipher_of(const Mac& secret) {
  Seed seed{};
  std::ranges::copy(secret, seed.begin());
  return Aead{derive_key(seed, "tidemesh 1 sealed")};
}

}  // namespace

bool Sealed::may_be_for(const PeerId& reader) const {
  return std::ranges::any_of(rows, [&](const Row& row) { return is_hinted(row, reader); });
}

Sealed seal(const Key& fresh, const PeerId& author, std::span<const PeerId> readers, ByteView text) {
  const ExchangeKeys keys = ExchangeKeys::from_secret(derive_key(fresh, "pair"));
  const Mac secret = mac_of(fresh, {});
  Sealed sealed{keys.shown};
  for (const PeerId& reader : readers) {
    const std::optional<Key> theirs = exchange_key_of(reader);
    if (const std::optional<Key> shared = theirs ? keys.agree(*theirs) : std::nullopt)
      sealed.rows.push_back({{reader.key[0], reader.key[1]}, padded(secret, *shared, keys.shown, reader)});
  }
  Bytes message{text.begin(), text.end()};
  message.resize(message.size() + Aead::kTagBytes);
  cipher_of(secret).seal(0, author.key, message);
  sealed.cipher_text.assign(message.begin(), message.end());
  return sealed;
}

std::optional<Bytes> open(const Sealed& sealed, const PeerId& author, const Identity& reader) {
  if (!sealed.may_be_for(reader.id())) return std::nullopt;
  const std::optional<Key> shared = reader.exchange_keys().agree(sealed.shown);
  if (!shared) return std::nullopt;
  for (const Sealed::Row& row : sealed.rows) {
    if (!is_hinted(row, reader.id())) continue;
    Bytes message{sealed.cipher_text.begin(), sealed.cipher_text.end()};
    if (const auto text =
            cipher_of(padded(row.secret, *shared, sealed.shown, reader.id())).open(0, author.key, message))
      return Bytes{text->begin(), text->end()};
  }
  return std::nullopt;
}

std::vector<Sealed> split(const Sealed& sealed, size_t most_bytes) {
  const size_t beside_rows = sealed.cipher_text.size() - Aead::kTagBytes + Sealed::kOverheadBytes;
  TM_CHECK(beside_rows + Sealed::kRowBytes <= most_bytes);
  const size_t most_rows = (most_bytes - beside_rows) / Sealed::kRowBytes;
  std::vector<Sealed> parts;
  for (const Sealed::Row& row : sealed.rows) {
    if (parts.empty() || parts.back().rows.size() == most_rows)
      parts.push_back({sealed.shown, {}, sealed.cipher_text});
    parts.back().rows.push_back(row);
  }
  return parts;
}

}  // namespace tidemesh::audience
