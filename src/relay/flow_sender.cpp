#include "relay/flow_sender.h"

namespace tidemesh {
namespace {

constexpr Duration kReviewInterval = 100ms;
// A symbol waits for others to fill its datagram, for a part of the time that it has beyond the least. With
// no wait, the daily call sent 10% more datagrams, and its typical frame came 2 ms sooner.
constexpr Duration kLongestWait = 8ms;
constexpr Duration kNoWaitWithin = 50ms;
constexpr int kSlackForWait = 3;
// One that does not complete its frame loses nothing by waiting for the next, unless that was lost.
constexpr Duration kWaitForRest = 5ms;
// What a relay's turn and queue add to its path.
constexpr Duration kAtRelay = 3ms;

}  // namespace

FlowSender::FlowSender(const DeliveryContext& context, Router& router)
    : context_(context),
      router_(router),
      tree_(router.pool().relays(), context.seed + 2),
      outflow_(packer_.window(), RunTag{}, usable(context.deadline)) {}

bool FlowSender::carries(const StreamRoute& route, const FrameSlot& slot) const {
  return has_viewers_ && slot.assembly->layout().symbols <= flow::kMostSymbols &&
         std::ranges::binary_search(lineup_.streams, route.id);
}

void FlowSender::send(Instant now, const StreamRoute& route, FrameSlot& slot, ByteView record,
                      size_t generation) {
  const Instant due = slot.sent_at + usable(context_.deadline);
  const bool is_last = slot.pushed[generation] + 1u >= slot.assembly->layout().symbols;
  const Duration wait = std::clamp((due - now - kNoWaitWithin) / kSlackForWait,
                                   is_last ? Duration{} : kWaitForRest, kLongestWait);
  const Instant leaves = now + wait + context_.uplink.backlog();
  for (const Subscriber& subscriber : route.subscribers) {
    if (!reaches(subscriber.peer)) continue;
    const Way& way = *ways_[index(subscriber.peer)];
    slot.ledger.add(
        {subscriber.peer, subscriber.peer, static_cast<uint8_t>(generation), way.loss, leaves + way.path});
  }
  for (const flow::Held* bundle : packer_.add(record, due, now + wait)) emit(now, *bundle);
}

void FlowSender::flush(Instant now) {
  if (const flow::Held* bundle = packer_.close()) emit(now, *bundle);
}

void FlowSender::emit(Instant now, const flow::Held& bundle) {
  outflow_.send(now, bundle, 0, post_.sends());
  post_.post(now, {.following = lineup_.following, .from_gateway = true});
}

void FlowSender::handle_nack(Instant now, Peer from, const flow::Nack& nack) {
  for (const flow::Number number : nack.numbers) outflow_.handle_nack(now, from, number, 0, post_.sends());
  post_.post(now, {.from_gateway = true});
}

void FlowSender::handle_timeout(Instant now) {
  if (now >= packer_.close_at()) flush(now);
  if (now < outflow_.next_wake()) return;
  outflow_.handle_timeout(now, post_.sends());
  post_.post(now, {.from_gateway = true});
}

void FlowSender::handle_ask(Instant now, Peer from, const StreamRoute& route, const FrameSlot& slot) {
  if (!reaches(from) || !carries(route, slot)) return;
  const bool is_coming = slot.ledger.outlook(from, 0, now - context_.mesh.link(from).rtt / 2).symbols > 0;
  if (!is_coming && tree_.handle_complaint(now, from)) follow_tree(now);
}

void FlowSender::forget(Peer peer) {
  if (tree_.forget(peer)) set_children();
}

void FlowSender::review(Instant now) {
  if (tree_.drop_failed()) follow_tree(now);
  if (!context_.tuning.flows || now < review_at_) return;
  review_at_ = std::max(review_at_ + kReviewInterval, now + kReviewInterval / 2);
  lineup_ = flow::choose_lineup(router_.routes(), lineup_);
  if (lineup_.streams.empty() && tree_.places().size() == 0) return;
  if (tree_.review(now, lineup_, context_.uplink.state())) flush(now);
  outflow_.set_following(lineup_.following);
  outflow_.set_price(price_of_combinations(context_.uplink));
  set_children();
}

// The open bundle leaves by the old tree, so that no record is cut between two parents.
void FlowSender::follow_tree(Instant now) {
  flush(now);
  set_children();
}

void FlowSender::set_children() {
  tree_.drop_failed();
  std::vector<flow::Outflow::Child> children;
  ways_.clear();
  for (const flow::Tree::Place& place : tree_.places()) {
    if (!place.placed) continue;
    ways_.resize(index(place.peer) + 1);
    if (!place.relay) children.push_back(child_on_link(context_.mesh, place.peer));
  }
  has_viewers_ = !children.empty();
  for (flow::Outflow::Child& child : children) ways_[index(child.peer)] = Way{child.path, child.loss};
  for (const flow::Tree::Place& place : tree_.places()) {
    if (!place.relay) continue;
    flow::Outflow::Child& parent = *std::ranges::find(children, *place.relay, &flow::Outflow::Child::peer);
    const Relay& relay = *router_.pool().relays().find(*place.relay);
    const Duration path = from_ms(*relay.path_ms(place.peer)) + kAtRelay;
    parent.seats.push_back(relay.seat_of(place.peer));
    parent.onward = std::max(parent.onward, path - parent.path + kUsualDoubt);
    ways_[index(place.peer)] = Way{path, 2 * parent.loss};
  }
  // Those whom many wait for are sent to first.
  std::ranges::stable_sort(children, std::greater{}, [](const auto& child) { return child.seats.size(); });
  outflow_.set_children(std::move(children));
}

}  // namespace tidemesh
