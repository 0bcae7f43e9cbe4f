#include "webrtc/record_layer.h"

#include "base/check.h"
#include "webrtc/big_endian.h"

namespace tidemesh::webrtc {
namespace {

constexpr size_t kCipherKeyBytes = 16;
constexpr size_t kSaltBytes = 4;
constexpr size_t kNonceBytes = 8;
constexpr size_t kGcmTagBytes = Gcm::Tag::extent;
constexpr int kSequenceBits = 48;
constexpr uint64_t kEpoch = 1;
// The handshake numbers its last message and each repeat of it from 0. This leaves room for those, within the
// other end's window of 64.
constexpr uint64_t kFirstSequence = 32;

using Associated = std::array<uint8_t, 13>;

Associated associated_with(uint8_t content, ByteView numbering, size_t text_bytes) {
  Associated data{};
  std::ranges::copy(numbering, data.begin());
  data[8] = content;
  data[9] = kDtls12 >> 8;
  data[10] = kDtls12 & 0xff;
  data[11] = static_cast<uint8_t>(text_bytes >> 8);
  data[12] = static_cast<uint8_t>(text_bytes);
  return data;
}

}  // namespace

RecordLayer::Way::Way(const KeyBlock& keys, bool of_server)
    : gcm(make_gcm(ByteView{keys}.subspan(of_server ? kCipherKeyBytes : 0, kCipherKeyBytes))) {
  std::ranges::copy(ByteView{keys}.subspan(2 * kCipherKeyBytes + (of_server ? kSaltBytes : 0), kSaltBytes),
                    salted.begin());
}

Gcm::Iv RecordLayer::Way::iv_of(ByteView nonce) const {
  Gcm::Iv iv = salted;
  std::ranges::copy(nonce, iv.begin() + kSaltBytes);
  return iv;
}

RecordLayer::RecordLayer(const KeyBlock& keys, bool is_server)
    : out_(keys, is_server), in_(keys, !is_server), next_(kEpoch << kSequenceBits | kFirstSequence) {}

Bytes RecordLayer::seal(uint8_t content, ByteView text, Bytes record) {
  TM_CHECK(next_ >> kSequenceBits == kEpoch);
  const auto numbering = std::bit_cast<std::array<uint8_t, kNonceBytes>>(__builtin_bswap64(next_++));
  const size_t body_bytes = kNonceBytes + text.size() + kGcmTagBytes;
  record.clear();
  record.reserve(kRecordHeaderBytes + body_bytes);
  Writer out{record};
  out.u8(content);
  write16(record, kDtls12);
  out.bytes(numbering);
  write16(record, body_bytes);
  out.bytes(numbering);
  out.bytes(text);
  record.resize(kRecordHeaderBytes + body_bytes);
  out_.gcm->encrypt(out_.iv_of(numbering), associated_with(content, numbering, text.size()),
                    MutableBytes{record}.subspan(kRecordHeaderBytes + kNonceBytes, text.size()),
                    MutableBytes{record}.last<kGcmTagBytes>());
  return record;
}

std::optional<ByteView> RecordLayer::open(const Record& record, MutableBytes body) {
  const uint64_t number = __builtin_bswap64(Reader{record.numbering}.u64());
  const uint64_t sequence = number & ((uint64_t{1} << kSequenceBits) - 1);
  if (record.version != kDtls12 || number >> kSequenceBits != kEpoch ||
      record.body.size() < kNonceBytes + kGcmTagBytes || received_.seen(sequence))
    return std::nullopt;
  const MutableBytes text = body.subspan(kNonceBytes, body.size() - kNonceBytes - kGcmTagBytes);
  if (!in_.gcm->decrypt(in_.iv_of(body.first(kNonceBytes)),
                        associated_with(record.content, record.numbering, text.size()), text,
                        body.last<kGcmTagBytes>()))
    return std::nullopt;
  received_.insert(sequence);
  return text;
}

}  // namespace tidemesh::webrtc
