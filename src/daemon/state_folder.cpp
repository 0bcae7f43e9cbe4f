#include "daemon/state_folder.h"

#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <fstream>
#include <sstream>
#include <thread>
#include <unordered_set>

#include "base/algorithms.h"
#include "base/check.h"
#include "base/text.h"
#include "client/messages.h"
#include "daemon/store.h"
#include "meeting/history/archive.h"
#include "meeting/orders.h"
#include "meeting/saved.h"
#include "wire/keys.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxFileBytes = 16 * 1024;
constexpr size_t kMostTickets = 32;
constexpr size_t kBlockBytes = 4096;
constexpr std::array kOldHistorySuffixes{".log.chat", ".log.previous", ".log"};  // the oldest first
constexpr const char* kHistorySuffix = ".history";
// Its length is noted whenever it has grown by so much, so that most writes wait for one file only.
constexpr size_t kHistoryNotedEvery = 64 << 10;
constexpr std::string_view kForgotten = "forgotten";  // in place of the organiser's key
constexpr std::string_view kKeyPrefix = "tidemesh-organiser1_";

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

// What the names of a meeting's files start with. It gives nothing of the secret away.
std::string stem_of(const Invitation& meeting) {
  const Key hash = derive_key(meeting.secret, "tidemesh 1 file name");
  return "meeting-" + to_hex(std::span{hash}.first(6));
}

// Waits a moment for a node that is just stopping.
bool lock(Folder& folder) {
  for (int tries = 0; tries < 50; ++tries) {
    if (folder.try_lock()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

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

struct Records {
  Bytes bytes;  // zeros where they could not be read
  bool is_whole;
};

// A bad sector costs only its own block.
Records read_part(std::ifstream& file, uintmax_t start, size_t size) {
  Records part{Bytes(size), file.is_open()};
  const auto read = [&](size_t from, size_t count) {
    file.clear();
    file.seekg(static_cast<std::streamoff>(start + from));
    return file.read(reinterpret_cast<char*>(part.bytes.data() + from), static_cast<std::streamsize>(count))
        .good();
  };
  if (!file.is_open() || read(0, size)) return part;
  for (size_t from = 0; from < size; from += kBlockBytes)
    part.is_whole &= read(from, std::min(kBlockBytes, size - from));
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

Result<> check_records(const std::filesystem::path& path, ByteView log, const Invitation& meeting) {
  const size_t damaged = meeting::damaged_bytes(log, meeting::Log{meeting.secret}.key());
  if (damaged == 0) return {};
  return fail("{} of the {} bytes of {} are damaged, or were cut short by a crash", damaged, log.size(),
              path.string());
}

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

std::vector<StateFolder::KnownMeeting> StateFolder::known_meetings(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  const StateFolder folder = look_at(path);
  std::vector<std::pair<fs::file_time_type, std::string>> files{{fs::file_time_type::max(), "meeting"}};
  std::error_code ignored;
  for (const fs::directory_entry& file : fs::directory_iterator{folder.path_, ignored}) {
    if (file.path().extension() == ".link")
      files.emplace_back(file.last_write_time(ignored), file.path().filename().string());
  }
  std::ranges::sort(files, std::greater{});
  std::vector<KnownMeeting> known;
  for (const auto& [time, name] : files) {
    const Result<Invitation> meeting = Invitation::parse(folder.read(name).value_or(""));
    const auto secret = [](const KnownMeeting& each) { return each.invitation.secret; };
    if (!meeting || contains(known, meeting->secret, secret)) continue;
    const std::string stem = stem_of(*meeting);
    const fs::file_time_type used = std::max(fs::last_write_time(folder.path_ / name, ignored),
                                             fs::last_write_time(folder.path_ / (stem + ".log"), ignored));
    known.push_back(
        {*meeting, printable(folder.read(stem + ".title").value_or("")), folder.was_hosted(stem), used});
  }
  return known;
}

bool StateFolder::was_hosted(const std::string& stem) const {
  return read(stem + ".key") || read(stem + ".key.damaged") || read(stem + ".hosted");
}

Result<Invitation> StateFolder::load_meeting() const {
  const std::optional<std::string> line = read("meeting");
  if (!line) return fail("{} holds no meeting to rejoin; run `tidemesh join INVITATION`", path_.string());
  Result<Invitation> meeting = Invitation::parse(*line);
  if (!meeting) {
    return fail("{} is damaged; ask any member for an invitation, and run `tidemesh join INVITATION`",
                (path_ / "meeting").string());
  }
  return meeting;
}

void StateFolder::save_meeting(const Invitation& meeting) {
  const Result<Invitation> stored = load_meeting();
  if (stored && stored->secret != meeting.secret) put_aside("meeting", ".previous");
  if (!stored && try_read("meeting").value_or(std::nullopt)) {
    spdlog::warn("{} is damaged; it is kept as meeting.damaged, and the call goes on",
                 (path_ / "meeting").string());
    put_aside("meeting", ".damaged");
  }
  // Fresh doors only make it quicker to come back.
  const bool same_link = stored && stored->secret == meeting.secret && stored->ticket == meeting.ticket;
  const Need need = same_link ? Need::handy : Need::vital;
  // One that cannot be read just now may have the only copy of a link, so both are left for the next start.
  if (try_read(stem_of(meeting) + ".link") && try_read(stem_of(meeting) + ".tickets"))
    save_link(meeting, need);
  write("meeting", meeting.to_string(), need);
}

void StateFolder::save_link(const Invitation& meeting, Need need) {
  std::vector<std::string> displaced;
  for (const Seed& ticket : load_tickets(meeting)) {
    if (ticket != meeting.ticket && displaced.size() < kMostTickets)
      displaced.push_back(secret_to_line(ticket));
  }
  const std::string lines = fmt::to_string(fmt::join(displaced, "\n"));
  if (!displaced.empty() && read(stem_of(meeting) + ".tickets") != lines)
    write(stem_of(meeting) + ".tickets", lines, need);
  write(stem_of(meeting) + ".link", meeting.to_string(), need);
}

Result<> StateFolder::check_links_readable() const {
  const Result<Invitation> latest = load_meeting();
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator{path_, ignored}) {
    if (file.path().extension() != ".link") continue;
    const Result<std::optional<std::string>> text = try_read(file.path().filename().string());
    if (!text)
      return fail("cannot read {} ({}); try again, or add --new to start another meeting",
                  file.path().string(), text.error().message);
    const std::string stem = file.path().stem().string();
    if (!Invitation::parse(text->value_or("")) && was_hosted(stem) && !(latest && stem_of(*latest) == stem))
      return fail(
          "{} is damaged; to go back to the meeting that was hosted here, ask any member for an invitation "
          "and run `tidemesh join INVITATION`, or add --new to start another",
          file.path().string());
  }
  return {};
}

std::vector<Seed> StateFolder::load_tickets(const Invitation& meeting) const {
  std::vector<Seed> tickets;
  const Result<Invitation> stored = Invitation::parse(read(stem_of(meeting) + ".link").value_or(""));
  if (stored && stored->ticket) tickets.push_back(*stored->ticket);
  std::istringstream lines{read(stem_of(meeting) + ".tickets").value_or("")};
  for (std::string line; std::getline(lines, line);) {
    const std::optional<Seed> ticket = secret_from_line(line);
    if (ticket && !contains(tickets, *ticket)) tickets.push_back(*ticket);
  }
  return tickets;
}

void StateFolder::save_title(const Invitation& meeting, const std::string& title) {
  write(stem_of(meeting) + ".title", title, Need::handy);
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

Bytes StateFolder::load_log(const Invitation& meeting) const {
  const std::filesystem::path path = path_ / (stem_of(meeting) + ".log");
  // Other members will be told that all of it is safe here.
  folder_.sync(path.filename().string());
  Bytes log = patiently([&] { return read_records(path); }, std::mem_fn(&Records::is_whole)).bytes;
  if (const Result<> whole = check_records(path, log, meeting); !whole)
    spdlog::warn("{}; the call goes on, and what other members still hold is fetched again",
                 whole.error().message);
  return log;
}

Result<> StateFolder::check_log(const std::filesystem::path& path, const Invitation& meeting) {
  const std::filesystem::path log = store_of(path) / (stem_of(meeting) + ".log");
  // A running node may be in the middle of a write.
  return check_records(log, read_records(log).bytes, meeting).or_else([&](const Error&) {
    std::this_thread::sleep_for(100ms);
    return check_records(log, read_records(log).bytes, meeting);
  });
}

Result<> StateFolder::check_history(const std::filesystem::path& path, const Invitation& meeting) {
  const StateFolder folder = look_at(path);
  for (const char* suffix : kOldHistorySuffixes) {
    if (folder.has_moved(meeting, suffix)) continue;
    if (const Result<> whole = folder.check_file(meeting, suffix); !whole) return whole;
  }
  return folder.check_file(meeting, kHistorySuffix);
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
  for (uintmax_t start = 0; file.is_open() && start < size; start += kLongestLogBytes) {
    const Records part =
        read_part(file, start, std::min<uintmax_t>(size - start, kLongestLogBytes + kMaxFileBytes));
    if (meeting::has_lost_records(part.bytes, key, start > 0))
      return fail("some of {} is damaged", name.string());
  }
  return {};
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
  if (!size) return note_failure();
  if (!owes() && std::exchange(warned_of_failure_, false))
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
  std::string contents(has_lost_history_ ? kBlockBytes : 0, '\0');
  const bool has_gap = !contents.empty();
  contents.append(records.begin(), records.end());
  const std::optional<size_t> size = folder_.append(name, contents);
  if (!size) return note_failure();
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
  for (const std::string suffix : kOldHistorySuffixes) {
    if (!has_moved(meeting, suffix)) {
      // A file that its user has taken away may yet be put back.
      if (is_short(meeting, suffix) && (!replaces_logs || suffix == ".log.chat")) continue;
      has_lost_history_ |= !check_file(meeting, suffix);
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
