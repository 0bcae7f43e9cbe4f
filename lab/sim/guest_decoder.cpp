#include "sim/guest_decoder.h"

#include <utility>

namespace tidemesh::lab {

std::vector<RelayOrder> GuestDecoder::take(Instant now, GuestInbox::LineId line, Duration ahead,
                                           ByteView message) {
  std::vector<RelayOrder> orders = inbox_.take(now, line, ahead, message);
  check_all(now);
  return orders;
}

void GuestDecoder::take_copy(Instant now, Duration ahead, ByteView record) {
  inbox_.take_copy(now, ahead, record);
  check_all(now);
}

void GuestDecoder::check_all(Instant now) {
  while (std::optional<GuestInbox::Sealed> sealed = inbox_.poll_sealed()) check(now, std::move(*sealed));
}

void GuestDecoder::add_key(Instant now, const PeerId& source, const MediaKey& key) {
  keys_.tidy(now);
  keys_.add(now, source, key);
  for (GuestInbox::Sealed& sealed : std::exchange(keyless_, {})) {
    if (now < sealed.lifetime.sent_at + deadline_) check(now, std::move(sealed));
  }
}

void GuestDecoder::check(Instant now, GuestInbox::Sealed sealed) {
  FrameSeal& seal =
      seals_.try_emplace({sealed.stream, sealed.source}, secret_, sealed.source, sealed.stream).first->second;
  std::optional<PlainFrame> plain = seal.open(sealed.number, sealed.bytes);
  if (!plain) {
    inbox_.reject(sealed);
  } else if (keys_.decrypt(sealed.source, sealed.stream, sealed.number, *plain)) {
    inbox_.excuse_pause(now, sealed.stream);
    inbox_.accept(now, sealed, std::move(*plain));
  } else {
    keyless_.push_back(std::move(sealed));
  }
}

}  // namespace tidemesh::lab
