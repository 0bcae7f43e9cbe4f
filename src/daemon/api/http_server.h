#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"

namespace boost::asio {
class io_context;
}

namespace tidemesh {

class Hub;

// Serves, on loopback and under /TOKEN/ only: the page, the local API as the WebSocket `api`, and `metrics`.
class HttpServer {
 public:
  // A whole mail may be pasted; web/src/node/form.ts has it too.
  static constexpr size_t kMaxFormBytes = 1 << 20;

  using Reply = std::function<void(const Result<std::string>&)>;
  using Form = std::function<void(const std::string& body, Reply reply)>;

  // Without a port it picks one that follows from the node's id, so that an open page finds the node again
  // after a restart. `io` and `hub` must outlive the server. `form`, if any, gets what the page posts.
  // `token` and `key` are as in PageKeys.
  static Result<std::unique_ptr<HttpServer>> start(boost::asio::io_context& io, Hub& hub,
                                                   std::optional<uint16_t> port, std::string token,
                                                   std::string key, Form form = nullptr);
  // Before there is a node: serves the start page instead, on any port, and hands `form` what that page
  // posts.
  static Result<std::unique_ptr<HttpServer>> start(boost::asio::io_context& io, Form form, std::string token);
  // Closes every connection, and ends its session.
  virtual ~HttpServer() = default;

  // The page's address. It holds the token, so it is a secret.
  virtual std::string url() const = 0;
};

}  // namespace tidemesh
