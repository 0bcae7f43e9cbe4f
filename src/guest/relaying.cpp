#include "guest/guests.h"
#include "guest/pod/host.h"

// Joins the pods to the guests' lines.
namespace tidemesh::guest {
namespace {

// Of the room, were every guest served directly. Below this nobody's upload is used, and no address shown.
constexpr double kShortAbove = 0.35;
// For receipts' acknowledgements, and since relays are full at a key frame. With none, hosts of few-hosts ran
// at 95% of their lines, and lost speech.
constexpr double kMargin = 1.15;
constexpr double kLeastCost = 0.1;
// In a tick. With 0.15 a moment's repair turned every guest's picture off. The queue bears such moments.
constexpr double kBlend = 0.05;

}  // namespace

Channel Guests::channel_of(const Outgoing& outgoing) const {
  if (outgoing.expires == kNever) return reliable_channel;
  return holds_alternative<Media>(outgoing.notice) ? media_channel : timely_channel;
}

void Guests::take_pod_word(Instant now, GuestId id, const Guest& guest, ByteView word) {
  if (!guest.is_here() || guest.is_local) return;
  if (!pods_->handle_word(now, id, word)) ++context_.counters.bad_messages;
  send_pods_output(now);
}

void Guests::review_pods(Instant now) {
  std::vector<pod::Host::Seated> seated;
  Rate need;
  for (const auto& [id, guest] : guests_) {
    const std::optional<Duration> rtt = guest.downlink.rtt();
    if (!is_served(guest) || guest.is_bridged || !rtt) continue;
    need = need + guest.seat->need();
    if (!guest.open_only && !guest.is_far())
      seated.push_back({id, *rtt, guest.least_ways.up, guest.intake.camera.has_value()});
  }
  pods_->review(now, seated, need > room() * kShortAbove);
  send_pods_output(now);
}

void Guests::measure_pods() {
  double watched = 0, sent = 0;
  for (auto& [id, guest] : guests_) {
    guest.is_in_pod = pods_->pod_of(id).has_value();
    guest.is_linked = pods_->is_linked(id);
    const double counts = guest.is_linked ? 1 : 0;
    watched += counts * static_cast<double>(std::exchange(guest.watched_bytes, 0));
    sent += counts * static_cast<double>(std::exchange(guest.pod_bytes, 0));
  }
  pods_watched_ += (watched - pods_watched_) * kBlend;
  pods_sent_ += (sent * kMargin - pods_sent_) * kBlend;
}

double Guests::cost_factor(const Guest& guest) const {
  return guest.is_in_pod && pods_sent_ < pods_watched_ ? std::max(pods_sent_ / pods_watched_, kLeastCost) : 1;
}

double Guests::present_cost_factor(const Guest& guest) const {
  return guest.is_linked ? cost_factor(guest) : 1;
}

void Guests::send_pods_output(Instant now) {
  for (const pod::Host::Output& output : pods_->take_output()) {
    if (output.expires == kNever) {
      tell(output.to, PodWord{*output.bytes});
    } else if (Guest* guest = find_here(output.to)) {
      guest->pod_bytes += output.bytes->size();
      if (output.kind == pod::Host::Output::Kind::own) {
        guest->bundler.add(now, *output.bytes, output.expires, output.urgent);
      } else {
        guest->bundler.add_at_once(now, *output.bytes, output.expires, output.urgent);
      }
      send_bundles(now, output.to, *guest);
    }
  }
  if (pods_->next_wake() != kNever) pods_->note_queue(now, dispatch_.backlog(pace_for_guests()));
  bundles_due_ = std::min(bundles_due_, pods_->next_wake());
}

}  // namespace tidemesh::guest
