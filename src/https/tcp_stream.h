#pragma once

#include "https/budget.h"

#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

// The one way in which HTTP is read: at a web door, at the local page, and in what a node dials.
namespace tidemesh::https {

namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;
using TcpStream = beast::basic_stream<Tcp, Tcp::socket::executor_type, Budget>;

Budget& budget_of(auto& stream) { return beast::get_lowest_layer(stream).rate_policy(); }
void open_budget(auto& stream) { budget_of(stream).guard(beast::get_lowest_layer(stream).socket()); }

// The first line and the fields, and no body.
void read_head(auto& stream, beast::flat_buffer& input, auto& parser, auto handler) {
  static_assert(std::is_same_v<decltype(beast::get_lowest_layer(stream)), TcpStream&>);
  parser.header_limit(Budget::kLongestHead);
  http::async_read_header(stream, input, parser, std::move(handler));
}

}  // namespace tidemesh::https
