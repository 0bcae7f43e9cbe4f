#include "flow/packer.h"

#include "base/check.h"

namespace tidemesh::flow {
namespace {

constexpr size_t kRoomBytes = kFullBodyBytes - kBodyHeaderBytes;
// A record that is cut is lost with either datagram, so none is cut to fill less than this.
constexpr size_t kLeastPieceBytes = 48;

}  // namespace

Packer::Closed Packer::add(ByteView record, Instant due, Instant leave_by) {
  TM_CHECK(!record.empty() && record.size() <= kRoomBytes);
  Closed closed;
  if (const size_t room = kRoomBytes - open_.body.size(); record.size() > room) {
    append(record.first(room), due);
    closed.push_back(close(room));
    record = record.subspan(room);
    continued_bytes_ = record.size();
  }
  append(record, due);
  close_at_ = std::min(close_at_, leave_by);
  if (kRoomBytes - open_.body.size() < kLeastPieceBytes) closed.push_back(close(0));
  return closed;
}

void Packer::append(ByteView bytes, Instant due) {
  open_.first_due = open_.body.empty() ? due : std::min(open_.first_due, due);
  open_.last_due = open_.body.empty() ? due : std::max(open_.last_due, due);
  Writer{open_.body}.bytes(bytes);
}

const Held* Packer::close(size_t cut_bytes) {
  if (open_.body.empty()) return nullptr;
  Held& held = window_.take(open_.number++);
  held.first_due = open_.first_due;
  held.last_due = open_.last_due;
  held.body.clear();
  Writer out{held.body};
  out.u16(static_cast<uint16_t>(continued_bytes_));
  out.u16(static_cast<uint16_t>(open_.body.size() - continued_bytes_ - cut_bytes));
  out.bytes(open_.body);
  open_.body.clear();
  continued_bytes_ = 0;
  close_at_ = kNever;
  return &held;
}

}  // namespace tidemesh::flow
