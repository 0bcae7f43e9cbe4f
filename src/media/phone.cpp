#include "media/phone.h"

#include <nlohmann/json.hpp>

#include "platform/process.h"

namespace tidemesh::media {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PhoneOptions, account, transport, password_file, auth_user, proxy,
                                   sip_address, languages, state)

Result<> run_phone(const std::filesystem::path& api_socket, const std::filesystem::path& state_folder,
                   PhoneOptions options) {
  if (TIDEMESH_HAS_PHONE == 0)
    return fail("this build has no telephone bridge; run it on a member with the Debian package for amd64");
  options.state = state_folder.string();
  const std::string argument =
      nlohmann::json(options).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return become_program("tidemesh-phone", {api_socket.string(), argument});
}

Result<PhoneOptions> parse_phone_options(std::string_view argument) try {
  return nlohmann::json::parse(argument).get<PhoneOptions>();
} catch (const nlohmann::json::exception&) {
  return fail("run it as `tidemesh phone`");
}

}  // namespace tidemesh::media
