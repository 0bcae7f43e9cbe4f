#include "captions/transcript.h"

#include <fmt/chrono.h>

#include "base/text.h"
#include "captions/lines.h"
#include "client/within_reach.h"

namespace tidemesh::captions {
namespace {

using Json = nlohmann::json;

constexpr Duration kPatience = 15s;  // for the next part. The node may take 10 s over its verdict.

}  // namespace

bool is_in_meeting(const api::MeetingState& state) {
  const std::string standing = Json::parse(state.json).value("standing", "");
  return standing == "admitted" || standing == "catching_up";
}

Result<Transcript> ask_for_transcript(Client& client, bool of_all_calls) {
  const Json browse{{"messages", 0}, {"transcript", of_all_calls ? "all" : "call"}};
  const Result<> asked =
      client.send(api::Browse{browse.dump()}).and_then([&] { return client.send(api::FollowMeeting{}); });
  if (!asked) return tl::unexpected{asked.error()};
  Transcript transcript{{}, {{"why", "the node did not give all of it; see whether it is paused"}}};
  for (Instant until = api_now() + kPatience; api_now() < until;) {
    const Result<std::optional<api::Notice>> notice = client.wait(until - api_now());
    if (!notice) return tl::unexpected{notice.error()};
    const auto* state = *notice ? std::get_if<api::MeetingState>(&**notice) : nullptr;
    if (state != nullptr && !is_in_meeting(*state)) {
      transcript.verdict = {{"why", "this node is not in the meeting, so it is given no transcript"}};
      break;
    }
    const auto* told = *notice ? std::get_if<api::Captions>(&**notice) : nullptr;
    const Json news = told != nullptr ? Json::parse(told->json) : Json::object();
    if (!news.contains("transcript")) continue;
    const auto part = news["transcript"].get<api::TranscriptPart>();
    transcript.lines.resize(part.from);
    transcript.lines.insert(transcript.lines.end(), part.lines.begin(), part.lines.end());
    if (part.last)
      return Transcript{std::move(transcript.lines), news["transcript"], news["now"].get<int64_t>()};
    until = api_now() + kPatience;
  }
  return transcript;
}

Result<> check_for_gaps(std::span<const api::CaptionLine> lines) {
  if (std::ranges::any_of(lines, &api::CaptionLine::after_gap))
    return fail("the transcript lacks some lines, where it says so; the captioner's node may have them");
  if (std::ranges::any_of(lines, is_gap_mark, &api::CaptionLine::text))
    return fail("the transcript lacks speech that was never captioned, where it has a mark like {}",
                gap_mark());
  return {};
}

Result<> check_for_doubts(std::span<const api::CaptionLine> lines) {
  return std::ranges::any_of(lines, is_doubt_mark, &api::CaptionLine::text) ? fail_for_doubts() : Result<>{};
}

Result<> fail_for_doubts() {
  return fail(
      "{}, but members fell silent where the transcript has a mark like {}, and may have talked on "
      "beyond a cut",
      kWithinReach, doubt_mark());
}

std::string transcript_to_text(std::span<const api::CaptionLine> lines) {
  std::string text;
  for (const api::CaptionLine& line : lines) {
    const std::tm time = fmt::localtime(static_cast<std::time_t>(line.time / 1000));
    if (line.after_gap) text += "[Some lines are missing here.]\n";
    if (line.text.empty()) continue;
    text += fmt::format("{:%F %T}  {}{}\n", time, line.in_doubt ? "[Perhaps not by the captioner.] " : "",
                        printable(line.with_speaker()));
  }
  return text;
}

}  // namespace tidemesh::captions
