// The part of StateFolder that moves the chat and visits out of the logs of 0.1.0 and 0.2.0.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_set>

#include "daemon/store/state_files.h"
#include "daemon/store/state_folder.h"
#include "meeting/history/archive.h"
#include "meeting/log.h"
#include "meeting/saved.h"

namespace tidemesh {

Result<> StateFolder::keep_unreadable(const std::string& name) {
  std::error_code error;
  std::string suffix = ".damaged";
  while (std::filesystem::exists(path_ / (name + suffix), error)) suffix += ".damaged";
  put_aside(name, suffix);
  if (std::filesystem::exists(path_ / name, error) || error) return note_failure(name + " cannot be read");
  spdlog::warn("{} cannot be read; it is kept as {}{}, and the call goes on", (path_ / name).string(), name,
               suffix);
  return {};
}

bool StateFolder::has_moved(const Invitation& meeting, std::string_view suffix) const {
  const std::string moved = read(stem_of(meeting) + ".history-moved").value_or("");
  return moved.find(fmt::format("{};", suffix)) != moved.npos;
}

Result<> StateFolder::move_old_history(const Invitation& meeting, bool replaces_logs) {
  const auto is_moved = [&](const char* suffix) { return has_moved(meeting, suffix); };
  if (std::ranges::all_of(kOldHistorySuffixes, is_moved)) return {};
  const Key key = meeting::Log{meeting.secret}.key();
  std::string done;
  std::vector<std::string> suspects;
  for (const std::string suffix : kOldHistorySuffixes) {
    if (!has_moved(meeting, suffix)) {
      // A file that its user has taken away may yet be put back.
      if (is_short(meeting, suffix) && (!replaces_logs || suffix == ".log.chat")) continue;
      if (!check_file(meeting, suffix)) suspects.push_back(suffix);
    }
    done += suffix + ";";
  }
  // So that trying again takes no more room.
  std::unordered_set<meeting::EntryId> moved;
  const ReadPart read = history_reader(top_path_, meeting);
  meeting::Archive{key}.load([&](meeting::Extent part) { return read(part.offset, part.length); },
                             [&](const meeting::Entry& entry, size_t) { moved.insert(entry.id); });
  Bytes records;
  Result<size_t> saved = 0;
  const auto save = [&] {
    if (saved && (!records.empty() || has_lost_history_)) saved = save_history(meeting, records);
    records.clear();
  };
  const Result<> all_read = read_old_history(top_path_, meeting, [&](const meeting::Entry& entry) {
    if (moved.insert(entry.id).second) meeting::append_record(records, key, entry);
    if (records.size() > kLongestLogBytes) save();
  });
  // A loss is noted for good, and a read may have failed only for a moment.
  for (const std::string& suffix : suspects) has_lost_history_ |= !check_file(meeting, suffix);
  save();
  if (!saved) return tl::unexpected{saved.error()};
  if (!all_read) {
    // If the log cannot be read either, the fault is not a file's: the process may be out of descriptors.
    const std::string log = stem_of(meeting) + ".log";
    if (!replaces_logs || !read_records(path_ / log).is_whole) return note_failure(all_read.error().message);
    if (read_records(path_ / (log + ".previous")).is_whole) return {};
    has_lost_history_ = true;
    return keep_unreadable(log + ".previous");
  }
  write(stem_of(meeting) + ".history-moved", done, Need::handy);
  return {};
}

void StateFolder::append_unmoved_history(const Invitation& meeting, Bytes& log) const {
  const Key key = meeting::Log{meeting.secret}.key();
  // check_history() tells of a file that cannot be read.
  std::ignore = read_old_history(
      top_path_, meeting, [&](const meeting::Entry& entry) { meeting::append_record(log, key, entry); });
}

Result<> StateFolder::read_old_history(const std::filesystem::path& path, const Invitation& meeting,
                                       const std::function<void(const meeting::Entry&)>& take) {
  const StateFolder folder = look_at(path);
  const Key key = meeting::Log{meeting.secret}.key();
  Result<> outcome;
  for (const char* suffix : kOldHistorySuffixes) {
    const std::filesystem::path name = folder.path_ / (stem_of(meeting) + suffix);
    std::error_code error;
    const uintmax_t size = std::filesystem::file_size(name, error);
    if (error == std::errc::no_such_file_or_directory || folder.has_moved(meeting, suffix)) continue;
    std::ifstream file{name, std::ios::binary};
    if (error || !file) {
      outcome = fail("cannot read {}", name.string());
      continue;
    }
    // The parts overlap by more than a record.
    for (uintmax_t start = 0; start < size; start += kLongestLogBytes) {
      const Records part =
          read_part(file, start, std::min<uintmax_t>(size - start, kLongestLogBytes + kMaxFileBytes));
      if (!part.is_whole) outcome = fail("cannot read all of {}", name.string());
      meeting::for_each_record(part.bytes, key,
                               [&](const meeting::Record& record, size_t offset, size_t length) {
                                 const auto* entry = std::get_if<meeting::Entry>(&record);
                                 if (entry && meeting::is_history(entry->section()) &&
                                     (start == 0 || offset + length > kMaxFileBytes))
                                   take(*entry);
                               });
    }
  }
  return outcome;
}

}  // namespace tidemesh
