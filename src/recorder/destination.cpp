#include "recorder/destination.h"

#include "recorder/broadcast.h"
#include "recorder/movie_file.h"
#include "recorder/subtitle_file.h"

namespace tidemesh::recorder {

Result<Destination> Destination::open(const media::RecordOptions& options, Box size,
                                      const std::atomic<bool>& stop) {
  const std::filesystem::path subtitles = options.address ? "" : SubtitleFile::beside(options.file);
  if (std::error_code unknown;
      std::filesystem::exists(subtitles, unknown) && !std::filesystem::exists(options.file, unknown))
    return fail("cannot create {} ({}); choose another name", subtitles.native(), std::strerror(EEXIST));
  const auto with = [&](std::unique_ptr<Movie> opened) {
    return Destination{std::move(opened), options.address ? options.address->shown() : options.file.native(),
                       subtitles};
  };
  const auto broadcast = [&](std::unique_ptr<Outlet> outlet) {
    return Broadcast::create(std::move(outlet), size, stop).map(with);
  };
  if (options.address) return broadcast(rtmp_outlet(*options.address));
  if (options.is_live()) return hls_outlet(options.file).and_then(broadcast);
  return MovieFile::create(options.file, size, {.patience = 0s}).map(with);
}

}  // namespace tidemesh::recorder
