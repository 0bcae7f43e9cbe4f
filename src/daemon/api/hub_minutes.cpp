// The part of Hub that gives the minutes.

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/codec.h"
#include "daemon/api/hub.h"

namespace tidemesh {
namespace {

ActionReply::Outcome minutes_as_json(const std::filesystem::path& socket, const MinutesRequest& request,
                                     minutes::For whom) {
  return minutes::take(socket, request.day, request.language, whom)
      .and_then([](const nlohmann::json& answer) -> ActionReply::Outcome {
        std::string json = answer.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
        if (json.size() < api::kMaxNoticeBytes) return json;
        return fail("those minutes are too long for one answer; use `tidemesh minutes`");
      });
}

}  // namespace

// They are made on a thread that is one more client of this node, and so hold up no frame. It starts at the
// first poll, and ends by itself if whoever asked goes, or the node does.
ActionReply::Poll Hub::make_minutes(const MinutesRequest& request, minutes::For whom) const {
  using Outcome = ActionReply::Outcome;
  return [socket = own_socket_, request, whom,
          made = std::shared_future<Outcome>{}](Instant) mutable -> std::optional<Outcome> {
    if (socket.empty()) return fail("this node has no socket to read the minutes from");
    if (!made.valid()) {
      std::packaged_task<Outcome()> task{[=] { return minutes_as_json(socket, request, whom); }};
      made = task.get_future();
      try {
        std::thread{std::move(task)}.detach();
      } catch (const std::system_error& error) {
        return fail("cannot make the minutes: {}", error.what());
      }
    }
    return made.wait_for(0s) == std::future_status::ready ? std::optional{made.get()} : std::nullopt;
  };
}

ActionReply Hub::act(ApiSession& /*session*/, const MinutesRequest& request) {
  return ActionReply::once_known(make_minutes(request, minutes::For::own_user));
}

}  // namespace tidemesh
