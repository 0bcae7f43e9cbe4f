#pragma once

#include "platform/asio.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>

#include "https/packet_socket.h"

// Beast's layers. They are slow to compile, so no other header includes this one.
namespace tidemesh::https {

namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;
// It reads only so many bytes in a second.
using TcpStream = beast::basic_stream<Tcp, Tcp::socket::executor_type, beast::simple_rate_policy>;
using WebSocket = beast::websocket::stream<beast::ssl_stream<TcpStream>, /*deflateSupported=*/false>;

// Once the WebSocket is open.
std::shared_ptr<PacketSocket> carry_packets(std::shared_ptr<WebSocket> stream);

}  // namespace tidemesh::https
