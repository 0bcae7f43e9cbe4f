#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"

namespace tidemesh {

// What an HTTP request says of itself.
struct PageRequest {
  std::string_view target;
  std::string_view host;
  std::optional<std::string_view> origin;
  bool websocket = false;
};

// Listening on loopback keeps other machines out. This keeps out what is already on the machine:
// - other users, who lack the token, which is the first part of every path;
// - a site that points its own name at 127.0.0.1, which shows in Host;
// - a site that calls on the browser to connect, which shows in Origin.
// Gives the name of what is asked for, a part of `request.target`.
Result<std::string_view> admit(const PageRequest& request, std::string_view token);

// While the node is stopped anybody can take its port, so an open tab sends the token again only to a program
// that shows that it has it. The tab asks for /proof?CHALLENGE, and this is the answer: the port that the
// node listens on, a space, and a MAC of the two. With the port in it, whoever has taken the usual one cannot
// have the node answer for it from another. Nothing if the request is for something else.
std::optional<std::string> answer_challenge(const PageRequest& request, std::string_view token,
                                            uint16_t port);

}  // namespace tidemesh
