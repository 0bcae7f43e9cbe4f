#include "phone/sip_call.h"

#include "phone/sip_message.h"
#include "platform/clock.h"

namespace tidemesh::phone {
namespace {

// This end of the connection that the call came by. The library would name a port on which it only listens.
std::string contact_for(const sip_msg& invite, const std::string& user) {
  std::array<char, 64> address{};
  re_snprintf(address.data(), address.size(), "%J", &invite.dst);
  return fmt::format("sip:{}@{}{}", user, address.data(), sip_transp_param(invite.tp));
}

}  // namespace

SipCall::SipCall(CallId id, sip* stack, Switchboard& board, std::function<void()> on_end)
    : id_(id),
      stack_(stack),
      board_(board),
      on_end_(std::move(on_end)),
      media_({.change_codec = [this](LineCodec codec) { board_.change_codec(id_, codec); },
              .take_sound = [this](ByteView packet) { board_.add_sound(id_, packet); },
              .press = [this](char key) { board_.press(api_now(), id_, key); },
              .set_on_hold = [this](bool on_hold) { board_.set_on_hold(id_, on_hold); },
              .note_loss = [this](Duration length) { board_.note_loss(api_now(), id_, length); },
              .note_short_loss = [this](size_t packets) { board_.note_short_loss(id_, packets); },
              .note_pause = [this] { board_.note_pause(id_); }}),
      lifeline_(api_now()) {}

Result<> SipCall::answer(sipsess_sock* socket, const sip_msg& invite, std::string_view offer,
                         Account& account) {
  board_.begin_call(api_now(), id_, number_in(invite.from.uri), media_.codec());
  watchdog_.start(Lifeline::kGap);
  // An exchange may leave the offer to this side.
  const bool has_offer = !offer.empty();
  const std::string contact = contact_for(invite, account.user);
  Owned<mbuf> sdp;
  return media_.open(account.local, account.transport == SIP_TRANSP_TLS)
      .and_then([&] { return has_offer ? media_.take_sdp(offer, true) : Result<>{}; })
      .and_then([&] { return make(sdp, std::bind_front(&MediaLeg::write_sdp, &media_), !has_offer); })
      .and_then([&] {
        return make(session_, sipsess_accept, socket, &invite, uint16_t{200}, "OK", contact.c_str(),
                    "application/sdp", sdp.get(), kHandler<&Account::give_credentials>, &account, false,
                    kHandler<&SipCall::take_offer>, kHandler<&SipCall::take_answer>, nullptr,
                    kHandler<&SipCall::take_info>, nullptr, kHandler<&SipCall::take_end>, this, "%s",
                    kAllowHeader);
      });
}

int SipCall::take_offer(mbuf** reply, const sip_msg* message) {
  lifeline_.hear(api_now());
  const std::optional<std::string_view> offer = sdp_in(*message);
  if (!offer || (!offer->empty() && !media_.take_sdp(*offer, true))) return EPROTO;
  if (offer->empty()) media_.prepare_to_move();
  return media_.write_sdp(reply, offer->empty());
}

int SipCall::take_answer(const sip_msg* message) {
  lifeline_.hear(api_now());
  return media_.take_sdp(sdp_in(*message).value_or(""), false) ? 0 : EPROTO;
}

void SipCall::take_info(sip* stack, const sip_msg* message) {
  lifeline_.hear(api_now());
  const std::string_view body = body_of(*message);
  const bool is_text = msg_ctype_cmp(&message->ctyp, "application", "dtmf-relay") ||
                       msg_ctype_cmp(&message->ctyp, "application", "dtmf");
  if (!body.empty() && !is_text && !msg_ctype_cmp(&message->ctyp, "audio", telev_rtpfmt)) {
    sip_treplyf(nullptr, nullptr, stack, message, false, 415, "Unsupported Media Type",
                "Accept: application/dtmf-relay, application/dtmf, audio/telephone-event\r\n%s", kNoBody);
    return;
  }
  sip_treply(nullptr, stack, message, 200, "OK");
  if (body.empty()) return;
  const std::optional<char> key = is_text ? key_in_info(body) : key_of_event(static_cast<uint8_t>(body[0]));
  if (key) media_.keypad().take_info(api_now(), *key);
}

// The library gives that error for a goodbye.
void SipCall::take_end(int error, const sip_msg* /*message*/) {
  if (error == ECONNRESET) board_.note_goodbye(api_now(), id_);
  if (error != ECONNRESET) board_.lose_call(id_, std::max(lifeline_.heard_at(), media_.heard_at()));
  std::exchange(on_end_, nullptr)();
}

void SipCall::check_alive() {
  watchdog_.start(Lifeline::kGap);
  lifeline_.hear(media_.heard_at());
  const Lifeline::Step step = lifeline_.step();
  if (step == Lifeline::Step::end) return take_end(ETIMEDOUT, nullptr);
  Owned<mbuf> sdp;
  if (step == Lifeline::Step::offer && make(sdp, std::bind_front(&MediaLeg::write_sdp, &media_), true))
    sipsess_modify(session_.get(), sdp.get());
  if (step == Lifeline::Step::ask && question_.request == nullptr) {
    sip_drequestf(&question_.request, stack_, true, "OPTIONS", sipsess_dialog(session_.get()), 0, nullptr,
                  nullptr, kHandler<&SipCall::take_status>, this, kNoBody);
  }
}

void SipCall::take_status(int /*error*/, const sip_msg* response) {
  if (response != nullptr && response->scode >= 200) lifeline_.take_status(api_now(), response->scode);
}

}  // namespace tidemesh::phone
