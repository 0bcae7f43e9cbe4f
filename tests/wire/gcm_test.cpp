#include "wire/gcm.h"

#include "wire/same_cipher.h"

namespace tidemesh {
namespace {

TEST(Gcm, MembersWithAndWithoutAesInstructionsReadEachOtherAndRefuseTheSameForgeries) {
  expect_same_as_openssl(make_ipsec_gcm);
}

TEST(Gcm, BothMakersAgreeUnderTheShorterKeysOfGuests) { expect_same_as_openssl(make_ipsec_gcm, 16); }

}  // namespace
}  // namespace tidemesh
