#include "platform/tcp_peer.h"

namespace tidemesh {

// Windows is not asked: see journal/bug-squatter.md.
bool is_from_another_user(int /*socket*/) { return false; }

}  // namespace tidemesh
