// The part of Hub that gives the minutes.

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/codec.h"
#include "daemon/api/hub.h"
#include "minutes/minutes.h"

namespace tidemesh {
namespace {

ActionReply::Outcome minutes_as_json(const std::filesystem::path& socket, const MinutesRequest& request) {
  return minutes::take(socket, request.day, request.language)
      .and_then([](const nlohmann::json& answer) -> ActionReply::Outcome {
        std::string json = answer.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
        if (json.size() < api::kMaxNoticeBytes) return json;
        return fail("those minutes are too long for one answer; use `tidemesh minutes`");
      });
}

}  // namespace

// They are made on a thread that is one more client of this node, and so hold up no frame. It starts only in
// its turn among the session's actions, and ends by itself if the session or the node does.
ActionReply Hub::act(ApiSession& /*session*/, const MinutesRequest& request) {
  if (own_socket_.empty()) return ActionReply{fail("this node has no socket to read the minutes from")};
  using Outcome = ActionReply::Outcome;
  return ActionReply::once_known([socket = own_socket_, request, made = std::shared_future<Outcome>{}](
                                     Instant) mutable -> std::optional<Outcome> {
    if (!made.valid()) {
      std::packaged_task<Outcome()> task{[=] { return minutes_as_json(socket, request); }};
      made = task.get_future();
      try {
        std::thread{std::move(task)}.detach();
      } catch (const std::system_error& error) {
        return fail("cannot make the minutes: {}", error.what());
      }
    }
    return made.wait_for(0s) == std::future_status::ready ? std::optional{made.get()} : std::nullopt;
  });
}

}  // namespace tidemesh
