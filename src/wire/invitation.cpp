#include "wire/invitation.h"

#include <sodium.h>

#include <algorithm>
#include <charconv>

#include "wire/fields.h"
#include "wire/keys.h"

namespace tidemesh {
namespace {

constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr size_t kChecksumBytes = 4;
constexpr size_t kMarkBytes = 8;
constexpr uint64_t kLongestDeadlineUs = 60'000'000;
// In place of an address's length.
constexpr uint8_t kTicketTag = 1;
constexpr uint8_t kNameTag = 2;
constexpr uint8_t kProofTag = 3;
constexpr uint8_t kWebDoorTag = 5;
constexpr uint16_t kHttpsPort = 443;

bool is_host_name(std::string_view text) {
  const auto fits = [](uint8_t c) { return std::isalnum(c) || c == '.' || c == '-' || c == '_'; };
  return !text.empty() && text.size() <= 253 && std::ranges::all_of(text, fits);
}

void read_item(Reader& in, Invitation& invitation) {
  const uint8_t tag = in.rest().front();
  if (tag != kTicketTag && tag != kNameTag && tag != kProofTag && tag != kWebDoorTag)
    return invitation.doors.push_back(read_address(in));
  in.u8();
  if (tag == kProofTag) {
    invitation.proves_deadline = true;
    return;
  }
  if (tag == kTicketTag) return in.fill(invitation.ticket.emplace());
  const ByteView host = in.bytes(in.u8());
  std::vector<DoorName>& names = tag == kNameTag ? invitation.names : invitation.web_doors;
  const DoorName& name = names.emplace_back(DoorName{{host.begin(), host.end()}, in.u16()});
  if (!is_host_name(name.host) || names.size() > DoorName::kMostInLink) in.reject();
}

void write_name(Writer& out, uint8_t tag, const DoorName& name) {
  out.u8(tag);
  out.u8(static_cast<uint8_t>(name.host.size()));
  out.bytes({reinterpret_cast<const uint8_t*>(name.host.data()), name.host.size()});
  out.u16(name.port);
}

Mac checksum_of(ByteView body) { return mac_of(derive_key({}, "invitation"), body); }

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r\n\f";
  text.remove_prefix(std::min(text.find_first_not_of(kSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kSpace) + 1);
}

// The bytes before the checksum, if that is right.
std::optional<Bytes> checked_body(std::string_view text) {
  if (text.empty()) return std::nullopt;
  Bytes bytes(text.size());
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size, nullptr,
                        kAlphabet) != 0 ||
      size < kChecksumBytes) {
    return std::nullopt;
  }
  const ByteView body{bytes.data(), size - kChecksumBytes};
  const Mac checksum = checksum_of(body);
  if (!same_secret({checksum.data(), kChecksumBytes}, {bytes.data() + body.size(), kChecksumBytes}))
    return std::nullopt;
  bytes.resize(body.size());
  return bytes;
}

}  // namespace

Seed marked_as_proving(Seed secret) {
  const auto mark = std::span{secret}.last<kMarkBytes>();
  std::ranges::fill(mark, 0);
  std::ranges::copy_n(derive_key(secret, "tidemesh 1 proves its deadline").begin(), kMarkBytes, mark.begin());
  return secret;
}

std::optional<DoorName> DoorName::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == text.npos) return std::nullopt;
  DoorName name{std::string{text.substr(0, colon)}};
  const auto [end, error] = std::from_chars(text.data() + colon + 1, text.data() + text.size(), name.port);
  const bool good = error == std::errc{} && end == text.data() + text.size() && name.port != 0;
  return good && is_host_name(name.host) ? std::optional{name} : std::nullopt;
}

std::optional<DoorName> DoorName::parse_url(std::string_view text) {
  constexpr std::string_view kScheme = "https://";
  std::string plain;
  for (const char c : text) plain += static_cast<char>(std::tolower(static_cast<uint8_t>(c)));
  if (plain.starts_with(kScheme)) plain.erase(0, kScheme.size());
  if (plain.ends_with('/')) plain.pop_back();
  return parse(plain.find(':') == plain.npos ? fmt::format("{}:{}", plain, kHttpsPort) : plain);
}

std::string DoorName::url() const {
  return port == kHttpsPort ? fmt::format("https://{}/", host) : fmt::format("https://{}:{}/", host, port);
}

std::string Invitation::to_string() const {
  Bytes bytes;
  Writer out{bytes};
  out.bytes(secret);
  out.varint(static_cast<uint64_t>(deadline.count()));
  if (proves_deadline) out.u8(kProofTag);
  for (const Address& door : doors) write_address(out, door);
  for (const DoorName& name : names) write_name(out, kNameTag, name);
  for (const DoorName& name : web_doors) write_name(out, kWebDoorTag, name);
  if (ticket) {
    out.u8(kTicketTag);
    out.bytes(*ticket);
  }
  const Mac checksum = checksum_of(bytes);
  out.bytes({checksum.data(), kChecksumBytes});

  std::string text(sodium_base64_encoded_len(bytes.size(), kAlphabet), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), kAlphabet);
  text.pop_back();
  return std::string{kPrefix} + text;
}

Result<Invitation> Invitation::parse(std::string_view text) {
  text = trimmed(text);
  if (!text.starts_with(kPrefix)) {
    return fail(
        "that is not an invitation: one starts with \"{}\", and any member can make one with `tidemesh "
        "invite`",
        kPrefix);
  }
  const std::optional<Bytes> body = checked_body(text.substr(kPrefix.size()));
  if (!body) return fail("the invitation is cut short or mistyped: copy all of it again");

  Invitation invitation;
  Reader in{*body};
  in.fill(invitation.secret);
  const uint64_t deadline_us = in.varint();
  while (!in.empty()) read_item(in, invitation);
  if (!in.ok() || deadline_us == 0 || deadline_us > kLongestDeadlineUs) {
    return fail("the invitation makes no sense: ask a member for a fresh one");
  }
  invitation.deadline = Duration{static_cast<int64_t>(deadline_us)};
  invitation.proves_deadline |= invitation.secret == marked_as_proving(invitation.secret);
  return invitation;
}

std::string link_for(const std::string& word) {
  const std::vector<DoorName> doors = Invitation::parse(word).value_or(Invitation{}).web_doors;
  return doors.empty() ? word : fmt::format("{}#{}", doors.front().url(), word);
}

}  // namespace tidemesh
