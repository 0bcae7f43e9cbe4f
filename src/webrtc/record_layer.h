#pragma once

#include <memory>
#include <optional>

#include "webrtc/records.h"
#include "wire/gcm.h"
#include "wire/replay_window.h"

namespace tidemesh::webrtc {

// DTLS 1.2's records after the handshake, under AES-128-GCM (RFC 6347, 4.1 and RFC 5288). OpenSSL's own took
// a fifth of a busy host's time: see journal/host-cost.md.
class RecordLayer {
 public:
  // The client's key and the server's, and then their salts (RFC 5246, 6.3).
  using KeyBlock = std::array<uint8_t, 40>;
  RecordLayer(const KeyBlock& keys, bool is_server);

  // It is written in the memory of `record`.
  Bytes seal(uint8_t content, ByteView text, Bytes record = {});
  // In place: `body` is the record's own. Nothing if it is forged, replayed or of another epoch.
  std::optional<ByteView> open(const Record& record, MutableBytes body);
  // Hints, for a little before those.
  void expect_seal() const { out_.gcm->prefetch_keys(); }
  void expect_open() const { in_.gcm->prefetch_keys(); }

 private:
  struct Way {
    Way(const KeyBlock& keys, bool of_server);
    Gcm::Iv iv_of(ByteView nonce) const;

    std::unique_ptr<Gcm> gcm;
    Gcm::Iv salted{};
  };

  Way out_;
  Way in_;
  uint64_t next_;  // the epoch and the sequence number
  ReplayWindow received_;
};

}  // namespace tidemesh::webrtc
