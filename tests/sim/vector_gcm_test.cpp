#include "sim/vector_gcm.h"

#include "wire/same_cipher.h"

namespace tidemesh::lab {
namespace {

TEST(VectorGcm, SealsAndOpensJustAsOpensslDoes) { expect_same_as_openssl(make_vector_gcm); }

}  // namespace
}  // namespace tidemesh::lab
