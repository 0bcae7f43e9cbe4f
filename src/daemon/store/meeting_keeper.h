#pragma once

#include <atomic>
#include <future>

#include "daemon/store/history_reader.h"
#include "daemon/store/state_folder.h"
#include "node/node.h"

namespace tidemesh {

// Enough that some are still there after half the meeting has gone.
inline constexpr size_t kStoredDoors = 24;

// Fills what room `meeting` has left with doors and names from `earlier`, if that is the same meeting.
Invitation with_doors_of(Invitation meeting, const Invitation& earlier);

// Keeps the state folder up to date with the running node: its log, its doors, its user's name and the
// organiser's key. The disk is written on another thread, so a slow one never holds up a frame.
class MeetingKeeper {
 public:
  // Stores `meeting`, and the organiser's key if the node has it, before it returns. From then on it is the
  // folder's only user. `wake` is called from another thread when tend() has something to take.
  MeetingKeeper(StateFolder& folder, Node& node, Invitation meeting, std::function<void()> wake);

  // Call after every turn of the node: it is cheap while there is nothing to do. True if a write has ended.
  bool tend(Instant now);
  // When it next wants to be tended, unless something happens first.
  Instant next_write() const;
  // Call about once a second. `own` are this node's addresses, which are no use to it as doors.
  void look_around(Instant now, const Status& status, const std::vector<Address>& own,
                   const std::vector<DoorName>& removed_doors = {});
  // For the next run.
  void keep_cap(std::optional<Rate> cap) { unsaved_cap_.emplace(cap); }
  void keep_uses_lobby(bool does);
  // Waits until everything is on the disk, by calling `wait`, which should return soon after `wake`.
  Result<> finish(Instant now, const std::function<void()>& wait);

  // Writes are numbered. This hurries the next, which will hold all that the node has now.
  uint64_t ask_for_write() { return wanted_ = begun_ + 1; }
  // The next write saves the organiser's key even if that has not changed: its file may have.
  void doubt_key_file() { doubts_key_file_ = true; }
  // Nothing until that write has ended. One that failed is made up for by any later one.
  std::optional<Result<>> outcome_of(uint64_t write) const;
  // Of the last write of chat, ballots or captions, on which no order waits.
  const Result<>& history_outcome() const { return history_outcome_; }

 private:
  struct Written {
    uint64_t version = 0;
    Result<> files;
    Result<size_t> log_bytes;
    std::optional<Result<size_t>> history_bytes;  // if there was any to write
    size_t least_history_bytes = 0;
    bool owing = false;   // some small file is still to be written
    bool afresh = false;  // that was tried
    bool orders_only = false;
    bool cramped = false;
    size_t least_bytes = 0;  // what the log has now, unless somebody has tampered with it
  };

  // Each chore writes the whole of one small file.
  enum class File { name, lobby, nat, lines, meeting, title, organiser_key, cap, cap_debt };
  struct Chore {
    File file;
    std::function<void()> write;
  };

  // In place of any that waits for the same file, or they would pile up behind hurried writes.
  void renew_chore(File file, std::function<void()> write);
  void note_title();
  void note_cap_debt();
  Result<size_t> save_log(const Invitation& stored, const Bytes& news, const std::optional<Bytes>& all);
  void start_writing(Instant now);
  // False if the log must be written again before anything is known.
  bool take_outcome(Instant now);
  bool take_history_outcome(Instant now, const Written& written);

  StateFolder& folder_;
  Node& node_;
  std::function<void()> wake_;

  Invitation stored_;
  HistoryReader history_reader_;
  std::optional<Seed> organiser_key_;
  bool doubts_key_file_ = false;
  std::string title_;
  std::string name_;
  bool uses_lobby_;
  std::optional<std::optional<Rate>> unsaved_cap_;
  KnownLines lines_;
  std::optional<Address> nat_;
  CapDebt cap_debt_;
  std::vector<Chore> chores_;  // for the next write
  Instant doors_at_ = kLongAgo;
  Duration doors_gap_ = 500ms;

  uint64_t pressing_hash_ = 0;  // of the orders and the chat, as last written
  Instant written_at_ = kLongAgo;
  bool failed_ = false;  // the last write of the log
  bool owing_ = false;
  bool cramped_ = false;
  Result<> history_outcome_;  // an order does not wait on it
  size_t history_bytes_ = 0;
  size_t log_bytes_ = 0;
  size_t fresh_log_bytes_ = 0;  // after a flood, even a log that has just been begun is a long one
  uint64_t wanted_ = 0;
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  uint64_t succeeded_ = 0;
  Result<> outcome_;  // of the last that ended
  std::atomic<bool> written_ = false;
  std::future<Written> writing_;
};

}  // namespace tidemesh
