#include "session/caption_feed.h"

#include "client/captions.h"
#include "session/meeting_json.h"

namespace tidemesh {

std::optional<api::Captions> CaptionFeed::poll(const meeting::Meeting& meeting) {
  using meeting::Caption;
  const meeting::Log& log = meeting.log();
  const std::optional<meeting::Captioning> before = std::exchange(named_, captioning(log));
  if (!before && !named_) return std::nullopt;
  told_.resize(Caption::kLinesKept + 1);
  api::CaptionNews news{.now = static_cast<int64_t>(meeting.members_date()),
                        .order = named_ ? message_id(named_->order) : ""};
  const auto collect = [&](const meeting::Captioning& named) {
    for (const meeting::Entry& entry : captions_of(log, named)) {
      const Caption& line = *entry.as<Caption>();
      const auto time = static_cast<int64_t>(line.time);
      const bool is_of_another_call = time + api::kBetweenCallsMs < news.now;
      if (std::exchange(told_[line.slot()], entry.id) == entry.id || is_of_another_call) continue;
      news.lines.push_back({message_id(line.order), line.line, time, line.speaker, line.text, line.done});
    }
  };
  // A captioner's last words may come together with the order that names the next.
  if (before && before != named_ && !log.is_removed(before->who)) collect(*before);
  if (named_) collect(*named_);
  if (news.lines.empty() && before == named_) return std::nullopt;
  std::ranges::sort(news.lines, {}, &api::CaptionLine::place);
  return api::Captions{nlohmann::json(news).dump()};
}

}  // namespace tidemesh
