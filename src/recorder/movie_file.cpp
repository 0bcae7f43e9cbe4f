#include "recorder/movie_file.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

namespace tidemesh::recorder {
namespace {

constexpr int kIoBytes = 64 * 1024;
// A player can seek to any key frame.
constexpr Duration kBetweenKeysOfAFile = 4s;
// A quarter of an hour of a large grid. With more than this in hand, the recording waits for its disk.
constexpr size_t kMostUnwrittenBytes = 256 << 20;

int append(void* unwritten, uint8_t* bytes, int count) {
  Writer{*static_cast<Bytes*>(unwritten)}.bytes({bytes, static_cast<size_t>(count)});
  return count;
}

int write_all(int file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t more = write(file, bytes.data(), bytes.size());
    if (more < 0 && errno != EINTR) return AVERROR(errno);
    bytes = bytes.subspan(static_cast<size_t>(std::max<ssize_t>(more, 0)));
  }
  return 0;
}

}  // namespace

Result<std::unique_ptr<MovieFile>> MovieFile::create(const std::filesystem::path& path, Box size, Disk disk) {
  std::unique_ptr<MovieFile> movie{new MovieFile{path, std::move(disk)}};
  return movie->open_encoders(size, kBetweenKeysOfAFile).and_then([&] { return movie->begin(); }).map([&] {
    return std::move(movie);
  });
}

Result<> MovieFile::begin() {
  file_ = Fd{open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  if (!file_) return fail("cannot create {} ({}); choose another name", path_.native(), errno_text());
  const std::filesystem::path folder = path_.has_parent_path() ? path_.parent_path() : ".";
  fsync(Fd{open(folder.c_str(), O_RDONLY | O_CLOEXEC)}.get());

  io_.reset(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kIoBytes)), kIoBytes, true, &unwritten_,
                               nullptr, append, nullptr));
  format_.reset(avformat_alloc_context());
  format_->oformat = av_guess_format("mp4", nullptr, nullptr);
  format_->pb = io_.get();
  add_streams_to(*format_);
  return check(avformat_write_header(format_.get(),
                                     Options{"movflags=frag_custom+empty_moov+default_base_moof"}.get()));
}

Result<> MovieFile::write(Av<AVPacket> packet) { return check(write_to(*format_, *packet, av_write_frame)); }

Result<> MovieFile::save() {
  const auto is_busy_after = [&](Duration wait) {
    return writing_.valid() && writing_.wait_for(wait) == std::future_status::timeout;
  };
  return end_fragment().and_then([&]() -> Result<> {
    if (is_busy_after(0s) && unwritten_.size() < kMostUnwrittenBytes) return {};
    return begin_writing().and_then(
        [&] { return is_busy_after(disk_.patience) ? Result<>{} : end_writing(); });
  });
}

Result<> MovieFile::close() {
  return end_fragment()
      .and_then([&] { return check(av_write_trailer(format_.get())); })
      .and_then([&] { return begin_writing(); })
      .and_then([&] { return end_writing(); });
}

Result<> MovieFile::end_fragment() { return check(av_write_frame(format_.get(), nullptr)); }

// If there is no thread to be had, end_writing() does the work.
Result<> MovieFile::begin_writing() {
  avio_flush(io_.get());
  return end_writing().map([&] {
    writing_ =
        std::async(std::launch::async | std::launch::deferred, [this, bytes = std::exchange(unwritten_, {})] {
          if (const int status = write_all(file_.get(), bytes); status < 0) return status;
          return disk_.sync(file_.get()) < 0 ? AVERROR(errno) : 0;
        });
  });
}

Result<> MovieFile::end_writing() { return check(writing_.valid() ? writing_.get() : 0); }

Result<> MovieFile::check(int status) const {
  if (status >= 0) return {};
  return fail("cannot write {} ({}); what was written so far still plays", path_.native(), describe(status));
}

}  // namespace tidemesh::recorder
