#include "https/packet_socket.h"

#include "https/streams.h"
#include "platform/tcp_progress.h"

namespace tidemesh::https {
namespace {

// 5 Mbit/s over 100 ms. Whatever the system holds beyond that is late, and cannot be taken back.
constexpr int kSystemBufferBytes = 64 << 10;
constexpr size_t kMostWaitingBytes = 16 << 10;
constexpr size_t kLongestMessage = 2 * kMostWaitingBytes;
constexpr size_t kStrangersLongestMessage = 256;
// 16 Mbit/s, which is three times what forty tiles take.
constexpr size_t kMostBytesInASecond = 2'000'000;

class OpenSocket : public PacketSocket, public std::enable_shared_from_this<OpenSocket> {
 public:
  explicit OpenSocket(std::shared_ptr<WebSocket> stream) : stream_(std::move(stream)) {
    ErrorCode ignored;
    std::ignore = tcp().socket().set_option(Tcp::no_delay{true}, ignored);
    std::ignore = tcp().socket().set_option(Tcp::socket::send_buffer_size{kSystemBufferBytes}, ignored);
    stream_->binary(true);
    stream_->auto_fragment(false);
    stream_->read_message_max(kStrangersLongestMessage);
    budget_of(*stream_).announce_write(0);
    counted_ = taken_by_tcp();
  }

  void hand_to(Owner owner) override {
    if (!std::exchange(owner_, std::make_shared<Owner>(std::move(owner)))) read();
  }

  void trust() override {
    stream_->read_message_max(kLongestMessage);
    budget_of(*stream_).trust();
    budget_of(*stream_).pace_reading(kMostBytesInASecond);
  }

  bool has_room() const override { return is_open() && waiting_.size() < kMostWaitingBytes; }

  void send(ByteView packet) override {
    if (!has_room()) return;
    counted_ += packet.size() + kHeaderBytes;
    Writer out{waiting_};
    out.u16(static_cast<uint16_t>(packet.size()));
    out.bytes(packet);
    write();
  }

  size_t take_uncounted_bytes() override {
    const uint64_t all = std::max(is_open() ? taken_by_tcp() : 0, counted_);
    return all - std::exchange(counted_, all);
  }

  bool is_open() const override { return tcp().socket().is_open(); }
  void close() override { tcp().close(); }

 private:
  TcpStream& tcp() const { return beast::get_lowest_layer(*stream_); }

  uint64_t taken_by_tcp() const {
    const auto [sent, unsent] = tcp_progress(static_cast<int>(tcp().socket().native_handle()));
    return sent + unsent;
  }

  // One type for all handlers, so that Beast's templates are compiled once.
  std::function<void(ErrorCode, size_t)> then(void (OpenSocket::*next)()) {
    return [self = shared_from_this(), next](ErrorCode error, size_t) {
      error || !self->is_open() ? self->close() : (*self.*next)();
    };
  }

  void read() { stream_->async_read(input_, then(&OpenSocket::take_message)); }

  void take_message() {
    MutableBytes rest{static_cast<uint8_t*>(input_.data().data()), input_.size()};
    while (is_open() && !rest.empty()) {
      const size_t length = Reader{rest}.u16();
      if (rest.size() < 2 + length) return close();
      const std::shared_ptr<Owner> owner = owner_;
      owner->on_packet(rest.subspan(2, length));
      rest = rest.subspan(2 + length);
    }
    input_.clear();
    if (is_open()) read();
  }

  void write() {
    if (!writing_.empty() || waiting_.empty()) return;
    writing_.swap(waiting_);
    budget_of(*stream_).announce_write(writing_.size());
    stream_->async_write(asio::buffer(writing_), then(&OpenSocket::write_more));
  }

  void write_more() {
    writing_.clear();
    if (!has_room()) owner_->on_room();
    write();
  }

  std::shared_ptr<WebSocket> stream_;
  std::shared_ptr<Owner> owner_;
  beast::flat_buffer input_;
  Bytes waiting_;
  Bytes writing_;
  uint64_t counted_ = 0;
};

}  // namespace

std::shared_ptr<PacketSocket> carry_packets(std::shared_ptr<WebSocket> stream) {
  return std::make_shared<OpenSocket>(std::move(stream));
}

}  // namespace tidemesh::https
