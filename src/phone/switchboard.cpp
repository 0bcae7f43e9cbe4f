#include "phone/switchboard.h"

#include <ranges>

#include "audience/placement.h"
#include "base/overloaded.h"
#include "wire/local_guest_key.h"
#include "wire/phone_pin.h"

namespace tidemesh::phone {
namespace {

// After a longer stall, the sound that is owed would only overflow the callers' buffers.
constexpr Duration kMostCatchingUp = 200ms;
// After this program was held up, all that has waited in its sockets is read within this.
constexpr Duration kBacklogLasts = 2s;
constexpr Duration kLongestPacket = 60ms;
constexpr Duration kTallyGap = 250ms;

std::string digits_in(std::string_view text) {
  std::string digits;
  std::ranges::copy_if(text, std::back_inserter(digits),
                       [](char each) { return each >= '0' && each <= '9'; });
  return digits;
}

}  // namespace

std::string masked_name(std::string_view number) {
  const std::string digits = digits_in(number);
  const size_t shown = std::min<size_t>(3, digits.size() / 2);
  return "Tel. *" + digits.substr(digits.size() - shown);
}

Switchboard::Switchboard(Prompts prompts, CallerBook book, const Seed& entropy, Outputs outputs, Instant now)
    : prompts_(std::move(prompts)),
      secrets_(entropy),
      out_(std::move(outputs)),
      book_(std::move(book)),
      breaks_(now),
      packet_at_(now) {}

void Switchboard::begin_call(Instant now, CallId id, std::string number, LineCodec codec) {
  calls_.emplace(id, Call{std::move(number), codec, Dialogue{now}, {codec, prompts_}, Mouthpiece{codec}});
}

void Switchboard::change_codec(CallId id, LineCodec codec) {
  Call& call = calls_.at(id);
  call.codec = codec;
  call.earpiece.break_off(call.dialogue);
  call.earpiece = {codec, prompts_};
  call.mouthpiece = Mouthpiece{codec};
}

void Switchboard::add_sound(CallId id, ByteView packet) {
  Call& call = calls_.at(id);
  if (call.dialogue.is_on_air()) call.mouthpiece.add(packet);
  call.has_line_spoken = true;
}

void Switchboard::note_pause(CallId id) {
  calls_.at(id).mouthpiece.note_pause();
  calls_.at(id).has_line_spoken = true;
}

void Switchboard::press(Instant now, CallId id, char key) {
  follow_breaks(now);
  Dialogue& dialogue = calls_.at(id).dialogue;
  const bool was_keying = dialogue.stage() == Dialogue::Stage::keying;
  dialogue.press(now, key, now < woke_at_ + kBacklogLasts ? now - held_up_at_ : Duration{});
  if (was_keying && dialogue.stage() == Dialogue::Stage::checking) pins_.add(id, dialogue.digits());
}

void Switchboard::set_on_hold(CallId id, bool on_hold) {
  calls_.at(id).dialogue.set_on_hold(on_hold);
  if (on_hold) calls_.at(id).mouthpiece.end_sentence();
}

// A socket overflows while this program is held up, and a caller who hears nothing may well have pressed *6.
void Switchboard::note_loss(Instant now, CallId id, Duration length) {
  follow_breaks(now);
  if (now < woke_at_ + kBacklogLasts) calls_.at(id).dialogue.mute();
  tell_of_loss(id, length);
}

void Switchboard::lose_call(CallId id, Instant heard_at) {
  Call& call = calls_.at(id);
  call.last_heard_at = may_have_waited(heard_at) ? held_up_at_ : heard_at;
  if (!call.dialogue.is_on_hold()) tell_of_loss(id, std::min<Duration>(packet_at_ - heard_at, 1h));
}

void Switchboard::note_goodbye(Instant now, CallId id) {
  follow_breaks(now);
  if (may_have_waited(now)) calls_.at(id).last_heard_at = held_up_at_;
}

// In a socket, for as long as this program was held up.
bool Switchboard::may_have_waited(Instant read_at) const {
  return read_at > held_up_at_ && read_at < woke_at_ + kBacklogLasts;
}

void Switchboard::tell_of_loss(CallId id, Duration length) {
  Call& call = calls_.at(id);
  length -= call.mouthpiece.take_dead_time();  // which has been told of
  if (call.dialogue.is_on_air() && length > kLongestPacket)
    out_.tell_node(api::GuestGap{id, static_cast<uint32_t>(length / kPacketTime)});
}

void Switchboard::end_call(CallId id) {
  auto ended = calls_.extract(id);
  pins_.withdraw(id);
  if (!ended || !ended.mapped().guest) return;
  Call& call = ended.mapped();
  call.dialogue.end(Prompt::unavailable);
  tell_node_of(call);
  out_.report(call.guest->name + " has gone");
}

void Switchboard::note_connected() {
  out_.tell_node(api::GetStatus{});
  out_.tell_node(api::FollowRemovals{});
}

void Switchboard::note_disconnected(Instant now) {
  has_node_ = false;
  pins_.forget_question();
  votes_.note_disconnected();
  for (auto& [id, call] : calls_) {
    call.is_known_to_node = false;
    call.state.reset();
    call.dialogue.follow(now, {});
  }
}

void Switchboard::handle(Instant now, const api::Notice& notice) {
  const auto mix = [&](const PlayFrame& frame) {
    if (track_of(frame.stream) != Track::speech || frame.info.codec != Codec::opus) return;
    for (auto& [heard_by, sound] : sounds_) {
      if (audience::is_heard_in(heard_by.first, frame.audience)) sound.add(frame, packet_at_);
    }
  };
  const auto hear = [&](const api::Frame& frame) { mix(frame); };
  const auto follow_room = [&](const api::GuestRoom& room) {
    const auto found = calls_.find(room.number);
    if (found == calls_.end() || found->second.dialogue.stage() != Dialogue::Stage::joined) return;
    found->second.dialogue.follow(room);
    out_.tell_node(api::GuestSpeakTo{room.number, room.audience});
  };
  const auto follow_past = [&](const api::GuestPast& past) {
    if (const auto found = calls_.find(past.number); found != calls_.end())
      found->second.dialogue.follow(past);
  };
  const auto follow_status = [&](const Status& status) {
    if (!has_node_) follow_meeting(status);
    breaks_.note_status(now, status);
    follow_breaks(now);
  };
  std::visit(Overloaded{hear, follow_past, follow_status, follow_room,
                        [&](const api::RoomSpeech& speech) { mix(speech.frame); },
                        [&](const api::GuestState& state) { follow_guest(now, state); },
                        [&](const api::Removed& removed) { follow_removals(removed); },
                        [&](const api::Refused& refused) { take_refusal(now, refused); },
                        [&](const api::Done& done) { take_answer(done); },
                        [&](const api::InvitationText& link) { take_link(link.text); }, [](const auto&) {}},
             notice);
}

void Switchboard::follow_guest(Instant now, const api::GuestState& state) {
  const auto found = calls_.find(state.number);
  if (found == calls_.end()) return;
  Call& call = found->second;
  call.state = state;
  call.dialogue.follow(now, state);
}

// The order may come when that person has hung up, or has even called again.
void Switchboard::follow_removals(const api::Removed& removed) {
  removed_ = {removed.ids.begin(), removed.ids.end()};
  book_.keep(removed_);
  for (Call& call : calls_ | std::views::values) {
    if (call.dialogue.stage() == Dialogue::Stage::joined && is_barred(call))
      call.dialogue.end(Prompt::removed);
  }
}

bool Switchboard::is_barred(const Call& call) const {
  return std::ranges::any_of(call.earlier, [this](const PeerId& id) { return removed_.contains(id); });
}

void Switchboard::follow_breaks(Instant now) {
  if (breaks_.take_turn(now) && has_node_) out_.tell_node(api::GetStatus{});
  while (const std::optional<Break> news = breaks_.poll()) {
    const bool was_held_up = news->kind == Break::Kind::held_up;
    if (news->kind == Break::Kind::out_of_touch || (was_held_up && !news->is_over())) continue;
    const Duration length = news->to - news->from;
    out_.report(news->is_over() ? fmt::format("callers were out of the meeting for {:.0f} s ({})",
                                              to_seconds(length), cause_of(news->kind))
                                : fmt::format("{}, and callers are told so", cause_of(news->kind)));
    if (was_held_up) std::tie(held_up_at_, woke_at_) = std::pair{news->from, now};
    for (auto& [id, call] : calls_) {
      if (news->kind == Break::Kind::node_silent && call.state)
        call.dialogue.follow(now, news->is_over() ? *call.state : api::GuestState{});
      if (!was_held_up) continue;
      call.dialogue.note_interruption();
      if (call.dialogue.is_on_air())
        out_.tell_node(
            api::GuestGap{id, static_cast<uint32_t>(std::min<Duration>(length, 1h) / kPacketTime)});
    }
  }
}

// A node may come back in another meeting, to which no caller has given the PIN.
void Switchboard::follow_meeting(const Status& status) {
  has_node_ = true;
  out_.tell_node(Watch{{status.id}});
  if (std::exchange(meeting_, status.meeting) == status.meeting) return;
  pins_.forget_pin();
  votes_.clear();
  for (auto& [id, call] : calls_) {
    if (call.guest) call.dialogue.end(Prompt::unavailable);
  }
}

// A link that the node will not give out still leads to the waiting room.
void Switchboard::take_refusal(Instant now, const api::Refused& refused) {
  if (refused.request == api::type_of(api::Act{})) return votes_.take_refusal(now);
  if (refused.request == api::type_of(api::GetOwnLink{})) pins_.answer(std::nullopt);
  if (refused.request != api::type_of(api::GetInvitation{}))
    return out_.report("the node says: " + refused.reason);
  if (std::exchange(link_news_, refused.reason) != refused.reason)
    out_.report("only the last PIN is taken: " + refused.reason);
  out_.tell_node(api::GetOwnLink{});
}

void Switchboard::take_answer(const api::Done& done) {
  const std::optional<KeptVotes::Lost> lost = votes_.take_answer(done);
  if (!lost) return;
  out_.report(fmt::format("a vote has been closed without the last choice of {}", lost->name));
  const auto found = calls_.find(lost->call);
  if (found != calls_.end() && found->second.dialogue.stage() == Dialogue::Stage::joined)
    found->second.dialogue.note_lost_vote();
}

void Switchboard::take_link(const std::string& text) {
  const Result<Invitation> link = Invitation::parse(text);
  if (!link) {
    out_.report("no caller can come in: " + link.error().message);
    return pins_.answer(std::nullopt);
  }
  link_ = *link;
  const std::string pin = phone_pin(link_);
  if (pins_.pin() != pin) {
    if (pins_.pin()) link_news_.clear();
    out_.show_pin(pin);
  }
  pins_.answer(pin);
}

void Switchboard::handle_timeout(Instant now) {
  follow_breaks(now);
  judge_pins(now);
  if (has_node_) hand_in_votes(now);
  for (packet_at_ = std::max(packet_at_, now - kMostCatchingUp); packet_at_ <= now;
       packet_at_ += kPacketTime) {
    // A node that is back gives its seats to whoever comes first.
    const bool are_seats_owed =
        std::ranges::any_of(calls_, [](const auto& each) { return each.second.dialogue.is_interrupted(); });
    for (auto& [id, call] : calls_) {
      call.dialogue.set_cut_off(now, breaks_.is_on(Break::Kind::cut_off));
      call.dialogue.handle_timeout(now);
      // They may call again to vote, and are then another voter.
      if (const std::optional<uint64_t> failed = call.dialogue.take_failed_question())
        votes_.forget(id, *failed);
      if (!are_seats_owed || call.is_known_to_node || call.dialogue.is_interrupted()) tell_node_of(call);
      send_speech(now, id, call);
      send_tally(now, id, call);
    }
    send_sound();
  }
}

void Switchboard::judge_pins(Instant now) {
  if (has_node_ && pins_.take_question(now)) out_.tell_node(api::GetInvitation{});
  while (const std::optional<PinCheck::Verdict> verdict = pins_.poll(now)) {
    Call& call = calls_.at(verdict->call);
    if (call.dialogue.stage() != Dialogue::Stage::checking) continue;
    pins_.pin() ? call.dialogue.judge(now, verdict->is_right) : call.dialogue.end(Prompt::unavailable);
    if (verdict->is_right) make_guest(verdict->call, call);
    if (!verdict->is_right && pins_.pin())
      out_.report(masked_name(call.number) + " has keyed in a wrong PIN");
  }
}

// A number can be forged, so it only ever keeps somebody out. Each call is a new person.
void Switchboard::make_guest(CallId id, Call& call) {
  std::string name = masked_name(call.number);
  const auto has_name = [&](const auto& each) {
    return each.second.guest && each.second.guest->name == name;
  };
  for (int count = 2; std::ranges::any_of(calls_, has_name); ++count)
    name = fmt::format("{} ({})", masked_name(call.number), count);
  const std::optional<Mac> line = CallerBook::line_of(link_.secret, call.number);
  for (const CallerBook::Row& row : line ? book_.calls_from(*line) : std::vector<CallerBook::Row>{}) {
    const auto other = std::ranges::find(calls_, row.id, [](const auto& each) { return each.second.person; });
    // The lines of an office share a number. Whoever is on another is somebody else, unless a break may be
    // hiding their removal.
    const bool is_another = other != calls_.end() && !other->second.dialogue.is_interrupted() &&
                            !removed_.contains(row.id) && !breaks_.is_on(Break::Kind::cut_off);
    if (!is_another) call.earlier.push_back(row.id);
  }
  if (is_barred(call)) {
    out_.report(name + " is kept out, since a chair has removed a caller with that number");
    return call.dialogue.end(Prompt::removed);
  }
  call.guest = {.number = id, .key = secrets_.next(), .name = name};
  call.link = link_.to_string();
  call.person = local_guest_identity(call.guest->key).id();
  if (line) book_.add(*line, call.person);
  out_.report(name + " has keyed in the PIN");
}

void Switchboard::tell_node_of(Call& call) {
  if (!has_node_ || !call.guest) return;
  const bool is_joined = call.dialogue.stage() == Dialogue::Stage::joined;
  const bool was_known = std::exchange(call.is_known_to_node, is_joined);
  const uint32_t number = call.guest->number;
  if (was_known && !is_joined) {
    out_.tell_node(call.last_heard_at ? api::Request{api::LoseGuest{number, *call.last_heard_at}}
                                      : api::DropGuest{number});
  }
  if (!is_joined) return;
  if (!was_known) out_.tell_node(api::SetGuestLink{call.link});
  const bool microphone = call.dialogue.is_in() && call.dialogue.microphone();
  if (std::exchange(call.guest->microphone, microphone) != microphone || !was_known)
    out_.tell_node(*call.guest);
  if (const AudienceId believed = call.dialogue.room().audience;
      !was_known && believed != AudienceId::main_room)
    out_.tell_node(api::GuestSpeakTo{number, believed});
  if (const std::optional<bool> up = call.dialogue.take_hand()) out_.tell_node(api::GuestHand{number, *up});
  if (const std::optional<api::GuestVote> vote = call.dialogue.take_vote()) {
    votes_.keep(packet_at_, *call.guest, *vote);
    out_.tell_node(api::GuestVote{number, vote->question, vote->choice});
  }
}

void Switchboard::hand_in_votes(Instant now) {
  const auto is_left_to_caller = [this](CallId id, uint64_t question) {
    const auto found = calls_.find(id);
    return found != calls_.end() && found->second.dialogue.looks_after_vote_on(question);
  };
  while (const std::optional<api::Act> vote = votes_.poll(now, is_left_to_caller)) out_.tell_node(*vote);
}

void Switchboard::send_speech(Instant now, CallId id, Call& call) {
  const std::optional<Mouthpiece::Speech> speech = call.mouthpiece.take(call.dialogue.state().held);
  const uint32_t lost = call.mouthpiece.take_lost();
  call.unsent_frames = call.dialogue.microphone() ? call.unsent_frames + call.dialogue.is_interrupted() : 0;
  if (!call.dialogue.is_on_air()) return call.mouthpiece.end_sentence();
  if (call.unsent_frames > 0) out_.tell_node(api::GuestGap{id, std::exchange(call.unsent_frames, 0)});
  // What waited while this program was held up has been told of.
  if (lost > 0 && now >= woke_at_ + kBacklogLasts) out_.tell_node(api::GuestGap{id, lost});
  if (speech) out_.tell_node(api::GuestSpeech{id, speech->level, now, speech->packet});
}

// A line that sends nothing may be pausing or dead. The number of its next packet shows which.
void Switchboard::send_tally(Instant now, CallId id, Call& call) {
  const bool is_heard_until_now =
      std::exchange(call.has_line_spoken, false) || !call.dialogue.is_on_air() || call.dialogue.is_on_hold();
  if (!is_heard_until_now || !has_node_ || !call.is_known_to_node || now < call.tallied_at + kTallyGap)
    return;
  call.tallied_at = now;
  out_.tell_node(api::Tally{id});
}

void Switchboard::send_sound() {
  const auto mix_of = [](const Call& call) { return std::pair{call.dialogue.room().room, call.codec}; };
  std::map<std::pair<AudienceId, LineCodec>, std::vector<PeerId>> listeners;
  for (const auto& [id, call] : calls_) {
    if (call.dialogue.is_in()) listeners[mix_of(call)].push_back(call.dialogue.state().id);
  }
  std::erase_if(sounds_, [&](const auto& each) { return !listeners.contains(each.first); });
  for (const auto& [mix, ids] : listeners) sounds_.try_emplace(mix, mix.second).first->second.advance(ids);

  std::vector<CallId> over;
  for (auto& [id, call] : calls_) {
    const MeetingSound* meeting = call.dialogue.is_in() ? &sounds_.at(mix_of(call)) : nullptr;
    out_.send_sound(id, call.earpiece.next_packet(call.dialogue, meeting));
    if (call.dialogue.stage() == Dialogue::Stage::ending && !call.earpiece.is_prompting()) over.push_back(id);
  }
  for (const CallId id : over) {
    end_call(id);
    out_.hang_up(id);
  }
}

}  // namespace tidemesh::phone
