#include "phone/switchboard.h"

#include "base/overloaded.h"
#include "wire/phone_pin.h"

namespace tidemesh::phone {
namespace {

// After a longer stall, the sound that is owed would only overflow the callers' buffers.
constexpr Duration kMostCatchingUp = 200ms;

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

Switchboard::Switchboard(Prompts prompts, const Seed& entropy, Outputs outputs, Instant now)
    : prompts_(std::move(prompts)), secrets_(entropy), out_(std::move(outputs)), packet_at_(now) {}

void Switchboard::begin_call(Instant now, CallId id, std::string number, LineCodec codec) {
  calls_.emplace(id, Call{std::move(number), codec, Dialogue{now}, {codec, prompts_}, Mouthpiece{codec}});
}

void Switchboard::change_codec(CallId id, LineCodec codec) {
  Call& call = calls_.at(id);
  call.codec = codec;
  call.earpiece = {codec, prompts_};
  call.mouthpiece = Mouthpiece{codec};
}

void Switchboard::add_sound(CallId id, ByteView packet) {
  Call& call = calls_.at(id);
  if (call.dialogue.is_in() && call.dialogue.microphone()) call.mouthpiece.add(packet);
}

void Switchboard::press(Instant now, CallId id, char key) {
  Dialogue& dialogue = calls_.at(id).dialogue;
  const bool was_keying = dialogue.stage() == Dialogue::Stage::keying;
  dialogue.press(now, key);
  if (was_keying && dialogue.stage() == Dialogue::Stage::checking) pins_.add(id, dialogue.digits());
}

void Switchboard::end_call(CallId id) {
  auto ended = calls_.extract(id);
  pins_.withdraw(id);
  if (!ended || !ended.mapped().guest) return;
  Call& call = ended.mapped();
  call.dialogue.end(Prompt::unavailable);
  tell_node_of(call);
  if (call.is_barred && !digits_in(call.number).empty()) barred_[call.number] = call.guest->key;
  out_.report(call.guest->name + " has gone");
}

void Switchboard::note_connected() { out_.tell_node(api::GetStatus{}); }

void Switchboard::note_disconnected(Instant now) {
  has_node_ = false;
  pins_.forget_question();
  for (auto& [id, call] : calls_) {
    call.is_known_to_node = false;
    call.dialogue.follow(now, {});
  }
}

void Switchboard::handle(Instant now, const api::Notice& notice) {
  const auto hear = [&](const api::Frame& frame) {
    if (track_of(frame.stream) != Track::speech || frame.info.codec != Codec::opus) return;
    for (auto& [codec, sound] : sounds_) sound.add(frame, packet_at_);
  };
  const auto follow = [&](const api::GuestState& state) {
    const auto found = calls_.find(state.number);
    if (found == calls_.end()) return;
    Call& call = found->second;
    call.dialogue.follow(now, state);
    call.is_barred =
        (call.is_barred || state.standing == api::GuestStanding::removed) && !call.dialogue.is_in();
  };
  const auto refuse = [&](const api::Refused& refused) {
    if (refused.request == api::type_of(api::GetInvitation{})) return take_pin(fail("{}", refused.reason));
    out_.report("the node says: " + refused.reason);
  };
  std::visit(Overloaded{hear, follow, refuse, [&](const Status& status) { follow_meeting(status); },
                        [&](const api::InvitationText& link) {
                          take_pin(Invitation::parse(link.text).map(phone_pin));
                        },
                        [](const auto&) {}},
             notice);
}

// A node may come back in another meeting, to which no caller has given the PIN.
void Switchboard::follow_meeting(const Status& status) {
  has_node_ = true;
  out_.tell_node(Watch{{status.id}});
  if (std::exchange(meeting_, status.meeting) == status.meeting) return;
  pins_.forget_pin();
  for (auto& [id, call] : calls_) {
    if (call.guest) call.dialogue.end(Prompt::unavailable);
  }
}

void Switchboard::take_pin(Result<std::string> pin) {
  const std::string news =
      pin ? "callers key in the PIN " + in_threes(*pin)
          : fmt::format("{}: {}", pins_.pin() ? "only the last PIN is taken" : "no caller can come in",
                        pin.error().message);
  if (std::exchange(pin_news_, news) != news) out_.report(news);
  pins_.answer(pin ? std::optional{*pin} : std::nullopt);
}

void Switchboard::handle_timeout(Instant now) {
  judge_pins(now);
  for (packet_at_ = std::max(packet_at_, now - kMostCatchingUp); packet_at_ <= now;
       packet_at_ += kPacketTime) {
    for (auto& [id, call] : calls_) {
      call.dialogue.handle_timeout(now);
      tell_node_of(call);
      send_speech(now, id, call);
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

// A number can be forged, so it never brings back somebody whom a chair has let in.
void Switchboard::make_guest(CallId id, Call& call) {
  std::string name = masked_name(call.number);
  const auto has_name = [&](const auto& each) {
    return each.second.guest && each.second.guest->name == name;
  };
  for (int count = 2; std::ranges::any_of(calls_, has_name); ++count)
    name = fmt::format("{} ({})", masked_name(call.number), count);
  const auto barred = barred_.extract(call.number);
  call.is_barred = !barred.empty();
  call.guest = {.number = id, .key = barred ? barred.mapped() : secrets_.next(), .name = name};
  out_.report(name + " has keyed in the PIN");
}

void Switchboard::tell_node_of(Call& call) {
  if (!has_node_ || !call.guest) return;
  const bool is_joined = call.dialogue.stage() == Dialogue::Stage::joined;
  const bool was_known = std::exchange(call.is_known_to_node, is_joined);
  if (was_known && !is_joined) out_.tell_node(api::DropGuest{call.guest->number});
  if (!is_joined) return;
  const bool microphone = call.dialogue.is_in() && call.dialogue.microphone();
  if (std::exchange(call.guest->microphone, microphone) != microphone || !was_known)
    out_.tell_node(*call.guest);
  if (const std::optional<bool> up = call.dialogue.take_hand())
    out_.tell_node(api::GuestHand{call.guest->number, *up});
  if (const std::optional<api::GuestVote> vote = call.dialogue.take_vote())
    out_.tell_node(api::GuestVote{call.guest->number, vote->question, vote->choice});
}

void Switchboard::send_speech(Instant now, CallId id, Call& call) {
  const std::optional<Mouthpiece::Speech> speech = call.mouthpiece.take(call.dialogue.state().held);
  if (speech && call.dialogue.is_in() && call.dialogue.microphone())
    out_.tell_node(api::GuestSpeech{id, speech->level, now, speech->packet});
}

void Switchboard::send_sound() {
  std::map<LineCodec, std::vector<PeerId>> listeners;
  for (const auto& [id, call] : calls_) {
    if (call.dialogue.is_in()) listeners[call.codec].push_back(call.dialogue.state().id);
  }
  std::erase_if(sounds_, [&](const auto& each) { return !listeners.contains(each.first); });
  for (const auto& [codec, ids] : listeners) sounds_.try_emplace(codec, codec).first->second.advance(ids);

  std::vector<CallId> over;
  for (auto& [id, call] : calls_) {
    const MeetingSound* meeting = call.dialogue.is_in() ? &sounds_.at(call.codec) : nullptr;
    out_.send_sound(id, call.earpiece.next_packet(call.dialogue, meeting));
    if (call.dialogue.stage() == Dialogue::Stage::ending && !call.earpiece.is_prompting()) over.push_back(id);
  }
  for (const CallId id : over) {
    end_call(id);
    out_.hang_up(id);
  }
}

}  // namespace tidemesh::phone
