#include "platform/authorities.h"

#include "platform/windows/win32.h"

#include <wincrypt.h>

namespace tidemesh {

std::vector<Bytes> further_authorities() {
  std::vector<Bytes> found;
  const HCERTSTORE store = CertOpenSystemStoreW(0, L"ROOT");
  if (!store) return found;
  for (const CERT_CONTEXT* each = nullptr; (each = CertEnumCertificatesInStore(store, each));)
    found.emplace_back(each->pbCertEncoded, each->pbCertEncoded + each->cbCertEncoded);
  CertCloseStore(store, 0);
  return found;
}

}  // namespace tidemesh
