#pragma once

#include <deque>
#include <map>

#include "client/client.h"
#include "director/cue.h"
#include "director/performer.h"
#include "fleet/peer_clock.h"
#include "fleet/true_clock.h"
#include "hosts/facts.h"
#include "record/record.h"

namespace tidemesh::lab {

// The application on one peer's laptop. It films, watches and takes notes, through the public client library.
class User {
 public:
  // What the users of one thread share.
  struct Desk {
    const TrueClock& clock;
    std::map<PeerIndex, PeerId> sources;
    std::vector<Fact> news;
    LagHistogram lag;

    // It leaves out sources whose ids are not known yet.
    Watch watch_of(const cue::Watching& watching) const;
  };

  User(const Scenario& scenario, const Cast& cast, PeerIndex peer, PeerClock clock,
       std::filesystem::path socket, Desk& desk);

  // Its node has been started: it connects as soon as it can.
  void dial() { dial_at_ = Duration{}; }
  // Carries out a cue about its camera, what it watches, its cap or its node's end, and ignores any other.
  void apply(const Cue::What& cue);
  // For when Desk::sources has changed.
  void renew_watch();
  // The answers come as a fact and in the log.
  void ask_for_invitation();
  void ask_for_counters() { send(api::GetStatus{}); }
  void hang_up();

  // Connects, and hands in the frames that are due.
  void tend(Duration now);
  // For poll(); negative while it is not connected.
  int fd() const { return client_ ? client_->fd() : -1; }
  // Nothing was waiting at `since`, so a frame has waited for the lab at most since then.
  void read(Duration since);

  // What it has noted since the last call.
  PeerLog take_notes() { return std::exchange(notes_, {}); }
  const Status& last_status() const { return last_status_; }

 private:
  void send(const api::Request& request);
  void greet(const api::Welcome& welcome);
  void tell_cap();
  void switch_camera();
  void publish(const CapturedFrame& frame);
  void settle_oldest(std::optional<FrameNumber> number);
  void note(const api::Notice& notice, Duration since);
  void disconnect();
  Duration true_time(Instant reading);

  PeerIndex peer_;
  PeerClock clock_;
  std::filesystem::path socket_;
  Desk& desk_;
  std::optional<Performer> performer_;

  bool filming_ = false;
  bool invitation_wanted_ = false;
  std::optional<Rate> cap_;
  cue::Watching watching_;

  std::optional<Duration> dial_at_;
  std::optional<Client> client_;
  std::optional<api::Welcome> welcome_;
  std::optional<Watch> watch_sent_;
  std::deque<SentFrame> unanswered_;  // the library refuses frames once megabytes are waiting
  std::map<StreamId, FrameNumber> next_numbers_;

  PeerLog notes_;
  Status last_status_;
  Duration latest_{};
};

}  // namespace tidemesh::lab
