#include "daemon/api/closing.h"

#include <nlohmann/json.hpp>

#include "meeting/votes/close_wait.h"
#include "session/meeting_json.h"

namespace tidemesh {
namespace {

class Closing {
 public:
  Closing(Hub& hub, GiveOrder give, meeting::CloseWait wait)
      : hub_(hub), give_(std::move(give)), wait_(std::move(wait)) {}

  std::optional<ActionReply::Outcome> operator()(Instant now) {
    meeting::Meeting& meeting = hub_.node().meeting();
    if (!given_) {
      const std::optional<Result<meeting::Action>> close = wait_.poll(now, meeting);
      if (!close) return std::nullopt;
      if (!*close) return tl::unexpected{close->error()};
      silent_ = (*close)->out_of_reach;
      given_ = give_(**close);
    }
    std::optional<ActionReply::Outcome> outcome = given_->poll(now, meeting);
    if (!outcome || !*outcome || silent_.nodes == 0) return outcome;
    auto done = nlohmann::ordered_json::parse(**outcome);
    done["out_of_reach"] =
        fmt::format("Closed with no word from {}. Votes that have not come from there do not count.",
                    list_in_words(silent_));
    return done.dump();
  }

 private:
  Hub& hub_;
  GiveOrder give_;
  meeting::CloseWait wait_;
  meeting::OutOfReach silent_;
  std::optional<ActionReply> given_;
};

}  // namespace

ActionReply close_vote(Hub& hub, const meeting::Action& close, GiveOrder give) {
  hub.host().read_date();
  Result<meeting::CloseWait> wait =
      meeting::CloseWait::begin(hub.host().now(), hub.node().meeting(), hub.node().id(), close);
  if (!wait) return ActionReply{tl::unexpected{wait.error()}};
  return ActionReply::once_known(Closing{hub, std::move(give), std::move(*wait)});
}

}  // namespace tidemesh
