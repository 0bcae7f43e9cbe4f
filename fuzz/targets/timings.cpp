// A member that lies about time: any timings at all, at any intervals, into one link's measurements.

#include "mesh/link_meter.h"
#include "target.h"

namespace tidemesh::fuzz {

void run(ByteView input) {
  Reader in{input};
  Instant now{1000s};
  LinkMeter meter{now, Peer{}, Duration{static_cast<int64_t>(in.u64()) >> 8}};
  LastMile last_mile;
  LinkView view;
  while (in.rest().size() > Session::kStampBytes + Session::kTimingBytes) {
    const uint8_t wait = in.u8();
    now += wait * wait * 100us;
    meter.count_sent();
    meter.count_arrived(0);
    meter.add(now, now, meter.unpack(in.bytes(Session::kTimingBytes), now), last_mile, view);
    meter.add_stamp(now + 50us, in.bytes(Session::kStampBytes));
    view.up = meter.read_clock(now, view);
    TM_CHECK(view.rtt >= 0s && view.base_rtt >= 0s && view.clock.uncertainty >= 0s);
    TM_CHECK(view.loss_out >= 0 && view.loss_out <= 1);
    Timing reply = meter.report(now);
    reply.queues = last_mile.queues(now, now);
    reply.pack();
  }
}

std::vector<Bytes> seeds() {
  Bytes honest(8);
  Writer out{honest};
  for (Instant now{1000s + 90ms}; now < Instant{1010s}; now += 90ms) {
    out.u8(30);
    const Duration delay = now < Instant{1003s} ? 10ms : 30ms;
    out.bytes(Timing{.sent_at = now - delay, .echo = Timing::Echo{now - 2 * delay - 5ms, 5ms}}.pack());
    out.bytes(SendStamp::pack(now - delay + 1ms));
  }
  return {honest};
}

}  // namespace tidemesh::fuzz
