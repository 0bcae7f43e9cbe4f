#include "route/crossings.h"

#include <cmath>

#include "control/fair_rate.h"
#include "route/cheapest.h"

namespace tidemesh {
namespace {

// Time for a link to open through two NATs across an ocean.
constexpr Duration kLinkPatience = 500ms;
// And for that to be tried again after losses.
constexpr Duration kSurelyCutOff = 2500ms;
constexpr Duration kBetweenSeeks = 500ms;
constexpr Duration kAnswerLifetime = 1300ms;  // outlasts one lost answer
// Besides those that have answered before, it asks this many of its links in turn.
constexpr size_t kMostAskedAnew = 24;
constexpr Rate kUplinkForEachAsked = Rate::from_kbps(200);
// From a gateway to its viewers, with a relay.
constexpr Duration kLastHop = 25ms;
// The share of the gap between two bridges' loads that one round of moves closes.
constexpr double kEagerness = 0.5;
// In streams. A move changes the rates at both bridges, so it must not come of an error in their capacities.
constexpr double kLeastGap = 0.85;

// Bridges that narrow together find out a moment apart, and meanwhile seem unequal.
constexpr double kResized = 1.1;
constexpr Duration kResizeSettles = 1500ms;

// All gateways draw alike, so that they take one stream from one bridge.
uint64_t shared_luck(StreamId stream, RunTag bridge) {
  return scramble(uint64_t{static_cast<uint32_t>(run_of(stream))} << 32 | static_cast<uint32_t>(bridge));
}

Rate at_ceiling(const StreamRoute& stream) {
  return is_picture(stream.id) ? with_overhead(stream.range.max) : stream.rate;
}

}  // namespace

void Crossings::review(Instant now) {
  std::erase_if(answers_, [&](const auto& entry) { return now - entry.second.at > kAnswerLifetime; });
  const bool round_due = now - sought_at_ >= kBetweenSeeks;
  for (StreamRoute& stream : context_.streams) {
    const bool seeking = now < stream.seeking_until && now - stream.sought_at >= kLinkPatience;
    const bool needs_trunk = stream.on_trunk() || !stream.feeding() ||
                             (stream.feeding()->feed.bridge && context_.mesh.could_link(*stream.source));
    // Taken for a cut, a full source would have ever more members dial it, and so stay full.
    stream.cut_off = !stream.own() && seeking && needs_trunk && !reaches(*stream.source, stream.deputy) &&
                     !(stream.feeding() && context_.mesh.is_full(now, *stream.source));
    stream.way.reset();
    if (!stream.cut_off) continue;
    if (!stream.feeding()) {
      stream.way = first_way(stream);
    } else if (round_due && !stream.previous) {
      // A bridge counts only its trunks.
      stream.way = stream.on_trunk() ? better_way(now, stream) : stream.upstream->peer;
    }
  }
  context_.crossing_load = load_of_crossings();
  if (!fails_to_reach_a_source(now)) all_reached_at_ = now;
  context_.cut_off = all_reached_at_ < now - kSurelyCutOff;
  if (round_due) seek(now);
}

// A viewer has only its gateway's word that a stream comes over a bridge. So it tries one such source itself.
// One that the NATs rule out shows nothing.
bool Crossings::fails_to_reach_a_source(Instant now) {
  for (const StreamRoute& stream : context_.streams) {
    if (stream.cut_off && context_.mesh.could_link(*stream.source)) return true;
  }
  Mesh& mesh = context_.mesh;
  const auto is_crossed = [&](const StreamRoute& stream) {
    return stream.feeding() && stream.feeding()->feed.crossed && mesh.could_link(*stream.source) &&
           !mesh.is_full(now, *stream.source);
  };
  const StreamRoute* tried = context_.streams.find(tried_);
  if (!tried || !is_crossed(*tried)) {
    tried = nullptr;
    for (const StreamRoute& stream : context_.streams) {
      if (is_crossed(stream)) tried = &stream;
    }
    tried_ = tried ? tried->id : StreamId{};
    return false;
  }
  mesh.want_link(now, *tried->source);
  return !watchdog_.responsive(*tried->source);
}

// Or a proxy of its choosing.
bool Crossings::reaches(Peer source, std::optional<RunTag> deputy) const {
  const auto answers = [&](RunTag run) {
    const std::optional<Peer> proxy = context_.mesh.find(run);
    return proxy && watchdog_.responsive(*proxy);
  };
  const Member& member = context_.mesh.member(source);
  return watchdog_.responsive(source) || (deputy && answers(*deputy)) ||
         (member.reach == Reach::symmetric && std::ranges::any_of(member.anchors, answers));
}

double Crossings::load_of_crossings() const {
  Rate total;
  for (const StreamRoute& stream : context_.streams) {
    if (stream.bridged_here()) total = total + at_ceiling(stream);
  }
  return total / std::max(context_.uplink.capacity, Rate::from_kbps(1));
}

void Crossings::seek(Instant now) {
  Seek seek;
  for (const StreamRoute& stream : context_.streams) {
    if (stream.cut_off) seek.streams.push_back(stream.id);
  }
  const auto linked = context_.mesh.linked();
  if (seek.streams.empty() || linked.empty()) return;
  sought_at_ = now;

  std::vector<Peer> asked;
  for (const auto& [peer, answer] : answers_) asked.push_back(peer);
  const auto affordable = static_cast<size_t>(context_.uplink.capacity / kUplinkForEachAsked) + 1;
  for (size_t left = std::min(affordable, kMostAskedAnew); left > 0; --left)
    asked.push_back(linked[next_asked_++ % linked.size()]);
  sort_unique(asked);
  for (const Peer peer : asked) {
    if (answers_.contains(peer)) context_.mesh.want_link(now, peer);
    context_.send(peer, seek);
  }
}

void Crossings::handle_seek(Instant now, Peer from, const Seek& seek) {
  Mesh& mesh = context_.mesh;
  Ways ways{.capacity = context_.uplink.capacity, .load = static_cast<float>(context_.crossing_load)};
  for (const StreamId id : seek.streams) {
    const std::optional<Peer> source = mesh.find(mesh.origin_of(run_of(id)));
    if (!source) continue;
    // What bridges one stream can probably bridge another.
    if (context_.crossing_load > 0 && mesh.could_link(*source) && !mesh.is_full(now, *source))
      mesh.want_link(now, *source);
    const StreamRoute* stream = context_.streams.find(id);
    const Upstream* upstream = stream ? stream->feeding() : nullptr;
    if (watchdog_.responsive(*source)) {
      ways.streams.push_back({.stream = id, .length = mesh.link(*source).base_rtt / 2});
    } else if (upstream && !upstream->feed.crossed) {
      ways.streams.push_back({id, context_.length_through(*upstream), stream->dependents(), stream->cut_off});
    }
  }
  if (!ways.streams.empty()) context_.send(from, std::move(ways));
}

void Crossings::handle_ways(Instant now, Peer from, Ways ways) {
  Answer& answer = answers_[from];
  const auto [less, more] = std::minmax(answer.ways.capacity, ways.capacity);
  if (less > Rate{} && more > less * kResized) answer.resized_at = now;
  answer.ways = std::move(ways);
  answer.at = now;
}

std::vector<Crossings::Way> Crossings::ways_to(const StreamRoute& stream) const {
  std::vector<Way> ways;
  for (const auto& [peer, answer] : answers_) {
    const auto entry = std::ranges::find(answer.ways.streams, stream.id, &Ways::Entry::stream);
    if (entry == answer.ways.streams.end() || !gateways_.usable(stream, peer)) continue;
    if (!entry->crossed || !stream.subscriber(peer)) ways.push_back({peer, *entry, answer.ways.load});
  }
  return ways;
}

// On idle links. A queue at a bridge delays every way alike, and one more copy is no cure for it.
PathTerms Crossings::path_of(const Way& way) const {
  return {.arrival = way.entry.length + context_.mesh.link(way.peer).base_rtt / 2 + kLastHop,
          .price = way.entry.crossed ? 0 : price_at(reserved_for(way.load))};
}

std::optional<Peer> Crossings::first_way(const StreamRoute& stream) const {
  const std::vector<Way> ways = ways_to(stream);
  if (ways.empty() || (stream.upstream && contains(ways, stream.upstream->peer, &Way::peer)))
    return std::nullopt;
  return std::ranges::max(ways, {},
                          [&](const Way& way) {
                            return std::tuple{path_of(way).arrival < context_.deadline, way.entry.crossed,
                                              shared_luck(stream.id, context_.mesh.member(way.peer).run)};
                          })
      .peer;
}

std::optional<Peer> Crossings::better_way(Instant now, const StreamRoute& stream) {
  const Mesh& mesh = context_.mesh;
  const Upstream& upstream = *stream.upstream;
  const std::vector<Way> ways = ways_to(stream);
  const auto known = std::ranges::find(ways, upstream.peer, &Way::peer);
  const bool crosses = !upstream.feed.crossed;
  if (crosses && known == ways.end()) return std::nullopt;
  const Way present =
      crosses ? *known : Way{upstream.peer, {.length = upstream.feed.length, .crossed = true}, 0};

  // Of two that cross, only the smaller may yield.
  const std::pair own_size{stream.dependents(), mesh.self().run};
  const std::optional<Way> best = cheapest(ways, [&](const Way& way) {
    const bool larger = std::pair{way.entry.dependents, mesh.member(way.peer).run} > own_size;
    const Cost gain = gain_of(path_of(present), path_of(way), context_.deadline);
    const bool pays = gain > 0 && way.peer != present.peer && (!crosses || (way.entry.crossed && larger));
    return pays ? std::optional{-gain} : std::nullopt;
  });
  if (best) return best->peer;
  if (!crosses || ways.empty()) return std::nullopt;
  const Way& other = ways[context_.random.below(ways.size())];
  return should_balance(now, stream, present, other) ? std::optional{other.peer} : std::nullopt;
}

// Whether to move to another bridge. That must still be the less loaded of the two, and worth its detour.
bool Crossings::should_balance(Instant now, const StreamRoute& stream, const Way& from, const Way& to) {
  const Answer& there = answers_.at(to.peer);
  const bool settled = now - std::max(answers_.at(from.peer).resized_at, there.resized_at) > kResizeSettles;
  if (to.entry.crossed || !settled || !is_picture(stream.id)) return false;
  const double added = at_ceiling(stream) / std::max(there.ways.capacity, Rate::from_kbps(1));
  const bool near_enough =
      cost_of(path_of({to.peer, to.entry, 0}), context_.deadline) < cost_of(path_of(from), context_.deadline);
  return near_enough && from.load - to.load > (1 + kLeastGap) * added &&
         context_.random.chance(kEagerness * (from.load - to.load) / from.load);
}

}  // namespace tidemesh
