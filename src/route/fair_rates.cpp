#include "route/fair_rates.h"

#include <cmath>
#include <utility>

#include "base/smoothing.h"
#include "route/processor_loads.h"

namespace tidemesh {
namespace {

// Key frames take more copies than others, and one camera's do not average out.
constexpr Duration kCopiesMemory = 2s;
// How much of its uplink a source, or a proxy, may fill with copies that it cannot hand over. A proxy leaves
// the rest to viewers that only public members can reach, who come whenever it has room.
constexpr double kShareOfSource = 0.85;
constexpr double kShareOfProxy = 0.31;
constexpr double kMostLoadScale = 2;
// Of the present load. Reports of load lag a cut by about a second, so it is remembered for as long.
constexpr double kLargeCut = 0.85;
constexpr double kCutFadesPerReview = 0.12;
// One viewer in fifty: less than any region of a large meeting.
constexpr size_t kQuorumDivisor = 50;
constexpr size_t kLeastQuorum = 2;
constexpr Rate kSureToRelay = Rate::from_kbps(2000);
// Reports are dated by the source's clock, in these, so that an old one cannot be replayed.
constexpr Duration kPeriod = 250ms;
constexpr int64_t kPeriodsOfLife = 12;
constexpr int64_t kPeriodsOfDoubt = 2;

// The rest of a bridge's uplink is for key frames and repair.
constexpr double kBridgeFull = 0.94;
constexpr Rate kHeadersOfACamera = Rate::from_kbps(45);
// A faster camera has more symbols to a frame, and larger key frames.
constexpr double kWithKeyFrames = 1.24;
constexpr double kControlPerReview = 0.02;

bool is_video(const StreamRoute& stream) { return is_picture(stream.id) && stream.following > Rate{}; }
bool sets_out_here(const StreamRoute& stream) {
  return is_video(stream) && (stream.own() || (stream.feeds_trunks() && stream.feeding()));
}

// Not so for one that other gateways take from here only by chance, as after a cut. They can go elsewhere.
bool is_proxied_by(const Mesh& mesh, const StreamRoute& stream) {
  if (stream.own()) return false;
  const Member& source = mesh.member(*stream.source);
  return stream.deputy == mesh.self().run ||
         (source.reach == Reach::symmetric && contains(source.anchors, mesh.self().run));
}

std::optional<Rate> if_any(Rate rate) { return rate > Rate{} ? std::optional{rate} : std::nullopt; }

size_t quorum_of(size_t audience) {
  return std::clamp(audience / kQuorumDivisor + 1, kLeastQuorum, kMaxRateReports / 2);
}

// Nobody checks these words, so they can hasten a cut but never deepen one.
std::optional<Rate> typical_rate(const StreamRoute& stream) {
  std::vector<std::pair<Rate, size_t>> limits;
  if (stream.bearable) limits.emplace_back(*stream.bearable, 1);
  for (const Subscriber& s : stream.subscribers) {
    if (s.terms.typical_rate > Rate{}) limits.emplace_back(s.terms.typical_rate, s.terms.dependents);
  }
  std::ranges::sort(limits);
  size_t passed = 0;
  for (const auto& [rate, viewers] : limits) {
    if (2 * (passed += viewers) >= stream.dependents()) return rate;
  }
  return std::nullopt;
}

}  // namespace

void FairRates::review(Instant now) {
  share_out_own_uplink(now);
  share_out_crossing();
  weigh_upstreams();
  review_processor_loads(context_);
  for (StreamRoute& stream : context_.streams) {
    if (stream.own() && track_of(stream.id) == Track::video)
      (stream.guest ? stream.guests_limit : limit_) = judge_reports(now, stream);
    if (!stream.own() && is_video(stream)) gather_reports(now, stream);
  }
  measure_load_scale();
}

// A camera aims at the rate that its typical viewer could bear, which all could if load were even.
void FairRates::measure_load_scale() {
  Rate aimed, present, cut_to;
  for (StreamRoute& stream : context_.streams) {
    if (!is_video(stream)) continue;
    const RateLimit& limit = stream.guest ? stream.guests_limit : limit_;
    if (stream.own()) stream.aim = *lower(lower(limit.own, limit.typical), stream.range.max);
    aimed = aimed + with_overhead(std::max(stream.aim, stream.following));
    present = present + with_overhead(stream.following);
    cut_to = cut_to + with_overhead(stream.aim > Rate{} ? stream.aim : stream.following);
  }
  cut_ = std::min(present > Rate{} ? cut_to / present : 1, std::lerp(cut_, 1.0, kCutFadesPerReview));
  context_.cut_under_way = cut_ < kLargeCut;
  context_.load_scale = present > Rate{} ? std::min(aimed / present, kMostLoadScale) : 1;
}

// Nobody else can send the copies by which a stream leaves its source, or a proxy, for the other regions.
void FairRates::share_out_own_uplink(Instant now) {
  const double fading =
      weight_of(std::min(now - std::exchange(reviewed_at_, now), kCopiesMemory), kCopiesMemory);
  Rate needed;
  CarriedRate carried;
  for (StreamRoute& stream : context_.streams) {
    if (!sets_out_here(stream)) continue;
    const Rate here = with_overhead(stream.following) * stream.copies.mean();
    stream.copies.fade(fading);
    needed = needed + here * (1 / (is_proxied_by(context_.mesh, stream) ? kShareOfProxy : kShareOfSource));
    carried.add(stream.following, static_cast<size_t>(here.kbps()));
  }
  const PooledLoad uplink{load_goal() * (needed / std::max(context_.spare, Rate::from_kbps(1))),
                          carried.rate()};
  for (StreamRoute& stream : context_.streams) {
    const bool limited = sets_out_here(stream) && needed > Rate{};
    stream.own_trunk_rate = limited ? std::optional{fair_rate(stream.following, uplink)} : std::nullopt;
  }
}

// A bridge does little else, so it needs no rule of thumb: it counts just what it must send.
void FairRates::share_out_crossing() {
  // Slowly, since the mesh's chores come in bursts.
  usual_control_ =
      usual_control_ + (context_.uplink.capacity - context_.spare - usual_control_) * kControlPerReview;
  const Rate room = context_.uplink.capacity * kBridgeFull - usual_control_;
  Rate needed;
  CarriedRate carried;
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.bridged_here() && !sets_out_here(stream)) continue;
    const Rate copy = is_video(stream)
                          ? std::max(stream.following + kHeadersOfACamera, stream.following * kWithKeyFrames)
                          : stream.rate;
    const Rate here = copy * (is_video(stream) ? stream.copies.mean() : 1);
    needed = needed + here;
    if (is_video(stream)) carried.add(stream.following, static_cast<size_t>(here.kbps()));
  }
  if (context_.crossing_load == 0 || needed == Rate{}) return;
  const PooledLoad uplink{load_goal() * (needed / std::max(room, Rate::from_kbps(1))), carried.rate()};
  for (StreamRoute& stream : context_.streams) {
    if (sets_out_here(stream)) stream.own_trunk_rate = fair_rate(stream.following, uplink);
  }
}

// By the relays that bring the stream here, or that take it on from here.
std::optional<Rate> FairRates::told_rate(const StreamRoute& stream) const {
  if (stream.on_trunk() && stream.feeds_receivers())
    return fair_rate(stream.following, pool_.load_for(context_.mesh.self().reach));
  return if_any(stream.feeding()->feed.fair_rate);
}

// Viewers move until their upstreams are about equally full, so the lower quartile is a quiet measure of them
// all. But no upstream is believed below what another says, however many streams come from it.
void FairRates::weigh_upstreams() {
  constexpr Rate kAmple = Rate::from_kbps(1e9);
  std::vector<std::pair<Rate, Peer>> told;
  for (const StreamRoute& stream : context_.streams) {
    if (is_video(stream) && stream.feeding())
      told.emplace_back(told_rate(stream).value_or(kAmple), stream.feeding()->peer);
  }
  least_at_relays_.reset();
  if (told.empty()) return;
  std::ranges::sort(told);
  const auto second =
      std::ranges::find_if(told, [&](const auto& each) { return each.second != told[0].second; });
  least_at_relays_ =
      std::max(told[told.size() / 4].first, second == told.end() ? own_opinion() : second->first);
}

// For a viewer with only one upstream. If that one's relays were full, so would this node be, if it could
// relay.
Rate FairRates::own_opinion() const {
  const bool could_relay =
      context_.mesh.self().reach != Reach::symmetric && context_.uplink.capacity > kSureToRelay;
  Rate fastest;
  for (const StreamRoute& stream : context_.streams) fastest = std::max(fastest, stream.following);
  return could_relay ? fair_rate(fastest, pool_.load_for(Reach::cone)) : Rate{};
}

std::optional<Rate> FairRates::bearable(const StreamRoute& stream) const {
  const Upstream* upstream = stream.feeding();
  if (!upstream) return std::nullopt;
  const auto at_least = [](std::optional<Rate> told, std::optional<Rate> least) {
    return told ? std::optional{std::max(*told, least.value_or(Rate{}))} : std::nullopt;
  };
  // What has been shed for lack of room is wanted all the same.
  std::optional<Rate> at_relays = at_least(told_rate(stream), least_at_relays_);
  if (at_relays) at_relays = *at_relays * context_.ration;
  const std::optional<Rate> on_trunks = context_.cut_off ? if_any(upstream->feed.trunk_rate) : std::nullopt;
  return lower(lower(at_relays, on_trunks), stream.own_trunk_rate);
}

void FairRates::gather_reports(Instant now, StreamRoute& stream) {
  stream.bearable = bearable(stream);
  stream.typical_rate = lower(typical_rate(stream), stream.feeds_trunks() ? std::nullopt : stream.bearable);
  std::vector<std::pair<size_t, RateReport>> ranked;  // with its place among one subscriber's
  const std::optional<ClockInterval> clock = stream.clock.at(now);
  if (clock && stream.bearable && *stream.bearable < Target::highest_that_counts(stream.range.max)) {
    ranked.emplace_back(0, own_report(now - clock->offset, stream, *stream.bearable));
  }
  for (const Subscriber& subscriber : stream.subscribers) {
    size_t rank = 0;
    for (const RateReport& report : subscriber.terms.reports) ranked.emplace_back(rank++, report);
  }
  const size_t quorum = quorum_of(context_.mesh.members().size());
  // The lowest, in case they are all genuine. And the lowest if no subscriber may bring more than half, so
  // that one cannot crowd the others out.
  std::ranges::sort(ranked, {}, [](const auto& each) { return each.second.rate; });
  stream.reports.clear();
  size_t in_turn = 0;
  for (const auto& [rank, report] : ranked) {
    const bool has_turn = rank < quorum / 2 && in_turn++ < quorum;
    if (has_turn || stream.reports.size() < quorum) stream.reports.push_back(report);
  }
}

RateReport FairRates::own_report(Instant at_source, const StreamRoute& stream, Rate rate) {
  const int64_t period = at_source.time_since_epoch() / kPeriod;
  RateReport own{context_.mesh.self().run, Rate::from_kbps(std::ceil(rate.kbps())),
                 static_cast<uint8_t>(period)};
  own.tag = tag_of(*stream.source, stream.id, own, period);
  return own;
}

RateLimit FairRates::judge_reports(Instant now, const StreamRoute& camera) {
  const Mesh& mesh = context_.mesh;
  RateLimit limit{
      .own = camera.own_trunk_rate, .typical = typical_rate(camera), .slowed_by = camera.slowed_by};
  std::vector<RateReport> reports;
  for (const Subscriber& subscriber : camera.subscribers) {
    reports.insert(reports.end(), subscriber.terms.reports.begin(), subscriber.terms.reports.end());
    // Load cannot move away from a bridge, so there is nothing to wait for.
    if (subscriber.terms.bridge) limit.typical = lower(limit.typical, if_any(subscriber.terms.trunk_rate));
    // The source chose its proxy, and has no other way out.
    const RunTag run = mesh.member(subscriber.peer).run;
    const bool proxy =
        camera.deputy == run || (mesh.self().reach == Reach::symmetric && contains(mesh.self().anchors, run));
    if (proxy) limit.own = lower(limit.own, if_any(subscriber.terms.trunk_rate));
  }

  std::ranges::sort(reports, {}, &RateReport::rate);
  const size_t quorum = quorum_of(std::min<size_t>(mesh.members().size(), camera.dependents()));
  std::vector<RunTag> witnesses;
  for (const RateReport& report : reports) {
    if (contains(witnesses, report.viewer) || !is_genuine(now, camera.id, report)) continue;
    witnesses.push_back(report.viewer);
    if (witnesses.size() < quorum) continue;
    limit.worst = report.rate;
    break;
  }
  return limit;
}

bool FairRates::is_genuine(Instant now, StreamId stream, const RateReport& report) {
  const std::optional<Peer> viewer = context_.mesh.find(report.viewer);
  const int64_t latest = now.time_since_epoch() / kPeriod + kPeriodsOfDoubt;
  const int64_t age = static_cast<uint8_t>(latest - report.period);
  return viewer && age <= kPeriodsOfLife && report.tag == tag_of(*viewer, stream, report, latest - age);
}

uint32_t FairRates::tag_of(Peer other, StreamId stream, const RateReport& report, int64_t period) {
  auto known = keys_.find(other);
  if (known == keys_.end())
    known = keys_.emplace(other, context_.mesh.key_shared_with(other, "rate reports")).first;
  Bytes message;
  Writer out{message};
  write_stream(out, stream);
  out.u32(static_cast<uint32_t>(report.viewer));
  out.u32(static_cast<uint32_t>(report.rate.kbps()));
  out.u64(static_cast<uint64_t>(period));
  const Mac mac = mac_of(known->second, message);
  return Reader{mac}.u32();
}

// The median, so that one troubled gateway sheds nothing.
std::optional<double> FairRates::room() const {
  // Only while no video comes does a thumbnail tell, since the fair rate is that of the videos.
  const auto is_full_size = [](const StreamRoute& s) {
    return track_of(s.id) == Track::video && s.feeding();
  };
  bool any_full_size = false;
  for (const StreamRoute& stream : context_.streams) any_full_size = any_full_size || is_full_size(stream);
  std::vector<double> rooms;
  for (const StreamRoute& stream : context_.streams) {
    const std::optional<Rate> told = is_video(stream) && stream.feeding() ? told_rate(stream) : std::nullopt;
    if (told && (is_full_size(stream) || !any_full_size))
      rooms.push_back(context_.ration *
                      load_ratio(std::max(*told, least_at_relays_.value_or(Rate{})), stream.following));
  }
  return median(std::move(rooms));
}

}  // namespace tidemesh
