#pragma once

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/bytes.h"
#include "base/random.h"
#include "base/result.h"
#include "base/time.h"
#include "wire/invitation.h"

// What the parts of StateFolder share.
namespace tidemesh {

inline constexpr size_t kMaxFileBytes = size_t{16} << 10;
inline constexpr size_t kDiskBlockBytes = 4096;
inline constexpr std::array kOldHistorySuffixes{".log.chat", ".log.previous", ".log"};  // the oldest first

std::string to_hex(ByteView bytes);
// A checksum follows the digits, since any 32 bytes would otherwise pass for a secret.
std::string secret_to_line(const Seed& secret);
std::optional<Seed> secret_from_line(const std::string& line);
// What the names of a meeting's files start with. It gives nothing of the secret away.
std::string stem_of(const Invitation& meeting);

// The process may be out of descriptors for a moment, or a network drive out of reach.
template <typename Read>
auto patiently(const Read& read, const auto& has_succeeded) {
  const auto end = std::chrono::steady_clock::now() + 2s;  // not a count: a bad sector is slow to fail
  while (true) {
    auto outcome = read();
    if (has_succeeded(outcome) || std::chrono::steady_clock::now() >= end) return outcome;
    std::this_thread::sleep_for(100ms);
  }
}

// None if there is no such folder.
Result<std::vector<std::filesystem::path>> files_in(const std::filesystem::path& folder);

struct Records {
  Bytes bytes;  // zeros where they could not be read
  bool is_whole;
};

// A bad sector costs only its own block.
Records read_part(std::ifstream& file, uintmax_t start, size_t size);
Records read_records(const std::filesystem::path& path);

}  // namespace tidemesh
