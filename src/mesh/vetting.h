#pragma once

#include "mesh/reachability.h"

namespace tidemesh {

// Keeps made-up members out of the directory. Anybody with the invitation can sign any number of
// announcements, so one of an unknown run is believed only on credit, and credit is earned when some of them
// answer a knock. Without credit each waits until it has answered itself. If hardly any do, those lately
// believed are struck off.
class Vetting {
 public:
  struct Applicant {
    Announcement announcement;
    Peer from;
  };

  Vetting(const OwnAnnouncement& self, const Directory& directory, Links& links, Knocker& knocker,
          const Reachability& reachability)
      : self_(self),
        directory_(directory),
        links_(links),
        knocker_(knocker),
        reachability_(reachability),
        random_(static_cast<uint32_t>(self.run())) {}

  // Its signature has not been checked, and most made-up ones never are.
  void add(Instant now, Peer from, Announcement announcement);
  // True if that announcement is waiting already. It then waits in this teller's queue too, or a liar could
  // bury a real member in its own by being the first to tell.
  bool also_told_by(Peer from, const Rumour& rumour);
  void handle(Instant now, const Address& from, const Answer& answer);
  void vouch_for(RunTag run);
  // No honest suspicion comes so soon, so somebody has struck it off.
  void note_suspected(Instant now, RunTag run);
  void forget(Peer peer);

  std::optional<Applicant> poll_believed();
  std::optional<RunTag> poll_struck_off();

  void handle_timeout(Instant now);
  Instant next_wake() const { return next_wake_; }

 private:
  struct Waiting {
    Applicant applicant;
    Instant since;
    std::vector<Peer> tellers;
  };
  struct OnCredit {
    RunTag run;
    Instant since;
    bool tried = false;
    bool on_word = false;  // of an anchor, so it stands or falls with that anchor's verdict
  };
  struct Trial {
    RunTag run;
    std::optional<Peer> from;   // if it was waiting
    std::optional<Peer> asked;  // for its word, if the NATs rule out a knock
    int knocks = 0;
    Instant due = kLongAgo;
  };

  void believe(RunTag run);
  void believe_on_credit(Instant now, RunTag run);
  void put_on_probation(const OnCredit& member);
  void end_probations(Instant now);
  void spend_credit(Instant now);
  std::optional<size_t> draw(size_t count, const auto& run_at);
  void try_waiting(Instant now);
  void try_those_on_credit(Instant now);
  void pursue(Instant now, Trial& trial);
  void fail(const Trial& trial);
  std::optional<RunTag> take_newest(std::deque<RunTag>& queue) const;
  void drop_oldest(Peer from, std::deque<RunTag>& queue);
  const Announcement* announcement_of(RunTag run) const;
  bool could_knock_at(const Announcement& target) const;
  Peer referee(Peer teller) const;

  // Enough for a newcomer's introductions. Credit above this lapses unless answers keep coming.
  static constexpr int kUsualCredit = 128;

  const OwnAnnouncement& self_;
  const Directory& directory_;
  Links& links_;
  Knocker& knocker_;
  const Reachability& reachability_;
  Random random_;
  int credit_ = kUsualCredit;
  Instant earned_at_ = kLongAgo;
  std::map<RunTag, Waiting> waiting_;
  std::map<Peer, std::deque<RunTag>> untried_;  // by who told of them, newest last
  std::deque<OnCredit> on_credit_;              // the latest who have yet to answer
  std::vector<Trial> trials_;
  std::map<Address, Instant> answered_at_;
  std::deque<Applicant> believed_;
  std::vector<RunTag> struck_off_;
  Instant next_wake_ = kNever;
};

}  // namespace tidemesh
