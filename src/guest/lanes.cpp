#include <cmath>

#include "guest/guests.h"

// The further connections that carry a guest's camera: see roaming/lanes.h.
namespace tidemesh::guest {
namespace {

// The least windows of three hold a key frame of 400 kbit/s, which leaves one for speech and thumbnails. See
// journal/guest-camera-lanes.md.
constexpr uint8_t kLanes = 4;
// Over a longer round trip, the frames before it still take up much of those windows.
constexpr Duration kLongHop = 45ms;
constexpr uint8_t kLanesOfALongHop = 6;
// A guest is told of the loss again once that has changed by this share, and this much.
constexpr double kLossStep = 0.3;
constexpr double kLeastLossStep = 0.001;

}  // namespace

void Guests::offer_lanes(GuestId id, Guest& guest) {
  Intake& intake = guest.intake;
  if (!intake.terms && !intake.rate && !intake.microphone) return;
  const uint8_t lanes = guest.last_hop.base() > kLongHop ? kLanesOfALongHop : kLanes;
  const LaneTerms terms{intake.terms ? intake.terms->token : runs_.next_u64(),
                        intake.rate ? lanes : uint8_t{}, intake.loss_to_repair()};
  if (intake.terms && intake.terms->lanes == terms.lanes &&
      std::abs(terms.loss - intake.terms->loss) < kLossStep * intake.terms->loss + kLeastLossStep)
    return;
  tell(id, *(intake.terms = terms));
}

bool Guests::is_lane(GuestId id) const { return guests_.contains(id) && is_here(guests_.at(id).lane_of); }

// A lane that has been replaced may not have been seen to close, so the oldest gives way.
void Guests::answer_lane(Instant now, GuestId id, Guest& lane, LanePing ping) {
  if (lane.lane_of == kNoGuest) {
    const auto owner = std::ranges::find_if(guests_, [&](const auto& each) {
      const Intake& intake = each.second.intake;
      return intake.rate && intake.terms && intake.terms->token == ping.token;
    });
    if (owner == guests_.end()) return;
    const auto is_owners = [&](const auto& each) { return each.second.lane_of == owner->first; };
    if (std::ranges::count_if(guests_, is_owners) >= kLanesOfALongHop)
      std::ranges::find_if(guests_, is_owners)->second.lane_of = kNoGuest;
    lane.lane_of = owner->first;
    owner->second.intake.symbols.forget_loss();  // most of it was to a closed window
  }
  if (is_here(lane.lane_of)) outbox_.push_back({id, Pong{}, now + context_.deadline, true});
}

void Guests::take_symbol(Instant now, Guest& guest, const Symbol& symbol) {
  if (!guest.is_here()) return;
  stripe::Receiver& symbols = guest.intake.symbols;
  const std::optional<Bytes> whole = symbols.add(now, symbol.bytes);
  if (symbols.piece()) publish_early(now, guest, *symbols.piece());
  const std::optional<Request> request = whole ? decode_request(*whole) : std::nullopt;
  if (request && holds_alternative<Publish>(*request)) publish(now, guest, get<Publish>(*request));
}

// A lane shows its token in place of a hello, and may say nothing else.
void Guests::handle_lane(Instant now, GuestId id, Guest& lane, const Request& request) {
  if (const auto* ping = get_if<LanePing>(&request)) answer_lane(now, id, lane, *ping);
  Guest* owner = find_here(lane.lane_of);
  if (const auto* symbol = get_if<Symbol>(&request); symbol && owner) take_symbol(now, *owner, *symbol);
}

}  // namespace tidemesh::guest
