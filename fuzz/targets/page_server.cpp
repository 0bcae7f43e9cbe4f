// Any bytes to the local page's server, over loopback: HTTP, its form, and the WebSocket into a session.

#include "platform/asio.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "client/codec.h"
#include "daemon/api/http_server.h"
#include "daemon/api/hub.h"
#include "web_socket.h"

namespace tidemesh::fuzz {

void run(ByteView input) {
  using Tcp = asio::ip::tcp;
  constexpr Instant kNow{1000s};
  Node node{{.name = "Ada"}, kNow};
  Hub hub{node, {.now = [&] { return kNow; }, .on_request = [] {}, .leave = [] {}}};
  asio::io_context io;
  const auto echo = [](const std::string& form, const HttpServer::Reply& reply) { reply(form); };
  const std::unique_ptr<HttpServer> server = HttpServer::start(io, hub, 0, "TOKEN", "KEY", echo).value();
  const std::string url = server->url();

  Tcp::socket line{io};
  line.connect(
      {asio::ip::address_v4::loopback(), static_cast<uint16_t>(std::stoi(url.substr(url.rfind(':') + 1)))});
  line.non_blocking(true);
  line.set_option(Tcp::no_delay{true});
  const std::string_view text = as_text(input);
  const size_t head = std::min(text.find("\r\n\r\n"), text.size()) + 4;
  ErrorCode error;
  for (const std::string_view part : {text.substr(0, head), text.substr(std::min(head, text.size()))}) {
    asio::write(line, asio::buffer(part), error);
    io.poll();
  }
  std::ignore = line.shutdown(Tcp::socket::shutdown_send, error);

  // It ends every connection that has ended, and gives nothing to one that lacks the token.
  std::string answer;
  for (error = asio::error::would_block; error == asio::error::would_block; io.poll())
    asio::read(line, asio::dynamic_buffer(answer), error);
  TM_CHECK(answer.empty() || answer.starts_with("HTTP/1.1 403") ||
           text.find("/TOKEN/") != std::string_view::npos || text.find("/proof?") != std::string_view::npos);
}

std::vector<Bytes> seeds() {
  Bytes hello;
  api::encode(api::Request{api::Hello{}}, hello);
  return {as_bytes("GET /TOKEN/metrics?a HTTP/1.1\r\nHost: 127.0.0.1:80\r\n\r\n"),
          as_bytes("POST /TOKEN/ HTTP/1.1\r\nHost: localhost\r\nSec-Fetch-Mode: navigate\r\n"
                   "Sec-Fetch-Dest: document\r\n\r\n"),
          as_bytes("GET /proof?0a HTTP/1.0\r\nHost: localhost\r\nNote: a\r\n b\r\n\r\n"),
          as_bytes("POST /TOKEN/form HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}"),
          as_bytes("POST /TOKEN/form HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
                   "1;a=b\r\nx\r\n0\r\nNote: a\r\n\r\n"),
          as_bytes(upgrade_request("/TOKEN/api") + conversation(as_text(hello)))};
}

}  // namespace tidemesh::fuzz
