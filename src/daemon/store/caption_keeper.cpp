#include "daemon/store/caption_keeper.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

namespace tidemesh {

captions::TranscriptFiles transcript_files(const std::filesystem::path& state, const Seed& meeting) {
  return {state, PeerId{derive_key(meeting, "tidemesh 1 saved captions")}.to_string().substr(0, 8)};
}

CaptionKeeper::~CaptionKeeper() {
  tend();
  if (!thread_) return;
  thread_->join();
  save({});
}

asio::thread_pool& CaptionKeeper::thread() { return thread_ ? *thread_ : thread_.emplace(1); }

void CaptionKeeper::save(std::span<const api::CaptionLine> lines) {
  const Result<> saved = files_.append(lines);
  if (!std::exchange(is_failing_, !saved) && !saved) spdlog::warn("{}", saved.error().message);
}

void CaptionKeeper::tend() {
  std::optional<api::Captions> notice = feed_.poll(meeting_);
  if (!notice) return;
  asio::post(thread(), [this, json = std::move(notice->json)] {
    save(nlohmann::json::parse(json).get<api::CaptionNews>().lines);
  });
}

void CaptionKeeper::read(asio::io_context& io, std::function<void(const Result<std::string>&)> give) {
  tend();
  asio::post(thread(), [this, &io, give = std::move(give)]() mutable {
    const auto to_json = [](const auto& lines) { return nlohmann::json(lines).dump(); };
    asio::post(io, std::bind_front(std::move(give),
                                   files_.read(captions::TranscriptFiles::Part::latest_call).map(to_json)));
  });
}

}  // namespace tidemesh
