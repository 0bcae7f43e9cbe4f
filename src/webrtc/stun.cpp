#include "webrtc/stun.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <boost/crc.hpp>
#include <charconv>
#include <memory>

#include "base/check.h"
#include "webrtc/big_endian.h"
#include "wire/keys.h"

namespace tidemesh::webrtc {
namespace {

constexpr size_t kHeaderBytes = 20;
constexpr size_t kNameDigits = 16;
constexpr size_t kRunDigits = 8;
constexpr uint32_t kMagic = 0x2112a442;
constexpr uint32_t kFingerprintMask = 0x5354554e;
enum Type : uint16_t { request = 0x0001, success = 0x0101 };
enum Attribute : uint16_t { username = 0x0006, integrity = 0x0008, mapped = 0x0020, fingerprint = 0x8028 };

using Digest = std::array<uint8_t, 20>;
using HmacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

// It is kept, since finding the algorithms by name takes several times as long as a check's digest.
HmacContext make_hmac() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> mac{EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                              EVP_MAC_free};
  HmacContext context{EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free};
  char sha1[] = "SHA1";
  const std::array params{OSSL_PARAM_construct_utf8_string("digest", sha1, 0), OSSL_PARAM_construct_end()};
  TM_CHECK(context && EVP_MAC_CTX_set_params(context.get(), params.data()));
  return context;
}

// Of all that comes before the attribute that carries it, with a length that counts that attribute.
Digest integrity_of(Bytes& message, std::string_view password) {
  Digest digest{};
  overwrite16(message, 2, message.size() - kHeaderBytes + 4 + digest.size());
  thread_local const HmacContext hmac = make_hmac();
  const auto* key = reinterpret_cast<const uint8_t*>(password.data());
  TM_CHECK(EVP_MAC_init(hmac.get(), key, password.size(), nullptr) &&
           EVP_MAC_update(hmac.get(), message.data(), message.size()) &&
           EVP_MAC_final(hmac.get(), digest.data(), nullptr, digest.size()));
  return digest;
}

void append(Bytes& message, Attribute type, ByteView value) {
  write16(message, type);
  write16(message, value.size());
  Writer{message}.bytes(value);
  message.resize(padded(message.size()));
}

Bytes begin(Type type, const Transaction& transaction) {
  Bytes message;
  write16(message, type);
  write16(message, 0);
  write32(message, kMagic);
  Writer{message}.bytes(transaction);
  return message;
}

// Of all that comes before the attribute that carries it.
uint32_t fingerprint_of(ByteView before) {
  boost::crc_32_type crc;
  crc.process_bytes(before.data(), before.size());
  return crc.checksum() ^ kFingerprintMask;
}

bool ends_in_its_fingerprint(ByteView packet) {
  const ByteView before = packet.first(packet.size() - 8);
  Reader in{packet.last(8)};
  return read16(in) == fingerprint && read16(in) == 4 && read32(in) == fingerprint_of(before);
}

Bytes finish(Bytes message) {
  overwrite16(message, 2, message.size() - kHeaderBytes + 8);
  Bytes value;
  write32(value, fingerprint_of(message));
  append(message, fingerprint, value);
  return message;
}

Bytes finish(Bytes message, std::string_view password) {
  append(message, integrity, integrity_of(message, password));
  return finish(std::move(message));
}

Bytes begin_answer(const Transaction& transaction, const Address& from) {
  Bytes message = begin(success, transaction);
  Bytes value;
  write16(value, from.is_v4() ? 1 : 2);
  write16(value, from.port ^ kMagic >> 16);
  size_t mask_at = 4;  // the magic number, and then the transaction
  for (const uint8_t byte : ByteView{from.ip}.last(from.is_v4() ? 4 : 16))
    value.push_back(byte ^ message[mask_at++]);
  append(message, mapped, value);
  return message;
}

}  // namespace

std::string ufrag_for(uint64_t connection, std::optional<RunTag> target) {
  return fmt::format("{:016x}", connection) +
         (target ? fmt::format("{:08x}", static_cast<uint32_t>(*target)) : "");
}

std::string_view connection_of(const Check& check) {
  return std::string_view{check.username}.substr(0, check.username.find(':', kNameDigits));
}

std::optional<RunTag> target_of(const Check& check) {
  if (check.username.find(':') != kNameDigits + kRunDigits) return std::nullopt;
  const char* digits = check.username.data() + kNameDigits;
  uint32_t run = 0;
  if (std::from_chars(digits, digits + kRunDigits, run, 16).ptr != digits + kRunDigits) return std::nullopt;
  return RunTag{run};
}

bool asks_node_to_begin(const Check& check) { return check.username.starts_with('+'); }

bool looks_like_check(ByteView packet) {
  Reader in{packet};
  return read16(in) == request && read16(in) + kHeaderBytes == packet.size() && read32(in) == kMagic;
}

std::optional<Check> read_check(ByteView packet, std::string_view password) {
  if (!looks_like_check(packet)) return std::nullopt;
  Check check;
  Reader in{packet.subspan(8)};
  in.fill(check.transaction);
  while (!in.empty()) {
    const ByteView before = packet.first(packet.size() - in.rest().size());
    const uint16_t type = read16(in);
    const ByteView value = read_padded(in, read16(in));
    if (type == username) check.username.assign(value.begin(), value.end());
    if (type != integrity) continue;
    Bytes covered(before.begin(), before.end());
    if (check.username.empty() || !same_secret(value, integrity_of(covered, password))) break;
    return ends_in_its_fingerprint(packet) ? std::optional{check} : std::nullopt;
  }
  return std::nullopt;
}

Bytes write_check(const Check& check, std::string_view password) {
  Bytes message = begin(request, check.transaction);
  append(message, username, Bytes(check.username.begin(), check.username.end()));
  return finish(std::move(message), password);
}

Bytes write_answer(const Check& check, const Address& from, std::string_view password) {
  return finish(begin_answer(check.transaction, from), password);
}

// Firefox adds a fingerprint, and Chromium nothing.
std::optional<Transaction> read_bare_request(ByteView packet) {
  if (!looks_like_check(packet) || (packet.size() != kHeaderBytes &&
                                    !(packet.size() == kHeaderBytes + 8 && ends_in_its_fingerprint(packet))))
    return std::nullopt;
  Transaction transaction;
  Reader{packet.subspan(8)}.fill(transaction);
  return transaction;
}

Bytes write_bare_answer(const Transaction& transaction, const Address& from) {
  return finish(begin_answer(transaction, from));
}

}  // namespace tidemesh::webrtc
