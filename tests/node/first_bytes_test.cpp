#include <gmock/gmock.h>

#include "node/gathering.h"
#include "receive/records.h"

namespace tidemesh::test {
namespace {

TEST(ASymbol, IsTakenForNothingElseWhateverItsFlags) {
  Gathering call{2};
  const Node::Insides sender = call[1].insides();
  const auto counted = [&] { return call[0].status(call.now).counters; };
  for (int flags = 0; flags < 128; ++flags) {
    const auto has = [&](int bit) { return (flags >> bit & 1) != 0; };
    const RunTag run = sender.mesh.self().run;
    Symbol symbol;
    symbol.frame = {.stream = stream_of(run, has(6) ? Track::thumbnail : Track::video),
                    .sealed_bytes = 100,
                    .key = has(2),
                    .layer = static_cast<uint8_t>(flags % 4)};
    symbol.asked_for = has(3);
    if (has(4)) symbol.seed = 0;
    if (has(5)) symbol.distributor = run;
    Bytes record;
    Writer out{record};
    write_symbol_header(out, symbol);
    out.bytes(Bytes(100));

    const uint64_t before = counted().media_bytes_received;
    sender.uplink.send_control(call.now, sender.mesh.find(call[0].id()).value(), record);
    call.run_for(50ms);
    EXPECT_EQ(counted().media_bytes_received - before, 100u) << int{record.front()};
  }
  EXPECT_EQ(counted().bad_messages, 0u);
}

}  // namespace
}  // namespace tidemesh::test
