#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>

#include "webrtc/record_layer.h"
#include "wire/keys.h"

struct ssl_st;
struct ssl_ctx_st;

namespace tidemesh::webrtc {

// A meeting's certificate. It follows from the meeting's secret, so a page can work out its fingerprint
// from an ordinary invitation, and that holds at whichever node a door leads to.
class Certificate {
 public:
  // Firefox refuses a certificate while it holds another with the same issuer and number. So for that, it is
  // named after its key.
  enum class Name : bool { common, own };
  explicit Certificate(const Seed& meeting_secret, Name name = Name::common);
  const Key& fingerprint() const { return fingerprint_; }

 private:
  friend class Dtls;
  std::shared_ptr<ssl_ctx_st> context_;
  Key fingerprint_{};
};

// One end of DTLS 1.2, with no socket. OpenSSL shakes hands, timed by its own clock, and is let go once the
// other end has shown that it is done with that. One that has been moved from is not established, and is
// idle.
class Dtls {
 public:
  static constexpr size_t kOverheadBytes = 37;
  static constexpr size_t kLongestText = 16 << 10;
  enum class Role : uint8_t { server, client };
  // On a long line it waits a second before it repeats a flight.
  Dtls(const Certificate& certificate, Role role, bool is_line_long = false);

  // Returns what the datagram's authentic records hold.
  std::vector<Bytes> open(ByteView datagram);
  // The same with no copy, once it is settled. They lie in the datagram, which is overwritten.
  using Texts = boost::container::small_vector<ByteView, 2>;
  Texts open_in_place(MutableBytes datagram);
  // Only once established. It is written in the memory of `record`.
  Bytes seal(ByteView text, Bytes record = {});
  // The alert that ends it (RFC 5246, 7.2.1).
  Bytes close();
  // The next of the handshake's datagrams, or none. Call it every few tens of milliseconds until established.
  Bytes poll_handshake();

  bool is_established() const { return records_ != nullptr; }
  // The other end has shown that it needs no more of the handshake.
  bool is_settled() const { return records_ && !ssl_; }
  // Null until established.
  const RecordLayer* records() const { return records_.get(); }
  bool has_failed() const { return failed_; }
  // Of the certificate that the other end has shown.
  Key peer_fingerprint() const { return peer_fingerprint_; }

 private:
  void shake_hands(ByteView datagram);
  Bytes take_output();
  bool may_read(ByteView datagram) const;

  std::shared_ptr<ssl_st> ssl_;
  std::unique_ptr<RecordLayer> records_;
  Bytes early_;  // the last datagram of data that came before the handshake's end
  Key peer_fingerprint_{};
  bool failed_ = false;
  bool had_hello_ = false;
};

}  // namespace tidemesh::webrtc
