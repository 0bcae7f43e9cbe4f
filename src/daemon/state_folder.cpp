#include "daemon/state_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "base/bytes.h"
#include "base/check.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxFileBytes = 16 * 1024;

std::string to_hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

// A checksum follows the digits, since any 32 bytes would otherwise pass for a secret.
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

bool write_all(const Fd& file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(file.get(), text.data(), text.size());
    if (count < 0) return false;
    text.remove_prefix(static_cast<size_t>(count));
  }
  return true;
}

// Waits a moment for a node that is just stopping. Where the file system has no locks, we do without.
bool lock(const Fd& folder) {
  for (int tries = 0; tries < 50; ++tries) {
    if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

}  // namespace

Seed fresh_seed() {
  TM_CHECK(sodium_init() >= 0);
  Seed seed;
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

Result<StateFolder> StateFolder::open(const std::filesystem::path& path) {
  const auto unusable = [&](const std::string& reason) {
    return fail("cannot use {} as the state folder ({}); choose another with --state", path.native(), reason);
  };
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error.value() == ENOSPC || error.value() == EDQUOT) return StateFolder{path, Fd{}};
  if (error) return unusable(error.message());

  Fd folder{::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  struct stat about;
  if (!folder || fstat(folder.get(), &about) != 0 || access(path.c_str(), W_OK | X_OK) != 0)
    return unusable(errno_text());
  // Root could, but must not, make a folder such as /tmp private.
  if (about.st_uid != geteuid() || (about.st_mode & S_ISVTX))
    return unusable("other users own it or share it");
  if (fchmod(folder.get(), 0700) != 0) return unusable(errno_text());
  if (!lock(folder)) {
    return fail("another node is using {}; stop it with `tidemesh leave`, or give this one its own --state",
                path.native());
  }
  return StateFolder{path, std::move(folder)};
}

std::string StateFolder::page_token() { return to_hex(secret("page-token")).substr(0, 32); }

Seed StateFolder::secret(const std::string& name) {
  if (const std::optional<std::string> line = read(name)) {
    if (const std::optional<Seed> stored = secret_from_line(*line)) return *stored;
    spdlog::warn("{} is damaged; it is kept as {}.damaged, and the call goes on with a new one",
                 (path_ / name).native(), name);
    put_aside(name, ".damaged");
  }
  const Seed made = fresh_seed();
  write(name, secret_to_line(made));
  return made;
}

Result<Invitation> StateFolder::load_meeting() const {
  const std::optional<std::string> line = read("meeting");
  if (!line) return fail("{} holds no meeting to rejoin; run `tidemesh join INVITATION`", path_.native());
  Result<Invitation> meeting = Invitation::parse(*line);
  if (!meeting) {
    return fail("{} is damaged; ask any member for an invitation, and run `tidemesh join INVITATION`",
                (path_ / "meeting").native());
  }
  return meeting;
}

void StateFolder::save_meeting(const Invitation& meeting) {
  const Result<Invitation> stored = load_meeting();
  if (stored && stored->secret != meeting.secret) put_aside("meeting", ".previous");
  if (!stored && read("meeting")) {
    spdlog::warn("{} is damaged; it is kept as meeting.damaged, and the call goes on",
                 (path_ / "meeting").native());
    put_aside("meeting", ".damaged");
  }
  write("meeting", meeting.to_string());
}

// Nothing if there is no such file. One that cannot be read counts as empty, and so as damaged.
std::optional<std::string> StateFolder::read(const std::string& name) const {
  const Fd file{openat(folder_.get(), name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (!folder_ || (!file && errno == ENOENT)) return std::nullopt;
  std::string text(kMaxFileBytes, '\0');
  text.resize(static_cast<size_t>(std::max<ssize_t>(::read(file.get(), text.data(), text.size()), 0)));
  if (text.ends_with('\n')) text.pop_back();
  return text;
}

void StateFolder::write(const std::string& name, const std::string& line) {
  const int folder = folder_.get();
  const std::string draft = name + ".new";
  unlinkat(folder, draft.c_str(), 0);  // left by a kill in mid-write
  const Fd file{openat(folder, draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  const bool saved = file && write_all(file, line + "\n") && fsync(file.get()) == 0 &&
                     renameat(folder, draft.c_str(), folder, name.c_str()) == 0 && fsync(folder) == 0;
  if (!folder_) errno = ENOSPC;
  if (!saved && !warned_of_failure_) {
    spdlog::warn(
        "cannot save to {} ({}); the call goes on, but free some space or a restart may need a fresh "
        "invitation",
        path_.native(), errno_text());
  }
  warned_of_failure_ = !saved;
}

void StateFolder::put_aside(const std::string& name, const std::string& suffix) {
  renameat(folder_.get(), name.c_str(), folder_.get(), (name + suffix).c_str());
}

}  // namespace tidemesh
