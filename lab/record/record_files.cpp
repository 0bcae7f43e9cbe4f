#include "record/record_files.h"

#include <fstream>
#include <set>

#include "record/record_json.h"

namespace tidemesh::lab {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kFormat = 2;

// A played frame as it lies in its file.
struct PlayedRow {
  static constexpr uint32_t kThumbnail = 1u << 31;  // in `number`

  Duration at;
  uint32_t stream;
  uint32_t number;
  uint64_t hash;

  static PlayedRow of(const PlayedFrame& frame) {
    const uint32_t flag = track_of(frame.stream) == Track::thumbnail ? kThumbnail : 0;
    return {frame.at, static_cast<uint32_t>(frame.stream), frame.number | flag, frame.hash};
  }
  PlayedFrame frame() const {
    return {at, number & kThumbnail ? other_size(StreamId{stream}) : StreamId{stream}, number & ~kThumbnail,
            hash};
  }
};
static_assert(sizeof(PlayedRow) == 24 && sizeof(PlayedFrame) == 24);

fs::path peer_file(const fs::path& folder, size_t peer, std::string_view extension) {
  return folder / fmt::format("peer-{:05}.{}", peer, extension);
}

// The library and the streams report by exception. None gets past this file.
template <typename Stream>
Stream open(const fs::path& file) {
  Stream stream{file, std::ios::binary};
  if (!stream) throw std::runtime_error{fmt::format("cannot open {}", file.string())};
  return stream;
}

void write_bytes(const fs::path& file, std::string_view bytes) {
  if (!(open<std::ofstream>(file) << bytes).flush()) {
    throw std::runtime_error{fmt::format("cannot write {}", file.string())};
  }
}

json read_json(const fs::path& file) { return json::parse(open<std::ifstream>(file)); }

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::runtime_error{otherwise};
}

void write_peer(const Record& record, size_t peer, const fs::path& folder) {
  const PeerLog& log = record.peers[peer];
  json out = log;
  json& tenths = out["offered"]["per_100_ms"] = json::array();
  for (Duration at{}; at < record.scenario.duration; at += 100ms)
    tenths.push_back(log.offered.total({at, at + 100ms}));
  write_bytes(peer_file(folder, peer, "json"), out.dump());

  std::vector<PlayedRow> played;
  std::ranges::transform(log.played, std::back_inserter(played), PlayedRow::of);
  write_bytes(peer_file(folder, peer, "played"),
              {reinterpret_cast<const char*>(played.data()), played.size() * sizeof(PlayedRow)});
}

PeerLog read_peer(const fs::path& folder, size_t peer) {
  PeerLog log = read_json(peer_file(folder, peer, "json"));
  auto in = open<std::ifstream>(peer_file(folder, peer, "played"));
  for (PlayedRow row; in.read(reinterpret_cast<char*>(&row), sizeof row);) log.played.push_back(row.frame());
  require(in.gcount() == 0, "a file of played frames is cut short");
  return log;
}

// Every host may have noted the same fault, each at its own reading of the time.
void add_faults(Record& record, const std::vector<Fault>& noted) {
  constexpr Duration kSameMoment = 250ms;
  std::vector<Fault> unmatched = record.faults;
  for (const Fault& fault : noted) {
    const auto same = std::ranges::find_if(unmatched, [&](const Fault& other) {
      return fault.kind == other.kind && fault.who == other.who && fault.from == other.from &&
             abs(fault.span.from - other.span.from) < kSameMoment;
    });
    if (same == unmatched.end()) {
      record.faults.push_back(fault);
    } else {
      unmatched.erase(same);
    }
  }
  std::ranges::stable_sort(record.faults, {}, [](const Fault& fault) { return fault.span.from; });
}

// The judge indexes by these without looking.
void check_shape(const Record& record) {
  const Scenario& scenario = record.scenario;
  const size_t regions = scenario.network.regions.size();
  require(0s <= scenario.warmup && scenario.warmup < scenario.duration && scenario.duration <= 24h,
          "bad duration");
  require(scenario.network.rtt.size() == regions, "bad table of round trips");
  for (const auto& row : scenario.network.rtt) require(row.size() == regions, "bad table of round trips");
  const auto& slower = scenario.network.slower;
  require(slower.empty() || slower.size() == regions, "bad table of slower ways");
  for (const auto& row : slower) require(row.size() == regions, "bad table of slower ways");
  for (const PeerSpec& peer : record.cast.peers) {
    require(peer.region < regions && peer.group < scenario.groups.size(),
            "a peer's region or group is unknown");
  }
  for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
    const auto site = record.cast.peers[peer].site;
    require(!site ||
                (*site < record.cast.sites.size() && std::ranges::count(record.cast.sites[*site], peer) == 1),
            "a peer is not in its site");
  }
  for (const std::vector<PeerIndex>& site : record.cast.sites) {
    require(!site.empty() && std::ranges::max(site) < record.peers.size(), "a site names an unknown peer");
  }
  for (const Camera& camera : record.cast.cameras) {
    require(camera.peer < record.peers.size() && !camera.trace->frames.empty(),
            "a camera has no peer or no trace");
  }
  for (const Fault& fault : record.faults) {
    require(fault.span.from >= 0s, "a fault comes before the start");
    for (const auto* side : {&fault.who, &fault.from}) {
      for (const PeerIndex peer : *side) require(peer < record.peers.size(), "a fault names an unknown peer");
    }
  }
}

template <typename T>
void append(const json& from, const char* optional_key, std::vector<T>& to) {
  std::ranges::move(from.value(optional_key, std::vector<T>{}), std::back_inserter(to));
}

Record read_all(const fs::path& folder) {
  const json meeting = read_json(folder / "meeting.json");
  require(meeting.at("format") == kFormat, "it is in another version's format");
  Record record{meeting.at("scenario"), meeting.at("cast")};
  record.design = meeting.at("design");
  record.real_processes = meeting.at("real_processes");
  record.on_laggards = meeting.value("on_laggards", record.on_laggards);

  for (const fs::path& file : std::set<fs::path>(fs::directory_iterator{folder}, {})) {
    if (!file.filename().string().starts_with("host-")) continue;
    const json host = read_json(file);
    add_faults(record, host.at("faults"));
    record.lag.merge({host.at("lag")});
    append(host, "hosts", record.hosts);
    append(host, "deaths", record.deaths);
    append(host, "remarks", record.remarks);
    for (const size_t peer : host.at("peers")) record.peers.at(peer) = read_peer(folder, peer);
  }
  check_shape(record);
  return record;
}

}  // namespace

Result<> write_record(const Record& record, const fs::path& folder, unsigned host) try {
  fs::create_directories(folder);
  const json meeting{{"format", kFormat},
                     {"design", record.design},
                     {"real_processes", record.real_processes},
                     {"on_laggards", record.on_laggards},
                     {"scenario", record.scenario},
                     {"cast", record.cast}};
  write_bytes(folder / "meeting.json", meeting.dump());
  std::vector<size_t> peers;
  for (size_t peer = 0; peer < record.peers.size(); ++peer) {
    if (record.peers[peer].runs.empty()) continue;
    write_peer(record, peer, folder);
    peers.push_back(peer);
  }
  write_bytes(folder / fmt::format("host-{}.json", host), json{{"peers", peers},
                                                               {"faults", record.faults},
                                                               {"lag", record.lag.bins},
                                                               {"hosts", record.hosts},
                                                               {"deaths", record.deaths},
                                                               {"remarks", record.remarks}}
                                                              .dump());
  return {};
} catch (const std::exception& error) {
  return fail("cannot write the record in {}: {}", folder.string(), error.what());
}

Result<Record> read_record(const fs::path& folder) try {
  return read_all(folder);
} catch (const std::exception& error) {
  return fail("{} is not a record that --record wrote: {}", folder.string(), error.what());
}

}  // namespace tidemesh::lab
