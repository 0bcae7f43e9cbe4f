#pragma once

#include "meeting/meeting.h"

namespace tidemesh {

// What every page is told of the people: all of a small meeting, or else those who matter to the call and a
// sample of the rest. It is worked out and written once for all of a node's guests.
class Outline {
 public:
  void refresh(Instant now, const meeting::Meeting& meeting);
  // These go up when the state, or the members, have changed.
  uint64_t state_edition() const { return state_edition_; }
  uint64_t members_edition() const { return members_edition_; }

  bool is_partial() const { return counts_.has_value(); }
  meeting::Person describe(const meeting::Meeting& meeting, const Member& member) const;

  // What one viewer is told beside that.
  struct Own {
    meeting::View view;  // its `people` are the viewer, and any whom it is to see in particular
    size_t waiting = 0;  // of whom the view has the first
    size_t in_doubt = 0;
    size_t no_room = 0;
    std::optional<size_t> found;
    std::vector<meeting::Person> page;

    bool operator==(const Own&) const = default;
  };
  std::string state_json(const Own& own) const;
  // With the tracks that this viewer can play.
  std::string members_json(const MemberStatus& viewer, const audience::Placement& placement) const;

 private:
  struct Counts {
    size_t relays = 0;
    size_t hands = 0;
    size_t muted = 0;
    PeerId listed_up_to;
    bool is_rough = false;

    bool operator==(const Counts&) const = default;
  };
  // Each one's key, and its object in a list.
  using Written = std::vector<std::pair<PeerId, std::string>>;

  meeting::Present pick_people(const meeting::Meeting& meeting, Counts& counts) const;
  void refresh_state(const meeting::Meeting& meeting);
  void refresh_members(const meeting::Meeting& meeting);
  std::string counts_json(const Own& own) const;

  Instant refreshed_at_ = kLongAgo;
  uint64_t version_ = 0;
  uint64_t orders_ = 0;
  uint64_t state_edition_ = 0;
  uint64_t members_edition_ = 0;
  meeting::Cameras cameras_;
  meeting::Crowd crowd_;
  std::optional<Counts> counts_;
  Written people_;
  std::string lists_;
  std::vector<MemberStatus> members_;
  std::vector<AudienceId> audiences_;  // of those of them who send
  Written members_written_;
};

}  // namespace tidemesh
