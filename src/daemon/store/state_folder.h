#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/cap_debt.h"
#include "base/random.h"
#include "base/result.h"
#include "daemon/store/known_lines.h"
#include "meeting/entry.h"
#include "platform/folder.h"
#include "wire/invitation.h"

namespace tidemesh {

Seed fresh_seed();

// The organiser's key as one word with a checksum, for a backup or a new organiser.
std::string organiser_key_to_text(const Seed& key);
Result<Seed> organiser_key_from_text(std::string text);

// What a node remembers between runs: who it is, and how to find its meetings again. Private to the user, and
// locked against a second node. A file is replaced whole or not at all, whenever the process or the power
// dies.
//
// A full disk or a damaged file does not stop the call. A small file that cannot be written is owed, until
// save_owed() succeeds with it.
class StateFolder {
 public:
  // Fails if the folder is not this user's to write, or another node has it.
  static Result<StateFolder> open(const std::filesystem::path& path);

  // Of the node that is running, if it was started from the start page.
  static constexpr const char* kPageAddressFile = "page-address";

  // Each is made and stored if it is missing. A damaged one is first put aside. One that cannot be read is
  // left as it is, and a spare stands in.
  Seed identity() { return secret("identity", Need::vital); }
  std::string page_token();

  std::optional<std::string> load_name() const;
  void save_name(const std::string& name) { write("name", name, Need::handy); }
  // Whether its user has come through the lobby since the node was last given a name by a flag.
  bool uses_lobby() const { return read("lobby") == "yes"; }
  void save_uses_lobby(bool does) { write("lobby", does ? "yes" : "no", Need::handy); }

  // The cap that a client last set, such as the page. Nothing if it lifted the cap.
  std::optional<Rate> load_cap() const;
  void save_cap(std::optional<Rate> cap);

  KnownLines load_lines() const { return KnownLines{read("lines").value_or("")}; }
  void save_lines(const KnownLines& lines) { store("lines", {lines.to_text(), Need::handy}); }

  std::optional<Address> load_nat() const { return Address::parse(read("nat").value_or("")); }
  void save_nat(const std::optional<Address>& nat) {
    store("nat", {nat ? nat->to_string() : "", Need::handy});
  }

  // By the clock of the local API, which all processes share.
  CapDebt load_cap_debt() const;
  void save_cap_debt(const CapDebt& debt);

  struct KnownMeeting {
    Invitation invitation;
    std::string title;
    bool hosted = false;                   // the organiser's key is here, or has been
    std::filesystem::file_time_type used;  // when its log, or else its link, was last written
    std::vector<std::string> earlier_titles{};
  };
  // The latest first. Needs no lock.
  static std::vector<KnownMeeting> known_meetings(const std::filesystem::path& path);

  // Fails if some meeting is missing from those only because its link cannot be read just now, or if one that
  // was hosted here has a damaged link.
  Result<> check_links_readable() const;

  bool has_meeting() const { return read("meeting").has_value(); }  // whole or not
  // The latest.
  Result<Invitation> load_meeting() const;
  // Waits for the disk. A different meeting that was stored is kept as `meeting.previous`.
  void save_meeting(const Invitation& meeting);
  // Of the meeting's links that have been stored here, the latest first. A newer link may have been stored
  // before an older one, and its maker may have the only copy.
  std::vector<Seed> load_tickets(const Invitation& meeting) const;
  void save_title(const Invitation& meeting, const std::string& title);
  std::optional<Seed> load_organiser_key(const Invitation& meeting);
  void save_organiser_key(const Invitation& meeting, const std::optional<Seed>& key);

  // A log that has grown by this much is put aside, and begun afresh with what the node still holds.
  static constexpr size_t kLongestLogBytes = 32 << 20;
  Bytes load_log(const Invitation& meeting) const;
  // The same for a command beside the node. Needs no lock.
  static Bytes read_log(const std::filesystem::path& path, const Invitation& meeting);
  // Fails if the history's file is short, or an old log has lost some that is yet to be moved there. Damage
  // within that file is found as it is loaded. Needs no lock.
  static Result<> check_history(const std::filesystem::path& path, const Invitation& meeting);
  // For meeting::Config, given what load_log() gave. Call it before anything is added to the history.
  uint64_t find_home(const Invitation& meeting, ByteView log);
  // The same for a command beside the node. Needs no lock.
  static uint64_t read_home(const std::filesystem::path& path, const Invitation& meeting);
  // Appends, and waits for the disk. Returns the log's size.
  Result<size_t> save_log(const Invitation& meeting, ByteView records, bool afresh);

  // The chat and the visits have a file of their own, which is only ever appended to.
  static std::filesystem::path history_path(const std::filesystem::path& path, const Invitation& meeting);
  // It gives as much of a part as there is, and sets `outcome`, if any, when it cannot read it. Needs no
  // lock.
  using ReadPart = std::function<Bytes(uint64_t offset, size_t length)>;
  static ReadPart history_reader(const std::filesystem::path& path, const Invitation& meeting,
                                 Result<>* outcome = nullptr);
  // The same for a node that starts, once it has tried to move the old history there.
  ReadPart open_history(const Invitation& meeting);
  // Adds what it could not move to the records of a log. The node then holds that, and saves it when it can.
  void append_unmoved_history(const Invitation& meeting, Bytes& log) const;
  // Appends, and waits for the disk. Returns the file's size.
  Result<size_t> save_history(const Invitation& meeting, ByteView records);
  // Notes its whole length, so that an end that goes missing is not taken for a torn write.
  void close_history(const Invitation& meeting);
  // The next save leaves a gap, for the next start to find.
  void note_lost_history() { has_lost_history_ = true; }
  // A flood has brought the disk so near to full that the rest is for orders.
  bool is_cramped(const Invitation& meeting) const;
  // Gives what old logs have and that file has not. If some cannot be read, it gives the rest, and then
  // fails. Needs no lock.
  static Result<> read_old_history(const std::filesystem::path& path, const Invitation& meeting,
                                   const std::function<void(const meeting::Entry&)>& take);
  const std::filesystem::path& path() const { return top_path_; }

  // Tries the files that are owed again. Fails while the identity, a key or a link is among them.
  Result<> save_owed();
  bool owes() const { return !owed_.empty(); }

 private:
  enum class Need : bool { handy, vital };
  struct File {
    std::string contents;
    Need need;
  };

  StateFolder(std::filesystem::path top_path, std::filesystem::path store, Folder folder, Folder top)
      : top_path_(std::move(top_path)),
        path_(std::move(store)),
        folder_(std::move(folder)),
        top_(std::move(top)) {}
  static StateFolder look_at(const std::filesystem::path& path);

  bool was_hosted(const std::string& stem) const;
  void save_link(const Invitation& meeting, Need need);
  Seed secret(const std::string& name, Need need);
  Result<std::optional<Seed>> load_secret(const std::string& name, const char* consequence);
  Result<std::optional<std::string>> try_read(const std::string& name) const;
  std::optional<std::string> read(const std::string& name) const;
  void write(const std::string& name, const std::string& line, Need need) {
    store(name, {line + "\n", need});
  }
  void store(const std::string& name, File file);
  tl::unexpected<Error> note_failure(const std::string& why);
  tl::unexpected<Error> note_failure() { return note_failure(folder_.why_not()); }
  Result<size_t> note_append(const std::string& name, std::optional<size_t> size);
  // 0.1.0 and 0.2.0 kept the history in their logs. This copies it to its file, once, and changes no old
  // file. It can be cut off at any point, and is then done again.
  Result<> move_old_history(const Invitation& meeting, bool replaces_logs);
  bool has_moved(const Invitation& meeting, std::string_view suffix) const;
  bool is_short(const Invitation& meeting, const std::string& suffix) const;
  Result<> check_file(const Invitation& meeting, const std::string& suffix) const;
  // How long that log should be, so that it is missed if it is moved away.
  uintmax_t due_bytes(const Invitation& meeting, std::string_view suffix) const;
  Result<> keep_unreadable(const std::string& name);
  void put_aside(const std::string& name, const std::string& suffix);

  std::filesystem::path top_path_;
  std::filesystem::path path_;  // of the store
  Folder folder_;
  Folder top_;                           // holds the lock
  std::map<std::string, File> owed_;     // by name
  std::map<std::string, Seed> secrets_;  // each stays the same for the whole run
  std::set<std::string> behind_;         // the files to which the latest append has failed
  bool warned_of_failure_ = false;
  bool has_lost_history_ = false;
};

}  // namespace tidemesh
