#include "platform/listeners.h"

#include <boost/asio/local/stream_protocol.hpp>

#include "platform/accept_loop.h"

namespace tidemesh {

using Unix = asio::local::stream_protocol;

asio::ip::tcp::acceptor listen_tcp(asio::io_context& io, const asio::ip::tcp::endpoint& where) {
  return {io, where};
}

struct LocalListener::State {
  Unix::acceptor acceptor;
  asio::steady_timer pause;
  std::function<void(Socket)> take;
  std::filesystem::path path;
};

LocalListener::LocalListener(asio::io_context& io, std::function<void(Socket)> take)
    : state_(new State{Unix::acceptor{io}, asio::steady_timer{io}, std::move(take)}) {}

LocalListener::~LocalListener() {
  if (!state_->path.empty()) unlink(state_->path.c_str());
}

ErrorCode LocalListener::listen(const std::filesystem::path& path) {
  std::error_code ignored;
  if (std::filesystem::is_socket(path, ignored)) unlink(path.c_str());

  ErrorCode error;
  Unix::acceptor& acceptor = state_->acceptor;
  acceptor.open(Unix{}, error);
  if (!error) acceptor.bind(Unix::endpoint{path.native()}, error);
  // Nobody can connect before listen(), so the mode is set in time.
  if (!error) std::filesystem::permissions(path, std::filesystem::perms{0600}, ignored);
  if (!error) acceptor.listen(Unix::socket::max_listen_connections, error);
  if (error) return error;
  state_->path = path;
  keep_accepting(acceptor, state_->pause, state_->take);
  return {};
}

}  // namespace tidemesh
