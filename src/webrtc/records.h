#pragma once

#include <optional>

#include "base/bytes.h"

// What can be read of DTLS without keys, to decide what OpenSSL is shown.
namespace tidemesh::webrtc {

inline constexpr uint16_t kDtls12 = 0xfefd;
inline constexpr size_t kRecordHeaderBytes = 13;

struct Record {
  enum Content : uint8_t { change_cipher_spec = 20, alert = 21, handshake = 22, application_data = 23 };
  uint8_t content;
  uint16_t version;
  ByteView numbering;  // its epoch and sequence number
  ByteView body;

  bool is_encrypted() const { return Reader{numbering}.u16() != 0; }
};
Record read_record(Reader& in);

// The start of a ClientHello, which may go on in other datagrams.
struct ClientHello {
  ByteView numbering;  // its record's epoch and sequence number
  ByteView cookie;
};
// Nothing unless the datagram begins with one.
std::optional<ClientHello> read_client_hello(ByteView datagram);
// Asks for the same again with this cookie (RFC 6347, 4.2.1). It is shorter than any hello.
Bytes write_hello_verify_request(const ClientHello& hello, ByteView cookie);

// Whether each record in the clear is one that a browser sends to get on with its handshake. OpenSSL gives up
// on any other, and anybody could have written it.
bool fits_clients_handshake(ByteView datagram, bool after_hello);
bool fits_servers_handshake(ByteView datagram);

}  // namespace tidemesh::webrtc
