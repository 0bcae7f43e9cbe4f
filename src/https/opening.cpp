#include "https/opening.h"

#include <fmt/format.h>

namespace tidemesh::https {
namespace {

Key name_connection(const DoorName& server, const Key& servers_nonce, const Key& nonce) {
  return derive_key(servers_nonce,
                    fmt::format("{}:{} {:02x}", server.host, server.port, fmt::join(nonce, "")));
}

Mac proof_of(const Seed& secret, const Key& connection) {
  return mac_of(derive_key(secret, "tidemesh 1 web door"), connection);
}

Key signed_by_node(const Key& connection) { return derive_key(connection, "tidemesh 1 tunnel"); }

}  // namespace

Opening write_opening(const Seed& secret, const DoorName& server, const Key& servers_nonce, const Key& nonce,
                      const Identity* node) {
  Opening opening{{}, name_connection(server, servers_nonce, nonce)};
  Writer out{opening.packet};
  out.bytes(nonce);
  out.bytes(proof_of(secret, opening.connection));
  if (node) {
    out.bytes(node->id().key);
    out.bytes(node->sign(signed_by_node(opening.connection)));
  }
  return opening;
}

std::optional<Caller> read_opening(const Seed& secret, const DoorName& server, const Key& servers_nonce,
                                   ByteView packet) {
  Reader in{packet};
  Key nonce{};
  in.fill(nonce);
  Caller caller{name_connection(server, servers_nonce, nonce)};
  const ByteView proof = in.bytes(sizeof(Mac));
  if (!in.ok() || !same_secret(proof, proof_of(secret, caller.connection))) return std::nullopt;
  if (in.empty()) return caller;
  PeerId& node = caller.node.emplace();
  Signature signature{};
  in.fill(node.key);
  in.fill(signature);
  if (!in.ok() || !in.empty() || !is_signed_by(node, signed_by_node(caller.connection), signature))
    return std::nullopt;
  return caller;
}

}  // namespace tidemesh::https
