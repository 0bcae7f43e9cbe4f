// One guest of a pod says anything to its host, is told anything, and sends anything over its links. The
// others must get every frame, as it was.

#include "../../tests/guest/pod_rig.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

enum Action : uint8_t { to_host, from_host, over_links, as_order, kActions };

}  // namespace

void run(ByteView input) {
  pod::PodRig rig;
  for (int count = 0; count < 4; ++count) rig.add();
  pod::PodRig::Guest& hostile = rig.guests.front();
  pod::Member beside{Rate::from_kbps(1000)};
  rig.run_for(200ms);
  Reader in{input};
  for (int count = 0; count < 40 && !in.empty(); ++count, rig.run_for(10ms)) {
    const uint8_t action = in.u8() % kActions;
    const ByteView piece = read_piece(in);
    if (action == to_host) rig.host.handle_word(rig.now, 0, piece);
    if (action == from_host) beside.handle_word(piece);
    if (action == over_links) {
      hostile.on_copy = [piece](Bytes& copy) {
        copy.assign(piece.begin(), piece.end());
        return true;
      };
    }
    Reader records{piece};
    const auto record = action == as_order ? read_guest_record(records, rig.now) : std::nullopt;
    if (const auto* order = record ? std::get_if<RelayOrder>(&*record) : nullptr)
      beside.pass_on(rig.now, *order);
    while (const std::optional<pod::Member::Command> command = beside.poll(rig.now))
      beside.note_open(command->link, 1ms);
  }
  rig.run_for(pod::PodRig::kDeadline, /*sends_frames=*/false);
  TM_CHECK(rig.wrong_frames == 0);
  TM_CHECK(rig.guests.back().frames == rig.frames_sent);
}

std::vector<Bytes> seeds() {
  Script script;
  for (const pod::Word& word : std::initializer_list<pod::Word>{
           pod::Consent{Rate::from_kbps(60'000)}, pod::OpenLinks{{{1, 0ms}, {2, 9ms}, {3, 0ms}}},
           pod::Terms{{}, {1, 2}}, pod::Signal{1, {0}}, pod::Receipt{3, 5}}) {
    script.add(to_host, pod::encode(word));
    script.add(from_host, pod::encode(word));
  }
  const Bytes sealed(100, 2);
  DatedFrame frame{{header_of(StreamId{2}, 0, {}, sealed.size()), sealed}, {}};
  script.add(as_order, order_record({{{1, 1, 1}}, true, {}}, *frame.record(0, 0)));
  script.add(over_links, Bytes(40, 1));
  script.add(to_host, pod::encode(pod::Withdrawal{}));
  return {script.bytes};
}

}  // namespace tidemesh::fuzz
