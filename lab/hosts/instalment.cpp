#include "hosts/instalment.h"

#include <ranges>
#include <unordered_map>

#include "fleet/shard.h"
#include "hosts/packing.h"

namespace tidemesh::lab {

static auto fields(Fault& f) { return std::tie(f.kind, f.span, f.who, f.from, f.one_way); }
static auto fields(WatchChange& w) { return std::tie(w.at, w.all, w.cameras, w.small); }
static auto fields(TrunkTally& t) {
  return std::tie(t.sent, t.received, t.late, t.silences, t.clock_uncertainty, t.delay);
}
static auto fields(HostAccount& a) {
  return std::tie(a.complete_until, a.final, a.usage, a.seconds, a.trunk, a.lag.bins, a.faults, a.deaths);
}

namespace {

// Calls `visit(list, unsettled)` for each of a log's lists but its played frames. The last `unsettled` items
// of a list may yet change, so they are sent again.
void for_each_list(auto& log, const auto& visit) {
  visit(log.runs, 1);
  visit(log.cameras, 1);
  visit(log.offered.slots, kOfferedSettlesIn / OfferedBytes::kSlot);
  visit(log.inbound.slots, kOfferedSettlesIn / OfferedBytes::kSlot);
  std::apply([&](auto&... list) { (visit(list, 0), ...); },
             std::tie(log.watches, log.links, log.targets, log.sent, log.missed, log.counters, log.process));
}

// Played frames are nearly all of a record, and a host's peers play the same ones. So each distinct frame is
// spelt out once in an instalment and then goes by its place, which takes 4 bytes where the whole takes 24.
struct FrameName {
  StreamId stream;
  uint64_t number;  // wide, to leave no padding
  uint64_t hash;

  bool operator==(const FrameName&) const = default;
};
using Places =
    std::unordered_map<FrameName, size_t, decltype([](const FrameName& name) { return name.hash; })>;

void write_played(const std::deque<PlayedFrame>& played, size_t from, Places& places, Writer& out) {
  out.varint(played.size() - from);
  Duration before = from > 0 ? played[from - 1].at : 0s;
  for (const PlayedFrame& frame : played | std::views::drop(from)) {
    out.varint(static_cast<uint64_t>((frame.at - std::exchange(before, frame.at)).count()));
    const auto [known, is_new] = places.try_emplace({frame.stream, frame.number, frame.hash}, places.size());
    out.varint(known->second);
    if (is_new) pack(out, known->first);
  }
}

void read_played(Reader& in, std::vector<FrameName>& names, std::deque<PlayedFrame>& played) {
  Duration at = played.empty() ? 0s : played.back().at;
  for (uint64_t left = in.varint(); left > 0 && in.ok(); --left) {
    at += Duration{in.varint()};
    const uint64_t place = in.varint();
    if (place == names.size()) unpack(in, names.emplace_back());
    if (place >= names.size()) return in.reject();
    played.push_back(
        {at, names[place].stream, static_cast<FrameNumber>(names[place].number), names[place].hash});
  }
}

}  // namespace

void InstalmentWriter::write(const HostAccount& account, const Record& record,
                             std::span<const PeerIndex> peers, Writer& out) {
  pack(out, account);
  Places places;
  for (const PeerIndex peer : peers) {
    const PeerLog& log = record.peers[peer];
    for_each_list(log, [&]<typename List>(const List& list, size_t unsettled) {
      const size_t written = std::exchange(written_[&list], list.size());
      const size_t kept = written - std::min(written, unsettled);
      out.varint(kept);
      pack(out, List(list.begin() + static_cast<ptrdiff_t>(kept), list.end()));
    });
    write_played(log.played, std::exchange(written_[&log.played], log.played.size()), places, out);
  }
}

std::optional<HostAccount> read_instalment(Reader& in, Record& record, std::span<const PeerIndex> peers) {
  HostAccount account;
  unpack(in, account);
  std::vector<FrameName> names;
  for (const PeerIndex peer : peers) {
    for_each_list(record.peers[peer], [&]<typename List>(List& list, size_t) {
      const uint64_t kept = in.varint();
      List added;
      unpack(in, added);
      if (!in.ok() || kept > list.size()) return in.reject();
      list.resize(kept);
      list.insert(list.end(), added.begin(), added.end());
    });
    read_played(in, names, record.peers[peer].played);
  }
  return in.ok() && in.empty() ? std::optional{std::move(account)} : std::nullopt;
}

}  // namespace tidemesh::lab
