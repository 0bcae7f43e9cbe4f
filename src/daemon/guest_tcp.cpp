#include "daemon/guest_tcp.h"

#include <spdlog/spdlog.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/crowding.h"
#include "platform/accept_loop.h"
#include "platform/clock.h"
#include "platform/tcp_endpoint.h"
#include "platform/tcp_progress.h"
#include "webrtc/tcp_cost.h"

namespace tidemesh {
namespace {

using Tcp = asio::ip::tcp;

// Well within the descriptors that a process may have.
constexpr size_t kMostStreams = 256;
constexpr Duration kStrangersPatience = 3s;
// 5 Mbit/s over 100 ms. Whatever the system holds beyond that is late, and cannot be taken back.
constexpr int kSystemBufferBytes = 64 << 10;
constexpr size_t kMostWaitingBytes = 16 << 10;
// Each costs a turn of the loop. A browser that is alive says something every few seconds.
constexpr int kMostEmptyPackets = 64;

}  // namespace

struct GuestTcp::Stream {
  Tcp::socket socket;
  Address address;
  Instant opened_at = host_now();
  Bytes input = Bytes(2);
  Bytes waiting;
  Bytes writing;
  webrtc::TcpCost cost;
  int empty_packets = 0;      // in a row
  bool is_held_back = false;  // by its congestion window

  void close() {
    ErrorCode ignored;
    socket.close(ignored);
  }
  // Once it is closed, its owner may be gone too.
  bool goes_on_after(ErrorCode error) {
    if (error) close();
    return socket.is_open();
  }
};

GuestTcp::GuestTcp(asio::io_context& io, const Address& where, Owner owner)
    : owner_(std::move(owner)), acceptor_(io), pause_(io) {
  try {
    acceptor_ = listen_tcp(io, endpoint_of(where));
    keep_accepting(acceptor_, pause_, [this](Tcp::socket socket) { take(std::move(socket)); });
  } catch (const boost::system::system_error& error) {
    spdlog::info("guests can come by UDP only: TCP {} is not to be had ({})", where.to_string(),
                 error.code().message());
  }
}

GuestTcp::~GuestTcp() {
  for (auto& [address, stream] : streams_) stream->close();
}

void GuestTcp::take(Tcp::socket socket) {
  ErrorCode error;
  const Address from = address_of(socket.remote_endpoint(error));
  if (error) return;
  if (streams_.size() >= kMostStreams && !close_a_stranger()) return;
  socket.set_option(Tcp::no_delay{true}, error);
  socket.set_option(Tcp::socket::send_buffer_size{kSystemBufferBytes}, error);
  std::shared_ptr<Stream>& stream = streams_[from];
  if (stream) stream->close();
  read(stream = std::make_shared<Stream>(Stream{std::move(socket), from}));
}

// The network with the most strangers loses the one that has had the longest to say something.
bool GuestTcp::close_a_stranger() {
  std::vector<const Stream*> strangers;
  Crowding crowding;
  for (const auto& [address, stream] : streams_) {
    if (owner_.is_proven(address)) continue;
    strangers.push_back(stream.get());
    crowding.add(address);
  }
  if (strangers.empty()) return false;
  const Stream* loser = std::ranges::max(strangers, {}, [&](const Stream* each) {
    return std::tuple{crowding.around(each->address), !owner_.is_known(each->address),
                      -each->opened_at.time_since_epoch()};
  });
  streams_.extract(loser->address).mapped()->close();
  return true;
}

void GuestTcp::read(const std::shared_ptr<Stream>& stream) {
  asio::async_read(stream->socket, asio::buffer(stream->input, 2), [this, stream](ErrorCode error, size_t) {
    if (!stream->goes_on_after(error)) return;
    const size_t length = size_t{stream->input[0]} << 8 | stream->input[1];
    // The length may be any, and zero is a packet that says nothing (RFC 4571, 2).
    if (length == 0) return ++stream->empty_packets > kMostEmptyPackets ? stream->close() : read(stream);
    stream->empty_packets = 0;
    stream->input.resize(std::max(stream->input.size(), length));
    asio::async_read(stream->socket, asio::buffer(stream->input, length),
                     [this, stream](ErrorCode failure, size_t size) {
                       if (!stream->goes_on_after(failure)) return;
                       measure(*stream);
                       owner_.on_packet(stream->address, ByteView{stream->input}.first(size));
                       owner_.is_known(stream->address) ? read(stream) : stream->close();
                     });
  });
}

void GuestTcp::measure(Stream& stream) {
  const auto [sent, unsent] = tcp_progress(static_cast<int>(stream.socket.native_handle()));
  uncounted_bytes_ += stream.cost.take_uncounted(sent + unsent);
  stream.is_held_back = unsent >= webrtc::kMostUnsentTcpBytes;
}

bool GuestTcp::has_room(const Address& to) const {
  const auto found = streams_.find(to);
  return found != streams_.end() && found->second->socket.is_open() && !found->second->is_held_back &&
         found->second->waiting.size() < kMostWaitingBytes;
}

void GuestTcp::send(const Address& to, ByteView packet) {
  if (!has_room(to)) return;
  const std::shared_ptr<Stream>& stream = streams_.at(to);
  stream->waiting.push_back(static_cast<uint8_t>(packet.size() >> 8));
  stream->waiting.push_back(static_cast<uint8_t>(packet.size()));
  Writer{stream->waiting}.bytes(packet);
  stream->cost.hand_over(packet.size());
  write(stream);
}

void GuestTcp::write(const std::shared_ptr<Stream>& stream) {
  if (!stream->writing.empty() || stream->waiting.empty()) return;
  stream->writing.swap(stream->waiting);
  asio::async_write(stream->socket, asio::buffer(stream->writing), [this, stream](ErrorCode error, size_t) {
    if (!stream->goes_on_after(error)) return;
    stream->writing.clear();
    measure(*stream);
    if (stream->waiting.size() >= kMostWaitingBytes) owner_.on_room();
    write(stream);
  });
}

void GuestTcp::sweep(Instant now) {
  std::erase_if(streams_, [&](const auto& each) {
    Stream& stream = *each.second;
    if (stream.is_held_back) measure(stream);
    if (!owner_.is_known(stream.address) && now - stream.opened_at > kStrangersPatience) stream.close();
    return !stream.socket.is_open();
  });
}

}  // namespace tidemesh
