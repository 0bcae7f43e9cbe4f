#pragma once

#include "https/tcp_stream.h"

#include <boost/beast/ssl.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>

#include "https/packet_socket.h"

// Beast's layers. They are slow to compile, so no other header includes this one.
namespace tidemesh::https {

using WebSocket = beast::websocket::stream<beast::ssl_stream<TcpStream>, /*deflateSupported=*/false>;

// Once the WebSocket is open.
std::shared_ptr<PacketSocket> carry_packets(std::shared_ptr<WebSocket> stream);

}  // namespace tidemesh::https
