#pragma once

#include <cstdint>

namespace tidemesh {

// From 1. See docs/rooms.md.
using RoomNumber = uint8_t;
inline constexpr RoomNumber kMainRoom = 0;
inline constexpr RoomNumber kMostRooms = 50;
// Where a chair stands who speaks to every room.
inline constexpr RoomNumber kAllRooms = 255;

// Who may play a stream or read a line. The lowest byte is a room's number, or kChannelMark for an
// interpreter's channel. The rest tells one opening of the rooms, or one language, from another.
enum class AudienceId : uint64_t { main_room = kMainRoom, all_rooms = kAllRooms };
inline constexpr uint8_t kChannelMark = 254;
// A page holds one in an ordinary number.
inline constexpr uint64_t kLastAudience = (uint64_t{1} << 48U) - 1;

constexpr AudienceId audience_from(uint64_t hash, uint8_t lowest) {
  return AudienceId{(hash << 8U | lowest) & kLastAudience};
}
constexpr bool is_working_group(RoomNumber room) { return room >= 1 && room <= kMostRooms; }
// Its keys are given only to its own people. Anybody in the meeting may join any other, unseen.
constexpr bool is_closed(AudienceId audience) { return is_working_group(static_cast<RoomNumber>(audience)); }
constexpr RoomNumber room_in(AudienceId audience) {
  return is_closed(audience) ? static_cast<RoomNumber>(audience) : kMainRoom;
}

}  // namespace tidemesh
