#include "daemon/cli/caption_commands.h"

#include "daemon/store/caption_keeper.h"

#include <CLI/CLI.hpp>

#include "captions/captioner.h"
#include "daemon/store/state_folder.h"

namespace tidemesh {
namespace {

struct CaptionFlags {
  std::optional<std::string> engine;
  bool all = false;
  bool json = false;
};

Result<> print_transcript(const std::filesystem::path& state, const CaptionFlags& flags) {
  using enum captions::TranscriptFiles::Part;
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(state);
  if (known.empty()) return fail("{} holds no meeting", state.string());
  const auto lines =
      transcript_files(state, known.front().invitation.secret).read(flags.all ? all : latest_call);
  if (!lines) return tl::unexpected{lines.error()};
  if (lines->empty()) return fail("this node has seen no captions in its meeting; see docs/captions.md");
  fmt::print("{}", flags.json ? nlohmann::json(*lines).dump() + "\n" : captions::transcript_to_text(*lines));
  return {};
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
                             [flags, paths] { return print_transcript(paths.state, *flags); });
  transcript.add_flag("--all", flags->all, "Of all this meeting's calls");
  transcript.add_flag("--json", flags->json, "As JSON");
}

}  // namespace tidemesh
