// A malicious member among three nodes, one of which sends a file while another fetches it. The input is its
// script: any messages about files, and waits. Nobody may crash, and only the true file may come.

#include "files/files.h"

#include "node/gathering.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

files::WholeFile true_file() { return files::content_of(Bytes(70'000, 7)); }

}  // namespace

void run(ByteView input) {
  test::Gathering call{3};
  const files::WholeFile file = true_file();
  call[0].files().add(call.now, call[0].id(), file);
  TM_CHECK(call[0].meeting().act(call.now, {.text = "report", .file = file->id()}).has_value());
  const Node::Insides attacker = call[2].insides();
  for (Reader in{input}; !in.empty();) {
    const uint8_t choice = in.u8();
    Bytes payload{kFileRecord};
    Writer{payload}.bytes(read_piece(in));
    // As long as a whole block.
    if (choice & 2) payload.resize(files::encode(files::Block{}).size() + files::kBlockBytes);
    if (const std::optional<files::Message> message = files::decode(payload))
      TM_CHECK(files::decode(files::encode(*message)).has_value());
    attacker.uplink.send_control(call.now, attacker.mesh.find(call[choice & 1].id()).value(), payload);
    call.run_for(1ms + choice / 4 * 1ms);
    const Result<files::Files::Progress> progress = call[1].files().fetch(call.now, file->id());
    for (size_t piece = 0; progress && progress->whole && piece < files::pieces_in(file->id()); ++piece)
      TM_CHECK(std::ranges::equal(progress->whole->piece(piece), file->piece(piece)));
  }
}

std::vector<Bytes> seeds() {
  using namespace files;
  const WholeFile file = true_file();
  const FileId& id = file->id();
  test::Gathering call{3};
  const auto run_at = [&](size_t node) { return call[node].meeting().self().run; };
  const std::vector<files::Message> messages{
      Have{id, Have::Asks::to_find, Have::Disk::saved, 255, every_piece_of(id)},
      Request{id, 0, 0, {{0, 1}, {1, UINT64_MAX}, {2, 31}}},
      Block{0, 0, 0, file->piece(0)},
      Block{0, 2, 4, file->piece(2).first(9)},
      Receipt{id, run_at(2), run_at(0)},
      Receipt{id, run_at(1), run_at(0), true}};
  Bytes script;
  Writer out{script};
  for (const uint8_t choice : {201, 200, 201, 201, 203}) {
    for (const files::Message& message : messages) {
      const Bytes payload = encode(message);
      out.u8(choice);
      write_piece(out, ByteView{payload}.subspan(1));
    }
  }
  return {script};
}

}  // namespace tidemesh::fuzz
