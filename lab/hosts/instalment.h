#pragma once

#include <map>

#include "hosts/trunk.h"
#include "record/record.h"

// A host's record reaches the first host in instalments while the call goes on, so that little of it is lost
// if the host is.
namespace tidemesh::lab {

// What a host says of itself. Each replaces the last.
struct HostAccount {
  Duration complete_until{};
  bool final = false;
  HostUsage usage;
  std::vector<HostSecond> seconds;
  TrunkTally trunk;
  LagHistogram lag;
  std::vector<Fault> faults;
  std::vector<std::string> deaths;
};

class InstalmentWriter {
 public:
  // The account, and all that the logs of `peers` have gained since the last call.
  void write(const HostAccount& account, const Record& record, std::span<const PeerIndex> peers, Writer& out);

 private:
  std::map<const void*, size_t> written_;  // how much of each list
};

// Adds to the record, whose logs of `peers` must hold the earlier instalments. Nothing if it is malformed.
std::optional<HostAccount> read_instalment(Reader& in, Record& record, std::span<const PeerIndex> peers);

}  // namespace tidemesh::lab
