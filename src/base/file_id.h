#pragma once

#include <string>

#include "base/ids.h"
#include "base/result.h"

namespace tidemesh {

inline constexpr size_t kMaxChatFileBytes = size_t{25} << 20;
inline constexpr size_t kMaxFileNameBytes = 255;

// Names a file in the chat by what it holds. docs/protocol.md says how the hash is made.
struct FileId {
  std::array<uint8_t, 32> hash{};
  uint32_t size = 0;

  auto operator<=>(const FileId&) const = default;
  // The hash in hex, a hyphen, and the size.
  std::string to_string() const;
  static std::optional<FileId> parse(std::string_view text);

  void write(Writer& out) const;
  static FileId read(Reader& in);
};

Result<> check_file_size(uintmax_t bytes);

}  // namespace tidemesh
