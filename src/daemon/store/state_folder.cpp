#include "daemon/store/state_folder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <sstream>
#include <thread>

#include "base/text.h"
#include "client/messages.h"
#include "daemon/store/state_files.h"
#include "daemon/store/store.h"

namespace tidemesh {
namespace {

// Waits a moment for a node that is just stopping.
bool lock(Folder& folder) {
  for (int tries = 0; tries < 50; ++tries) {
    if (folder.try_lock()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

}  // namespace

Result<StateFolder> StateFolder::open(const std::filesystem::path& path) {
  Result<Folder> folder = Folder::make(path);
  if (!folder) {
    return fail("cannot use {} as the state folder ({}); choose another with --state", path.string(),
                folder.error().message);
  }
  if (!lock(*folder)) {
    return fail("another node is using {}; stop it with `tidemesh leave`, or give this one its own --state",
                path.string());
  }
  folder->remove(kPageAddressFile);
  const Result<> moved = move_into_store(path, *folder);
  if (const Result<> one = check_one_store(path); !one) return tl::unexpected{one.error()};
  const std::filesystem::path store = store_of(path);
  // On a full disk the call goes on with the files where they are.
  if (!moved && store == path) return StateFolder{path, path, *folder, *folder};
  Result<Folder> inner = moved.and_then([&] { return Folder::make(store); });
  if (!inner || !inner->try_lock()) {
    return fail("cannot keep files in {} ({})", store.string(),
                inner ? "another node is using it" : inner.error().message);
  }
  return StateFolder{path, store, std::move(*inner), std::move(*folder)};
}

StateFolder StateFolder::look_at(const std::filesystem::path& path) {
  const std::filesystem::path store = store_of(path);
  return StateFolder{path, store, Folder::look_at(store), Folder::look_at(store)};
}

std::optional<std::string> StateFolder::load_name() const {
  const std::optional<std::string> name = read("name");
  return name && printable(*name) == *name ? name : std::nullopt;
}

std::optional<Rate> StateFolder::load_cap() const {
  const std::string text = read("cap").value_or("");
  uint32_t kbps = 0;
  std::from_chars(text.data(), text.data() + text.size(), kbps);
  return kbps > 0 ? std::optional{std::max(Rate::from_kbps(kbps), api::kMinCap)} : std::nullopt;
}

void StateFolder::save_cap(std::optional<Rate> cap) {
  write("cap", cap ? fmt::format("{:.0f}", cap->kbps()) : "", Need::handy);
}

Result<> StateFolder::save_owed() {
  Result<> outcome;
  // The little room that there may be goes first to what matters.
  for (const Need need : {Need::vital, Need::handy}) {
    std::erase_if(owed_, [&](const auto& each) {
      const auto& [name, file] = each;
      if (file.need != need) return false;
      const bool saved = folder_.replace(name, file.contents, "");
      if (!saved && need == Need::vital) outcome = note_failure();
      return saved;
    });
  }
  return outcome;
}

// Nothing if there is no such file.
Result<std::optional<std::string>> StateFolder::try_read(const std::string& name) const {
  const auto owed = owed_.find(name);
  Result<std::optional<std::string>> text =
      owed != owed_.end() ? std::optional{owed->second.contents}
                          : patiently([&] { return folder_.read(name, kMaxFileBytes); },
                                      [](const auto& outcome) { return outcome.has_value(); });
  if (text && *text && (*text)->ends_with('\n')) (*text)->pop_back();
  return text;
}

// One that cannot be read counts as empty.
std::optional<std::string> StateFolder::read(const std::string& name) const {
  return try_read(name).value_or("");
}

CapDebt StateFolder::load_cap_debt() const {
  std::istringstream text{read("cap-debt").value_or("")};
  int64_t until_us = 0, length_us = 0;
  if (!(text >> until_us >> length_us) || length_us < 0) return {};
  return {Instant{Duration{until_us}}, Duration{length_us}};
}

void StateFolder::save_cap_debt(const CapDebt& debt) {
  write("cap-debt", fmt::format("{} {}", debt.until.time_since_epoch().count(), debt.length.count()),
        Need::handy);
}

void StateFolder::store(const std::string& name, File file) {
  if (const auto earlier = owed_.extract(name)) file.need = std::max(file.need, earlier.mapped().need);
  if (folder_.replace(name, file.contents, "")) return;
  owed_.emplace(name, std::move(file));
  note_failure();
}

tl::unexpected<Error> StateFolder::note_failure(const std::string& why) {
  const tl::unexpected<Error> failure = fail("cannot save to {} ({})", path_.string(), why);
  if (!std::exchange(warned_of_failure_, true)) {
    spdlog::warn(
        "{}; the call goes on and the node keeps trying, but free some space before it stops, or what is new "
        "is lost",
        failure.value().message);
  }
  return failure;
}

void StateFolder::put_aside(const std::string& name, const std::string& suffix) {
  folder_.rename(name, name + suffix);
}

}  // namespace tidemesh
