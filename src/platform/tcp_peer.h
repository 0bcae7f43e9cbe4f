#pragma once

namespace tidemesh {

// Of a connection over IPv4 loopback: its other end is not held by this program's user or the administrator.
// False where the system does not say who holds any socket.
bool is_from_another_user(int socket);

}  // namespace tidemesh
