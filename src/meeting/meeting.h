#pragma once

#include "base/periodic.h"
#include "base/status.h"
#include "meeting/amender.h"
#include "meeting/author.h"
#include "meeting/barriers.h"
#include "meeting/captions.h"
#include "meeting/config.h"
#include "meeting/countersigner.h"
#include "meeting/gate.h"
#include "meeting/guest_counts.h"
#include "meeting/guest_list.h"
#include "meeting/history/visits.h"
#include "meeting/line_numbers.h"
#include "meeting/order_custody.h"
#include "meeting/private_words.h"
#include "meeting/quiet_guests.h"
#include "meeting/saved.h"
#include "meeting/verdict.h"
#include "meeting/view.h"
#include "meeting/votes/teller.h"

namespace tidemesh::meeting {

// The state that all members share: who chairs, who is in, who may speak and be seen, the chat and the
// attendance. A value with no clock, socket or disk. It joins its parts, and tells the mesh whom to shut out.
class Meeting {
 public:
  Meeting(const Seed& identity, const Invitation& invitation, Config config, Mesh& mesh, Counters& counters,
          Instant now);
  Meeting(const Meeting&) = delete;

  // For the node.

  // Before anything is served in a turn: the node may have been paused or cut off since the last.
  void notice_absence(Instant now);
  // Returns the messages that are not the meeting's, with their senders.
  std::vector<std::pair<Peer, Message>> handle_letters(Instant now);
  void handle(Instant now, const MeshEvent& event);
  void handle_timeout(Instant now);
  Instant next_wake() const { return floor_changed_ ? kLongAgo : std::min(tick_at_, outbox_.next_wake()); }
  // The node stops. It should stay until it has handed over the chat and the visits that it holds.
  void leave(Instant now);
  bool has_handed_over(Instant now) const { return !is_admitted() || history_.has_left(now); }
  // Whether this member's track may be played. It may be this node itself.
  bool may_send(const Member& member, Track track) const;
  tl::unexpected<Error> why_silenced(Track own) const;
  bool is_admitted() const { return own_standing_ == Standing::admitted; }
  Result<> check_admitted() const;
  // Whatever signs, serves or bears witness asks one of these. The second goes by the start of this turn.
  Result<> check(Instant now, Deed deed) const { return meeting::check(footing(now), deed); }
  bool may(Deed deed) const { return allows(footing_, deed); }
  bool may(Instant now, Deed deed) const { return allows(footing(now), deed); }
  bool serves_guests() const { return may(Deed::serve_guests); }
  // For a request that is worth holding until then. It permits nothing.
  Result<> check_caught_up(Instant now) const;
  // True if that may have changed for anybody since the last call.
  bool take_change() { return std::exchange(floor_changed_, false); }

  // Sends that order ahead of all else, if it is held, to a member that cannot wait for gossip to bring it.
  void send_order(Instant now, Peer to, EntryId name) {
    if (const Entry* order = find_barrier(log_, name)) outbox_.repeat_order(to, *order);
    outbox_.flush(now);
  }

  // Who hears whom.

  const audience::Placement& placement() const { return placement_; }
  // Its user, if joined, and its guests.
  std::vector<PeerId> own_people() const;
  // Both are in the meeting, and that is the person's own node or its host.
  bool serves(const PeerId& node, const PeerId& person) const;
  // Those who record in that person's room, or hear them from another.
  std::vector<PeerId> recorders_of(const PeerId& person) const;
  void narrow_to_room(View& view, const PeerId& viewer) const;
  void set_region(std::string name) { author_.set_region(std::move(name)); }
  const PrivateWords& words() const { return words_; }
  // Nothing unless it is for this node's user.
  std::optional<Bytes> open(const audience::Sealed& sealed, const PeerId& author) const {
    return audience::open(sealed, author, mesh_.identity());
  }
  // Of the user's message in a working group.
  ChatState state_of_parts(EntryId first, size_t count) const;

  // For the guests of this node.

  // The pass must have been checked. `end` is for one who is no longer here.
  void host(Instant now, const Hosting& guest, End end = End::closed);
  bool can_seat_more() const { return visits_.guests().can_seat_more(); }
  void hear_guest(Instant now, RunTag guest) { visits_.guests().hear(now, guest); }
  void lose_guest(RunTag guest, Instant heard_at) { visits_.guests().lose(guest, heard_at); }
  // Those of other hosts who are not on the mesh's list.
  std::span<const GuestMember> quiet_guests() const { return quiet_.listed(); }
  // Publishes what a guest has signed.
  Result<> submit(Instant now, Entry entry);
  // Publishes those that it has missed. `afford` is asked before each signature is checked.
  void take_orders(Instant now, std::vector<Entry> orders, const std::function<bool()>& afford);
  // The orders for an action of a guest who chairs, with no signatures yet. `ticket` is for a new link.
  Result<std::vector<Entry>> draft_for(Instant now, const PeerId& guest, const Action& action,
                                       const PeerId& ticket);
  Result<> give_guests_orders(Instant now, std::vector<Entry> orders);
  Standing standing(const PeerId& id) const;
  // A later pass hides it. Or somebody else has its run here, or claims it and may have it at other nodes.
  bool has_lost_run(const Pass& pass) const;
  bool is_claimed_by(const Pass& pass, RunTag host) const {
    return guests_.claims.contains({pass.run, host});
  }
  bool is_contested(const Pass& pass) const { return guests_.contested.contains(pass.run); }
  const GuestList& guests() const { return guests_; }
  // The earliest stamp that a guest's next entry should have.
  Stamp next_stamp(Instant now);

  // For the application.

  // How a refusal begins that only asks for a little patience.
  static constexpr std::string_view kStillLearning = "this node is still learning who has come";
  static constexpr std::string_view kStillCounting = "this node is still catching up with who is here";
  // Returns the id of a chat message, of a question or of the batch that holds a ballot, and zero for
  // anything else.
  Result<EntryId> act(Instant now, const Action& action);
  // Returns the number of its line.
  Result<uint64_t> caption(Instant now, CaptionRequest request);
  // Whether a speech engine listens at this node. The captions say so, while it is the captioner.
  void set_listening(Instant now, bool listens);
  // Whether a person takes part at this node. Otherwise it only relays, and hosts guests.
  void set_joined(Instant now, bool joined);
  bool is_joined() const { return is_joined_; }
  // It was joined from its start, but its person has yet to come. Its stay ends, and it has paid no visit.
  void withdraw_visit(Instant now);
  // Once its user has joined, no lock puts it out, or its guests, because the last page has been closed.
  void stay_until_leave() { stays_until_leave_ = true; }
  // Nor because its user has left: callers have no other host. That user is still kept out.
  void stay_for_callers(Instant now);
  // Its last page was closed then, or never. If none comes back, that is when the visit has ended.
  void set_unattended_since(Instant since) { visits_.set_unattended_since(since); }
  // This visit is about to end because the program or its page was stopped, which may be only to restart it.
  void note_stop() { was_stopped_ = true; }
  bool was_stopped() const { return was_stopped_; }
  // Any kind but a hand, which a chair can lower too and so is an action.
  void set_signal(Instant now, Signal::Kind kind, bool on);
  Result<> import_organiser_key(Instant now, const Seed& key);
  void forget_organiser_key();
  const std::optional<Seed>& organiser_key() const { return chair_.organiser_key(); }
  // The key for this node's invitations, and whether those still let anybody in.
  const std::optional<Seed>& ticket() const { return author_.ticket(); }
  bool has_current_link() const;
  OrderCustody& order_custody() { return order_custody_; }
  Parting& parting() { return replicator_.parting(); }

  Standing standing(Instant now) const { return footing(now).shown(); }
  // On the rows as they are now, for a question that was asked then. Nothing while this node finds out, which
  // it does for as long as this is repeated: about ten times a second, for up to Verdict::kLongestWait.
  // With `vote`, the rows are of that one alone.
  std::optional<Verdict> verdict(Matter matter, Instant asked_at, Instant now, EntryId vote = 0) const;
  // The same for whoever needs a majority now. With `stop`, it is whole only once that vote is stopped.
  std::optional<Verdict> ask_keepers(Instant asked_at, Instant now, EntryId stop = 0) const;
  // The keepers have stopped that vote, and all that they had saved is here.
  bool can_count(EntryId question) const;
  // The organiser makes this node the only keeper, without a majority. Others are named again as they come.
  Result<> carry_on(Instant now);
  // No more of that section is known to be on its way. That is for a display that stays open, and is no
  // verdict.
  bool is_complete(Section section, Instant now) const;
  // It is in, but has yet to get the whole list of people, or their hands, cameras and other signals.
  bool is_counting_heads() const;
  // It may have stopped waiting for that, but cannot tell that it has the whole list.
  bool is_list_partial() const;
  // As this node's user sees it, or else one of its guests.
  View view(Instant now, const Member* guest = nullptr) const;
  // That viewer is told who else is there.
  bool is_inside(Instant now, const Member* guest) const;
  // It takes no longer in a large meeting.
  View view_without_crowd(Instant now, const Member* guest) const;
  // Until then, a view's attendance may be called complete though it lacks somebody who is there.
  void check_attendance(View& view, bool inside) const;
  // For a guest who has yet to say who it is. It names nobody.
  View lobby() const;
  const Roster& roster() const { return roster_; }
  Present present() const { return roster_.everybody(); }
  std::vector<Person> guests_without_room() const;
  const GuestList& guest_list() const { return guests_; }
  MemberStatus status_of(const Member& member) const;
  bool shows_members_to(const Member& guest) const {
    return mesh_.guest(guest.run, guest.id) && serves_guests();
  }
  bool is_running(const PeerId& node, RunTag run) const {
    const Member* member = node == self().id ? &self() : mesh_.participant(node);
    return member != nullptr && member->run == run;
  }
  const Member& self() const { return mesh_.self(); }
  // As in the view.
  size_t head_count() const { return roster_.head_count(); }
  std::vector<std::string> void_orders() const;
  // The name that a chair vouches for now, or null. It says nothing of the past: see past.h.
  const std::string* vouched_name(const PeerId& id) const;
  ChatState state_of(EntryId message, const Member* guest = nullptr) const;
  // A message that brings a file has come no further than that has.
  void set_file_state(EntryId message, ChatState state);
  // Those who have written messages that are not to be shown, in order.
  const std::vector<PeerId>& hidden_authors() const { return hidden_; }
  // Of an entry by this node or one of its guests: this node has it on its disk, or else the keepers have.
  bool is_on_a_disk(EntryId message) const;
  // No more can come. They rise for some seconds while members who have just come are made keepers.
  bool has_all_copies(size_t copies) const {
    return copies >= std::min(Custody::kCopies, roster_.other_nodes());
  }
  // All at once, which takes too long for a node in a call: see AttendanceSheet.
  std::vector<Attendee> attendance() const;
  bool is_present(const PeerId& id, RunTag run) const;
  // The nodes that have fallen silent with no goodbye, and are not back.
  std::vector<Silent> silent_nodes(Instant now) const;
  Date members_date() const;
  // As for the attendance: where the members' clocks are evenly split, a chair's.
  Date caption_date() const;
  // By which certificates expire.
  Date certificate_date() const { return today_ + certificate_lead_; }
  // How many have, which can shut their holders out with no new order.
  size_t lapsed() const { return lapsed_; }
  const Log& log() const { return log_; }
  const History& history() const { return history_; }
  const Teller& teller() const { return teller_; }
  // Goes up whenever any of these may have changed.
  uint64_t version() const {
    return log_.version() + history_.version() + mesh_.outsider_changes() + quiet_.changes() +
           teller_.changes() + words_.version() + changes_;
  }

  // For the host.

  // The wall clock, which may jump.
  void set_date(Instant now, Date date);
  // The same, but only after a jump forward. It is cheap enough for every turn and request.
  void notice_sleep(Instant now, Date date);
  struct Unsaved {
    Bytes records;  // to append to those that Config::saved will be given
    uint64_t version = 0;
  };
  bool has_unsaved() const { return log_.version() != taken_at_ || history_.has_unsaved(); }
  // With `everything`, the records can replace all earlier ones.
  Unsaved take_unsaved(bool everything = false);
  // For a disk that has room for nothing else. They are given again until they are confirmed.
  Unsaved unsaved_orders() const;
  // It has a file of its own.
  Archive& archive() { return history_.archive(); }
  // They are on the disk. Until then no other member is told that its message is safe here.
  void confirm_saved(uint64_t version, bool orders_only = false) {
    log_.confirm_saved(version, orders_only);
    if (!orders_only) history_.confirm_saved();
  }

 private:
  // A verdict, and how long after the question it is given up on a better one.
  struct Finding {
    Verdict verdict;
    Duration stands_after = Verdict::kLongestWait;
  };
  std::optional<Verdict> settle(Finding finding, Instant asked_at, Instant now, EntryId stop = 0) const;
  Finding weigh_proof(Instant asked_at, Instant now, bool needs_majority) const;
  Finding weigh_without_majority(const Quorum& quorum, bool needs_majority) const;
  Finding cover(Finding finding, Matter matter, EntryId vote) const;
  Finding weigh_people(Instant now) const;
  std::optional<Finding> find_gap(Matter matter, EntryId vote) const;
  std::vector<PeerId> those_without_visits() const;

  Knowledge knowledge(Instant now) const;
  Footing footing(Instant now) const;
  bool has_door_closed_on_user() const;
  Standing shown_to(Instant now, const Member* guest) const;
  Author::Moment moment(Instant now);
  HistoryMoment history_moment(Instant now);
  History::Hooks history_hooks();
  Quotas::Account account_of(const PeerId& id) const;
  void review_hidden();
  void tend_history(Instant now);
  void report_unadmitted(Instant now);
  bool may_close(const PeerId& node) const;
  void review_quorum(Instant now);
  void finish_closes(Instant now);
  void add_history_to(View& view, Instant now, bool inside) const;
  void review_certificate_date();
  void note_date(Instant now, Peer from, const Summary& summary);
  Crowd crowd(const Present& people) const;
  bool may_lack_news() const;
  bool is_there(const Entry& entry) const;
  void give_title(Instant now);
  void follow_log(Instant now);
  Chair::Publish publisher();
  Doorkeeper::Moment door_moment(Instant now);
  Company company(Instant now) const;
  Result<> check_can_order(Instant now, const PeerId& chair, const Action& action) const;
  std::multimap<PeerId, Date> records_since(Date date) const;
  Situation situation_for(Instant now, const Action& action);
  Result<> give_order(Instant now, const Action& action);
  void tend_door(Instant now);
  void end_users_stay(Instant now);
  void review_removals(Instant now);
  void review_orders(Instant now);
  void review_grace(Instant now);
  Standing standing_by(const PeerId& id, Date today) const;
  void add_orders_to(View& view, const Member* guest) const;
  void announce_role(Instant now);
  void review_serving(Instant now);
  bool is_treated_wrongly(const PeerId& id) const;
  void review_admission(Instant now);
  void tell_of_own_guests(Instant now);
  void review_guests(Instant now);
  void review_guests_if_due(Instant now);
  void review_cameras();
  void review_placement(Instant now, bool has_new_orders, const std::set<PeerId>& choosers);
  using PeopleByRoom = std::vector<std::vector<RoomsView::Companion>>;
  const PeopleByRoom& people_by_room() const;
  RoomsView rooms_for(const PeerId& viewer) const;
  PeerId node_of(const Member& person) const;
  Result<> choose(Instant now, const Action& action);
  Result<> check_may_caption(const PeerId& author) const;
  bool may_be_thought_in_a_room(Instant now);
  bool may_have_been_in_a_room(Instant now, Instant since);
  Result<EntryId> say(Instant now, const Action& action);
  Result<EntryId> whisper(Instant now, const Action& action);
  PrivateWords::Hooks word_hooks();

  Seed secret_;
  Mesh& mesh_;
  Counters& counters_;
  Log log_;
  Outbox outbox_;
  CatchUp catch_up_;
  Replicator replicator_;
  History history_;
  Visits visits_;
  Teller teller_;
  OrderCustody order_custody_;
  Author author_;
  Doorkeeper doorkeeper_;
  Chair chair_;
  Countersigner countersigner_;
  Amender amender_;
  RateLimit captioning_{20, 200ms};  // within what others push on: see PushBudget
  audience::Placement placement_;
  Instant rooms_open_at_ = kLongAgo;
  Instant in_a_room_at_ = kLongAgo;
  Instant first_placed_at_ = kNever;
  EntryId recall_known_ = 0;  // the order on rooms under which the user last wrote
  mutable PeopleByRoom by_room_;
  mutable uint64_t by_room_version_ = 0;
  PrivateWords words_{log_, mesh_, outbox_, word_hooks()};
  EntryId listens_under_ = 0;  // that order, as its last line says
  LineNumbers line_numbers_{history_.captions(), mesh_.self().id};
  std::string title_to_give_;
  bool is_joined_;
  bool is_relay_;
  bool stays_until_leave_ = false;
  bool stays_for_callers_ = false;
  bool user_is_out_ = false;
  bool joins_once_admitted_ = false;
  bool was_stopped_ = false;
  bool owes_goodbye_ = false;  // for a visit that was withdrawn

  Instant date_set_at_;
  Date date_set_;
  Date today_;
  Date certificate_lead_ = 0;  // wraps around if this node's clock is ahead
  Instant tick_at_;
  Periodic expiry_;
  Periodic roll_call_;
  uint64_t orders_followed_ = 0;  // the hashes of those sections when they were last looked at
  uint64_t signals_followed_ = 0;
  uint64_t badges_followed_ = 0;
  uint64_t unadmitted_sought_ = 0;  // the hash of the orders then, plus its batches of badges
  uint64_t urgent_orders_followed_ = 0;
  Instant orders_followed_at_ = kLongAgo;
  Standing own_standing_ = Standing::admitted;  // as the log has it
  Footing footing_;
  size_t lapsed_ = 0;
  std::array<bool, 2> shown_complete_{};  // chat and visits
  std::array<bool, 2> shown_counting_{};
  std::array<std::vector<PeerId>, 2> shown_claimants_;
  Quorum shown_quorum_;
  Instant majority_at_ = tick_at_;             // when one was last here
  std::map<EntryId, Instant> unclosed_since_;  // the votes that are stopped
  std::map<EntryId, ChatState> file_states_;
  std::vector<PeerId> hidden_;
  uint64_t hidden_reviewed_ = 0;  // the hashes of the orders and badges, and the number of authors
  std::optional<std::vector<PeerId>> placed_;  // nothing while any camera may send
  // Those whom this node served when the latest closing came. They stay for a moment, while its roll or their
  // badges are on the way.
  struct Grace {
    std::vector<EntryId> closings;
    std::set<PeerId> served;
    Instant since = kLongAgo;
    bool for_roll = false;
    bool for_badge = false;
    bool is_catching_up = true;
  };
  Grace grace_;
  std::vector<PeerId> shown_unmet_;
  GuestList guests_;
  QuietGuests quiet_;
  Roster roster_;
  CountSpreader counts_;
  // A list is rebuilt at once while it is short, and otherwise no more often than its length allows.
  struct Rebuilding {
    bool is_stale = false;
    Instant not_before = kLongAgo;
  };
  Rebuilding guests_rebuilding_;
  bool admission_stale_ = false;
  bool cameras_stale_ = false;
  bool floor_changed_ = false;
  uint64_t changes_ = 0;
  uint64_t taken_at_ = 0;
  bool has_marked_log_ = false;
};

}  // namespace tidemesh::meeting
