#include "files/messages.h"

namespace tidemesh::files {
namespace {

void write(Writer& out, const Have& have) {
  have.file.write(out);
  out.u8(static_cast<uint8_t>(have.asks));
  out.u8(static_cast<uint8_t>(have.disk));
  out.u8(have.grant);
  for (PieceSet rest = have.pieces; rest.any(); rest >>= 8)
    out.u8(static_cast<uint8_t>((rest & PieceSet{0xff}).to_ulong()));
}

void write(Writer& out, const Request& request) {
  request.file.write(out);
  out.u16(request.transfer);
  out.u8(request.queue_ms);
  for (const auto& [piece, blocks] : request.parts) {
    out.u16(piece);
    out.u64(blocks);
  }
}

void write(Writer& out, const Block& block) {
  out.u16(block.transfer);
  out.u16(block.piece);
  out.u8(block.index);
  out.bytes(block.bytes);
}

void write(Writer& out, const Receipt& receipt) {
  receipt.file.write(out);
  out.u32(static_cast<uint32_t>(receipt.from));
  out.u32(static_cast<uint32_t>(receipt.to));
  out.u8(receipt.is_answer);
  out.bytes(receipt.proof);
}

Have read_have(Reader& in) {
  Have have{FileId::read(in), Have::Asks{in.u8()}, Have::Disk{in.u8()}, in.u8()};
  if (have.asks > Have::Asks::to_find || have.disk > Have::Disk::refused ||
      in.rest().size() > divide_up(pieces_in(have.file), 8))
    in.reject();
  for (size_t first = 0; !in.empty(); first += 8) have.pieces |= PieceSet{in.u8()} << first;
  if ((have.pieces >> pieces_in(have.file)).any()) in.reject();
  return have;
}

Request read_request(Reader& in) {
  Request request{FileId::read(in), in.u16(), in.u8()};
  while (!in.empty()) {
    const Request::Part part{in.u16(), in.u64()};
    if (request.parts.size() == Request::kMostParts || part.piece >= pieces_in(request.file) ||
        (part.blocks & ~blocks_in(request.file, part.piece)) != 0)
      in.reject();
    request.parts.push_back(part);
  }
  return request;
}

Block read_block(Reader& in) {
  const Block block{in.u16(), in.u16(), in.u8(), in.bytes(in.rest().size())};
  if (block.index >= kPieceBytes / kBlockBytes || block.bytes.empty()) in.reject();
  return block;
}

Receipt read_receipt(Reader& in) {
  Receipt receipt{FileId::read(in), RunTag{in.u32()}, RunTag{in.u32()}, in.u8() != 0};
  in.fill(receipt.proof);
  return receipt;
}

}  // namespace

Bytes encode(const Message& message) {
  Bytes payload{kFileRecord, static_cast<uint8_t>(message.index())};
  Writer out{payload};
  std::visit([&](const auto& each) { write(out, each); }, message);
  return payload;
}

std::optional<Message> decode(ByteView payload) {
  Reader in{payload};
  if (in.u8() != kFileRecord) return std::nullopt;
  const uint8_t type = in.u8();
  std::optional<Message> message;
  if (type == 0) message = read_have(in);
  if (type == 1) message = read_request(in);
  if (type == 2) message = read_block(in);
  if (type == 3) message = read_receipt(in);
  return in.ok() && in.empty() ? message : std::nullopt;
}

}  // namespace tidemesh::files
