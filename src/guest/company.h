#pragma once

#include <map>

#include "guest/messages.h"
#include "mesh/mesh.h"

namespace tidemesh::guest {

// Reckons how much of the meeting this node can reach. The list of members takes many seconds to show a cut,
// so the links stand in for it as a sample.
class CompanyMeter {
 public:
  // Call it several times a second. `senders` is how many other members have a camera or a microphone on.
  Company measure(Instant now, const Mesh& mesh, size_t senders);

 private:
  Instant looked_at_ = kLongAgo;
  std::vector<RunTag> answered_;       // at that time
  std::map<RunTag, Instant> lost_at_;  // members whose links fell silent
  double before_cut_ = 0;              // what it listed then, until it reaches as much again
};

// Whether a guest who was told the one needs to hear the other.
bool differs(const Company& told, const Company& latest);

}  // namespace tidemesh::guest
