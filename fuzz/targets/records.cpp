// The parsers of what a link carries: the mesh's messages, routing records and media records.

#include "receive/records.h"

#include "keys/key_records.h"
#include "mesh/messages.h"
#include "relay/fragments.h"
#include "route/messages.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

Bytes written(const Message& message) {
  Bytes bytes;
  Writer out{bytes};
  write_message(out, message);
  return bytes;
}

}  // namespace

// Whatever is read must be readable again once it is written, or a node would pass on what others refuse.
void run(ByteView input) {
  if (Reader in{input}; const std::optional<MeshMessage> message = decode(in)) {
    const Bytes bytes = encode(*message);
    Reader again{bytes};
    TM_CHECK(encode(decode(again).value()) == bytes);
  }
  if (Reader in{input}; const std::optional<Message> message = read_message(in)) {
    const Bytes bytes = written(*message);
    Reader again{bytes};
    TM_CHECK(read_message(again) && again.empty());
  }
  if (Reader in{input}; const std::optional<KeyRecord> record = read_key_record(in)) {
    const Bytes bytes = encode(*record);
    Reader again{bytes};
    TM_CHECK(read_key_record(again) && again.empty());
  }
  if (input.empty() || input[0] < kFirstRelayRecord) return;
  Reassembler reassembler;
  for (Reader in{input}; in.ok() && !in.empty() && is_fragment(in.rest().front());) {
    if (const std::optional<Bytes> whole = reassembler.add(Peer{}, in)) TM_CHECK(whole->size() >= 2);
  }
  if (Reader in{input}; const std::optional<MediaRecord> record = read_media_record(in)) {
    const auto* forward = std::get_if<Forward>(&*record);
    if (!forward) return;
    const Bytes relayed = relayed_record(*forward, RunTag{1});
    Reader again{relayed};
    TM_CHECK(read_media_record(again) && again.empty());
  }
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs = noise(256, 100);
  for (size_t first = 0; first < inputs.size(); ++first) inputs[first][0] = static_cast<uint8_t>(first);
  inputs.push_back(encode(Announcement{.member = {.run = RunTag{1}, .name = "a"}, .addresses = {Address{}}}));
  inputs.push_back(encode(Announcement{
      .member = {.run = RunTag{1}}, .version = kEarned, .earlier_runs = {RunTag{2}}, .proof = 1}));
  inputs.push_back(encode(DialBack{DialBack::arrived, Instant{1s}}));
  inputs.push_back(written(SubscribeByKey{}));
  inputs.push_back(written(Quiet{{{StreamId{1}, 1}}}));
  inputs.push_back(written(Flowing{{StreamId{1}}}));
  inputs.push_back(written(Feed{.live = true, .path = {RunTag{1}}}));
  inputs.push_back(encode(KeyRecord{GivenKeys{{{.run = RunTag{1}, .number = 1, .barriers = {{2}}}}}}));
  inputs.push_back(encode(KeyRecord{KeyReceipt{RunTag{1}, 1, {2}}}));
  auto [head, rest] = fragments_of(Bytes(30), 1, 25);
  Writer{head}.bytes(rest);
  inputs.push_back(head);
  inputs.push_back(encode(KeyRecord{ClosedKey{RunTag{1}, 1}}));
  inputs.push_back(encode(KeyRecord{ClosedKeyWant{RunTag{1}, {}, {RunTag{2}}}}));
  inputs.push_back(encode(KeyRecord{SealedKeys{RunTag{1}, {RunTag{2}}, {{}, {{}}, "keys"}}}));
  return inputs;
}

}  // namespace tidemesh::fuzz
