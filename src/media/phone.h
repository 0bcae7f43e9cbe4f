#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace tidemesh::media {

inline constexpr const char* kSipPasswordVariable = "TIDEMESH_SIP_PASSWORD";

struct PhoneOptions {
  std::string account;  // USER@HOST[:PORT]
  std::string transport = "tls";
  std::string password_file;
  std::string auth_user;
  std::string proxy;
  std::string sip_address;
  std::vector<std::string> languages{"en"};
  std::string state;  // the folder, which run_phone() fills in
};

// `tidemesh phone`: this process becomes tidemesh-phone, from the same folder. It returns only on failure.
Result<> run_phone(const std::filesystem::path& api_socket, const std::filesystem::path& state_folder,
                   PhoneOptions options);
// Reads the second argument that this gives it. The first is the socket.
Result<PhoneOptions> parse_phone_options(std::string_view argument);

}  // namespace tidemesh::media
