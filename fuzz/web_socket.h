#pragma once

#include <string>

#include "target.h"

// What a client of a WebSocket sends.
namespace tidemesh::fuzz {

inline std::string upgrade_request(const std::string& path) {
  return "GET " + path +
         " HTTP/1.1\r\nHost: localhost\r\nOrigin: http://localhost\r\nUpgrade: websocket\r\n"
         "Connection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: "
         "13\r\n\r\n";
}

// Under 126 bytes, with a mask of zeros.
inline std::string frame(uint8_t kind, std::string_view payload) {
  return std::string{static_cast<char>(kind), static_cast<char>(0x80 | payload.size()), 0, 0, 0, 0}.append(
      payload);
}

// That message in two fragments with a ping between them, then some text, and a goodbye.
inline std::string conversation(std::string_view message) {
  return frame(0x02, message.substr(0, 1)) + frame(0x89, "ping") + frame(0x80, message.substr(1)) +
         frame(0x81, "text") + frame(0x88, "\x03\xe8");
}

}  // namespace tidemesh::fuzz
