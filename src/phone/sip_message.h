#pragma once

#include "phone/libre.h"

// What the bridge reads in a request, beyond what the library does.
namespace tidemesh::phone {

std::string_view body_of(const sip_msg& message);
// Empty if it has no body, and nothing if its body holds no SDP. A gateway may send its own signalling beside
// that, in a body of several parts (RFC 5621).
std::optional<std::string_view> sdp_in(const sip_msg& message);
// An extension without which the caller wants no call, and which the bridge lacks (RFC 3261, 8.2.2.3).
std::optional<std::string> unmet_requirement(const sip_msg& message);
// Only what the caller claims.
std::string number_in(const uri& from);

}  // namespace tidemesh::phone
