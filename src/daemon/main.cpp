#include "daemon/cli/command_line.h"
#include "wire/gcm.h"

std::unique_ptr<tidemesh::Gcm> tidemesh::make_gcm(ByteView key) {
  std::unique_ptr<Gcm> quickest = make_ipsec_gcm(key);
  return quickest ? std::move(quickest) : make_openssl_gcm(key);
}

int main(int argc, char** argv) { return tidemesh::run_command_line(argc, argv); }
