#pragma once

#include "phone/account.h"

namespace tidemesh::phone {

// Keeps the provider sending this account's calls here.
class Registration {
 public:
  struct Outputs {
    std::function<void(const std::string&)> report;
    std::function<void(const std::string&)> give_up;  // the provider has never taken this account
  };

  Registration(sip* stack, Account& account, Outputs outputs);

  // It comes from where the provider answers, or names the secret that only the provider has been told.
  bool is_from_provider(const sip_msg& request) const;

 private:
  void begin();
  void take_response(int error, const sip_msg* response);
  void note_failure(const std::string& why, Duration retry_after);
  void ping();
  void take_pong(int error, const sip_msg* response);

  sip* stack_;
  Account& account_;
  Outputs out_;
  std::string secret_user_;
  uint64_t attempts_ = 0;
  Owned<sipreg> registration_;
  Owned<sip_dialog> pings_;
  std::optional<sa> provider_;  // once it has taken the account
  std::string flow_;
  Owned<sip_msg> accepted_;  // the provider's last answer, for the connection that it came by
  std::string news_;
  Timer retry_{[this] { begin(); }};
  Timer ping_{[this] { ping(); }};
  Pending ping_under_way_;
};

}  // namespace tidemesh::phone
