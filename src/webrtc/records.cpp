#include "webrtc/records.h"

#include "base/algorithms.h"
#include "webrtc/big_endian.h"

namespace tidemesh::webrtc {
namespace {

using enum Record::Content;
enum Step : uint8_t {
  client_hello = 1,
  server_hello = 2,
  hello_verify_request = 3,
  certificate = 11,
  server_key_exchange = 12,
  certificate_request = 13,
  server_hello_done = 14,
  certificate_verify = 15,
  client_key_exchange = 16,
};
constexpr uint16_t kDtls10 = 0xfeff;  // which a request for a cookie bears, whatever is spoken after it

struct Fragment {
  uint8_t step;
  size_t offset;
  ByteView bytes;
};

size_t read24(Reader& in) {
  const size_t high = in.u8();
  return high << 16 | read16(in);
}

Fragment read_fragment(Reader& in) {
  const uint8_t step = in.u8();
  in.bytes(5);  // the whole length, and the message's number
  const size_t offset = read24(in);
  return {step, offset, in.bytes(read24(in))};
}

using Steps = std::initializer_list<uint8_t>;

bool fits(const Record& record, Steps steps, bool after_hello) {
  if (record.is_encrypted() || record.content == change_cipher_spec) return after_hello;
  if (record.content != handshake) return false;
  Reader in{record.body};
  while (!in.empty()) {
    if (!contains(steps, read_fragment(in).step)) return false;
  }
  return in.ok();
}

bool all_fit(ByteView datagram, Steps steps, bool after_hello) {
  Reader in{datagram};
  while (!in.empty()) {
    if (!fits(read_record(in), steps, after_hello)) return false;
  }
  return in.ok();
}

}  // namespace

Record read_record(Reader& in) {
  const uint8_t content = in.u8();
  const uint16_t version = read16(in);
  const ByteView numbering = in.bytes(8);
  return {content, version, numbering, in.bytes(read16(in))};
}

std::optional<ClientHello> read_client_hello(ByteView datagram) {
  Reader records{datagram};
  const Record record = read_record(records);
  Reader fragments{record.body};
  const Fragment fragment = read_fragment(fragments);
  Reader in{fragment.bytes};
  in.bytes(34);       // the version and the random
  in.bytes(in.u8());  // the session
  const ByteView cookie = in.bytes(in.u8());
  if (!in.ok() || record.content != handshake || record.is_encrypted() || fragment.step != client_hello ||
      fragment.offset != 0)
    return std::nullopt;
  return ClientHello{record.numbering, cookie};
}

Bytes write_hello_verify_request(const ClientHello& hello, ByteView cookie) {
  const auto length = static_cast<uint8_t>(3 + cookie.size());
  const Bytes header{hello_verify_request, 0, 0, length, 0, 0, 0, 0, 0, 0, 0, length};
  Bytes record{handshake};
  Writer out{record};
  write16(record, kDtls10);
  out.bytes(hello.numbering);
  write16(record, header.size() + length);
  out.bytes(header);
  write16(record, kDtls10);
  out.u8(static_cast<uint8_t>(cookie.size()));
  out.bytes(cookie);
  return record;
}

bool fits_clients_handshake(ByteView datagram, bool after_hello) {
  if (!after_hello) return all_fit(datagram, {client_hello}, false);
  return all_fit(datagram, {client_hello, certificate, client_key_exchange, certificate_verify}, true);
}

bool fits_servers_handshake(ByteView datagram) {
  return all_fit(datagram,
                 {server_hello, hello_verify_request, certificate, server_key_exchange, certificate_request,
                  server_hello_done},
                 true);
}

}  // namespace tidemesh::webrtc
