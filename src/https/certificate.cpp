#include "https/certificate.h"

#include "platform/asio.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ssl/context.hpp>
#include <cmath>
#include <fstream>

namespace tidemesh::https {
namespace {

using Context = asio::ssl::context;

constexpr Duration kReadingGap = 2s;
constexpr size_t kLongestFile = 64 << 10;

Result<std::string> read_pem(const std::filesystem::path& path) {
  std::string text(kLongestFile, '\0');
  std::ifstream in{path, std::ios::binary};
  text.resize(static_cast<size_t>(in.read(text.data(), kLongestFile).gcount()));
  if (text.empty()) return fail("{} is missing, empty or not readable by this user", path.string());
  return text;
}

bool is_for(X509* certificate, const std::string& host) {
  return X509_check_host(certificate, host.c_str(), 0, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1 ||
         X509_check_ip_asc(certificate, host.c_str(), 0) == 1;
}

Result<Certificate::Loaded> load(const Certificate::Files& files, const std::string& host) {
  const Result<std::string> chain = read_pem(files.chain), key = read_pem(files.key);
  if (!chain || !key) return tl::unexpected{(chain ? key : chain).error()};
  const auto context = std::make_shared<Context>(Context::tls_server);
  SSL_CTX* native = context->native_handle();
  SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(native, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // So that a connection has one handshake, and leaves nothing behind.
  SSL_CTX_set_options(native, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(native, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(native, 0);
  context->set_password_callback([](size_t, Context::password_purpose) { return std::string{}; });

  ErrorCode error;
  if (context->use_certificate_chain(asio::buffer(*chain), error))
    return fail("{} holds no certificate in PEM form", files.chain.string());
  STACK_OF(X509)* rest = nullptr;
  SSL_CTX_ctrl(native, SSL_CTRL_GET_EXTRA_CHAIN_CERTS, 0, static_cast<void*>(&rest));
  X509* own = SSL_CTX_get0_certificate(native);
  for (int place = 0; !is_for(own, host) && place < sk_X509_num(rest); ++place) {
    if (is_for(sk_X509_value(rest, place), host))
      return fail("the chain in {} is in the wrong order: put the certificate for {} first",
                  files.chain.string(), host);
  }
  if (context->use_private_key(asio::buffer(*key), Context::pem, error) ||
      SSL_CTX_check_private_key(native) != 1) {
    return fail("{} does not hold the key of {}, in PEM form and with no password", files.key.string(),
                files.chain.string());
  }
  if (!is_for(own, host)) return fail("the certificate in {} is not for {}", files.chain.string(), host);
  const bool is_current = X509_cmp_current_time(X509_get0_notBefore(own)) < 0 &&
                          X509_cmp_current_time(X509_get0_notAfter(own)) > 0;
  const double size = EVP_PKEY_get_bits(X509_get0_pubkey(own)) / 2048.0;
  // Only a certificate whose issuer is not a root says where to fetch that issuer.
  const bool lacks_chain = sk_X509_num(rest) <= 0 && X509_get_ext_by_NID(own, NID_info_access, -1) >= 0;
  return Certificate::Loaded{context, *chain, is_current, std::pow(std::max(size, 1.0), 3), lacks_chain};
}

}  // namespace

Result<Certificate> Certificate::open(Files files, std::string host, Instant now) {
  return load(files, host).map([&](Loaded loaded) {
    return Certificate{std::move(files), std::move(host), std::move(loaded), now};
  });
}

Certificate::Certificate(Files files, std::string host, Loaded loaded, Instant now)
    : files_(std::move(files)),
      host_(std::move(host)),
      loaded_(std::move(loaded)),
      reading_(kReadingGap, now) {}

void Certificate::tend(Instant now) {
  if (coming_.valid() && coming_.wait_for(0s) == std::future_status::ready) take(coming_.get());
  if (!coming_.valid() && reading_.due(now)) coming_ = std::async(std::launch::async, load, files_, host_);
}

void Certificate::take(Result<Loaded> read) {
  std::string complaint;
  if (!read) {
    complaint = read.error().message + "; the last good certificate stays in use";
  } else if (!read->is_current) {
    complaint = fmt::format("the certificate in {} has expired or is not valid yet, so browsers refuse it",
                            files_.chain.string());
  } else if (read->chain != loaded_.chain) {
    loaded_ = std::move(*read);
    spdlog::info("took up a renewed certificate for {}", host_);
  }
  if (complaint.empty() && loaded_.lacks_chain) {
    complaint = fmt::format(
        "{} holds a certificate without its chain, which nodes and some browsers refuse; give the full chain",
        files_.chain.string());
  }
  if (std::exchange(complaint_, complaint) != complaint && !complaint.empty()) spdlog::warn("{}", complaint);
}

}  // namespace tidemesh::https
