#pragma once

#include "phone/account.h"
#include "phone/lifeline.h"
#include "phone/media_leg.h"
#include "phone/switchboard.h"

namespace tidemesh::phone {

// One call as SIP has it. Destroying it hangs up.
class SipCall {
 public:
  // `on_end` may destroy it.
  SipCall(CallId id, sip* stack, Switchboard& board, std::function<void()> on_end);

  Result<> answer(sipsess_sock* socket, const sip_msg& invite, std::string_view offer, Account& account);
  bool is_meant_by(const sip_msg& request) const {
    return session_ && sip_dialog_cmp(sipsess_dialog(session_.get()), &request);
  }
  void send(ByteView packet) { media_.send(packet); }

 private:
  int take_offer(mbuf** reply, const sip_msg* message);
  int take_answer(const sip_msg* message);
  void take_info(sip* stack, const sip_msg* message);
  void take_end(int error, const sip_msg* message);
  void check_alive();
  void take_status(int error, const sip_msg* response);

  CallId id_;
  sip* stack_;
  Switchboard& board_;
  std::function<void()> on_end_;
  MediaLeg media_;
  Owned<sipsess> session_;
  Lifeline lifeline_;
  Pending question_;
  Timer watchdog_{[this] { check_alive(); }};
};

}  // namespace tidemesh::phone
