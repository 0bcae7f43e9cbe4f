#include "rivals/notes.h"

namespace tidemesh::lab {
namespace {

enum Kind : uint8_t { kAdopt, kAnswer, kRelease };  // as in Note

}  // namespace

Bytes write_note(const Note& note) {
  Bytes record;
  Writer out{record};
  out.u8(static_cast<uint8_t>(note.index()));
  write_stream(out, std::visit([](const auto& any) { return any.stream; }, note));
  out.u8(std::visit([](const auto& any) { return any.slot; }, note));
  if (const auto* adopt = std::get_if<Adopt>(&note)) out.u8(adopt->above_depth);
  if (const auto* answer = std::get_if<Answer>(&note)) {
    out.u8(answer->depth);
    out.u64(answer->clock.offset.count());
    out.varint(answer->clock.uncertainty.count());
  }
  return record;
}

bool starts_note(const Reader& in) { return in.rest().front() <= kRelease; }

std::optional<Note> read_note(Reader& in) {
  const uint8_t kind = in.u8();
  const StreamId stream = read_stream(in);
  const uint8_t slot = in.u8();
  Note note = Release{stream, slot};
  if (kind == kAdopt) note = Adopt{stream, slot, in.u8()};
  if (kind == kAnswer) note = Answer{stream, slot, in.u8(), {Duration(in.u64()), Duration(in.varint())}};
  return in.ok() ? std::optional{note} : std::nullopt;
}

}  // namespace tidemesh::lab
