#pragma once

#include <functional>

#include "mesh/directory.h"
#include "mesh/links.h"

namespace tidemesh {

// So many members keep a link to an outsider. One of them may be its door. More would only show it more of
// the members.
inline constexpr size_t kKeepers = 2;

// Hides the members that are not admitted from the layers above, to which they have gone or never came. They
// stay in the directory and may have links, so that a chair can see who waits and they can be told why.
class Gate {
 public:
  using Rule = std::function<bool(const PeerId&)>;

  Gate(Directory& directory, Links& links) : directory_(directory), links_(links) {}

  void set_rule(Rule admits) { admits_ = std::move(admits); }
  bool admits(const PeerId& id) const { return !admits_ || admits_(id); }
  // Applies the rule to a listed member, and says whether that has moved it in or out.
  bool review(Peer peer);
  void forget(Peer peer);
  // For after any change of the directory or of the links that are up.
  void relist();

  bool is_outsider(Peer peer) const { return !outsiders_.empty() && links_.is_outsider(peer); }
  std::optional<Peer> hide(std::optional<Peer> peer) const {
    return peer && is_outsider(*peer) ? std::nullopt : peer;
  }
  std::span<const Peer> members() const { return outsiders_.empty() ? directory_.members() : members_; }
  std::span<const Peer> linked() const { return outsiders_.empty() ? links_.up() : linked_; }
  std::span<const Peer> outsiders() const { return outsiders_; }
  size_t cameras() const;
  uint64_t changes() const { return changes_; }
  std::optional<MeshEvent> poll_event();

 private:
  Directory& directory_;
  Links& links_;
  Rule admits_;
  std::vector<Peer> outsiders_;
  std::vector<Peer> members_;  // these two only while there are outsiders
  std::vector<Peer> linked_;
  std::deque<Peer> moved_;
  uint64_t changes_ = 0;  // among the outsiders
};

}  // namespace tidemesh
