#pragma once

#include <functional>
#include <list>

#include "client/codec.h"
#include "hosts/layout.h"
#include "platform/descriptor.h"

namespace tidemesh::lab {

// TCP between the hosts of a run: one connection each way between every two, for what must not be lost.
// What a host that is cut off has to say waits here, and goes when the cut heals.
class Streams {
 public:
  using Deliver = std::function<void(HostIndex from, ByteView message)>;

  // Hosts get on only if they have the same `fingerprint`.
  static Result<Streams> listen(const HostList& hosts, uint64_t fingerprint);

  // One try at each host that has not been reached yet. It blocks for up to a second on each.
  void dial();
  // A host that is not yet connected both ways.
  std::optional<HostIndex> missing() const;

  void send(HostIndex to, ByteView message);
  // Never blocks. Fails if a host turns up that is playing something else.
  Result<> pump(const Deliver& deliver);
  bool has_hung_up(HostIndex host) const { return far_[host].hung_up; }

 private:
  struct Far {
    Fd out;
    Bytes unsent;
    bool greeted = false;
    bool hung_up = false;
  };
  struct Caller {
    Fd in;
    api::Splitter received;
    std::optional<HostIndex> host;
  };

  Streams(const HostList& hosts, uint64_t fingerprint, Fd listener);
  void answer();
  Result<> read(Caller& caller, const Deliver& deliver);
  Result<> greet(Caller& caller, ByteView hello);

  HostList hosts_;
  uint64_t fingerprint_;
  Fd listener_;
  std::vector<Far> far_;
  std::list<Caller> callers_;
};

}  // namespace tidemesh::lab
