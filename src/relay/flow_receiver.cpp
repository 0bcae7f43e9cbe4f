#include "relay/flow_receiver.h"

#include "wire/session.h"

namespace tidemesh {
namespace {

constexpr size_t kMostFlows = 128;
constexpr size_t kMostFlowsOfOneSender = 24;
constexpr size_t kMostStreamsInFlow = 256;
// A flow that pauses for this many times as long as usual may have lost its latest bundle, or its relay.
// With 5, 0.059% of frames were missed, and with 1.5, 0.036% for 1% more datagrams.
constexpr int kPausesToSilence = 2;
constexpr Duration kLongestPause = 30ms;
constexpr int kPauseMemory = 32;
// Beyond a stream's frame interval, after which it no longer counts as coming by the flow.
constexpr Duration kStreamLeaves = 60ms;
constexpr Duration kLookAgain = 4ms;

}  // namespace

FlowReceiver::FlowReceiver(const DeliveryContext& context, Router& router, SymbolHandler handler)
    : context_(context), router_(router), handle_symbol_(std::move(handler)) {}

std::optional<Sender> FlowReceiver::sender_of(Peer from, RunTag gateway) const {
  const std::optional<Peer> named = gateway == RunTag{} ? from : context_.mesh.find(gateway);
  return named && (gateway == RunTag{} || *named != from) ? std::optional{Sender{from, *named}}
                                                          : std::nullopt;
}

void FlowReceiver::handle_bundle(Instant now, Instant arrived, Peer from, const flow::Bundle& bundle) {
  const std::optional<Sender> sender = sender_of(from, bundle.gateway);
  if (!sender) return;
  Flow* flow = flows_.find(*sender);
  if (!flow) {
    size_t its_flows = 0;
    for (const Flow& each : flows_) its_flows += each.sender.peer == from;
    bool subscribes = false;
    for (const StreamRoute& route : router_.routes()) subscribes |= route.takes_from(sender->distributor);
    if (!subscribes) return void(router_.trust().admit(now, nullptr, from, bundle.gateway));
    if (flows_.size() == kMostFlows || its_flows == kMostFlowsOfOneSender) return;
    flow = &flows_.obtain(*sender, *sender, context_.mesh.member(sender->distributor).run, context_.deadline);
  }
  if (!bundle.late) {
    const Duration pause = std::clamp<Duration>(arrived - flow->heard_at, 0ms, kLongestPause);
    flow->usual_pause += (pause - flow->usual_pause) / kPauseMemory;
  }
  flow->heard_at = std::max(flow->heard_at, arrived);
  flow->seats.assign(bundle.seats.begin(), bundle.seats.end());
  flow->following = bundle.following;
  const Instant left = arrived - context_.mesh.link(from).base_rtt / 2;
  flow::Bundle bounded = bundle;
  bounded.dues = {std::min(bundle.dues.first, context_.deadline),
                  std::min(bundle.dues.last, context_.deadline)};
  const auto fresh = flow->in.add(arrived, left, bounded);
  if (fresh.empty()) {
    context_.counters.media_bytes_received += bundle.body.size();
    context_.counters.useless_bytes_received += bundle.body.size();
  }
  take(now, arrived, *flow, fresh);
}

void FlowReceiver::handle_combination(Instant now, Instant arrived, Peer from,
                                      const flow::Combination& combination) {
  const std::optional<Sender> sender = sender_of(from, combination.gateway);
  Flow* flow = sender ? flows_.find(*sender) : nullptr;
  if (!flow) return;
  const auto fresh = flow->in.add(arrived, combination);
  if (fresh.empty()) {
    context_.counters.media_bytes_received += combination.sum.size();
    context_.counters.useless_bytes_received += combination.sum.size();
  }
  take(now, arrived, *flow, fresh);
}

void FlowReceiver::take(Instant now, Instant arrived, Flow& flow,
                        std::span<const flow::Held* const> bundles) {
  for (const flow::Held* bundle : bundles) {
    if (!flow.seats.empty()) pass_on(now, flow, *bundle);
    for (const flow::Inflow::Run& run : flow.in.open(*bundle)) read(now, arrived, flow, run);
  }
  next_wake_ = std::min({next_wake_, flow.in.gaps().next_wake(), flow.out.next_wake()});
}

void FlowReceiver::pass_on(Instant now, Flow& flow, const flow::Held& bundle) {
  const RelayDuty::Work work = router_.duty().take_work(now, flow.sender.distributor, flow.seats,
                                                        bundle.body.size() + kPacketOverheadBytes);
  if (!std::ranges::equal(work.to, flow.children)) {
    flow.children.assign(work.to.begin(), work.to.end());
    set_children(flow);
  }
  flow.beyond_share = work.beyond_share;
  flow.out.send(now, bundle, flow.in.gaps().before(bundle.number), post_.sends());
  post_for(now, flow);
}

void FlowReceiver::set_children(Flow& flow) {
  std::vector<flow::Outflow::Child> children;
  for (const Peer peer : flow.children) children.push_back(child_on_link(context_.mesh, peer));
  flow.out.set_children(std::move(children));
  flow.out.set_price(price_of_combinations(context_.uplink));
}

void FlowReceiver::post_for(Instant now, const Flow& flow) {
  post_.post(now, {.following = flow.following, .lag = flow.beyond_share ? 2 * context_.deadline : 0ms});
}

void FlowReceiver::read(Instant now, Instant arrived, Flow& flow, const flow::Inflow::Run& run) {
  const RunTag distributor =
      flow.sender.direct() ? RunTag{} : context_.mesh.member(flow.sender.distributor).run;
  for (Reader in{run.records}; !in.empty();) {
    std::optional<MediaRecord> record = read_media_record(in);
    Symbol* symbol = record ? std::get_if<Symbol>(&*record) : nullptr;
    if (!symbol) return void(++context_.counters.bad_messages);
    symbol->distributor = distributor;
    symbol->asked_for |= run.late;
    const StreamId stream = symbol->frame.stream;
    const auto known = std::ranges::find(flow.streams, stream, &std::pair<StreamId, Instant>::first);
    if (known != flow.streams.end()) {
      known->second = now;
    } else if (flow.streams.size() < kMostStreamsInFlow) {
      flow.streams.emplace_back(stream, now);
    }
    handle_symbol_(now, arrived, flow.sender.peer, *symbol);
  }
}

void FlowReceiver::handle_nack(Instant now, Peer from, const flow::Nack& nack) {
  const std::optional<Peer> gateway = context_.mesh.find(nack.gateway);
  Flow* flow = gateway ? flows_.find({*gateway, *gateway}) : nullptr;
  if (!flow) return;
  for (const flow::Number number : nack.numbers)
    flow->out.handle_nack(now, from, number, flow->in.gaps().before(number), post_.sends());
  post_for(now, *flow);
  next_wake_ = std::min(next_wake_, flow->out.next_wake());
}

void FlowReceiver::handle_timeout(Instant now) {
  next_wake_ = kNever;
  for (Flow& flow : flows_) {
    flow::Gaps& gaps = flow.in.gaps();
    if (now >= gaps.next_wake()) {
      flow::Nack nack = gaps.poll(now, context_.mesh.link(flow.sender.peer).rtt);
      if (!flow.sender.direct()) nack.gateway = context_.mesh.member(flow.sender.distributor).run;
      if (!nack.numbers.empty()) {
        context_.uplink.send(now, {flow.sender.peer, Parcel::Purpose::request, kLongAgo,
                                   now + context_.deadline, share(write(nack))});
        ++context_.counters.repair_requests;
      }
    }
    if (now >= flow.out.next_wake()) {
      flow.out.handle_timeout(now, post_.sends());
      post_for(now, flow);
    }
    next_wake_ = std::min({next_wake_, gaps.next_wake(), flow.out.next_wake()});
  }
}

void FlowReceiver::tidy(Instant now) {
  flows_.erase_if([&](const Flow& flow) { return now - context_.deadline > flow.heard_at; });
  for (Flow& flow : flows_) {
    std::erase_if(flow.streams, [&](const auto& each) { return now - each.second > 1s; });
    if (!flow.children.empty()) set_children(flow);
  }
}

void FlowReceiver::forget(Peer peer) {
  flows_.erase_if(
      [&](const Flow& flow) { return flow.sender.peer == peer || flow.sender.distributor == peer; });
  for (Flow& flow : flows_) {
    if (std::erase(flow.children, peer)) set_children(flow);
  }
}

void FlowReceiver::put_off_requests(Instant now, const StreamRoute& route, StreamFrames& frames) const {
  const Flow* carrier = nullptr;
  for (const Flow& flow : flows_) {
    if (!route.takes_from(flow.sender.distributor) || (carrier && carrier->heard_at > flow.heard_at))
      continue;
    const auto seen = std::ranges::find(flow.streams, route.id, &std::pair<StreamId, Instant>::first);
    if (seen != flow.streams.end() && now - seen->second < route.frame_interval + kStreamLeaves)
      carrier = &flow;
  }
  if (!carrier || now - carrier->heard_at > kPausesToSilence * carrier->usual_pause) return;
  const flow::Gaps& gaps = carrier->in.gaps();
  if (gaps.is_stuck(now, context_.mesh.link(carrier->sender.peer).rtt)) return;
  for (FrameSlot& slot : frames.slots) {
    if (slot.ask_at > now || (slot.assembly && slot.assembly->layout().symbols > flow::kMostSymbols))
      continue;
    const Instant last = slot.sent_at + route.last_ask;
    if (now < last) slot.ask_at = std::min(now + kLookAgain, last);
  }
}

}  // namespace tidemesh
