#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemesh::lab {

// A whole scenario, as the text of its file: the map, the people, their links and NATs, the cameras and the
// accidents. Even seeds give meetings that could happen any day. Odd seeds give harsh ones, with short links,
// heavy loss and overlapping faults. No last mile is over 10 ms lopsided.
// With `real_lines` it is the same meeting, on lines that are shared, bursty, stalling, narrow or busy.
std::string draw_scenario(uint64_t seed, bool real_lines = false);

// The same for a small meeting in which all that happens is hard on clocks: links open as queues fill and
// last miles change their length. It plays in a fraction of a second.
std::string draw_clock_scenario(uint64_t seed);

// A small meeting in which a source, relays and viewers start behind file transfers, which keep queues of 20
// to 500 ms standing on their lines, up, down or both ways. With odd seeds the viewers share their lines.
// If `still`, the lines are so fast that a transfer's window holds it back, and its queue never moves.
std::string draw_queue_scenario(uint64_t seed, bool still = false);
// A longer one in which queues come and go at any time, while restarts keep opening links behind them.
std::string draw_late_queue_scenario(uint64_t seed);

// The same meeting as `scenario`, in which last miles and backbones are up to 150 ms slower one way. Its wall
// clocks are right, or else each group's are wrong in a way of their own: off, stepped or slewed.
enum class WallClocks : uint8_t { right, wrong };
std::string make_lopsided(std::string_view scenario, uint64_t seed, WallClocks walls);

// The same meeting, with one route between two regions that takes 90 to 250 ms each way, and a viewer in a
// region of its own at the end of it. Every other route is a way round.
std::string add_slow_path(std::string_view scenario, uint64_t seed);

// The same meeting, with up to 60 guests, and accidents of theirs. Any of them may have one of its cameras.
std::string add_guests(std::string_view scenario, uint64_t seed);

// The same meeting, in which most groups are handed their datagrams in clumps.
std::string add_clumps(std::string_view scenario, uint64_t seed);
// The same meeting on hosts that its healthy load fills to between 50 and 90%, half of the time with a shock.
// It simulates the meeting to learn that load, so a seed's limits follow the protocol.
std::string put_on_shared_hosts(std::string_view scenario, uint64_t seed);

}  // namespace tidemesh::lab
