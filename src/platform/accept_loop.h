#pragma once

#include "platform/asio.h"

#include "base/time.h"

namespace tidemesh {

// Hands each connection to `take`, until `acceptor` is closed.
template <typename Acceptor, typename Take>
void keep_accepting(Acceptor& acceptor, asio::steady_timer& pause, Take take) {
  acceptor.async_accept([&acceptor, &pause, take](ErrorCode error, auto socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) {
      take(std::move(socket));
      return keep_accepting(acceptor, pause, take);
    }
    pause.expires_after(100ms);  // out of descriptors, most likely: trying again at once would spin
    pause.async_wait([&acceptor, &pause, take](ErrorCode cancelled) {
      if (!cancelled) keep_accepting(acceptor, pause, take);
    });
  });
}

}  // namespace tidemesh
