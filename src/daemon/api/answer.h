#pragma once

#include "daemon/store/meeting_keeper.h"
#include "meeting/meeting.h"

namespace tidemesh {

// The answer to an action. A confirmation means that it is safe, so `done` may have to wait.
class ActionReply {
 public:
  // The JSON of `done`, or a refusal.
  using Outcome = Result<std::string>;

  static constexpr std::string_view kDismissedMeanwhile =
      "you have been dismissed as a chair meanwhile, so the order may not stand; ask the organiser";

  // This gives `done` once all that the node has now is on its disk. `unsaved` says how things stand if not.
  static ActionReply once_saved(Instant now, MeetingKeeper& keeper, std::string json, const char* unsaved);
  // Other members' disks will do as well for a message, so that a full one does not end the chat.
  static ActionReply once_message_is_saved(Instant now, MeetingKeeper& keeper, std::string json,
                                           meeting::EntryId message);
  // The same for a ballot or a caption, which also waits for the keepers. It says if that is `pending`, and
  // how many `copies` are known if those are fewer than three.
  static ActionReply once_entry_is_kept(Instant now, MeetingKeeper& keeper, std::string json,
                                        meeting::EntryId entry, const char* unsaved);
  // The same for the orders that have been given here, but those need this node's disk too.
  static ActionReply once_orders_are_kept(Instant now, MeetingKeeper& keeper, std::string json,
                                          meeting::Meeting& meeting, const char* unsaved);
  // This gives it once another member holds the orders that the node has now.
  static ActionReply once_orders_are_held(Instant now, meeting::Meeting& meeting);
  // This gives what `poll` does, once that is anything.
  using Poll = std::function<std::optional<Outcome>(Instant)>;
  static ActionReply once_known(Poll poll);
  explicit ActionReply(Outcome at_once) : outcome_(std::move(at_once)) {}
  // In place of its own outcome, once its wait has ended well.
  void then_give(Poll poll) { sequel_ = std::move(poll); }

  // The meeting's state may show what the action did before its answer is given.
  bool may_be_overtaken_by_state() const;
  size_t bytes() const { return outcome_ ? outcome_->size() : outcome_.error().message.size(); }
  // Nothing while it has to wait.
  std::optional<Outcome> poll(Instant now, meeting::Meeting& meeting);

 private:
  struct Write {
    const MeetingKeeper* keeper;
    uint64_t number;
    Instant since;
    const char* unsaved;
    std::optional<meeting::EntryId> message{};
    std::optional<meeting::EntryId> entry{};
    std::optional<meeting::OrderCustody::Wait> orders{};

    std::optional<Result<>> poll(Instant now, const meeting::Meeting& meeting) const;
    bool is_pending(const meeting::Meeting& meeting) const;
    std::optional<size_t> copies(Instant now, meeting::Meeting& meeting);
  };

  Outcome outcome_;
  Poll sequel_;
  std::variant<std::monostate, Poll, Write, meeting::OrderCustody::Wait> wait_;
};

}  // namespace tidemesh
