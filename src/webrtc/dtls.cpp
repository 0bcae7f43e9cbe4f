#include "webrtc/dtls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <utility>

#include "base/check.h"
#include "base/datagram.h"
#include "webrtc/records.h"

namespace tidemesh::webrtc {
namespace {

// DER, with a gap for the key. The certificate is for "tidemesh". Its signature is a dummy: WebRTC goes by
// the fingerprint alone, and a real one would differ from node to node. web/src/guest/certificate.ts has the
// same bytes.
constexpr const char* kBeforeScalar = "30310201010420";
constexpr const char* kAfterScalar = "a00a06082a8648ce3d030107";
constexpr const char* kBeforeKey =
    "3081d33081b9a003020102020101300a06082a8648ce3d04030230133111300f06035504030c08746964656d657368"
    "301e170d3230303130313030303030305a170d3439313233313233353935395a"
    "30133111300f06035504030c08746964656d657368";
constexpr const char* kAfterKey = "300a06082a8648ce3d0403020309003006020101020101";

template <unsigned kFirstUs>
unsigned next_retry_us(SSL* /*ssl*/, unsigned last_us) {
  return last_us != 0 ? 2 * last_us : kFirstUs;
}

Bytes between(const char* before, ByteView middle, const char* after) {
  Bytes bytes;
  const auto append_hex = [&](const char* hex) {
    for (; *hex; hex += 2)
      bytes.push_back(static_cast<uint8_t>(OPENSSL_hexchar2int(hex[0]) << 4 | OPENSSL_hexchar2int(hex[1])));
  };
  append_hex(before);
  Writer{bytes}.bytes(middle);
  append_hex(after);
  return bytes;
}

// OpenSSL 3.0 ends the connection on a record that is too short to hold its tag, which anybody could forge.
// Of a record of another version it skips only the header, and reads the body as further records.
bool may_have_short_record(ByteView datagram, bool established) {
  for (Reader in{datagram}; !in.empty();) {
    const Record record = read_record(in);
    if (!in.ok() || (record.version != kDtls12 && established) ||
        (record.is_encrypted() && kRecordHeaderBytes + record.body.size() < Dtls::kOverheadBytes))
      return true;
  }
  return false;
}

Key fingerprint_of(const X509* certificate) {
  Key digest{};
  if (certificate) X509_digest(certificate, EVP_sha256(), digest.data(), nullptr);
  return digest;
}

// RFC 5246, 6.3.
RecordLayer::KeyBlock key_block_of(const SSL* ssl) {
  std::array<uint8_t, SSL_MAX_MASTER_KEY_LENGTH> master{};
  std::array<uint8_t, SSL3_RANDOM_SIZE> of_server{}, of_client{};
  TM_CHECK(SSL_SESSION_get_master_key(SSL_get_session(ssl), master.data(), master.size()) == master.size());
  SSL_get_server_random(ssl, of_server.data(), of_server.size());
  SSL_get_client_random(ssl, of_client.data(), of_client.size());
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> prf{
      EVP_PKEY_CTX_new_id(EVP_PKEY_TLS1_PRF, nullptr), EVP_PKEY_CTX_free};
  TM_CHECK(prf && EVP_PKEY_derive_init(prf.get()) == 1 &&
           EVP_PKEY_CTX_set_tls1_prf_md(prf.get(), EVP_sha256()) == 1 &&
           EVP_PKEY_CTX_set1_tls1_prf_secret(prf.get(), master.data(), master.size()) == 1);
  OPENSSL_cleanse(master.data(), master.size());
  constexpr std::string_view kLabel = "key expansion";
  const Bytes label(kLabel.begin(), kLabel.end());
  for (const ByteView part : {ByteView{label}, ByteView{of_server}, ByteView{of_client}})
    TM_CHECK(EVP_PKEY_CTX_add1_tls1_prf_seed(prf.get(), part.data(), static_cast<int>(part.size())) == 1);
  RecordLayer::KeyBlock keys{};
  size_t size = keys.size();
  TM_CHECK(EVP_PKEY_derive(prf.get(), keys.data(), &size) == 1);
  return keys;
}

}  // namespace

Certificate::Certificate(const Seed& meeting_secret, Name name)
    : context_(SSL_CTX_new(DTLS_method()), SSL_CTX_free) {
  Key scalar = derive_key(meeting_secret, "tidemesh 1 dtls");
  scalar[0] &= 0x7f;  // below the order of P-256
  const Bytes secret = between(kBeforeScalar, scalar, kAfterScalar);
  const uint8_t* from = secret.data();
  const std::shared_ptr<EVP_PKEY> key{d2i_PrivateKey(EVP_PKEY_EC, nullptr, &from, std::ssize(secret)),
                                      EVP_PKEY_free};
  TM_CHECK(context_ && key);
  Bytes shown(static_cast<size_t>(i2d_PUBKEY(key.get(), nullptr)));
  uint8_t* to = shown.data();
  i2d_PUBKEY(key.get(), &to);
  Bytes der = between(kBeforeKey, shown, kAfterKey);
  if (name == Name::own) {
    constexpr std::string_view kCommonName = "tidemesh";
    const std::string own =
        fmt::format("{:02x}", fmt::join(ByteView{shown}.last(kCommonName.size() / 2), ""));
    while (const auto place = std::ranges::search(der, kCommonName)) std::ranges::copy(own, place.begin());
  }

  SSL_CTX* context = context_.get();
  TM_CHECK(SSL_CTX_use_certificate_ASN1(context, static_cast<int>(der.size()), der.data()) == 1);
  TM_CHECK(SSL_CTX_use_PrivateKey(context, key.get()) == 1);
  TM_CHECK(SSL_CTX_set_cipher_list(context, "ECDHE-ECDSA-AES128-GCM-SHA256") == 1);
  SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION);
  SSL_CTX_set_max_proto_version(context, DTLS1_2_VERSION);  // RecordLayer knows no other
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_max_cert_list(context, 4096);
  // Any certificate will do: the guest goes on to sign its fingerprint.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  // Cookies are made and checked before there is a connection.
  SSL_CTX_set_cookie_verify_cb(context, [](SSL*, const uint8_t*, unsigned) { return 1; });
  fingerprint_ = fingerprint_of(SSL_CTX_get0_certificate(context));
}

Dtls::Dtls(const Certificate& certificate, Role role, bool is_line_long)
    : ssl_(SSL_new(certificate.context_.get()), SSL_free) {
  TM_CHECK(ssl_);
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mtu(ssl_.get(), kMaxDatagramBytes);
  DTLS_set_timer_cb(ssl_.get(), is_line_long ? next_retry_us<1'000'000> : next_retry_us<200'000>);
  if (role == Role::server) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set1_groups_list(ssl_.get(), "X25519:P-256:P-384");  // as browsers offer them
    SSL_set_connect_state(ssl_.get());
    SSL_do_handshake(ssl_.get());
  }
}

bool Dtls::may_read(ByteView datagram) const {
  if (may_have_short_record(datagram, is_established())) return false;
  if (is_established()) return true;
  if (!SSL_is_server(ssl_.get())) return fits_servers_handshake(datagram);
  return (had_hello_ || read_client_hello(datagram)) && fits_clients_handshake(datagram, had_hello_);
}

std::vector<Bytes> Dtls::open(ByteView datagram) {
  std::vector<Bytes> texts;
  if (failed_ || datagram.empty() || datagram.size() > kLongestText) return texts;  // OpenSSL would read two
  if (ssl_ && datagram.front() != Record::application_data && may_read(datagram)) shake_hands(datagram);
  if (!is_established()) {
    if (datagram.front() == Record::application_data && datagram.size() <= kMaxDatagramBytes)
      early_.assign(datagram.begin(), datagram.end());
    return texts;
  }
  for (Bytes copy : {std::exchange(early_, {}), Bytes(datagram.begin(), datagram.end())}) {
    for (const ByteView text : open_in_place(copy)) texts.emplace_back(text.begin(), text.end());
  }
  return texts;
}

// Afterwards it only repeats its last flight, for an end that has repeated its own.
void Dtls::shake_hands(ByteView datagram) {
  BIO_write(SSL_get_rbio(ssl_.get()), datagram.data(), static_cast<int>(datagram.size()));
  ERR_clear_error();
  if (SSL_is_server(ssl_.get()) && !had_hello_) {
    // One with a cookie is the second of its handshake, and only this makes OpenSSL number its own to match.
    const std::unique_ptr<BIO_ADDR, decltype(&BIO_ADDR_free)> unused{BIO_ADDR_new(), BIO_ADDR_free};
    had_hello_ = read_client_hello(datagram)->cookie.empty() || DTLSv1_listen(ssl_.get(), unused.get()) == 1;
    if (!had_hello_) return;
  }
  std::array<uint8_t, kLongestText> unused;
  int size = 1;
  while (size > 0) size = SSL_read(ssl_.get(), unused.data(), unused.size());
  failed_ = SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ;
  if (is_established() || !SSL_is_init_finished(ssl_.get())) return;
  records_ = std::make_unique<RecordLayer>(key_block_of(ssl_.get()), SSL_is_server(ssl_.get()) == 1);
  peer_fingerprint_ = fingerprint_of(SSL_get0_peer_certificate(ssl_.get()));
}

// A browser's alerts all end the connection.
Dtls::Texts Dtls::open_in_place(MutableBytes datagram) {
  Texts texts;
  if (datagram.size() > kLongestText) return texts;
  for (Reader in{datagram}; !in.empty() && !failed_;) {
    const Record record = read_record(in);
    if (!in.ok() || (record.content != Record::application_data && record.content != Record::alert)) continue;
    const MutableBytes body = datagram.first(datagram.size() - in.rest().size()).last(record.body.size());
    const std::optional<ByteView> text = records_->open(record, body);
    if (!text) continue;
    ssl_.reset();
    failed_ = record.content == Record::alert;
    if (!failed_ && !text->empty()) texts.push_back(*text);
  }
  return texts;
}

Bytes Dtls::seal(ByteView text, Bytes record) {
  if (!is_established() || text.empty()) return {};
  return records_->seal(Record::application_data, text, std::move(record));
}

Bytes Dtls::close() {
  constexpr std::array<uint8_t, 2> kCloseNotify{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY};
  return is_established() ? records_->seal(Record::alert, kCloseNotify) : Bytes{};
}

Bytes Dtls::poll_handshake() {
  if (!ssl_) return {};
  if (!failed_ && !is_established()) failed_ = DTLSv1_handle_timeout(ssl_.get()) < 0;
  return take_output();
}

// A flight of this handshake fits in one datagram. Anything longer is several copies of one.
Bytes Dtls::take_output() {
  BIO* output = SSL_get_wbio(ssl_.get());
  Bytes datagram(BIO_ctrl_pending(output));
  if (!datagram.empty()) BIO_read(output, datagram.data(), static_cast<int>(datagram.size()));
  datagram.resize(std::min(datagram.size(), kMaxDatagramBytes));
  return datagram;
}

}  // namespace tidemesh::webrtc
