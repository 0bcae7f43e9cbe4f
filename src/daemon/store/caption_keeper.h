#pragma once

#include "platform/asio.h"

#include <boost/asio/thread_pool.hpp>

#include "captions/transcript.h"
#include "session/caption_feed.h"

namespace tidemesh {

captions::TranscriptFiles transcript_files(const std::filesystem::path& state, const Seed& meeting);

// Saves the captions that the running node sees. It has a thread for that, once there are any.
class CaptionKeeper {
 public:
  CaptionKeeper(captions::TranscriptFiles files, const meeting::Meeting& meeting)
      : files_(std::move(files)), meeting_(meeting) {}
  ~CaptionKeeper();

  // Call about once a second.
  void tend();
  // Gives those of the latest call as JSON, on `io`.
  void read(asio::io_context& io, std::function<void(const Result<std::string>&)> give);

 private:
  asio::thread_pool& thread();
  void save(std::span<const api::CaptionLine> lines);

  captions::TranscriptFiles files_;  // only for that thread
  bool is_failing_ = false;          // the same
  const meeting::Meeting& meeting_;
  CaptionFeed feed_;
  std::optional<asio::thread_pool> thread_;
};

}  // namespace tidemesh
