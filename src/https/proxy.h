#pragma once

#include "wire/invitation.h"

namespace tidemesh::https {

// A web proxy that takes CONNECT.
struct Proxy {
  DoorName name;
  std::string authorization;  // the header's value, or empty
  std::string exceptions{};   // as in $no_proxy: "localhost, .example.org, call.example.net:443", or "*"

  bool serves(const DoorName& door) const;

  // "http://user:password@proxy.example.org:3128/", of which only the host is needed.
  static std::optional<Proxy> parse(std::string_view url);
};

}  // namespace tidemesh::https
