#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/random.h"
#include "base/result.h"
#include "base/time.h"

namespace tidemesh {

// A door that is looked up in the DNS, and so can move.
struct DoorName {
  static constexpr size_t kMostInLink = 8;

  std::string host;
  uint16_t port = 0;

  bool operator==(const DoorName&) const = default;
  // "call.example.org:7400". An IP address will do for the name.
  static std::optional<DoorName> parse(std::string_view text);
  // A web door's: "https://call.example.org/". The scheme may be left out, and the port is 443 unless given.
  static std::optional<DoorName> parse_url(std::string_view text);
  std::string url() const;
};

// The secret of a meeting that proves its deadline ends in a mark, so no link to it can leave that out.
Seed marked_as_proving(Seed secret);

// All that a newcomer needs: the meeting's secret and settings, and some members to knock at.
struct Invitation {
  static constexpr std::string_view kPrefix = "tidemesh1_";

  Seed secret{};
  Duration deadline = 150ms;
  std::vector<Address> doors;  // none for the founder
  std::vector<DoorName> names;
  std::optional<Seed> ticket;  // a key that only links made since the first was replaced carry
  // Off unless the host asks. NodeOptions::proves_deadline says what it gains and costs, from
  // journal/bug-late-on-lopsided-paths.md.
  bool proves_deadline = false;  // frames are played only if causality alone shows them to be in time
  // Members that serve the guests' page and take WebSockets.
  std::vector<DoorName> web_doors;

  std::string to_string() const;  // one shell-safe word, with a checksum
  // Only that word. find_invitation() reads what people give.
  static Result<Invitation> parse(std::string_view text);
};

// An invitation's word, after the address of its first web door if it has one.
std::string link_for(const std::string& word);

}  // namespace tidemesh
