#include "https/nameplate.h"

#include <fmt/format.h>
#include <sodium.h>

namespace tidemesh::https {
namespace {

constexpr size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr size_t kPlainBytes = sizeof(Key) + sizeof(Signature);
constexpr size_t kSealedBytes = kPlainBytes + crypto_secretbox_MACBYTES;
using Plate = std::array<uint8_t, kNonceBytes + kSealedBytes>;

Key sealing_key(const Seed& secret) { return derive_key(secret, "tidemesh 1 nameplate"); }

Key claim_to(const Seed& secret, const DoorName& door) {
  return derive_key(secret, "tidemesh 1 keeper of " + door.url());
}

}  // namespace

std::string write_nameplate(const Seed& secret, const DoorName& door, const Identity& keeper,
                            const Key& nonce) {
  Bytes plain;
  Writer out{plain};
  out.bytes(keeper.id().key);
  out.bytes(keeper.sign(claim_to(secret, door)));
  Plate plate{};
  std::copy_n(nonce.begin(), kNonceBytes, plate.begin());
  crypto_secretbox_easy(&plate[kNonceBytes], plain.data(), plain.size(), plate.data(),
                        sealing_key(secret).data());
  return fmt::format("{:02x}", fmt::join(plate, ""));
}

std::optional<PeerId> read_nameplate(const Seed& secret, const DoorName& door, std::string_view text) {
  Plate plate{};
  Bytes plain(kPlainBytes);
  if (text.size() != 2 * plate.size() ||
      sodium_hex2bin(plate.data(), plate.size(), text.data(), text.size(), nullptr, nullptr, nullptr) != 0 ||
      crypto_secretbox_open_easy(plain.data(), &plate[kNonceBytes], kSealedBytes, plate.data(),
                                 sealing_key(secret).data()) != 0)
    return std::nullopt;
  Reader in{plain};
  PeerId keeper;
  Signature signature{};
  in.fill(keeper.key);
  in.fill(signature);
  return is_signed_by(keeper, claim_to(secret, door), signature) ? std::optional{keeper} : std::nullopt;
}

}  // namespace tidemesh::https
