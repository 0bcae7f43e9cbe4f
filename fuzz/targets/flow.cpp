// A flow's records, and a relay that takes them in any order: it mends, joins and passes on what comes.

#include "flow/inflow.h"
#include "flow/outflow.h"
#include "flow/packer.h"
#include "mesh/mesh.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

constexpr Duration kDeadline = 150ms;

std::vector<flow::Outflow::Child> one_child() { return {{.path = 10ms, .round_trip = 20ms, .loss = 0.1f}}; }

}  // namespace

// All that it sends must fit in a datagram, and be readable.
void run(ByteView input) {
  flow::Inflow inflow{kDeadline};
  flow::Outflow outflow{inflow.window(), RunTag{1}, kDeadline};
  outflow.set_children(one_child());
  std::vector<flow::Outflow::Send> sends;
  Instant now{1s};
  for (Reader in{input}; const std::optional<flow::Record> record = flow::read(in); now += 3ms) {
    std::span<const flow::Held* const> fresh;
    if (const auto* bundle = std::get_if<flow::Bundle>(&*record)) {
      fresh = inflow.add(now, now, *bundle);
    } else if (const auto* combination = std::get_if<flow::Combination>(&*record)) {
      fresh = inflow.add(now, *combination);
    } else {
      for (const flow::Number number : std::get<flow::Nack>(*record).numbers)
        outflow.handle_nack(now, Peer{}, number, 0, sends);
    }
    for (const flow::Held* held : fresh) {
      outflow.send(now, *held, inflow.gaps().before(held->number), sends);
      for (const flow::Inflow::Run& each : inflow.open(*held)) TM_CHECK(!each.records.empty());
    }
    inflow.gaps().poll(now, 20ms);
    outflow.handle_timeout(now, sends);
  }
  for (const flow::Outflow::Send& send : sends) {
    Reader again{*send.record};
    TM_CHECK(send.record->size() <= kWidePayloadBytes + flow::kMostSeats / 2 && flow::read(again) &&
             again.empty());
  }
}

// Short bundles, of which every third is lost, with their combinations and requests.
std::vector<Bytes> seeds() {
  flow::Packer packer;
  flow::Outflow outflow{packer.window(), RunTag{}, kDeadline};
  outflow.set_children(one_child());
  std::vector<flow::Outflow::Send> sends, lost;
  Instant now{1s};
  for (const Bytes& record : noise(12, 20)) {
    packer.add(record, now + 25ms, now);
    const flow::Held& held = *packer.close();
    outflow.send(now, held, 0, held.number % 3 == 1 ? lost : sends);
    outflow.handle_timeout(now += 3ms, sends);
  }
  Bytes input;
  for (const flow::Outflow::Send& send : sends) Writer{input}.bytes(*send.record);
  Writer{input}.bytes(write(flow::Nack{.numbers = {10, 11}}));
  return {input};
}

}  // namespace tidemesh::fuzz
