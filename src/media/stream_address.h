#pragma once

#include <array>
#include <span>
#include <string>

#include "base/result.h"

namespace tidemesh::media {

// Where a stream comes from or goes to. Any part of it but the host and port may be a password or a key.
class StreamAddress {
 public:
  // The recorder's program finds it there, since any user of the computer can read a process's arguments.
  static constexpr const char* kVariable = "TIDEMESH_STREAM";

  // With "-" it is read from standard input. No refusal quotes it.
  static Result<StreamAddress> read(std::string_view word, std::span<const std::string_view> schemes);
  static Result<StreamAddress> parse(std::string_view text, std::span<const std::string_view> schemes);

  const std::string& secret() const { return url_; }
  std::string_view scheme() const { return std::string_view{url_}.substr(0, url_.find(':')); }
  // As rtmp://example.org:1935.
  std::string shown() const;
  void pass_to_next_program() const;

 private:
  explicit StreamAddress(std::string url) : url_(std::move(url)) {}

  std::string url_;
};

inline constexpr std::array<std::string_view, 4> kSourceSchemes{"rtsp", "rtmp", "rtmps", "srt"};
inline constexpr std::array<std::string_view, 2> kSinkSchemes{"rtmp", "rtmps"};

// It is meant as one, though it may be mistyped.
bool is_stream_address(std::string_view word);
// For an error line, which may quote any word of the command.
std::string up_to_stream_address(std::string_view text);
bool names_a_stream(std::string_view text);

}  // namespace tidemesh::media
