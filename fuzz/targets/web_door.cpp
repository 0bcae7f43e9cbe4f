// Any bytes to a web door, under TLS on loopback. The first says how far the client has come by then: to its
// request, into a WebSocket as a stranger, or past the proof that it has the invitation.

#include "https/server.h"

#include <openssl/pem.h>
#include <sys/mman.h>

#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "platform/clock.h"
#include "web_socket.h"

namespace tidemesh::fuzz {
namespace {

using Tcp = asio::ip::tcp;
enum Start : uint8_t { request, stranger, invited };

struct AmpleUpload : https::Upload {
  Rate room() const override { return Rate::from_kbps(1e7); }
  bool has_turn(Instant /*now*/) const override { return true; }
  void count_sent(Instant /*now*/, size_t /*bytes*/) override {}
};

// In memory, for as long as the program runs.
std::string make_certificate_file() {
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                           EVP_PKEY_free};
  const std::unique_ptr<X509, void (*)(X509*)> own{X509_new(), X509_free};
  const std::unique_ptr<X509_EXTENSION, void (*)(X509_EXTENSION*)> name{
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "DNS:localhost"), X509_EXTENSION_free};
  X509_add_ext(own.get(), name.get(), -1);
  X509_gmtime_adj(X509_getm_notBefore(own.get()), -1);
  X509_gmtime_adj(X509_getm_notAfter(own.get()), 1'000'000);
  X509_set_pubkey(own.get(), key.get());
  X509_sign(own.get(), key.get(), nullptr);
  const int file = memfd_create("certificate", 0);
  const std::unique_ptr<BIO, int (*)(BIO*)> out{BIO_new_fd(file, BIO_NOCLOSE), BIO_free};
  PEM_write_bio_X509(out.get(), own.get());
  PEM_write_bio_PrivateKey(out.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return fmt::format("/proc/self/fd/{}", file);
}

class Visit {
 public:
  Visit() {
    static const std::string file = make_certificate_file();
    Tcp::acceptor acceptor = listen_tcp(io_, {asio::ip::address_v4::loopback(), 0});
    line_.next_layer().connect(acceptor.local_endpoint());
    line_.next_layer().set_option(Tcp::no_delay{true});
    line_.next_layer().set_option(Tcp::socket::linger{true, 0});
    const auto take = [this](const Address&, const https::Caller&,
                             std::shared_ptr<https::PacketSocket> socket) {
      (taken_ = std::move(socket))->hand_to({[this](ByteView packet) { taken_->send(packet); }, [] {}});
    };
    server_.emplace(std::move(acceptor),
                    https::Certificate::open({file, file}, name_.host, host_now()).value(),
                    https::Server::Site{name_, Seed{1}, "page", "gzipped"}, upload_, Seed{2},
                    https::Server::Owner{take, [] {}});
    bool is_open = false;
    line_.async_handshake(asio::ssl::stream_base::client, [&](ErrorCode error) {
      TM_CHECK(!error);
      is_open = true;
    });
    run_until([&] { return is_open; });
    listen();
  }

  void say(std::string_view bytes) {
    bool is_said = false;
    asio::async_write(line_, asio::buffer(bytes), [&](ErrorCode, size_t) { is_said = true; });
    run_until([&] { return is_said; });
  }

  void show_invitation() {
    Key nonce;
    run_until([&] { return heard_.find("\r\n\r\n\x82") != std::string::npos; });
    std::ranges::copy(heard_.substr(heard_.size() - nonce.size()), nonce.begin());
    const Bytes opening = https::write_opening(Seed{1}, name_, nonce, Key{3}, nullptr).packet;
    Bytes message;
    Writer out{message};
    out.u16(static_cast<uint16_t>(opening.size()));
    out.bytes(opening);
    say(frame(0x82, as_text(message)));
    run_until([&] { return is_taken_in(); });
  }

  bool is_taken_in() const { return taken_ != nullptr; }

 private:
  // And until neither end has more to do.
  void run_until(const auto& is_done) {
    for (bool is_busy = true; is_busy || !is_done(); is_busy = io_.poll() > 0) server_->tend(host_now());
  }

  void listen() {
    line_.async_read_some(asio::buffer(piece_), [this](ErrorCode error, size_t size) {
      heard_.append(piece_.data(), size);
      if (!error) listen();
    });
  }

  const DoorName name_{"localhost", 443};
  asio::io_context io_;
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  asio::ssl::stream<Tcp::socket> line_{io_, tls_};
  AmpleUpload upload_;
  std::optional<https::Server> server_;
  std::shared_ptr<https::PacketSocket> taken_;
  std::array<char, 4096> piece_{};
  std::string heard_;
};

}  // namespace

void run(ByteView input) {
  Reader in{input};
  const int start = in.u8() % (invited + 1);
  Visit visit;
  if (start != request) visit.say(upgrade_request("/socket"));
  if (start == invited) visit.show_invitation();
  visit.say(as_text(in.rest()));
  TM_CHECK(visit.is_taken_in() == (start == invited));
}

std::vector<Bytes> seeds() {
  const auto from = [](Start start, const std::string& rest) {
    return as_bytes(static_cast<char>(start) + rest);
  };
  const std::string packets = conversation({"\3\0abc\0\0", 7});
  return {
      from(request,
           "GET /?a HTTP/1.1\r\nAccept-Encoding: br;a=\"b\", gzip;q=0.5\r\nIf-None-Match: W/\"a\"\r\n\r\n"),
      from(request, "HEAD / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nNote: a\r\n\r\n"),
      from(request, upgrade_request("/socket")), from(stranger, packets), from(invited, packets)};
}

}  // namespace tidemesh::fuzz
