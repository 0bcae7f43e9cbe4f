#pragma once

#include "meeting/config.h"
#include "meeting/history/attendance.h"
#include "meeting/history/caption_book.h"
#include "meeting/history/custody.h"
#include "meeting/history/handover.h"
#include "meeting/history/moment.h"
#include "meeting/history/notes.h"
#include "meeting/history/quotas.h"
#include "meeting/history/soundness.h"
#include "meeting/keeping/keeping.h"
#include "meeting/votes/ballot_box.h"

namespace tidemesh::meeting {

// One's own message is pending, or else saved with fewer or with at least three copies at other members.
enum class ChatState : uint8_t { received, sending, delivered, sent };

// The chat, attendance and captions. Unlike the log they only grow, and nothing is ever dropped from them.
// This joins the archive, what is read from it, and the parts that spread it.
class History {
 public:
  struct Hooks {
    // This node is in the meeting, and that linked member has been seen to have the same orders. Until then
    // it may not know that it is shut out, or that those are to whom it would pass things on.
    std::function<bool(Peer)> trusts;
    // It is not trusted yet, and one of the two needs the other's history.
    std::function<void(Instant, Peer)> compare_orders_with;
    std::function<Quotas::Account(const PeerId&)> account_of;
    // That node is a chair's, or hosts a guest who chairs.
    std::function<bool(const PeerId&)> may_close;
  };
  History(const Log& log, Mesh& mesh, Outbox& outbox, Counters& counters, const Config& config, bool founder,
          Hooks hooks, Instant now);
  History(const History&) = delete;

  // False if the message is none of the history's, and is left as it was.
  bool handle(Instant now, Peer from, Message& message);
  void handle(const MeshEvent& event);
  // `absences` changes whenever this node has been out of touch. Call about ten times a second.
  void tick(HistoryMoment at, uint64_t absences);
  // Call after anything else.
  void pump(Instant now);
  // Who is hidden, or who let whom in, may have changed.
  void review_accounts() { quotas_.review(); }

  // With `parts`, those are sent in place of the text. It then returns the id of the first.
  Result<EntryId> say(HistoryMoment at, const std::string& text, const std::optional<FileId>& file = {},
                      std::vector<Enclosure> parts = {});
  void note_change(EntryId message) { transcript_.note_change(message); }
  // A message that a guest of this node has signed. It must be authentic.
  Result<> submit(Instant now, const Entry& message);
  // The same for a finished caption, of a guest or of this node.
  Result<> submit_caption(Instant now, const Entry& line);
  // Adds an authentic entry that is new here, unless its quota is full.
  bool take(const Entry& entry);
  // This node's own word for the attendance, or its ballots.
  EntryId write(HistoryMoment at, Body body);
  // Call about ten times a second. `organiser_key` is null unless this node has it.
  void tend_keepers(HistoryMoment at, bool is_in, const Seed* organiser_key);
  // It takes nothing more.
  void leave(Instant now);
  bool has_left(Instant now) const { return handover_.is_over(now) && keeping_.has_left(now); }

  bool has_spoken() const { return has_spoken_; }  // in this run, in the chat or the captions
  // For this node's messages and captions. True if any was wrong.
  bool correct_dates(const Correction& correction);

  const Archive& archive() const { return archive_; }
  Archive& archive() { return archive_; }
  const Transcript& transcript() const { return transcript_; }
  const Attendance& attendance() const { return attendance_; }
  const BallotBox& ballots() const { return ballots_; }
  const CaptionBook& captions() const { return captions_; }
  const Custody& custody() const { return custody_; }
  Custody& custody() { return custody_; }
  const Fetcher& fetcher(Section section) const { return exchange_.fetcher(section); }
  const Backfill& backfill(Section section) const { return exchange_.backfill(section); }
  const Readers& readers() const { return readers_; }
  Readers& readers() { return readers_; }
  const Holdings& holdings() const { return holdings_; }
  const Keeping& keeping() const { return keeping_; }
  Keeping& keeping() { return keeping_; }
  bool is_copy() const { return soundness_.is_copy(); }
  bool has_loss() const { return soundness_.has_loss(); }
  bool may_lack_orders() const { return soundness_.may_lack_orders(); }
  // How many other members are known to have it on their disks, up to three. Nothing while it is pending.
  std::optional<size_t> copies(EntryId id) const;
  // The last finished caption that this node has taken from that author in this run, or zero.
  EntryId last_caption_by(const PeerId& author) const { return peek(last_captions_, author); }
  // No more is known to be on its way. Nothing is, from the moment that `absences` has changed.
  bool is_complete(Section section, uint64_t absences) const;
  // The authors whose numbering has had a gap for longer than news takes.
  const std::vector<PeerId>& lasting_gaps() const { return lasting_gaps_; }
  // The hosts whose batches of guests' visits have a gap. With `now`, only if it has outlasted the news.
  std::vector<PeerId> hosts_with_gaps(Instant now = kNever) const;
  Handover& handover() { return handover_; }
  const Handover& handover() const { return handover_; }
  uint64_t version() const {
    return archive_.version() + transcript_.changes().size() + custody_.changes() + changes_;
  }

  // The history keeps a few small things in the log's file: that its node is in, whether
  // the folder is sound, and its pledge as a keeper.
  Notes& notes() { return notes_; }
  // What belongs in the log's file: those, and all the rest if the host has no file for that.
  bool has_unsaved() const;
  void append_unsaved(Bytes& records, bool everything);
  void confirm_saved();

 private:
  void show(const Entry& entry, size_t bytes, bool is_stored);
  void add(const Entry& entry);
  bool take_stub(const Stub& stub);
  void follow_chain();
  void publish(Instant now, const Entry& entry);
  Result<> check_room(const PeerId& author) const;
  uint64_t quota_for(const Entry& entry) const;
  bool is_safe_here(EntryId id) const;
  void review_gaps(Instant now);
  bool handle_receipts(Instant now, Peer from, const Message& message);

  const Log& log_;
  Mesh& mesh_;
  Hooks hooks_;
  Archive archive_;
  Transcript transcript_{&archive_.stubs()};
  Attendance attendance_;
  BallotBox ballots_;
  CaptionBook captions_{&archive_.stubs()};
  Readers readers_{log_, mesh_, attendance_, transcript_};
  Holdings holdings_{log_, archive_};
  Soundness soundness_{archive_};
  Quotas quotas_;
  Exchange exchange_;
  Keeping keeping_;
  Custody custody_;
  Handover handover_;
  Notes notes_;

  bool has_own_file_;
  bool was_stored_ = false;  // the folder had a history at the start
  EntryId last_written_ = 0;
  Instant now_;
  std::optional<uint64_t> absences_;
  std::pair<uint64_t, uint64_t> followed_;  // the chain's forks and length
  std::set<EntryId> sent_earlier_;          // as an earlier release has noted
  std::map<PeerId, EntryId> last_captions_;
  std::map<PeerId, Instant> gaps_since_;
  std::vector<PeerId> lasting_gaps_;
  std::map<PeerId, Instant> batch_gaps_since_;  // but for those that were on the disk
  uint64_t changes_ = 0;
  OwnDates own_dates_;
  bool has_spoken_ = false;
  RateLimit saying_{20, 500ms};
  uint64_t said_ = 0;
};

}  // namespace tidemesh::meeting
