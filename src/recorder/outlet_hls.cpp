#include <fcntl.h>

#include <random>

#include "platform/descriptor.h"
#include "recorder/outlet.h"

namespace tidemesh::recorder {
namespace {

class Hls : public Outlet {
 public:
  explicit Hls(std::filesystem::path playlist) : playlist_(std::move(playlist)) {}

  std::string name() const override { return playlist_.native(); }
  const char* advice() const override { return "check its folder and the disk"; }
  const char* muxer() const override { return "hls"; }

  int open(AVFormatContext& format) override {
    folder_ = Fd{::open(std::filesystem::absolute(playlist_).parent_path().c_str(), O_RDONLY | O_CLOEXEC)};
    if (!folder_) return AVERROR(errno);
    // By its own name, the muxer would take a % in it for a pattern.
    const std::string folder = fmt::format("/proc/self/fd/{}/", folder_.get());
    format.url = av_strdup((folder + playlist_.filename().native()).c_str());
    format.opaque = this;
    format.io_close2 = close_file;
    // A playlist names its segments by address, so those are plain. No other broadcast's, or a cache's, has
    // the same.
    const std::string segments = fmt::format("{}{:08x}-%05d.ts", folder, std::random_device{}());
    Options options{"hls_time=2:hls_playlist_type=event:hls_flags=independent_segments+temp_file"};
    av_dict_set(options.get(), "hls_segment_filename", segments.c_str(), 0);
    return avformat_write_header(&format, options.get());
  }

  int trouble() const override { return trouble_; }

  int close(AVFormatContext& /*format*/, Duration /*patience*/) override {
    if (trouble_ < 0) return trouble_;
    return syncfs(folder_.get()) == 0 ? 0 : AVERROR(errno);
  }

 private:
  // The muxer does not look whether a segment or the playlist has been written.
  static int close_file(AVFormatContext* format, AVIOContext* file) {
    avio_flush(file);
    const int written = file->error;
    const int status = std::min(written, avio_close(file));
    if (status < 0) static_cast<Hls*>(format->opaque)->trouble_ = status;
    return status;
  }

  std::filesystem::path playlist_;
  Fd folder_;
  int trouble_ = 0;
};

}  // namespace

Result<std::unique_ptr<Outlet>> hls_outlet(const std::filesystem::path& playlist) {
  constexpr std::string_view kEmpty = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n";
  const Fd file{open(playlist.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)};
  if (!file || write(file.get(), kEmpty.data(), kEmpty.size()) < 0)
    return fail("cannot create {} ({}); choose another name", playlist.native(), errno_text());
  return std::make_unique<Hls>(playlist);
}

}  // namespace tidemesh::recorder
