// The part of StateFolder that keeps the identity, the page's token and the organiser's keys.

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "daemon/store/state_files.h"
#include "daemon/store/state_folder.h"

namespace tidemesh {
namespace {

constexpr std::string_view kForgotten = "forgotten";  // in place of the organiser's key
constexpr std::string_view kKeyPrefix = "tidemesh-organiser1_";

}  // namespace

Seed fresh_seed() {
  TM_CHECK(sodium_init() >= 0);
  Seed seed;
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

std::string organiser_key_to_text(const Seed& key) {
  std::string text = std::string{kKeyPrefix} + secret_to_line(key);
  std::ranges::replace(text, ' ', '_');
  return text;
}

Result<Seed> organiser_key_from_text(std::string text) {
  if (!text.starts_with(kKeyPrefix))
    return fail(
        "that is not an organiser's key: one starts with \"{}\", and `tidemesh chair export-key` prints it",
        kKeyPrefix);
  text.erase(0, kKeyPrefix.size());
  std::ranges::replace(text, '_', ' ');
  const std::optional<Seed> key = secret_from_line(text);
  if (!key) return fail("the key is cut short or mistyped: copy all of it again");
  return *key;
}

std::string StateFolder::page_token() { return to_hex(secret("page-token", Need::handy)).substr(0, 32); }

Seed StateFolder::secret(const std::string& name, Need need) {
  if (secrets_.contains(name)) return secrets_.at(name);
  std::string file = name;
  Result<std::optional<Seed>> stored = load_secret(file, "with a new one");
  if (!stored) stored = load_secret(file += ".spare", "with a new one");
  const Seed seed = stored.value_or(std::nullopt).value_or(fresh_seed());
  if (stored && !*stored) write(file, secret_to_line(seed), need);
  return secrets_[name] = seed;
}

Result<std::optional<Seed>> StateFolder::load_secret(const std::string& name, const char* consequence) {
  const Result<std::optional<std::string>> text = try_read(name);
  if (!text) {
    spdlog::warn("{} cannot be read ({}); it is left for the next start, and the call goes on {}",
                 (path_ / name).string(), text.error().message, consequence);
    return tl::unexpected{text.error()};
  }
  const std::optional<std::string>& line = *text;
  const std::optional<Seed> stored = line ? secret_from_line(*line) : std::nullopt;
  if (stored || !line || *line == kForgotten) return stored;
  spdlog::warn("{} is damaged; it is kept as {}.damaged, and the call goes on {}", (path_ / name).string(),
               name, consequence);
  put_aside(name, ".damaged");
  return std::nullopt;
}

std::optional<Seed> StateFolder::load_organiser_key(const Invitation& meeting) {
  return load_secret(stem_of(meeting) + ".key", "without it; `tidemesh chair import-key` takes a backup")
      .value_or(std::nullopt);
}

void StateFolder::save_organiser_key(const Invitation& meeting, const std::optional<Seed>& key) {
  const std::string name = stem_of(meeting) + ".key";
  const std::string line = key ? secret_to_line(*key) : std::string{kForgotten};
  if (read(name) != line) write(name, line, Need::vital);
  // Its user may move the key to a safer place, and `host` must still go back to this meeting.
  if (const std::string mark = stem_of(meeting) + ".hosted"; !read(mark)) write(mark, "yes", Need::handy);
}

}  // namespace tidemesh
