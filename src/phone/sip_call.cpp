#include "phone/sip_call.h"

#include "platform/clock.h"

namespace tidemesh::phone {
namespace {

constexpr Duration kLongestSilence = 30s;

std::string number_in(const uri& from) {
  std::array<char, 128> plain{};
  re_snprintf(plain.data(), plain.size() - 1, "%H", uri_user_unescape,
              text_of(from.scheme) == "tel" ? &from.host : &from.user);
  const std::string_view number{plain.data()};
  return std::string{number.substr(0, number.find(';'))};
}

// This end of the connection that the call came by. The library would name a port on which it only listens.
std::string contact_for(const sip_msg& invite, const std::string& user) {
  std::array<char, 64> address{};
  re_snprintf(address.data(), address.size(), "%J", &invite.dst);
  return fmt::format("sip:{}@{}{}", user, address.data(), sip_transp_param(invite.tp));
}

}  // namespace

SipCall::SipCall(CallId id, Switchboard& board, std::function<void()> on_end)
    : id_(id),
      board_(board),
      on_end_(std::move(on_end)),
      media_({.change_codec = [this](LineCodec codec) { board_.change_codec(id_, codec); },
              .take_sound = [this](ByteView packet) { board_.add_sound(id_, packet); },
              .press = [this](char key) { board_.press(api_now(), id_, key); }}) {}

Result<> SipCall::answer(sipsess_sock* socket, const sip_msg& invite, Account& account) {
  board_.begin_call(api_now(), id_, number_in(invite.from.uri), media_.codec());
  watchdog_.start(kLongestSilence);
  // An exchange may leave the offer to this side.
  const bool has_offer = mbuf_get_left(invite.mb) > 0;
  const std::string contact = contact_for(invite, account.user);
  Owned<mbuf> sdp;
  return media_.open(account.local, account.transport == SIP_TRANSP_TLS)
      .and_then([&] { return has_offer ? media_.take_sdp(invite.mb, true) : Result<>{}; })
      .and_then([&] { return make(sdp, std::bind_front(&MediaLeg::write_sdp, &media_), !has_offer); })
      .and_then([&] {
        return make(session_, sipsess_accept, socket, &invite, uint16_t{200}, "OK", contact.c_str(),
                    "application/sdp", sdp.get(), kHandler<&Account::give_credentials>, &account, false,
                    kHandler<&SipCall::take_offer>, kHandler<&SipCall::take_answer>, nullptr,
                    kHandler<&SipCall::take_info>, nullptr, kHandler<&SipCall::take_end>, this,
                    "Allow: INVITE, ACK, BYE, CANCEL, INFO, OPTIONS\r\n");
      });
}

int SipCall::take_offer(mbuf** reply, const sip_msg* message) {
  const bool has_offer = mbuf_get_left(message->mb) > 0;
  return has_offer && !media_.take_sdp(message->mb, true) ? EPROTO : media_.write_sdp(reply, !has_offer);
}

int SipCall::take_answer(const sip_msg* message) { return media_.take_sdp(message->mb, false) ? 0 : EPROTO; }

void SipCall::take_info(sip* stack, const sip_msg* message) {
  sip_treply(nullptr, stack, message, 200, "OK");
  pl key{};
  const ByteView body = rest_of(message->mb);
  if (!msg_ctype_cmp(&message->ctyp, "application", "dtmf-relay") ||
      re_regex(reinterpret_cast<const char*>(body.data()), body.size(), "Signal=[ ]*[0-9*#]+", nullptr,
               &key) != 0)
    return;
  // Some write a star as 10, and a hash as 11.
  board_.press(api_now(), id_,
               key.l == 1 ? *key.p : static_cast<char>(telev_code2digit(static_cast<int>(pl_u32(&key)))));
}

void SipCall::take_end(int /*error*/, const sip_msg* /*message*/) { std::exchange(on_end_, nullptr)(); }

// The goodbye is lost if the provider is down just then. But a telephone may also send nothing while its
// owner listens, so it is asked. The library ends a call of which the other side knows nothing.
void SipCall::check_alive() {
  watchdog_.start(kLongestSilence);
  Owned<mbuf> sdp;
  if (!media_.take_sign_of_life() && make(sdp, std::bind_front(&MediaLeg::write_sdp, &media_), true))
    sipsess_modify(session_.get(), sdp.get());
}

}  // namespace tidemesh::phone
