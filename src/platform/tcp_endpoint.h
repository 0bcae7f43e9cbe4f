#pragma once

#include "platform/asio.h"

#include <boost/asio/ip/tcp.hpp>

#include "base/address.h"

namespace tidemesh {

inline asio::ip::tcp::endpoint endpoint_of(const Address& address) {
  if (address.is_v4()) return {asio::ip::address_v4{address.v4_ip()}, address.port};
  return {asio::ip::address_v6{address.ip}, address.port};
}

inline Address address_of(const asio::ip::tcp::endpoint& endpoint) {
  if (endpoint.address().is_v4()) return Address::v4(endpoint.address().to_v4().to_uint(), endpoint.port());
  return {endpoint.address().to_v6().to_bytes(), endpoint.port()};
}

}  // namespace tidemesh
