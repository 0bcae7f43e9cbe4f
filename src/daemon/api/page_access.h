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
  bool is_post = false;
  // By headers that no script can set.
  bool is_from_browser = false;
  bool is_for_a_tab = false;  // its answer becomes a tab's whole document
};

// Listening on loopback keeps other machines out. This keeps out what is already on the machine:
// - other users, who lack the token, which is the first part of every path;
// - a site that points its own name at 127.0.0.1, which shows in Host;
// - a site that calls on the browser to connect, which shows in Origin.
// Gives the name of what is asked for, a part of `request.target`.
Result<std::string_view> admit(const PageRequest& request, std::string_view token);

// While the node is stopped anybody can take its port. They learn the address of a page that is opened then,
// and can leave scripts in its origin. So in a browser the address opens nothing but the page itself, and
// only as a tab's document, which no script can read. That document holds the key, which is never sent back.
// See journal/bug-squatter.md.
struct PageKeys {
  // `address` is the token in the printed address. Both it and `key` outlast the run.
  static PageKeys draw(std::string address, std::string key);

  std::string address;
  std::string key;
  std::string nonce;  // this run's, and no secret
  // Two MACs of that by the key. A service worker could see the first, so it opens only the page's files.
  std::string files;
  std::string session;
};

enum class Access : uint8_t {
  files,   // those that are the same at every node, and the metrics
  opener,  // also opener_page(), in place of the page
  all,
};
struct Admitted {
  std::string_view name;
  Access access;
};
// admit(), by whichever of the three tokens the request bears.
Result<Admitted> admit(const PageRequest& request, const PageKeys& keys);

// Asks for the page by POST. A service worker can have a copy of the answer to a tab's GET, but not to that.
std::string opener_page();
std::string opener_policy();

// Gives that page its keys, and has it fetch its files by the run's token and run no script but the node's
// own.
std::string tie_to_run(std::string page, const PageKeys& keys);

// An open tab goes on only with a program that shows that it has the key. The tab asks for
// /proof?CHALLENGE, and this is the answer: the port that the node listens on, a MAC of the two, and the
// run's nonce, with spaces between. With the port in it, whoever has taken the usual one cannot have the node
// answer for it from another. Nothing if the request is for something else.
std::optional<std::string> answer_challenge(const PageRequest& request, const PageKeys& keys, uint16_t port);

}  // namespace tidemesh
