#include "platform/overflow_watch.h"

namespace tidemesh {

// Windows gives a socket the buffer that it asks for, and counts no drops by socket.
Overflow overflow_of(int /*socket*/) { return {}; }

}  // namespace tidemesh
