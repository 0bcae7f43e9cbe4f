#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"
#include "client/captions.h"

namespace tidemesh::captions {

// The captions of one meeting, as a node has seen them. Each day has a file in `captions` in the state
// folder, with a line of JSON for each version of a caption.
class TranscriptFiles {
 public:
  // `meeting` tells its files from those of other meetings.
  TranscriptFiles(const std::filesystem::path& state, const std::string& meeting)
      : folder_(state / "captions"), suffix_("-" + meeting + ".jsonl") {}

  // Waits for the disk. What cannot be saved is tried again with the next.
  Result<> append(std::span<const api::CaptionLine> lines);

  enum class Part : bool { latest_call, all };
  // In order, and each in its last version. Needs no lock.
  Result<std::vector<api::CaptionLine>> read(Part part) const;

 private:
  std::filesystem::path folder_;
  std::string suffix_;
  std::string unsaved_;
};

// With local times.
std::string transcript_to_text(std::span<const api::CaptionLine> lines);

}  // namespace tidemesh::captions
