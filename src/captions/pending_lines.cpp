#include "captions/pending_lines.h"

#include <nlohmann/json.hpp>

#include "client/client.h"
#include "client/within_reach.h"

namespace tidemesh::captions {

void PendingLines::note(const nlohmann::json& done) {
  if (done.contains("pending")) ids_.push_back(done.value("id", ""));
}

Result<> PendingLines::check(const std::filesystem::path& api_socket) const {
  for (const std::string& id : ids_) {
    const api::Act ask{nlohmann::json{{"do", "saved"}, {"id", id}}.dump()};
    const Result<api::Done> done = Client::connect(api_socket).and_then([&](Client client) {
      return client.ask_while_alive<api::Done>(ask);
    });
    if (!done) return fail("some lines were pending, and may not be saved: {}", done.error().message);
    if (nlohmann::json::parse(done->json).contains("pending")) {
      return fail(
          "{}, and the node goes on trying, so do not repeat it; `tidemesh chair` names who must come",
          kPending);
    }
  }
  return {};
}

}  // namespace tidemesh::captions
