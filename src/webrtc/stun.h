#pragma once

#include <optional>
#include <string>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"

// All the STUN that an ICE-lite agent needs (RFC 8445, 8489): it answers checks, and makes none.
//
// It sends none of the errors of RFC 8489, 6.3.1 and 9.1.3. A stranger must get no answer at all, lest the
// port be found or made to reflect. And the one client, the page, has the password and nothing to correct.
namespace tidemesh::webrtc {

using Transaction = std::array<uint8_t, 12>;

struct Check {
  std::string username;
  Transaction transaction{};
};

// The page chooses the node's half of the user name: 16 hex digits that name the connection, and, if the node
// is behind a NAT, 8 more that are its run. Those who pass checks on to it are sent the very same ones.
std::string ufrag_for(uint64_t connection, std::optional<RunTag> target);
// That half. The browser's own changes when it restarts ICE.
std::string_view connection_of(const Check& check);
std::optional<RunTag> target_of(const Check& check);
// A "+" for the first digit asks the node to begin the handshake. A page on a long line does.
bool asks_node_to_begin(const Check& check);

bool looks_like_check(ByteView packet);
// Nothing unless it is a binding request from somebody who knows the password. Attributes that are of no
// use here are passed over, however long: Chromium may put its whole ClientHello in one.
std::optional<Check> read_check(ByteView packet, std::string_view password);
Bytes write_check(const Check& check, std::string_view password);
Bytes write_answer(const Check& check, const Address& from, std::string_view password);

// A binding request that only asks where it came from, as a browser's to a STUN server. It proves nothing.
std::optional<Transaction> read_bare_request(ByteView packet);
Bytes write_bare_answer(const Transaction& transaction, const Address& from);

}  // namespace tidemesh::webrtc
