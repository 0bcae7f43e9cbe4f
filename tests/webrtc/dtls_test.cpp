#include "webrtc/dtls.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

namespace tidemesh::webrtc {
namespace {

// An end that shares no code with ours: OpenSSL makes its records too.
class PlainOpenssl {
 public:
  explicit PlainOpenssl(bool is_server) {
    const std::shared_ptr<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
    const std::shared_ptr<X509> certificate{X509_new(), X509_free};
    X509_set_pubkey(certificate.get(), key.get());
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
    X509_sign(certificate.get(), key.get(), EVP_sha256());
    SSL_use_certificate(ssl_.get(), certificate.get());
    SSL_use_PrivateKey(ssl_.get(), key.get());
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_options(ssl_.get(), SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET);
    SSL_set_mtu(ssl_.get(), 1232);
    is_server ? SSL_set_accept_state(ssl_.get()) : SSL_set_connect_state(ssl_.get());
    SSL_do_handshake(ssl_.get());
  }

  Bytes open(const Bytes& datagram) {
    BIO_write(SSL_get_rbio(ssl_.get()), datagram.data(), static_cast<int>(datagram.size()));
    Bytes text(2000);
    text.resize(static_cast<size_t>(std::max(SSL_read(ssl_.get(), text.data(), 2000), 0)));
    return text;
  }
  Bytes seal(const Bytes& text) {
    SSL_write(ssl_.get(), text.data(), static_cast<int>(text.size()));
    return output();
  }
  Bytes close() {
    SSL_shutdown(ssl_.get());
    return output();
  }
  Bytes output() {
    Bytes datagram(BIO_ctrl_pending(SSL_get_wbio(ssl_.get())));
    BIO_read(SSL_get_wbio(ssl_.get()), datagram.data(), static_cast<int>(datagram.size()));
    return datagram;
  }
  bool was_closed() const { return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0; }

 private:
  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(DTLS_method()), SSL_CTX_free};
  std::shared_ptr<SSL> ssl_{SSL_new(context_.get()), SSL_free};
};

using Texts = std::vector<Bytes>;

class DtlsWithOpenssl : public testing::TestWithParam<Dtls::Role> {
 protected:
  void SetUp() override {
    for (int flight = 0; flight < 3; ++flight) {
      theirs.open(ours.poll_handshake());
      ours.open(theirs.output());
    }
    ASSERT_TRUE(ours.is_established());
  }

  Certificate certificate{Seed{1}};
  Dtls ours{certificate, GetParam()};
  PlainOpenssl theirs{GetParam() == Dtls::Role::client};
};
INSTANTIATE_TEST_SUITE_P(InEachRole, DtlsWithOpenssl,
                         testing::Values(Dtls::Role::server, Dtls::Role::client));

TEST_P(DtlsWithOpenssl, ReadsAndWritesRecordsOfEverySize) {
  for (size_t size = 1; size < 1190; ++size) {
    const Bytes text(size, static_cast<uint8_t>(size));
    const Bytes sealed = ours.seal(text);
    ASSERT_EQ(sealed.size(), size + Dtls::kOverheadBytes);
    ASSERT_EQ(theirs.open(sealed), text);
    ASSERT_EQ(ours.open(theirs.seal(text)), Texts{text});
  }
}

TEST_P(DtlsWithOpenssl, TakesEachRecordOnceInAnyOrderAndSeveralInADatagram) {
  const Bytes first = theirs.seal({1}), second = theirs.seal({2});
  Bytes all = theirs.seal({3});
  EXPECT_EQ(ours.open(second), Texts{{2}});
  for (const Bytes& record : {second, first, first}) Writer{all}.bytes(record);
  EXPECT_EQ(ours.open(all), (Texts{{3}, {1}}));
  EXPECT_EQ(ours.open(all), Texts{});
}

TEST_P(DtlsWithOpenssl, RefusesARecordThatIsChangedOrCutAndGoesOn) {
  const Bytes genuine = theirs.seal({1, 2, 3});
  for (size_t bit = 0; bit < 8 * genuine.size(); ++bit) {
    Bytes forged = genuine;
    forged[bit / 8] ^= 1 << bit % 8;
    ASSERT_EQ(ours.open(forged), Texts{}) << bit;
    ASSERT_EQ(ours.open(ByteView{genuine}.first(bit / 8)), Texts{}) << bit;
  }
  EXPECT_EQ(ours.open(genuine), (Texts{{1, 2, 3}}));
}

TEST_P(DtlsWithOpenssl, EndsByAnAlertFromEitherEnd) {
  ours.open(theirs.seal({1}));
  theirs.open(ours.close());
  EXPECT_TRUE(theirs.was_closed());
  EXPECT_FALSE(ours.has_failed());
  ours.open(theirs.close());
  EXPECT_TRUE(ours.has_failed());
}

TEST(Dtls, KeepsDataThatHasOvertakenTheHandshakesEnd) {
  const Certificate certificate{Seed{1}};
  Dtls ours{certificate, Dtls::Role::client};
  PlainOpenssl theirs{true};
  theirs.open(ours.poll_handshake());
  ours.open(theirs.output());
  theirs.open(ours.poll_handshake());
  const Bytes end = theirs.output();
  EXPECT_EQ(ours.open(theirs.seal({7})), Texts{});
  EXPECT_EQ(ours.open(end), Texts{{7}});
}

}  // namespace
}  // namespace tidemesh::webrtc
