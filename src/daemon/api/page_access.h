#pragma once

#include <optional>
#include <string>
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

// While the node is stopped anybody can take its port. So a page sends the lasting token only for itself. All
// that it asks for afterwards goes by this one, which dies with the run.
struct RunToken {
  static RunToken draw(std::string_view token);

  std::string nonce;  // no secret
  std::string text;   // a MAC of that by the lasting token
};

// Has that page fetch its files by the run's token, and run no script but the node's own.
std::string tie_to_run(std::string page, const RunToken& run);

// An open tab goes on only with a program that shows that it has the token. The tab asks for
// /proof?CHALLENGE, and this is the answer: the port that the node listens on, a MAC of the two, and the
// run's nonce, with spaces between. With the port in it, whoever has taken the usual one cannot have the node
// answer for it from another. Nothing if the request is for something else.
std::optional<std::string> answer_challenge(const PageRequest& request, std::string_view token,
                                            const RunToken& run, uint16_t port);

}  // namespace tidemesh
