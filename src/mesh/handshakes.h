#pragma once

#include "mesh/greeter.h"
#include "mesh/links.h"
#include "mesh/own_announcement.h"

namespace tidemesh {

// The Noise handshakes that are under way. Each half carries its sender's announcement, which binds the
// session to an identity and a run, and its sender's time, so that the link is measured from its first
// moment. The hello is hidden under a key agreed with the responder's door key, as well as under the
// meeting's secret, so whoever gets that secret later cannot read who called.
class Handshakes {
 public:
  struct Finished {
    Announcement peer;
    NewSession session;
  };

  Handshakes(const Seed& meeting_secret, const Key& entropy, const OwnAnnouncement& self,
             const Directory& directory, Greeter& greeter, Links& links);

  void start(const Address& to, const Answer& answer);
  // False if it makes no sense, or too many are under way.
  bool handle(Instant now, Instant arrived, const Address& from, const Hello& hello);
  std::optional<Finished> handle(Instant arrived, const Welcome& welcome);
  // A handshake that this node answered is finished by the first datagram sealed with its keys.
  std::optional<Finished> confirm(Slot slot, ByteView datagram);

  void forget_stale(Instant now);
  bool has_transmit() const { return !to_start_.empty() || !to_welcome_.empty(); }
  bool poll_transmit(Instant now, Datagram& out);

 private:
  struct Start {
    Address to;
    Answer answer;
  };
  struct Started {
    Noise noise;
    Address address;
    RunTag run;
    Instant at;
  };
  struct Greeted {
    Noise noise;
    Finished finished;
  };

  Noise begin_noise(const Hello& hello, const Key& agreed) const;
  bool is_genuine(const Announcement& announcement, RunTag run, const Noise& noise) const;
  bool write_hello(Instant now, const Start& start, Datagram& out);
  bool write_welcome(Instant now, Greeted greeted, Datagram& out);

  Key pre_shared_;
  SecretSource secrets_;
  const OwnAnnouncement& self_;
  const Directory& directory_;
  Greeter& greeter_;
  Links& links_;
  std::deque<Start> to_start_;
  std::deque<Greeted> to_welcome_;
  std::map<Slot, Started> started_;
  std::map<Slot, Finished> welcomed_;
};

}  // namespace tidemesh
