#include "daemon/cli/caption_commands.h"

#include <CLI/CLI.hpp>

#include "captions/captioner.h"
#include "daemon/cli/verdicts.h"
#include "daemon/store/saved_history.h"
#include "daemon/store/state_folder.h"
#include "daemon/store/user_shut_out.h"
#include "session/verdict_json.h"

namespace tidemesh {
namespace {

struct CaptionFlags {
  std::optional<std::string> engine;
  bool all = false;
  bool json = false;
};

// If it is not, its user may have been in earlier.
bool is_in_meeting(Client& client) {
  const Result<api::MeetingState> told = client.send(api::Browse{R"({"messages":0})"}).and_then([&] {
    return client.ask<api::MeetingState>(api::FollowMeeting{});
  });
  return told && captions::is_in_meeting(*told);
}

Result<captions::Transcript> get_transcript(const NodePaths& paths, bool of_all_calls) {
  Result<Client> client = Client::connect(paths.socket);
  if (client && is_in_meeting(*client)) return captions::ask_for_transcript(*client, of_all_calls);
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(paths.state);
  if (known.empty()) return fail("{} holds no meeting", paths.state.string());
  fmt::print(stderr,
             "This node is not in the meeting now, so this is the transcript as far as it had got it.\n");
  using enum meeting::CaptionBook::Part;
  const Invitation& meeting = known.front().invitation;
  captions::Transcript transcript =
      read_saved_captions(paths.state, meeting, of_all_calls ? all : latest_call);
  // A call may be going on, of which it is told nothing.
  if (client && transcript.verdict["verdict"] == "whole")
    transcript.verdict = verdict_to_json(
        {meeting::Verdict::Kind::but_for_silent, "this node is kept out of the meeting, or does not answer"});
  const int64_t shut_out_from = user_is_shut_out_from(paths.state, meeting);
  if (std::erase_if(transcript.lines, [&](const auto& line) { return line.time >= shut_out_from; }) > 0)
    transcript.verdict = verdict_to_json({meeting::Verdict::Kind::partial, kUserIsShutOut});
  return transcript;
}

Result<> print_transcript(const NodePaths& paths, const CaptionFlags& flags) {
  Result<captions::Transcript> transcript = get_transcript(paths, flags.all);
  if (!transcript) return tl::unexpected{transcript.error()};
  auto& [lines, verdict, date] = *transcript;
  std::erase_if(lines, [](const api::CaptionLine& line) { return line.text.empty() && !line.after_gap; });
  if (lines.empty() && verdict.value("verdict", "partial") != "partial" && !verdict.contains("covers"))
    return fail("this node has seen no captions in its meeting; see docs/captions.md");
  fmt::print("{}", flags.json ? nlohmann::json(lines).dump() + "\n" : captions::transcript_to_text(lines));
  return captions::check_for_gaps(lines)
      .and_then([&] { return conclude_by(transcript->verdict, "transcript"); })
      .and_then([&] { return captions::check_for_doubts(transcript->lines); });
}

}  // namespace

void add_caption_commands(const AddCommand& add, NodePaths paths) {
  const auto flags = std::make_shared<CaptionFlags>();
  const auto caption = [flags, paths]() -> Result<> {
    if (!flags->engine) return captions::caption_from_input(paths.socket);
    if (flags->engine->empty()) return fail("--engine needs a command; see docs/captions.md");
    return captions::caption_with_engine(paths.socket, *flags->engine);
  };
  add(nullptr, "caption", "Write the captions: each line of standard input, or with a speech engine", caption)
      .add_option_function<std::string>(
          "--engine", [flags](const std::string& command) { flags->engine = command; },
          "A shell command that reads one utterance as WAV, and prints its words")
      ->type_name("COMMAND");
  CLI::App& transcript = add(nullptr, "transcript", "Print the captions of the latest call",
                             [flags, paths] { return print_transcript(paths, *flags); });
  transcript.add_flag("--all", flags->all, "Of all this meeting's calls");
  transcript.add_flag("--json", flags->json, "As JSON");
}

}  // namespace tidemesh
