#pragma once

#include "media/phone.h"
#include "phone/libre.h"

namespace tidemesh::phone {

// The options, checked and made ready for the library.
struct Account {
  std::string user;
  std::string domain;  // with any port
  std::string auth_user;
  std::string password;
  std::string route;        // the URI to which all requests go first
  std::string server_name;  // in that URI
  sip_transp transport = SIP_TRANSP_TLS;
  sa local{};

  static Result<Account> from(const media::PhoneOptions& options);
  int give_credentials(char** name, char** secret, const char* realm);
};

}  // namespace tidemesh::phone
