#pragma once

#include <deque>
#include <map>

#include "base/status.h"
#include "mesh/allowance.h"
#include "wire/greeting.h"

namespace tidemesh {

// The front door: refuses forged and replayed greetings, issues and checks cookies, and queues knocks and
// answers. All that a stranger can make it touch is of a fixed size.
class Greeter {
 public:
  Greeter(const Seed& meeting_secret, RunTag run, const Key& entropy, Counters& counters);

  struct Arrival {
    Greeting greeting;
    bool is_copy;  // it has come before, from another address: one of the two is a stranger's
  };

  // Nothing for a forgery, a hello without a good cookie, or all but a few copies of earlier greetings.
  // Another version's answer is only counted, and its knock is answered with no cookie.
  std::optional<Arrival> open(Instant now, const Address& from, ByteView datagram);
  void seal(const Greeting& greeting, const Address& to, Datagram& out);

  void knock(RunTag run, const Address& address);
  void dial_back(RunTag run, const Address& address, Instant token);
  void answer(Instant now, const Knock& knock, const Address& seen, bool passed_on);

  // The key pair that was shown in the answer which this hello follows. `open` must have passed the hello.
  const ExchangeKeys& door_keys_for(Instant now, const Hello& hello);
  void forget_old_keys(Instant now);

  // The uplink is not keeping up, so knocks that can wait should.
  bool is_backed_up() const;
  bool has_transmit() const { return !waiting_.empty(); }
  bool poll_transmit(Instant now, Datagram& out);

 private:
  // Remembers nearly all of the last few thousand fingerprints.
  class Seen {
   public:
    // The seed is secret, or a stranger could pick a few that keep pushing each other out.
    explicit Seen(uint64_t seed) : seed_(seed) {}
    bool insert(uint64_t fingerprint);

   private:
    uint64_t seed_;
    std::array<std::array<uint32_t, 4>, 1024> sets_{};
  };
  struct Waiting {
    Greeting greeting;
    Address to;
    bool from_fresh_port = false;
  };

  std::optional<Arrival> admit(Instant now, const Address& from, GreetingSeal::Opened opened);
  bool is_fresh(Instant now, const Address& from, const Hello& hello) const;
  Cookie cookie_for(uint32_t issued_ms, RunTag run, const Address& address) const;
  const ExchangeKeys& door_keys_at(Instant at);
  void enqueue(Waiting waiting);

  GreetingSeal seal_;
  RunTag run_;
  SecretSource secrets_;
  Key cookie_key_;
  std::map<int64_t, ExchangeKeys> door_keys_;  // by epoch
  Counters& counters_;
  uint16_t salt_ = 0;
  Seen seen_{secrets_.next_u64()};
  Allowance copies_;
  std::deque<Waiting> waiting_;
};

}  // namespace tidemesh
