#include "wire/invitation.h"

#include <sodium.h>

#include "wire/fields.h"
#include "wire/keys.h"

namespace tidemesh {
namespace {

constexpr std::string_view kPrefix = "tidemesh1_";
constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr size_t kChecksumBytes = 4;
constexpr uint64_t kLongestDeadlineUs = 60'000'000;

Mac checksum_of(ByteView body) { return mac_of(derive_key({}, "invitation"), body); }

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r\n";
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

std::string Invitation::to_string() const {
  Bytes bytes;
  Writer out{bytes};
  out.bytes(secret);
  out.varint(static_cast<uint64_t>(deadline.count()));
  for (const Address& door : doors) write_address(out, door);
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
  while (!in.empty()) invitation.doors.push_back(read_address(in));
  if (!in.ok() || deadline_us == 0 || deadline_us > kLongestDeadlineUs) {
    return fail("the invitation makes no sense: ask a member for a fresh one");
  }
  invitation.deadline = Duration{static_cast<int64_t>(deadline_us)};
  return invitation;
}

}  // namespace tidemesh
