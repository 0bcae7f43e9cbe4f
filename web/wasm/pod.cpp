#include "exports.h"
#include "receive/pod/member.h"

// pod::Member for web/src/guest/pod/member.ts. inbox.cpp gives it orders and copies.
namespace tidemesh::wasm {

using pod::Member;

TM_EXPORT(create_member) Member* create_member(double kbps) { return new Member{Rate::from_kbps(kbps)}; }
TM_EXPORT(destroy_member) void destroy_member(const Member* member) { delete member; }

TM_EXPORT(offer) void offer(Member* member, double kbps) { member->offer(Rate::from_kbps(kbps)); }
TM_EXPORT(withdraw) void withdraw(Member* member) { member->withdraw(); }

// For these two, the input is the word or the signal.
TM_EXPORT(handle_word) void handle_word(Member* member) { member->handle_word(input()); }
TM_EXPORT(give_signal) void give_signal(Member* member, pod::LinkId link) {
  member->signal(link, {input().begin(), input().end()});
}

TM_EXPORT(note_open) void note_open(Member* member, pod::LinkId link, double rtt) {
  member->note_open(link, from_ms(rtt));
}

// Gives each command's kind, link, length and bytes, and says when to ask again.
TM_EXPORT(poll_commands) double poll_commands(Member* member, double now) {
  output().clear();
  Writer out{output()};
  while (const std::optional<Member::Command> command = member->poll(instant(now))) {
    out.u8(static_cast<uint8_t>(command->kind));
    out.u16(command->link);
    out.varint(command->bytes.size());
    out.bytes(command->bytes);
  }
  return in_ms(member->next_wake());
}

TM_EXPORT(relayed_bytes) double relayed_bytes(const Member* member) {
  return static_cast<double>(member->relayed_bytes());
}

}  // namespace tidemesh::wasm
