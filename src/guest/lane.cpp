#include <cmath>

#include "guest/guests.h"

// The second connection, which carries a guest's frames: see roaming/lane.h.
namespace tidemesh::guest {
namespace {

// A guest is told of the loss again once that has changed by this share, and this much.
constexpr double kLossStep = 0.3;
constexpr double kLeastLossStep = 0.001;
constexpr int kPaddingStep = 8;
// A far partner has a lane from the start, as even speech overruns the first connection. This opens it for a
// usual camera.
constexpr uint8_t kFarPadding = 60;

}  // namespace

void Guests::offer_lane(GuestId id, Guest& guest) {
  Intake& intake = guest.intake;
  if (!intake.terms && !intake.rate && !intake.microphone && !guest.is_far()) return;
  const uint8_t padding = guest.is_far() ? kFarPadding
                          : intake.rate  ? intake.uplink.padding_packets(intake.rate->range().max,
                                                                         guest.downlink.rtt().value_or(0ms))
                                         : 0;
  const LaneTerms terms{intake.terms ? intake.terms->token : runs_.next_u64(), intake.rate || guest.is_far(),
                        intake.symbols.loss() * intake.uplink.repair_factor(), padding};
  if (intake.terms && intake.terms->is_wanted == terms.is_wanted &&
      std::abs(padding - intake.terms->padding_packets) < kPaddingStep &&
      std::abs(terms.loss - intake.terms->loss) < kLossStep * intake.terms->loss + kLeastLossStep)
    return;
  tell(id, *(intake.terms = terms));
}

bool Guests::is_lane(GuestId id) const { return guests_.contains(id) && is_here(guests_.at(id).lane_of); }

// A lane that has been replaced may not have been seen to close, so the older gives way.
void Guests::answer_lane(Instant now, GuestId id, Guest& lane, LanePing ping) {
  if (lane.lane_of == kNoGuest) {
    const auto owner = std::ranges::find_if(guests_, [&](const auto& each) {
      const Intake& intake = each.second.intake;
      return (intake.rate || each.second.is_far()) && intake.terms && intake.terms->token == ping.token;
    });
    if (owner == guests_.end()) return;
    for (auto& [other_id, other] : guests_) {
      if (other.lane_of != owner->first) continue;
      if (other_id > id) return;
      other.lane_of = kNoGuest;
    }
    lane.lane_of = owner->first;
    owner->second.lane_at = std::min(owner->second.lane_at, now);
    owner->second.intake.uplink.note_lane(now);
    owner->second.intake.symbols.forget_loss();  // most of it was to a closed window
  }
  if (is_here(lane.lane_of))
    outbox_.push_back({id, Pong{}, now + deadline_of(guests_.at(lane.lane_of)), true});
}

void Guests::take_symbol(Instant now, GuestId id, Guest& guest, const Symbol& symbol) {
  if (!guest.is_here()) return;
  stripe::Receiver& symbols = guest.intake.symbols;
  const std::optional<Bytes> whole = symbols.add(now, symbol.bytes);
  for (const stripe::Shortfall& lacking : symbols.shortfalls()) {
    if (guest.intake.may_ask_again(now)) outbox_.push_back({id, lacking, now + deadline_of(guest) / 2, true});
  }
  if (symbols.piece()) publish_early(now, guest, *symbols.piece());
  const std::optional<Request> request = whole ? decode_request(*whole) : std::nullopt;
  if (request && holds_alternative<Publish>(*request)) publish(now, guest, get<Publish>(*request));
}

// A lane shows its token in place of a hello, and may say nothing else.
void Guests::handle_lane(Instant now, GuestId id, Guest& lane, const Request& request) {
  if (const auto* ping = get_if<LanePing>(&request)) answer_lane(now, id, lane, *ping);
  Guest* owner = find_here(lane.lane_of);
  if (const auto* symbol = get_if<Symbol>(&request); symbol && owner)
    take_symbol(now, lane.lane_of, *owner, *symbol);
  if (owner && holds_alternative<Load>(request)) owner->last_hop.uplink_probe().note_load(now);
}

}  // namespace tidemesh::guest
