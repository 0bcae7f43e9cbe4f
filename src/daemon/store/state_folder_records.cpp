// The part of StateFolder that keeps each meeting's log and history.

#include <spdlog/spdlog.h>

#include <sstream>
#include <utility>

#include "daemon/store/state_files.h"
#include "daemon/store/state_folder.h"
#include "daemon/store/store.h"
#include "meeting/log.h"
#include "meeting/saved.h"

namespace tidemesh {
namespace {

constexpr const char* kHistorySuffix = ".history";
constexpr const char* kMarkSuffix = ".mark";
// Its length is noted whenever it has grown by so much, so that most writes wait for one file only.
constexpr size_t kHistoryNotedEvery = 64 << 10;

Result<> check_records(const std::filesystem::path& path, ByteView log, const Invitation& meeting) {
  const size_t damaged = meeting::damaged_bytes(log, meeting::Log{meeting.secret}.key());
  if (damaged == 0) return {};
  return fail("{} of the {} bytes of {} are damaged, or were cut short by a crash", damaged, log.size(),
              path.string());
}

bool notes_a_home(ByteView log, const Invitation& meeting) {
  bool does = false;
  meeting::for_each_record(log, meeting::Log{meeting.secret}.key(),
                           [&](const meeting::Record& record, size_t, size_t) {
                             does |= std::holds_alternative<meeting::RanHere>(record);
                           });
  return does;
}

uint64_t home_of(const Folder& folder, const Invitation& meeting, bool is_mark_outdated) {
  const uint64_t home = folder.birthmark_of(stem_of(meeting) + kMarkSuffix);
  return (home != 0 ? home : folder.mark_of("identity")) + (is_mark_outdated ? 1 : 0);
}

// Each start and each orderly stop makes an empty file anew, and notes its birthmark in another. A restore
// puts an older note back, and no program can give a file an older birth.
class Stamp {
 public:
  Stamp(Folder& folder, const std::filesystem::path& store, const Invitation& meeting)
      : folder_(folder),
        file_(stem_of(meeting) + ".stamp"),
        note_(stem_of(meeting) + ".stamped"),
        history_(store / (stem_of(meeting) + kHistorySuffix)) {}

  // Only the history's times can tell of the backup of a run that then crashed, and a link changes those too.
  bool shows_a_restore() const {
    std::istringstream note{folder_.read(note_, kMaxFileBytes).value_or("").value_or("")};
    uint64_t birthmark = 0;
    uintmax_t bytes = 0;
    bool has_stopped = false;
    if (note >> birthmark >> bytes >> has_stopped) {
      if (birthmark != folder_.birthmark_of(file_) || history_bytes() < bytes) return true;
      if (has_stopped && history_bytes() == bytes) return false;
    }
    return folder_.was_put_back(history_.filename().string());
  }

  // Wherever this fails or is cut short, it leaves no note, and no file that an older note would fit.
  void renew(bool has_stopped) {
    folder_.remove(note_);
    folder_.remove(file_);
    folder_.sync(history_.filename().string());
    if (!folder_.replace(file_, "", "")) return;
    folder_.replace(
        note_, fmt::format("{} {} {:d}\n", folder_.birthmark_of(file_), history_bytes(), has_stopped), "");
  }

 private:
  uintmax_t history_bytes() const {
    std::error_code error;
    const uintmax_t size = std::filesystem::file_size(history_, error);
    return error ? 0 : size;
  }

  Folder& folder_;
  std::string file_;
  std::string note_;
  std::filesystem::path history_;
};

}  // namespace

Bytes StateFolder::load_log(const Invitation& meeting) const {
  const std::filesystem::path path = path_ / (stem_of(meeting) + ".log");
  // Other members will be told that all of it is safe here.
  folder_.sync(path.filename().string());
  Bytes log = patiently([&] { return read_records(path); }, std::mem_fn(&Records::is_whole)).bytes;
  if (const Result<> whole = check_records(path, log, meeting); !whole)
    spdlog::warn("{}; the call goes on, and what other members still hold is fetched again{}",
                 whole.error().message,
                 meeting::has_lost_records(log, meeting::Log{meeting.secret}.key())
                     ? ". Guests wait until one comes, or the organiser gives `tidemesh chair carry-on`"
                     : "");
  return log;
}

Bytes StateFolder::read_log(const std::filesystem::path& path, const Invitation& meeting) {
  return read_records(store_of(path) / (stem_of(meeting) + ".log")).bytes;
}

Result<> StateFolder::check_history(const std::filesystem::path& path, const Invitation& meeting) {
  if (const Result<> one = check_one_store(path); !one) return one;
  const StateFolder folder = look_at(path);
  for (const char* suffix : kOldHistorySuffixes) {
    if (folder.has_moved(meeting, suffix)) continue;
    if (const Result<> whole = folder.check_file(meeting, suffix); !whole) return whole;
  }
  if (!folder.is_short(meeting, kHistorySuffix)) return {};
  return fail("{} has been moved or cut short", history_path(path, meeting).string());
}

bool StateFolder::is_short(const Invitation& meeting, const std::string& suffix) const {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path_ / (stem_of(meeting) + suffix), error);
  return (error ? 0 : size) < due_bytes(meeting, suffix);
}

Result<> StateFolder::check_file(const Invitation& meeting, const std::string& suffix) const {
  const Key key = meeting::Log{meeting.secret}.key();
  const std::filesystem::path name = path_ / (stem_of(meeting) + suffix);
  std::error_code error;
  uintmax_t size = std::filesystem::file_size(name, error);
  if (error) size = 0;
  if (is_short(meeting, suffix)) return fail("{} has been moved or cut short", name.string());
  std::ifstream file{name, std::ios::binary};
  if (size > 0 && !file) return fail("cannot read {}", name.string());
  for (uintmax_t start = 0; start < size; start += kLongestLogBytes) {
    const Records part =
        read_part(file, start, std::min<uintmax_t>(size - start, kLongestLogBytes + kMaxFileBytes));
    if (meeting::has_lost_records(part.bytes, key, start > 0))
      return fail("some of {} is damaged", name.string());
  }
  return {};
}

// A restore that writes all of the files, or all of this meeting's, changes the mark. One that skips those
// that are the same shows in the stamp, and that is made to last by a new mark. A meeting that
// began with no mark goes by the identity's file.
uint64_t StateFolder::find_home(const Invitation& meeting, ByteView log) {
  identity();  // which makes its file
  const std::string mark = stem_of(meeting) + kMarkSuffix;
  Stamp stamp{folder_, path_, meeting};
  const bool is_put_back = stamp.shows_a_restore();
  const bool is_due = is_put_back || (folder_.mark_of(mark) == 0 && !notes_a_home(log, meeting));
  const bool is_marked = is_due && folder_.replace(mark, "", "");
  stamp.renew(false);
  return home_of(folder_, meeting, is_put_back && !is_marked);
}

uint64_t StateFolder::read_home(const std::filesystem::path& path, const Invitation& meeting) {
  StateFolder seen = look_at(path);
  return home_of(seen.folder_, meeting, Stamp{seen.folder_, seen.path_, meeting}.shows_a_restore());
}

Result<size_t> StateFolder::save_log(const Invitation& meeting, ByteView records, bool afresh) {
  const std::string name = stem_of(meeting) + ".log";
  const std::string_view contents{reinterpret_cast<const char*>(records.data()), records.size()};
  std::optional<size_t> size;
  if (!afresh) size = folder_.append(name, contents);
  if (afresh) {
    if (const Result<> moved = move_old_history(meeting, true); !moved) return tl::unexpected{moved.error()};
    if (folder_.replace(name, contents, name + ".previous")) size = contents.size();
  }
  return note_append(name, size);
}

Result<size_t> StateFolder::note_append(const std::string& name, std::optional<size_t> size) {
  if (!size) {
    behind_.insert(name);
    return note_failure();
  }
  behind_.erase(name);
  if (behind_.empty() && !owes() && std::exchange(warned_of_failure_, false))
    spdlog::info("everything has now been saved to {}", path_.string());
  return *size;
}

std::filesystem::path StateFolder::history_path(const std::filesystem::path& path,
                                                const Invitation& meeting) {
  return store_of(path) / (stem_of(meeting) + kHistorySuffix);
}

StateFolder::ReadPart StateFolder::history_reader(const std::filesystem::path& path,
                                                  const Invitation& meeting, Result<>* outcome) {
  const std::filesystem::path name = history_path(path, meeting);
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(name, error);
  if (error == std::errc::no_such_file_or_directory) return [](uint64_t, size_t) { return Bytes{}; };
  const auto file = patiently([&] { return std::make_shared<std::ifstream>(name, std::ios::binary); },
                              [](const auto& opened) { return opened->is_open(); });
  return [=, size = error ? 0 : size](uint64_t offset, size_t length) {
    Records part =
        read_part(*file, offset, std::min<uintmax_t>(length, size - std::min<uintmax_t>(size, offset)));
    if (outcome && !part.is_whole) *outcome = fail("cannot read all of {}", name.string());
    return std::move(part.bytes);
  };
}

StateFolder::ReadPart StateFolder::open_history(const Invitation& meeting) {
  // What is lost must not be forgotten once the file has grown again.
  has_lost_history_ |= is_short(meeting, kHistorySuffix);
  std::ignore = move_old_history(meeting, false);
  // Other members will be told that all of it is safe here.
  folder_.sync(stem_of(meeting) + kHistorySuffix);
  return history_reader(top_path_, meeting);
}

Result<size_t> StateFolder::save_history(const Invitation& meeting, ByteView records) {
  const std::string name = stem_of(meeting) + kHistorySuffix;
  const uintmax_t due = due_bytes(meeting, kHistorySuffix);
  std::string contents(has_lost_history_ ? kDiskBlockBytes : 0, '\0');
  const bool has_gap = !contents.empty();
  contents.append(records.begin(), records.end());
  const Result<size_t> size = note_append(name, folder_.append(name, contents));
  if (!size) return size;
  has_lost_history_ = false;
  if (has_gap || due == 0 || *size < due || *size >= due + kHistoryNotedEvery)
    write(name + "-length", std::to_string(*size), Need::handy);
  return *size;
}

void StateFolder::close_history(const Invitation& meeting) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(history_path(top_path_, meeting), error);
  if (!error && size > due_bytes(meeting, kHistorySuffix))
    write(stem_of(meeting) + ".history-length", std::to_string(size), Need::handy);
  Stamp{folder_, path_, meeting}.renew(true);
}

uintmax_t StateFolder::due_bytes(const Invitation& meeting, std::string_view suffix) const {
  if (suffix == ".log") return 0;
  const char* note = suffix == kHistorySuffix ? ".history-length"
                     : suffix == ".log.chat"  ? ".archived"
                                              : ".aside";
  return std::strtoull(read(stem_of(meeting) + note).value_or("").c_str(), nullptr, 10);
}

bool StateFolder::is_cramped(const Invitation& meeting) const {
  // Room to begin the log afresh once more, and then some.
  constexpr uintmax_t kReserveBytes = 4 * kLongestLogBytes;
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(history_path(top_path_, meeting), error);
  return !error && size > kLongestLogBytes && std::filesystem::space(path_, error).available < kReserveBytes;
}

}  // namespace tidemesh
