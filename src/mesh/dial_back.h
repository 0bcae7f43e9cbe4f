#pragma once

#include <set>

#include "mesh/contacts.h"
#include "mesh/greeter.h"
#include "mesh/links.h"
#include "mesh/own_address.h"

namespace tidemesh {

// Finds whether a node can be reached, by asking linked members to knock at it from a port that they have
// never used. No hole in a NAT lets that in, however long the NAT remembers, and it needs no member that the
// node has kept away from. One knock that arrives outweighs any number that do not.
//
// A firewall may let a member send from its usual port alone. So it says that it has knocked only once
// somebody has shown it the token of such a knock of its, from where it is now.
class DialBacks {
 public:
  enum class Verdict : uint8_t { arrived, shut_out };

  DialBacks(const Directory& directory, Links& links, Greeter& greeter, const OwnAddress& address,
            const Contacts& contacts, uint64_t seed);

  // While wanted, the test is repeated now and then.
  void set_wanted(Instant now, bool wanted);
  void note_move(Instant now);
  std::optional<Verdict> poll_verdict() { return std::exchange(verdict_, std::nullopt); }
  bool has_lately_arrived(Instant now) const;

  void handle(Instant now, Peer from, const DialBack& message);
  void handle_knock(Instant now, const Address& from, Instant token);
  void handle_timeout(Instant now);
  Instant next_wake() const { return next_at_; }

 private:
  Instant draw_token();
  void oblige(Instant now, Peer asker);
  std::vector<Peer> outside_links() const;
  void ask(Peer helper);
  void rest(Instant now, Duration pause);

  const Directory& directory_;
  Links& links_;
  Greeter& greeter_;
  const OwnAddress& address_;
  const Contacts& contacts_;
  Random random_;

  Instant token_;
  bool own_knocks_arrive_ = false;
  Allowance favours_;

  int rounds_ = 0;
  std::set<RunTag> asked_;
  std::set<RunTag> have_knocked_;
  int knocks_ = 0;  // that they say they have sent
  std::optional<Address> arrived_from_;
  Instant arrived_at_ = kLongAgo;
  std::optional<Verdict> verdict_;
  Instant next_at_ = kNever;
};

}  // namespace tidemesh
