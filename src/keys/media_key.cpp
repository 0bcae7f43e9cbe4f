#include "keys/media_key.h"

namespace tidemesh {
namespace {

void write_fields(Writer& out, const MediaKey& key) {
  out.u32(static_cast<uint32_t>(key.run));
  out.varint(key.number);
  out.bytes(key.secret);
  out.varint(static_cast<uint64_t>(key.audience));
  key.barriers.write(out);
}

Bytes statement_of(const MediaKey& key, const Seed& meeting_secret) {
  Bytes bytes;
  Writer out{bytes};
  out.bytes(derive_key(meeting_secret, "tidemesh 1 media key"));
  write_fields(out, key);
  return bytes;
}

}  // namespace

void MediaKey::sign(const Identity& source, const Seed& meeting_secret) {
  signature = source.sign(statement_of(*this, meeting_secret));
}

bool MediaKey::is_by(const PeerId& source, const Seed& meeting_secret) const {
  return is_signed_by(source, statement_of(*this, meeting_secret), signature);
}

void MediaKey::write(Writer& out) const {
  write_fields(out, *this);
  out.bytes(signature);
}

MediaKey MediaKey::read(Reader& in) {
  MediaKey key{.run = RunTag{in.u32()}, .number = read_key_number(in)};
  in.fill(key.secret);
  key.audience = read_audience(in);
  key.barriers = meeting::BarrierNames::read(in);
  in.fill(key.signature);
  return key;
}

KeyNumber read_key_number(Reader& in) {
  const uint64_t number = in.varint();
  if (number == 0 || number > kLastKeyNumber) in.reject();
  return static_cast<KeyNumber>(number);
}

AudienceId read_audience(Reader& in) {
  const uint64_t audience = in.varint();
  if (audience > kLastAudience) in.reject();
  return AudienceId{audience};
}

void mask_frame(Aead& cipher, Track track, FrameNumber number, MutableBytes data) {
  cipher.mask(uint64_t{static_cast<uint8_t>(track)} << 32U | number, data);
}

}  // namespace tidemesh
