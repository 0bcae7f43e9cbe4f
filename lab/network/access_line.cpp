#include "network/access_line.h"

namespace tidemesh::lab {

void Bottleneck::set(Duration now, const LinkSpec& link, Rate rate, size_t transfers) {
  shape_ = {rate, link.buffer, link.burst_bytes};
  mtu_ = link.mtu;
  loss_ = link.loss;
  loss_burst_ = link.loss_burst;
  transfers_.resize(transfers, CubicFlow{now, std::min<size_t>(mtu_, 1500)});
}

// A transfer has no events of its own. It catches up whenever a datagram comes to the queue.
void Bottleneck::run_transfers(Duration until) {
  for (;;) {
    CubicFlow& next = *std::ranges::min_element(transfers_, {}, &CubicFlow::next_at);
    if (next.next_at() > until) return;
    next.step(queue_, shape_);
  }
}

}  // namespace tidemesh::lab
