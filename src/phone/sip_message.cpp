#include "phone/sip_message.h"

#include <array>
#include <ranges>

namespace tidemesh::phone {

// A datagram may go on beyond the body (RFC 3261, 18.3).
std::string_view body_of(const sip_msg& message) {
  const ByteView rest = rest_of(message.mb);
  const std::string_view all{reinterpret_cast<const char*>(rest.data()), rest.size()};
  return pl_isset(&message.clen) ? all.substr(0, pl_u32(&message.clen)) : all;
}

std::optional<std::string_view> sdp_in(const sip_msg& message) {
  const std::string_view body = body_of(message);
  if (body.empty() || msg_ctype_cmp(&message.ctyp, "application", "sdp")) return body;
  pl boundary{};
  if (pl_strcasecmp(&message.ctyp.type, "multipart") != 0 ||
      msg_param_decode(&message.ctyp.params, "boundary", &boundary) != 0)
    return std::nullopt;
  constexpr std::string_view kEmptyLine = "\r\n\r\n";
  const std::string separator = fmt::format("--{}", text_of(boundary));
  for (const auto each : std::views::split(body, separator)) {
    const std::string_view part{each.begin(), each.end()};
    const size_t head = part.find(kEmptyLine);
    if (head != std::string_view::npos && re_regex(part.data(), head, "application/sdp") == 0)
      return part.substr(head + kEmptyLine.size());
  }
  return std::nullopt;
}

std::optional<std::string> unmet_requirement(const sip_msg& message) {
  // A call is answered at once and never expires, so these two ask nothing of the bridge.
  const auto is_unmet = [](const sip_hdr* header, const sip_msg* /*message*/, void* /*object*/) {
    return pl_isset(&header->val) && pl_strcasecmp(&header->val, "100rel") != 0 &&
           pl_strcasecmp(&header->val, "timer") != 0;
  };
  const sip_hdr* unmet = sip_msg_hdr_apply(&message, true, SIP_HDR_REQUIRE, is_unmet, nullptr);
  return unmet != nullptr ? std::optional{std::string{text_of(unmet->val)}} : std::nullopt;
}

std::string number_in(const uri& from) {
  std::array<char, 128> plain{};
  re_snprintf(plain.data(), plain.size() - 1, "%H", uri_user_unescape,
              text_of(from.scheme) == "tel" ? &from.host : &from.user);
  const std::string_view number{plain.data()};
  return std::string{number.substr(0, number.find(';'))};
}

}  // namespace tidemesh::phone
