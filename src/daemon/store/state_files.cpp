#include "daemon/store/state_files.h"

#include <fmt/format.h>
#include <sodium.h>

#include "daemon/store/state_folder.h"
#include "wire/keys.h"

namespace tidemesh {

std::string to_hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

std::string secret_to_line(const Seed& secret) {
  std::array<uint8_t, crypto_generichash_BYTES_MIN> sum;
  crypto_generichash(sum.data(), sum.size(), secret.data(), secret.size(), nullptr, 0);
  return to_hex(secret) + " " + to_hex(std::span{sum}.first(4));
}

std::optional<Seed> secret_from_line(const std::string& line) {
  Seed secret{};
  const char* end = nullptr;
  if (sodium_hex2bin(secret.data(), secret.size(), line.data(), line.size(), nullptr, nullptr, &end) != 0)
    return std::nullopt;
  return secret_to_line(secret) == line ? std::optional{secret} : std::nullopt;
}

std::string stem_of(const Invitation& meeting) {
  const Key hash = derive_key(meeting.secret, "tidemesh 1 file name");
  return "meeting-" + to_hex(std::span{hash}.first(6));
}

Records read_part(std::ifstream& file, uintmax_t start, size_t size) {
  Records part{Bytes(size), file.is_open()};
  const auto read = [&](size_t from, size_t count) {
    file.clear();
    file.seekg(static_cast<std::streamoff>(start + from));
    return file.read(reinterpret_cast<char*>(part.bytes.data() + from), static_cast<std::streamsize>(count))
        .good();
  };
  if (!file.is_open() || read(0, size)) return part;
  for (size_t from = 0; from < size; from += kDiskBlockBytes)
    part.is_whole &= read(from, std::min(kDiskBlockBytes, size - from));
  return part;
}

Records read_records(const std::filesystem::path& path) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return {{}, error == std::errc::no_such_file_or_directory};
  // All that a node can hold, at the start and again after a failed write, and what it may grow by.
  std::ifstream file{path, std::ios::binary};
  return read_part(file, 0, std::min<uintmax_t>(size, 8 * StateFolder::kLongestLogBytes));
}

Result<std::vector<std::filesystem::path>> files_in(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> files;
  const auto list = [&] {
    files.clear();
    std::error_code error;
    for (std::filesystem::directory_iterator next{folder, error}; !error && next != end(next);
         next.increment(error))
      files.push_back(next->path());
    const bool is_absent =
        error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
    return is_absent ? std::error_code{} : error;
  };
  const auto is_final = [](std::error_code error) { return !error || error == std::errc::permission_denied; };
  if (const std::error_code error = patiently(list, is_final))
    return fail("cannot read {} ({})", folder.string(), error.message());
  return files;
}

}  // namespace tidemesh
