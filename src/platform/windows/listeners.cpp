#include "platform/listeners.h"

#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/read.hpp>
#include <fstream>

#include "platform/accept_loop.h"
#include "platform/windows/local_port.h"
#include "platform/windows/win32.h"

#include <bcrypt.h>

namespace tidemesh {
namespace {

using Tcp = asio::ip::tcp;

// A client sends the password as it connects.
constexpr Duration kPasswordPatience = 5s;

// In a time that does not say where they differ.
bool is_same(const LocalPort::Password& a, const LocalPort::Password& b) {
  volatile uint8_t difference = 0;
  for (size_t i = 0; i < a.size(); ++i) difference = difference | (a[i] ^ b[i]);
  return difference == 0;
}

// Or empty, as a power cut can leave it.
bool was_left_by_a_listener(const std::filesystem::path& path) {
  std::array<char, 8> mark{};
  const bool read = std::ifstream{path, std::ios::binary}.read(mark.data(), mark.size()).good();
  std::error_code missing;
  return (read && mark == LocalPort::kMark) || std::filesystem::file_size(path, missing) == 0;
}

ErrorCode last_error() { return {static_cast<int>(GetLastError()), boost::system::system_category()}; }

}  // namespace

// Asio would set SO_REUSEADDR, which here lets two nodes listen on one port. SO_EXCLUSIVEADDRUSE would keep a
// node that restarts from its port.
Tcp::acceptor listen_tcp(asio::io_context& io, const Tcp::endpoint& where) {
  Tcp::acceptor acceptor{io, where.protocol()};
  if (where.address().is_v6()) acceptor.set_option(asio::ip::v6_only{false});
  acceptor.bind(where);
  acceptor.listen();
  return acceptor;
}

struct LocalListener::State {
  struct Caller {
    Tcp::socket socket;
    asio::steady_timer patience;
    LocalPort::Password password;
  };

  void ask_for_password(Tcp::socket socket) {
    const auto caller =
        std::make_shared<Caller>(std::move(socket), asio::steady_timer{io, kPasswordPatience});
    caller->patience.async_wait([caller](ErrorCode cancelled) { caller->socket.close(cancelled); });
    asio::async_read(caller->socket, asio::buffer(caller->password), [this, caller](ErrorCode error, size_t) {
      caller->patience.cancel();
      if (!error) caller->socket.set_option(Tcp::no_delay{true}, error);
      if (!error && is_same(caller->password, local.password)) take(std::move(caller->socket));
    });
  }

  asio::io_context& io;
  std::function<void(Socket)> take;
  Tcp::acceptor acceptor{io};
  asio::steady_timer pause{io};
  LocalPort local;
  OwnedHandle file;  // goes from the disk when it is closed, even by a kill
};

LocalListener::LocalListener(asio::io_context& io, std::function<void(Socket)> take)
    : state_(new State{io, std::move(take)}) {}

LocalListener::~LocalListener() = default;

ErrorCode LocalListener::listen(const std::filesystem::path& path) {
  State& state = *state_;
  try {
    state.acceptor = listen_tcp(state.io, {asio::ip::address_v4::loopback(), 0});
  } catch (const boost::system::system_error& error) {
    return error.code();
  }
  state.local.port = state.acceptor.local_endpoint().port();
  LocalPort::Password& password = state.local.password;
  if (BCryptGenRandom(nullptr, password.data(), password.size(), BCRYPT_USE_SYSTEM_PREFERRED_RNG) != 0)
    return asio::error::no_memory;

  if (was_left_by_a_listener(path)) DeleteFileW(path.c_str());
  state.file = own(CreateFileW(path.c_str(), GENERIC_WRITE, FILE_SHARE_READ, only_this_user(), CREATE_NEW,
                               FILE_FLAG_DELETE_ON_CLOSE | FILE_FLAG_WRITE_THROUGH, nullptr));
  DWORD written;
  if (!state.file || !WriteFile(state.file.get(), &state.local, sizeof state.local, &written, nullptr))
    return last_error();
  keep_accepting(state.acceptor, state.pause,
                 [&state](Tcp::socket socket) { state.ask_for_password(std::move(socket)); });
  return {};
}

}  // namespace tidemesh
