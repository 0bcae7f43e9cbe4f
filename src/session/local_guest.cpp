#include "session/local_guest.h"

#include "base/overloaded.h"
#include "base/text.h"
#include "client/codec.h"
#include "media/opus.h"
#include "meeting/stops.h"
#include "meeting/votes/polls.h"
#include "session/kept_vote.h"
#include "wire/local_guest_key.h"

namespace tidemesh {
namespace {

// Less than the 10 s after which a caller is told that the vote has failed.
constexpr Duration kCopiesAwaitedFor = 8s;
constexpr Duration kLocalPingGap = 1s;
constexpr Duration kStateReviewGap = 50ms;

api::GuestStanding standing_for_client(meeting::Standing standing) {
  switch (standing) {
    case meeting::Standing::admitted:
      return api::GuestStanding::admitted;
    case meeting::Standing::waiting:
      return api::GuestStanding::waiting;
    case meeting::Standing::locked_out:
      return api::GuestStanding::locked_out;
    case meeting::Standing::removed:
      return api::GuestStanding::removed;
    case meeting::Standing::catching_up:
      break;
  }
  return api::GuestStanding::catching_up;
}

}  // namespace

LocalGuest::LocalGuest(Node& node, const api::SetGuest& request, const std::optional<Seed>& ticket)
    : node_(node),
      wishes_(request),
      identity_(local_guest_identity(request.key)),
      meeting_secret_(node.insides().config.invitation.secret),
      ticket_(ticket),
      secrets_(node.insides().mesh.draw_secret()),
      connection_(secrets_.next()) {}

Result<> LocalGuest::set(Instant now, const api::SetGuest& request) {
  if (request.key != wishes_.key) return fail("guest {} has another key; drop it first", request.number);
  const bool is_renamed = std::exchange(wishes_, request).name != request.name;
  if (!stay_ || !stay_->greeting) return {};
  if (is_renamed) arrive(now);
  node_.guests().set_microphone(now, stay_->id, wishes_.microphone);
  return {};
}

bool LocalGuest::may_speak() const {
  return stay_ && stay_->is_taken_in && wishes_.microphone && told_ &&
         told_->standing == api::GuestStanding::admitted &&
         !is_muted(node_.meeting().log(), identity_.id()) &&
         believed_ == node_.meeting().placement().audience_of(identity_.id());
}

// A gap in the numbers shows only once a frame follows it. To a latecomer one must go before it too.
void LocalGuest::skip_speech(Instant now, uint32_t frames) {
  if (!may_speak() || stay_->is_held) return;
  constexpr uint32_t kMostInMidSpeech = 3;
  if (frames > kMostInMidSpeech) publish(now, now, media::kOpusSilence);
  stay_->speech.skip(frames);
  publish(now, now, media::kOpusSilence);
}

void LocalGuest::tally_speech(Instant now) {
  if (stay_) node_.guests().tally_speech(now, stay_->id);
}

void LocalGuest::speak(Instant now, Instant handed_at, const api::GuestSpeech& speech) {
  // What may not be sent takes no numbers, so that nobody counts it as missed.
  if (!may_speak()) return;
  node_.guests().set_speech_level(now, stay_->id, speech.level);
  if (!stay_->is_held) publish(now, handed_at, speech.data);
}

void LocalGuest::publish(Instant now, Instant handed_at, ByteView speech) {
  if (stay_->keys.audience(now) != believed_) return;
  Result<OwnTrack::Numbered> accepted =
      stay_->speech.accept(handed_at, {.key = true, .codec = Codec::opus}, speech);
  if (!accepted) return;
  auto& [number, frame] = *accepted;
  stay_->keys.encrypt(now, Track::speech, number, frame);
  send(now, guest::Publish{Track::speech, number, stay_->seal->seal(identity_, number, frame)});
}

void LocalGuest::set_hand(Instant now, bool up) {
  if (stay_ && stay_->is_taken_in)
    submit(now, meeting::Signal{meeting::Signal::Kind::hand, stay_->greeting->run, up});
}

Result<> LocalGuest::vote(Instant now, const api::GuestVote& vote) {
  if (!stay_ || !stay_->is_taken_in) return fail("guest {} is not in the meeting", vote.number);
  voted_at_ = now;
  return cast_for_guest(now, node_.meeting(), identity_, vote.question, vote.choice, last_ballot_);
}

void LocalGuest::leave(Instant now) {
  if (!stay_) return;
  const meeting::Log& log = node_.meeting().log();
  const meeting::Date date = node_.meeting().certificate_date();
  const meeting::Goodbye goodbye{date, closings_cleared(log, identity_.id(), date)};
  send(now, guest::Submit{meeting::Entry::sign(identity_, log.key(), next_stay(), goodbye)});
  send(now, guest::Leave{});
  disconnect(now);
}

void LocalGuest::lose(Instant now, Instant heard_at) {
  if (!stay_) return;
  if (stay_->greeting) node_.meeting().lose_guest(stay_->greeting->run, heard_at);
  node_.guests().disconnect(now, stay_->id);
  stay_.reset();
}

void LocalGuest::disconnect(Instant now) {
  if (!stay_) return;
  send(now, guest::Depart{});
  node_.guests().disconnect(now, stay_->id);
  stay_.reset();
}

bool LocalGuest::tend(Instant now) {
  bool has_sent = false;
  while (const std::optional<guest::Notice> notice =
             stay_ ? node_.guests().poll_local_notice(stay_->id) : std::nullopt) {
    take(now, *notice);
    has_sent |= found_no_room_ || !std::holds_alternative<guest::Pong>(*notice);
  }
  if (now < ping_at_) return has_sent;
  ping_at_ = now + kLocalPingGap;
  if (stay_) send(now, guest::Ping{});
  if (stay_ || !node_.meeting().serves_guests()) return has_sent;
  connect(now);
  return true;
}

void LocalGuest::tell(Instant now, Bytes& out) {
  if (now < review_at_) return;
  review_at_ = now + kStateReviewGap;
  const api::GuestState latest = state(now);
  // First, so that no client puts them on the air before it knows of a mute that it has missed.
  if (latest.standing == api::GuestStanding::admitted) {
    if (const api::GuestPast news = past(); std::exchange(told_past_, news) != news) api::encode(news, out);
    const audience::Placement& placement = node_.meeting().placement();
    const api::GuestRoom room{wishes_.number, placement.company_of(latest.id),
                              placement.audience_of(latest.id)};
    const bool is_first = !told_ || told_->standing != latest.standing;
    if (std::exchange(told_room_, room) != room || (is_first && believed_ != room.audience))
      api::encode(room, out);
  }
  if (std::exchange(told_, latest) != latest) api::encode(latest, out);
}

api::GuestPast LocalGuest::past() const {
  const meeting::Meeting& meeting = node_.meeting();
  api::GuestPast past{wishes_.number};
  for (const meeting::Stop& stop : stops_of(meeting.log(), identity_.id()))
    past.mutes += stop.microphone ? stop.id : 0;
  if (const meeting::Entry* lowering = lowering_of(meeting.log(), identity_.id()))
    past.lowering = lowering->name();
  if (const std::optional<meeting::Captioning> named = captioning(meeting.log()))
    past.captioner = named->order;
  const std::vector<meeting::Vote> votes = meeting.teller().shown_to(identity_.id());
  if (!votes.empty()) past.latest_question = votes.front().id;
  const auto uncounted =
      std::ranges::find_if(votes, [](const meeting::Vote& each) { return each.own && each.own->is_lost(); });
  if (uncounted != votes.end()) past.uncounted = uncounted->id;
  const auto open = std::ranges::find_if(votes, [](const meeting::Vote& each) { return !each.closed; });
  if (open != votes.end() && open->own &&
      (open->own->copies || open->own->state == meeting::Vote::Own::State::saving))
    past.few_copies = open->id;
  return past;
}

api::GuestState LocalGuest::state(Instant now) const {
  const meeting::Meeting& meeting = node_.meeting();
  api::GuestState state{wishes_.number, identity_.id()};
  if (found_no_room_) state.standing = api::GuestStanding::no_room;
  const std::optional<Member> member = stay_ ? node_.guests().member(stay_->id) : std::nullopt;
  if (!member || !stay_->is_taken_in || !meeting.serves_guests()) return state;
  state.standing = standing_for_client(meeting.standing(state.id));
  if (state.standing != api::GuestStanding::admitted) return state;
  using Kind = meeting::Signal::Kind;
  state.muted = is_muted(meeting.log(), state.id);
  state.held = stay_->is_held;
  state.hand = signal_of(meeting.log(), *member, Kind::hand) != nullptr;
  state.recorded = !meeting.recorders_of(state.id).empty();
  const std::vector<meeting::Vote> votes = meeting.teller().shown_to(state.id);
  const auto open = std::ranges::find_if(votes, [](const meeting::Vote& each) { return !each.closed; });
  if (open == votes.end()) return state;
  state.question = open->id;
  if (meeting::are_numbered(open->choices)) state.choices = static_cast<uint8_t>(open->choices.size());
  if (open->own && open->own->state == meeting::Vote::Own::State::counted &&
      (meeting.has_all_copies(open->own->copies.value_or(meeting::Custody::kCopies)) ||
       now >= voted_at_ + kCopiesAwaitedFor))
    state.counted = open->own->choice + 1;
  return state;
}

void LocalGuest::send(Instant now, guest::Request request) {
  node_.guests().handle(now, stay_->id, std::move(request));
}

void LocalGuest::submit(Instant now, meeting::Body body) {
  meeting::Meeting& meeting = node_.meeting();
  stamp_ = std::max(stamp_ + 1, meeting.next_stamp(now));
  send(now, guest::Submit{meeting::Entry::sign(identity_, meeting.log().key(), stamp_, std::move(body))});
}

void LocalGuest::connect(Instant now) {
  stay_ = Stay{node_.guests().connect_local(connection_)};
  stay_->speech.on = true;
  send(now, guest::hello_for(meeting_secret_, connection_));
}

meeting::Stamp LocalGuest::next_stay() {
  // This key may have been here before, by a clock that was fast.
  const meeting::Meeting& meeting = node_.meeting();
  if (const meeting::Entry* goodbye =
          meeting.log().badges().goodbye_of(meeting::veil_of(meeting.log().key(), identity_.id())))
    last_stay_ = std::max(last_stay_, goodbye->stamp);
  if (const auto* seat = meeting.history().attendance().latest_seat_of(identity_.id()))
    last_stay_ = std::max(last_stay_, seat->since);
  if (const auto known = meeting.guests().latest.find(identity_.id()); known != meeting.guests().latest.end())
    last_stay_ = std::max(last_stay_, known->second.pass.since);
  return last_stay_ = std::max(last_stay_ + 1, meeting.certificate_date());
}

void LocalGuest::arrive(Instant now) {
  const guest::Greeting& greeting = *stay_->greeting;
  meeting::Pass pass{identity_.id(), greeting.run, greeting.host_run, next_stay(), as_typed(wishes_.name)};
  pass.signature = identity_.sign(pass.signed_part(node_.meeting().log().key(), greeting.host));
  send(now, guest::Arrive{pass, identity_.sign(guest::proof_of_arrival(connection_, greeting.run))});
}

void LocalGuest::take(Instant now, const guest::Notice& notice) {
  const auto greet = [&](const guest::Greeting& greeting) {
    if (std::exchange(stay_->greeting, greeting)) return;
    stay_->seal.emplace(meeting_secret_, identity_.id(), stream_of(greeting.run, Track::speech));
    arrive(now);
    if (ticket_) submit(now, meeting::make_ticket(*ticket_, identity_.id()));
  };
  const auto hold = [&](guest::HoldSpeech speech) {
    stay_->is_held = speech.held;
    review_at_ = now;
  };
  const auto ask_again = [&](const guest::Pong& pong) {
    if (found_no_room_ && pong.price) arrive(now);
  };
  std::visit(Overloaded{greet, hold, ask_again, [&](guest::Answer answer) { take_answer(now, answer); },
                        [&](const guest::DrawKey& draw) { draw_key(now, draw); }, [](const auto&) {}},
             notice);
}

void LocalGuest::take_answer(Instant now, guest::Answer answer) {
  const bool is_taken_in = answer.verdict == guest::Answer::Verdict::taken_in;
  // One who was in is only sent away to come back under another run.
  found_no_room_ = !is_taken_in && !stay_->is_taken_in;
  stay_->is_taken_in = is_taken_in;
  // The chairs are shown it for as long as it stays and waits.
  if (found_no_room_) return;
  if (!is_taken_in) return disconnect(now);
  node_.guests().set_microphone(now, stay_->id, wishes_.microphone);
}

void LocalGuest::draw_key(Instant now, const guest::DrawKey& draw) {
  key_number_ = std::max(key_number_ + 1, draw.number);
  MediaKey key{stay_->greeting->run, key_number_, secrets_.next(), draw.barriers, draw.audience};
  key.sign(identity_, meeting_secret_);
  stay_->keys.add(key, now + draw.lead);
  send(now, guest::OwnKey{key});
}

}  // namespace tidemesh
