#pragma once

#include "platform/inet.h"  // must come first

#include <windows.h>

#include <memory>

namespace tidemesh {

struct HandleCloser {
  void operator()(HANDLE handle) const { CloseHandle(handle); }
};
// Null if it could not be opened.
using OwnedHandle = std::unique_ptr<void, HandleCloser>;

inline OwnedHandle own(HANDLE handle) {
  return OwnedHandle{handle == INVALID_HANDLE_VALUE ? nullptr : handle};
}

// Lets in this user and the system, and nobody else. What is made in a folder inherits it.
SECURITY_ATTRIBUTES* only_this_user();

}  // namespace tidemesh
