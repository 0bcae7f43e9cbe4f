#include "daemon/store/meeting_keeper.h"

#include <spdlog/spdlog.h>

#include "base/algorithms.h"
#include "meeting/meeting.h"
#include "platform/clock.h"

namespace tidemesh {
namespace {

constexpr Duration kLongestDoorsGap = 30s;
// Orders, chat and ballots are written at once, as their senders wait, and so are captions. So is all
// that a keeper's answer waits for. Visits and hands can share a write.
constexpr Duration kPressingGap = 20ms;
constexpr Duration kLeisurelyGap = 2s;
// After a failure the whole log is written, so even somebody who waits cannot ask for that at will.
constexpr Duration kRetryGap = 200ms;

uint64_t pressing_hash(const meeting::Meeting& meeting) {
  return meeting.log().hash(meeting::Section::orders) + meeting.teller().batches_written() +
         meeting.history().archive().hash(meeting::Section::chat) +
         meeting.history().archive().hash(meeting::Section::captions);
}

}  // namespace

Invitation with_doors_of(Invitation meeting, const Invitation& earlier) {
  if (earlier.secret != meeting.secret) return meeting;
  for (const Address& door : earlier.doors) {
    if (meeting.doors.size() < kStoredDoors && !contains(meeting.doors, door)) meeting.doors.push_back(door);
  }
  for (const auto list : {&Invitation::names, &Invitation::web_doors}) {
    std::vector<DoorName>& names = meeting.*list;
    for (const DoorName& name : earlier.*list) {
      if (names.size() < DoorName::kMostInLink && !contains(names, name)) names.push_back(name);
    }
  }
  if (!meeting.ticket) meeting.ticket = earlier.ticket;
  meeting.proves_deadline |= earlier.proves_deadline;
  return meeting;
}

MeetingKeeper::MeetingKeeper(StateFolder& folder, Node& node, Invitation meeting, std::function<void()> wake)
    : folder_(folder),
      node_(node),
      wake_(std::move(wake)),
      stored_(std::move(meeting)),
      history_reader_(StateFolder::history_path(folder.path(), stored_), wake_),
      organiser_key_(node.meeting().organiser_key()),
      name_(folder.load_name().value_or("")),
      uses_lobby_(folder.uses_lobby()),
      lines_(folder.load_lines()),
      nat_(folder.load_nat()) {
  if (organiser_key_) folder_.save_organiser_key(stored_, organiser_key_);
  folder_.save_meeting(stored_);
  owing_ = folder_.owes();
  std::error_code error;
  const uintmax_t size =
      std::filesystem::file_size(StateFolder::history_path(folder_.path(), stored_), error);
  history_bytes_ = error ? 0 : size;
  note_title();
}

void MeetingKeeper::keep_uses_lobby(bool does) {
  if (std::exchange(uses_lobby_, does) != does)
    renew_chore(File::lobby, [this, does] { folder_.save_uses_lobby(does); });
}

void MeetingKeeper::look_around(Instant now, const Status& status, const std::vector<Address>& own,
                                const std::vector<DoorName>& removed_doors) {
  if (std::exchange(name_, status.name) != name_)
    renew_chore(File::name, [this, name = name_] { folder_.save_name(name); });
  if (std::exchange(nat_, node_.nat()) != nat_)
    renew_chore(File::nat, [this, nat = nat_] { folder_.save_nat(nat); });
  const auto is_removed = [&](const DoorName& door) { return contains(removed_doors, door); };
  if (std::erase_if(stored_.web_doors, is_removed) > 0)
    renew_chore(File::meeting, [this, meeting = stored_] { folder_.save_meeting(meeting); });
  if (now < doors_at_) return;
  const std::string network = name_network(own);
  if (lines_.note(network, uplink_to_remember(status, lines_.uplink(network))))
    renew_chore(File::lines, [this, lines = lines_] { folder_.save_lines(lines); });
  Invitation fresh = node_.way_back(kStoredDoors);
  std::erase_if(fresh.doors, [&](const Address& door) { return contains(own, door); });
  std::erase_if(fresh.web_doors, is_removed);
  if (fresh.doors.empty()) return;
  fresh.ticket.reset();  // a new one goes with the order's own write, which may leave these chores out

  // The same in another order are not worth a write.
  const auto first = std::span{stored_.doors}.first(std::min(fresh.doors.size(), stored_.doors.size()));
  if (std::ranges::is_permutation(fresh.doors, first)) fresh.doors.assign(first.begin(), first.end());

  // Old doors stay while there is room: a node that is cut off knows few, and must not forget the rest.
  stored_ = with_doors_of(std::move(fresh), stored_);
  renew_chore(File::meeting, [this, meeting = stored_] { folder_.save_meeting(meeting); });
  doors_at_ = now + doors_gap_;
  doors_gap_ = std::min(doors_gap_ * 2, kLongestDoorsGap);
}

void MeetingKeeper::renew_chore(File file, std::function<void()> write) {
  std::erase_if(chores_, [&](const Chore& chore) { return chore.file == file; });
  chores_.emplace_back(file, std::move(write));
}

void MeetingKeeper::note_title() {
  const meeting::Title* title = node_.meeting().log().find<meeting::Title>();
  if (title && std::exchange(title_, title->text) != title_)
    chores_.emplace_back(File::title,
                         [this, meeting = stored_, text = title_] { folder_.save_title(meeting, text); });
}

// Only the latest is of any use, so none is queued behind a write.
void MeetingKeeper::note_cap_debt() {
  if (writing_.valid() || failed_ || cap_debt_ == node_.cap_debt()) return;
  cap_debt_ = node_.cap_debt();
  const CapDebt debt{cap_debt_.until + api_lead(), cap_debt_.length};
  renew_chore(File::cap_debt, [this, debt] { folder_.save_cap_debt(debt); });
}

bool MeetingKeeper::tend(Instant now) {
  const bool has_read = history_reader_.tend(now, node_.meeting().archive());
  const bool ended = written_;
  if (ended) take_outcome(now);
  note_cap_debt();
  if (now >= next_write()) start_writing(now);
  return ended || has_read;
}

Result<> MeetingKeeper::finish(Instant now, const std::function<void()>& wait) {
  const auto await_write = [&] {
    while (!written_) wait();
    return take_outcome(now);
  };
  if (writing_.valid()) await_write();
  note_cap_debt();
  do {
    wanted_ = 0;       // no chore may be left
    cramped_ = false;  // nor any message, as there will be no more
    start_writing(now);
  } while (!await_write());
  folder_.close_history(stored_);
  return outcome_ ? history_outcome_ : outcome_;
}

std::optional<Result<>> MeetingKeeper::outcome_of(uint64_t write) const {
  if (write <= succeeded_) return Result<>{};
  return write <= ended_ ? std::optional{outcome_} : std::nullopt;
}

Instant MeetingKeeper::next_write() const {
  if (writing_.valid()) return kNever;
  const meeting::Meeting& meeting = node_.meeting();
  if (!chores_.empty() || unsaved_cap_ || meeting.organiser_key() != organiser_key_) return kLongAgo;
  const bool has_failed = failed_ || !history_outcome_;
  if (wanted_ > begun_) return has_failed ? written_at_ + kRetryGap : kLongAgo;
  if (!has_failed && !owing_ && !meeting.has_unsaved() && !meeting.history().archive().has_unsaved())
    return kNever;
  const bool pressing = !has_failed && (pressing_hash(meeting) != pressing_hash_ ||
                                        meeting.history().handover().awaits_disk() ||
                                        meeting.history().keeping().awaits_disk());
  return written_at_ + (pressing ? kPressingGap : kLeisurelyGap);
}

void MeetingKeeper::start_writing(Instant now) {
  meeting::Meeting& meeting = node_.meeting();
  if (const auto cap = std::exchange(unsaved_cap_, std::nullopt))
    chores_.emplace_back(File::cap, [this, cap] { folder_.save_cap(*cap); });
  const size_t unhurried = chores_.size();
  const bool has_new_key = std::exchange(organiser_key_, meeting.organiser_key()) != organiser_key_;
  if (std::exchange(doubts_key_file_, false) || has_new_key)
    chores_.emplace_back(File::organiser_key, [this, stored = stored_, key = organiser_key_] {
      folder_.save_organiser_key(stored, key);
    });
  if (std::exchange(stored_.ticket, meeting.ticket()) != stored_.ticket)
    chores_.emplace_back(File::meeting, [this, stored = stored_] { folder_.save_meeting(stored); });
  note_title();  // --title chooses by it as soon as the order is confirmed
  pressing_hash_ = pressing_hash(meeting);
  written_at_ = now;
  // On a slow disk, doors and names must not hold up an answer. Chores keep their order, so all go or none.
  const bool hurried = wanted_ == ++begun_ && chores_.size() == unhurried;
  std::vector<Chore> due;
  if (!hurried) due.swap(chores_);

  // After a failure nothing is known of what reached the disk, so all of it is appended again.
  const bool orders_only = cramped_ && !failed_;
  const bool afresh = !orders_only && log_bytes_ > fresh_log_bytes_ + StateFolder::kLongestLogBytes;
  meeting::Meeting::Unsaved news = orders_only ? meeting.unsaved_orders() : meeting.take_unsaved(failed_);
  Bytes history = cramped_ ? Bytes{} : meeting.archive().take_unsaved(!history_outcome_);
  writing_ =
      std::async(std::launch::async,
                 [this, afresh, orders_only, before = log_bytes_, stored = stored_, chores = std::move(due),
                  unsaved = std::move(news), history = std::move(history), history_before = history_bytes_,
                  all = afresh ? std::optional{meeting.take_unsaved(true).records} : std::nullopt] {
                   for (const Chore& chore : chores) chore.write();
                   const Written written{
                       unsaved.version,
                       folder_.save_owed(),
                       save_log(stored, unsaved.records, all),
                       history.empty() ? std::nullopt : std::optional{folder_.save_history(stored, history)},
                       history_before + history.size(),
                       folder_.owes(),
                       afresh,
                       orders_only,
                       folder_.is_cramped(stored),
                       all ? all->size() : before + unsaved.records.size()};
                   written_ = true;
                   wake_();
                   return written;
                 });
}

// A disk that has no room to begin the log afresh may still have some for what is new.
Result<size_t> MeetingKeeper::save_log(const Invitation& stored, const Bytes& news,
                                       const std::optional<Bytes>& all) {
  if (all) {
    if (const Result<size_t> size = folder_.save_log(stored, *all, true)) return size;
  }
  return folder_.save_log(stored, news, false);
}

bool MeetingKeeper::take_outcome(Instant now) {
  const Written written = writing_.get();
  written_ = false;
  const bool has_history = take_history_outcome(now, written);
  // What was just added rests on what is gone, and would be refused at the next start. A write that follows a
  // failure holds everything.
  if (written.log_bytes && !failed_ && *written.log_bytes < written.least_bytes) {
    spdlog::warn(
        "the meeting's log has been removed or cut short; what this node still holds is written again");
    failed_ = true;
    ask_for_write();
    return false;
  }
  if (!has_history) ask_for_write();
  outcome_ = written.log_bytes.and_then([&](size_t) { return written.files; });
  if (has_history) ended_ = begun_;
  if (has_history && outcome_) succeeded_ = ended_;
  owing_ = written.owing;
  failed_ = !written.log_bytes;
  log_bytes_ = written.log_bytes.value_or(log_bytes_);
  if (failed_) written_at_ = now;
  if (!failed_ && written.afresh) fresh_log_bytes_ = log_bytes_;
  if (!failed_) node_.meeting().confirm_saved(written.version, written.orders_only);
  if (!std::exchange(cramped_, written.cramped) && cramped_)
    spdlog::warn("the disk is nearly full, so only orders are saved from now on; free some space");
  return has_history;
}

bool MeetingKeeper::take_history_outcome(Instant now, const Written& written) {
  if (!written.history_bytes) return true;
  meeting::Archive& archive = node_.meeting().archive();
  const Result<size_t>& size = *written.history_bytes;
  history_outcome_ = size.map([](size_t) {});
  if (!size) written_at_ = now;
  if (!size) return true;
  history_bytes_ = *size;
  if (*size >= written.least_history_bytes) {
    archive.confirm_saved(*size);
    return true;
  }
  spdlog::warn(
      "the meeting's history has been removed or cut short; what this node still holds is written again");
  if (!archive.note_file_lost()) folder_.note_lost_history();
  return false;
}

}  // namespace tidemesh
