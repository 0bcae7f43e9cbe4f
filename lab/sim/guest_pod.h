#pragma once

#include <boost/container/flat_map.hpp>

#include "receive/pod/member.h"
#include "scenario/cast.h"
#include "sim/guest_decoder.h"
#include "sim/mate_connection.h"
#include "sim/peer_connections.h"

namespace tidemesh::lab {

// Holds a simulated guest's links for a pod::Member, at one host.
class GuestPod {
 public:
  // `reflectors` outlive it.
  GuestPod(PeerConnections& connections, guest::Door host, const std::vector<Address>& reflectors,
           PodPart part, Rate offer, uint64_t seed)
      : member(offer),
        connections_(connections),
        host_(std::move(host)),
        reflectors_(reflectors),
        part_(part),
        random_(seed) {}

  // Takes what the links have brought, and does what is due. That host's clock is at most `ahead`.
  void take_turn(Instant now, PeerConnection& line, GuestDecoder& decoder, Duration ahead);

  pod::Member member;

 private:
  void obey(Instant now, PeerConnection& line, pod::Member::Command command);

  PeerConnections& connections_;
  const guest::Door host_;
  const std::vector<Address>& reflectors_;
  const PodPart part_;
  Random random_;
  boost::container::flat_map<pod::LinkId, std::shared_ptr<MateConnection>> links_;
};

}  // namespace tidemesh::lab
