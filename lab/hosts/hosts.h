#pragma once

#include <memory>

#include "hosts/facts.h"
#include "hosts/instalment.h"
#include "hosts/streams.h"

namespace tidemesh::lab {

// This host's dealings with the others of a run. For one thread, except where it says otherwise.
class Hosts {
 public:
  // Called over and over during a wait, which its error ends.
  using Check = std::function<Result<>()>;

  // The record and the clock must outlive it.
  static Result<std::unique_ptr<Hosts>> open(const HostList& list, Record& record, TrueClock& clock);

  const std::vector<PeerIndex>& own_peers() const { return peers_[list_.own]; }
  // Waits until all hosts are there and agree on true time, and then for its zero.
  Result<> meet(Trunk::Accept accept, const Check& check);

  // For any thread.
  void send_away(ByteView batch) { trunk_.send(batch); }
  void tell(const Fact& fact);
  // Sends and receives, and gives what the others have told since the last call.
  std::vector<Fact> exchange();
  // This one included.
  size_t count_in_touch();

  // Passes on what the record has gained. It must be complete up to `now`.
  void report(Duration now, const HostUsage& usage, const std::vector<HostSecond>& seconds);
  // After the end. The first host waits for the others' last instalments and merges them into the record.
  Result<> part(const HostUsage& usage, const std::vector<HostSecond>& seconds, const Check& check);

 private:
  Hosts(const HostList& list, Record& record, TrueClock& clock, Streams streams, Fd socket);

  Result<> wait_until(const std::function<bool()>& done, Duration patience, const Check& check);
  void take_in(HostIndex from, ByteView message);
  void give_account(HostAccount account);
  bool is_gone(HostIndex host);

  HostList list_;
  Record& record_;
  TrueClock& clock_;
  std::vector<HostIndex> layout_;
  std::vector<std::vector<PeerIndex>> peers_;  // by host
  Streams streams_;
  Trunk trunk_;
  InstalmentWriter writer_;
  std::vector<Fact> heard_;
  std::vector<HostAccount> accounts_;  // on the first host
  bool receipt_ = false;               // on the others: the first has it all
};

}  // namespace tidemesh::lab
