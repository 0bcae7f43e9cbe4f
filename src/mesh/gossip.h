#pragma once

#include <map>
#include <unordered_map>

#include "mesh/own_announcement.h"
#include "mesh/twin_watch.h"
#include "mesh/vetting.h"
#include "mesh/wishes.h"

namespace tidemesh {

// Sends rumours, in as many messages as they need.
void tell(Links& links, Peer peer, std::span<const Rumour> rumours);

// Cuts these down to the few that a swamped node tells of: the easiest to reach and ask for the rest.
void keep_handful(std::vector<Peer>& members, const Directory& directory, Random& random);

// Keeps the directory the same everywhere. Pressing news is pushed whole to every partner. Other news goes as
// a rumour of six bytes, and is fetched once. Digests, compared with a partner each second, catch what was
// lost.
class Gossip {
 public:
  Gossip(OwnAnnouncement& self, Directory& directory, Links& links, Vetting& vetting, Counters& counters,
         uint64_t seed, Instant now);

  void handle(Instant now, Peer from, Announcement announcement);
  void handle(Instant now, Peer from, const Have& have);
  void handle(Instant now, Peer from, const Want& want);
  void handle(Instant now, Peer from, const Digest& digest);

  // Takes in whom vetting has believed, and removes whom it has struck off.
  void follow_vetting(Instant now);
  // For a peer that has shown itself in a handshake. Returns its handle, unless it is refused.
  std::optional<Peer> admit(Instant now, Announcement announcement);
  // Runs that guests have. No node is listed under one of them, once this node knows who is there: until then
  // it cannot tell which of the two came first, and takes it that the node did. One that has earned its run
  // is always listed, and one that claims a run that is `owned` never is. Returns whether any such was
  // dropped.
  bool reserve(Instant now, std::vector<RunTag> runs, std::vector<RunTag> owned);
  // A node was refused under that one. Others, who joined later, may have listed it.
  bool is_claimed(RunTag reserved) const { return claimed_.contains(reserved); }
  void note_knows_everybody() { knows_everybody_ = true; }
  bool gives_way() const { return twin_watch_.gives_way(); }
  Instant matched_at() const { return matched_at_; }
  void link_came_up(Instant now, Peer peer);
  // They may have moved, along with the partners who would have said so. Whoever spoke last is asked for
  // news.
  void ask_after(std::span<const Peer> missed);
  // All who are listed become stale. It asks after them, and gives up those of whom nobody knows.
  void note_long_sleep();
  void suspect(Instant now, Peer peer);
  // An outsider gets no gossip, but must be able to refute what is said of itself.
  void tell_of_suspicion(Peer outsider);
  // Signs and sends this node's own announcement. handle_timeout() does so whenever one is due.
  void publish(Instant now);
  // To every partner but the one that it came from, or while this node is swamped, to a few.
  void push(Instant now, const Bytes& message, std::optional<Peer> from);

  std::vector<Peer> partners(Instant now) const;

  void handle_timeout(Instant now);
  Instant next_wake() const { return std::min({flush_at_, compare_at_, self_.next_wake()}); }

 private:
  struct News {
    Rumour rumour;
    std::optional<Peer> from;
  };

  void learn(Instant now, Peer from, Announcement announcement);
  void make_room(Instant now);
  bool refuses_claim(const Announcement& announcement);
  void pass_on_claim(Instant now, Peer from, const Announcement& claim);
  void spread(Instant now, const Announcement& announcement, bool pressing, std::optional<Peer> from);
  void spread_rumour(Instant now, const Rumour& rumour, std::optional<Peer> from);
  // Returns what this node knows better, if anything.
  std::optional<Rumour> weigh(Instant now, Peer from, const Rumour& rumour);
  void flush(Instant now);
  // The partners that news is passed on to.
  std::vector<Peer> audience(Instant now);
  void send_handful(Peer to, std::span<const RunTag> runs);
  bool has_strong_partner(Instant now) const;
  void compare_with(Instant now, Peer peer);
  // Those that are taken for living only on the strength of what was heard before a long sleep.
  std::vector<Peer> stale_members();
  void ask_after_stale(Instant now, Peer peer);
  void give_up_stale(Instant now);
  std::vector<Peer> suspects() const;
  void ask_after_suspects(Instant now, Peer peer);
  // Of the members that are present and not suspected, this node among them.
  Digest own_digest(uint16_t salt) const;

  OwnAnnouncement& self_;
  Directory& directory_;
  Links& links_;
  Vetting& vetting_;
  Counters& counters_;
  Random random_;
  Wishes wishes_;
  TwinWatch twin_watch_;
  // It lost its place to a run that it had succeeded. No rumour would tell that one, as nobody lists both.
  std::optional<Announcement> displaced_twin_;
  uint64_t salt_ = random_();
  std::unordered_map<uint64_t, Allowance> changes_;  // of those that have changed lately, by the salted run
  std::vector<News> news_;
  std::vector<RunTag> reserved_;
  std::vector<RunTag> owned_;
  std::map<RunTag, bool> claimed_;  // of the reserved, and whether the claim has been passed on
  uint64_t comparisons_ = 0;
  bool knows_everybody_ = false;  // it has had the same directory as a partner, or it began the meeting
  Instant flush_at_ = kNever;
  Instant next_rumours_at_ = kLongAgo;
  Instant compare_at_;
  Instant news_at_ = kLongAgo;
  Instant matched_at_ = kLongAgo;      // when another's digest was last the same as its own
  Instant first_matched_at_ = kNever;  // since the last long sleep
  Instant healed_at_ = kLongAgo;       // when a cut last seemed to end
  Instant back_at_ = kLongAgo;         // from being alone
  bool may_have_stale_ = false;
};

}  // namespace tidemesh
