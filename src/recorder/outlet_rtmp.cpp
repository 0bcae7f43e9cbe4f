#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

#include "platform/clock.h"
#include "platform/descriptor.h"
#include "recorder/outlet.h"

namespace tidemesh::recorder {
namespace {

// libavformat does not give out its socket. This program has no other that speaks TCP, unless it was started
// with one, and those do not close on exec.
Fd copy_of_the_connection() {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd", ignored}) {
    const int fd = std::stoi(entry.path().filename());
    int protocol = 0;
    socklen_t size = sizeof protocol;
    const bool is_tcp =
        getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == IPPROTO_TCP;
    if (is_tcp && (fcntl(fd, F_GETFD) & FD_CLOEXEC) != 0) return Fd{dup(fd)};
  }
  return Fd{};
}

// RTMP confirms nothing. But a server that closes with bytes unread resets the connection, so a plain close
// after ours shows that it has read them all.
int wait_for_servers_close(const Fd& connection, Duration patience) {
  if (shutdown(connection.get(), SHUT_WR) < 0) return AVERROR(errno == ENOTCONN ? ECONNRESET : errno);
  std::array<char, 4096> ignored{};
  for (const Instant until = host_now() + patience; host_now() < until;) {
    pollfd awaited{connection.get(), POLLIN, 0};
    poll(&awaited, 1, 100);
    const ssize_t count = recv(connection.get(), ignored.data(), ignored.size(), MSG_DONTWAIT);
    if (count < 0 && errno != EAGAIN && errno != EINTR) return AVERROR(errno);
    int unconfirmed = 0;
    if (count == 0 && ioctl(connection.get(), TIOCOUTQ, &unconfirmed) == 0 && unconfirmed == 0) return 0;
    if (count == 0) std::this_thread::sleep_for(10ms);
  }
  return AVERROR(ETIMEDOUT);
}

class Rtmp : public Outlet {
 public:
  explicit Rtmp(media::StreamAddress address) : address_(std::move(address)) {}

  std::string name() const override { return address_.shown(); }
  const char* advice() const override { return "check the address and its key"; }
  const char* muxer() const override { return "flv"; }

  int open(AVFormatContext& format) override {
    Options options{kNetworkOptions};
    // Enough for 4 Mbit/s over half a second. The kernel's own choice hid a stalled server for 33 s.
    av_dict_set_int(options.get(), "send_buffer_size", 256 << 10, 0);
    const int status = avio_open2(&format.pb, address_.secret().c_str(), AVIO_FLAG_WRITE,
                                  &format.interrupt_callback, options.get());
    if (status < 0) return status;
    return avformat_write_header(&format, Options{"flvflags=no_duration_filesize:flush_packets=1"}.get());
  }

  int close(AVFormatContext& format, Duration patience) override {
    const Fd connection = copy_of_the_connection();
    avio_flush(format.pb);
    const int status = format.pb->error;
    avio_closep(&format.pb);
    return status < 0 ? status : wait_for_servers_close(connection, patience);
  }

 private:
  media::StreamAddress address_;
};

}  // namespace

std::unique_ptr<Outlet> rtmp_outlet(const media::StreamAddress& address) {
  return std::make_unique<Rtmp>(address);
}

}  // namespace tidemesh::recorder
