#include "daemon/api/api_session.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <utility>

#include "base/text.h"
#include "daemon/api/hub.h"
#include "overview/overseer.h"
#include "session/local_guests.h"
#include "session/overview_json.h"

namespace tidemesh {
namespace {

// A second of 40 cameras, and room for several of the largest frames at once. A client that is this far
// behind would find what follows late anyway.
constexpr size_t kStalledBytes = 2 << 20;
// A recorder still has use for speech, and this is two minutes more of eight voices.
constexpr size_t kStalledForSpeechBytes = 8 << 20;
// Answers cannot be dropped, so a client that asks and never reads has to be cut off.
constexpr size_t kMaxOutputBytes = 16 << 20;
constexpr size_t kMaxWaitingAnswers = 65536;
// A frame may wait behind this much of a file, which takes a tenth of a millisecond to hash.
constexpr size_t kFileBytesAtOnce = 128 << 10;
constexpr size_t kMaxOwedStreams = 16384;
// Further ahead than this, a client's time is no estimate of the node's clock, but some other clock.
constexpr Duration kMaxClockLead = 10s;

size_t room_for(StreamId stream) { return is_picture(stream) ? kStalledBytes : kStalledForSpeechBytes; }

bool is_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (auto at = text.begin(); at != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(at, text.end()))) return false;
  }
  return true;
}
constexpr Duration kInvitationPatience = 4s;  // the client library waits for five

}  // namespace

ApiSession::ApiSession(Hub& hub, std::function<void()> on_output)
    : hub_(hub),
      on_output_(std::move(on_output)),
      pause_(hub.host().now()),
      guests_(std::make_unique<LocalGuests>(hub.node())),
      files_(hub.node().files()) {
  hub_.add(*this);
}

ApiSession::~ApiSession() {
  guests_->disconnect(hub_.host().now());
  if (keeps_speech_) hub_.node().keep_speech(hub_.host().now(), false);
  hub_.remove(*this);
}

void ApiSession::feed(ByteView bytes) {
  if (ended_) return;
  input_.append(bytes);
  while (const std::optional<ByteView> message = ended_ ? std::nullopt : input_.next())
    handle_message(*message);
  // A player that sends no tallies shows by any request that it is not frozen.
  if (!tallies_ && playback_due_ != kNever && hub_.publishes(*this, Track::speech))
    hub_.node().tally_speech(hub_.host().now());
  if (input_.broken())
    end(api::RequestType::unreadable, "a message's length is out of range; see docs/api.md");
  hub_.host().on_request();
}

void ApiSession::handle_message(ByteView message) {
  const api::RequestType type{message[0]};
  if (!greeted_ && type != api::type_of(api::Hello{})) return end(type, "say hello first; see docs/api.md");

  const Result<> done = api::decode_request(message).and_then([this](const api::Request& request) {
    return std::visit([this](const auto& which) { return handle(which); }, request);
  });
  if (!greeted_) return end(type, done.error().message);
  if (!done) refuse(type, done.error());
  if (output_.size() + answers_bytes_ > kMaxOutputBytes ||
      answers_.size() + invitations_asked_at_.size() + attendance_.waiting() > kMaxWaitingAnswers)
    end(type, "too many answers are unread");
}

// Frames and actions are answered in order, even those that cannot be read.
void ApiSession::refuse(api::RequestType type, const Error& why) {
  if (type == api::type_of(api::Publish{}) && !held_.empty()) {
    held_.add(hub_.host().now(), tl::unexpected{why});
    release_frames();
  } else if (type == api::type_of(api::Act{})) {
    answer_in_turn(ActionReply{tl::unexpected{why}});
  } else {
    reply(api::Refused{type, why.message});
  }
}

Result<> ApiSession::handle(const api::Hello& request) {
  if (request.version != api::kVersion) {
    return fail("this node speaks version {} of the API, not {}; use a client from the same release",
                api::kVersion, request.version);
  }
  greeted_ = true;
  const Node& node = hub_.node();
  return reply(api::Welcome{api::kVersion, node.id(), hub_.status().deadline, node.own_stream(Track::video),
                            node.own_stream(Track::speech)});
}

Result<> ApiSession::handle(const api::SetCamera& request) {
  if (request.range.has_value() != hub_.publishes(*this, Track::video)) release_all_frames();
  return hub_.set_camera(*this, request.range);
}

Result<> ApiSession::handle(const api::SetMicrophone& request) {
  if (request.on != hub_.publishes(*this, Track::speech)) release_all_frames();
  const bool begins = request.on && !hub_.publishes(*this, Track::speech);
  return hub_.set_microphone(*this, request.on).map([&] {
    if (begins && tallies_) hub_.node().tally_speech(hub_.host().now());
  });
}

Result<> ApiSession::handle(const api::Publish& request) {
  if (held_.empty() && (!hub_.has_published(request.track) || hub_.check_caught_up()))
    return publish(request, hub_.host().now());
  held_.add(hub_.host().now(), request);
  release_frames();
  return {};
}

void ApiSession::release_frames() {
  while (!held_.empty() && !ended_ && (hub_.check_caught_up() || held_.is_full(hub_.host().now())))
    release_oldest_frame();
}

// Before a track is turned on or off. Otherwise a frame that came while it was off could go out, and one that
// came while it was on could lose its number.
void ApiSession::release_all_frames() {
  while (!held_.empty()) release_oldest_frame();
}

void ApiSession::release_oldest_frame() {
  held_.release_oldest([this](const Result<api::Publish>& request, Instant arrived) {
    const Result<> done =
        request.and_then([&](const api::Publish& frame) { return publish(frame, arrived); });
    if (!done) reply(api::Refused{api::type_of(api::Publish{}), done.error().message});
  });
  hub_.host().on_request();
}

Result<> ApiSession::publish(const api::Publish& request, Instant arrived) {
  if (!hub_.publishes(*this, request.track)) return fail("turn the track on before publishing to it");
  if (believed_ && believed_ != hub_.node().meeting().placement().audience_of(hub_.node().id()))
    return fail("you have another audience now; follow the meeting, and send speak_to");
  // The node would give it a number, and a stream counts from 0.
  if (const Result<> caught_up = hub_.check_caught_up(); !caught_up && !hub_.has_published(request.track))
    return caught_up;
  const Instant claimed = hub_.api_clock().to_host(request.handed_at);
  const Instant now = hub_.host().now();
  if (claimed > arrived + kMaxClockLead) return fail("handed_at is in the future; use the node's clock");
  // A browser only estimates this clock. A frame from the future would be given more than its deadline.
  const Instant handed_at = std::clamp(claimed, arrived - 1h, arrived);
  if (request.track == Track::speech && meter_)
    hub_.node().set_speech_level(now, meter_->measure(request.data));
  return hub_.node()
      .publish(now, handed_at, request.track, request.info, request.data)
      .and_then([&](FrameNumber number) {
        hub_.echo(*this, request, handed_at, number);
        return reply(api::Published{hub_.node().own_stream(request.track), number});
      });
}

Result<> ApiSession::handle(const Watch& request) {
  watch_ = request;
  // A bridge names its own node only so that its callers hear that one's user.
  const bool is_for_callers = guests_->is_a_bridge() && request.cameras == std::vector{hub_.node().id()};
  if (is_for_callers) hub_.node().meeting().stay_for_callers(hub_.host().now());
  if (request.all_others || (!request.cameras.empty() && !is_for_callers)) hub_.take_part(*this);
  hub_.merge_watches();
  return {};
}

Result<> ApiSession::handle(const api::WatchTiles& request) { return handle(api::watch_of(request)); }

Result<> ApiSession::handle(const api::SetThumbnail& request) {
  if ((request.rate > Rate{}) != (thumbnail_ > Rate{})) release_all_frames();
  thumbnail_ = request.rate;
  if (hub_.publishes(*this, Track::video)) hub_.node().set_thumbnail(hub_.host().now(), thumbnail_);
  return {};
}

Result<> ApiSession::handle(const api::SetSpeechLevel& request) {
  if (!hub_.publishes(*this, Track::speech)) return fail("turn the microphone on before giving its level");
  meter_.reset();
  hub_.node().set_speech_level(hub_.host().now(), request.level);
  return {};
}

Result<> ApiSession::handle(const api::RequestKeyFrame& request) {
  if (request.source == hub_.node().id()) hub_.deliver(KeyFrameWanted{});
  hub_.node().request_key_frame(hub_.host().now(), request.source);
  return {};
}

Result<> ApiSession::handle(const api::SetCap& request) {
  hub_.set_cap(request.cap);
  return {};
}

Result<> ApiSession::handle(const api::SetName& request) {
  if (!is_utf8(request.name)) return fail("a name must be UTF-8");
  hub_.node().set_name(hub_.host().now(), as_typed(request.name));
  return {};
}

Result<> ApiSession::handle(api::GetMembers) {
  const meeting::Roster& roster = hub_.node().meeting().roster();
  if (!hub_.check_may_read()) return reply(api::Members{hub_.node().members({})});
  return reply(api::Members{
      hub_.node().members(browsing_ && roster.is_large() ? roster.senders() : roster.everybody())});
}

Result<> ApiSession::handle(api::GetStatus) { return reply(hub_.status_for(*this)); }

Result<> ApiSession::handle(api::GetInvitation) {
  invitations_asked_at_.push_back(hub_.host().now());
  give_invitations();
  return {};
}

// Until the node has caught up it cannot tell whether its link has been replaced.
void ApiSession::give_invitations() {
  for (; !invitations_asked_at_.empty() && !ended_; invitations_asked_at_.pop_front()) {
    const Result<> caught_up = hub_.check_caught_up();
    const bool is_ready = hub_.check_web_doors() && caught_up;
    if (!is_ready && hub_.host().now() < invitations_asked_at_.front() + kInvitationPatience) return;
    const Result<std::string> link = caught_up.and_then([this] { return hub_.invitation(); });
    if (link) reply(api::InvitationText{*link});
    if (!link) reply(api::Refused{api::type_of(api::GetInvitation{}), link.error().message});
  }
}

Result<> ApiSession::handle(api::GetClock) {
  return reply(api::ClockReading{hub_.host().now() + hub_.host().api_lead()});
}

Result<> ApiSession::handle(api::Leave) {
  asked_to_leave_ = true;
  hub_.host().leave();
  return {};
}

void ApiSession::report_leaving(const Result<>& outcome) {
  if (!asked_to_leave_ || ended_) return;
  give_answers();
  // It could not be told from the answer to an action that is still waiting.
  if (outcome && answers_.empty()) reply(api::Done{done_json()});
  if (!outcome) reply(api::Refused{api::type_of(api::Leave{}), outcome.error().message});
}

Result<> ApiSession::handle(const api::Act& request) {
  const Result<ActRequest> act = parse_act(request.json);
  answer_in_turn(act ? std::visit([this](const auto& which) { return hub_.act(*this, which); }, *act)
                     : ActionReply{tl::unexpected{act.error()}});
  return {};
}

void ApiSession::answer_in_turn(ActionReply answer) {
  answers_bytes_ += answer.bytes();
  answers_.push_back(std::move(answer));
  give_answers();
}

void ApiSession::give_answers() {
  for (; !answers_.empty() && !ended_; answers_.pop_front()) {
    if (output_.size() > kMaxOutputBytes) return end(api::type_of(api::Act{}), "too many answers are unread");
    const std::optional<ActionReply::Outcome> outcome =
        answers_.front().poll(hub_.host().now(), hub_.node().meeting());
    if (!outcome) return;
    answers_bytes_ -= answers_.front().bytes();
    if (*outcome) reply(api::Done{**outcome});
    if (!*outcome) reply(api::Refused{api::type_of(api::Act{}), outcome->error().message});
    // A client cannot tell whether a state that came before the answer was older than its action.
    if (follower_ && answers_.front().may_be_overtaken_by_state()) follower_->repeat_state();
  }
}

Result<> ApiSession::handle(api::FollowMeeting) {
  follower_.emplace();
  if (browsing_) follower_->browse(outline_, *browsing_);
  return {};
}

Result<> ApiSession::handle(const api::Browse& request) {
  return parse_browsing(request.json).map([this](const Browsing& browsing) {
    browsing_ = browsing;
    if (follower_) follower_->browse(outline_, browsing);
  });
}

Result<> ApiSession::handle(api::GetAttendance) {
  return ask_for_attendance(AttendanceAnswers::Asked::whole);
}
Result<> ApiSession::handle(api::GetAttendancePart) {
  return ask_for_attendance(AttendanceAnswers::Asked::part);
}

Result<> ApiSession::ask_for_attendance(AttendanceAnswers::Asked asked) {
  return hub_.check_may_read().map([&] {
    attendance_.ask(asked);
    give_attendance();
  });
}

void ApiSession::give_attendance() {
  if (ended_) return;
  if (const std::optional<api::Notice> answer = attendance_.poll(hub_.node().meeting())) reply(*answer);
  if (attendance_.waiting() > 0) hub_.host().on_request();
}

Result<> ApiSession::handle(const api::GetOverview& request) {
  return answer_overview(hub_.host().now(), hub_.node(), hub_.node().id(), request)
      .and_then([this](const api::Overview& overview) { return reply(overview); });
}

Result<> ApiSession::handle(const api::SetGuest& request) { return guests_->set(hub_.host().now(), request); }

Result<> ApiSession::handle(const api::GuestSpeech& request) {
  const Instant claimed = hub_.api_clock().to_host(request.handed_at);
  const Instant now = hub_.host().now();
  return guests_->speak(now, std::clamp(claimed, now - 1h, now), request);
}

Result<> ApiSession::handle(const api::GuestHand& request) {
  return guests_->set_hand(hub_.host().now(), request);
}

Result<> ApiSession::handle(const api::GuestVote& request) {
  return guests_->vote(hub_.host().now(), request);
}

// Frames that are held were meant for the last.
Result<> ApiSession::handle(const api::SpeakTo& request) {
  if (believed_ != request.audience) release_all_frames();
  believed_ = request.audience;
  return {};
}

Result<> ApiSession::handle(const api::GuestSpeakTo& request) { return guests_->speak_to(request); }

Result<> ApiSession::handle(const api::DropGuest& request) {
  return guests_->drop(hub_.host().now(), request);
}

Result<> ApiSession::handle(const api::SetGuestLink& request) { return guests_->set_link(request); }

Result<> ApiSession::handle(api::GetOwnLink) {
  return reply(api::InvitationText{hub_.node().invitation(1).to_string()});
}

Result<> ApiSession::handle(api::FollowRemovals) {
  guests_->follow_removals();
  return {};
}

Result<> ApiSession::handle(const api::GuestGap& request) {
  if (guests_->is_a_bridge() || !hub_.publishes(*this, Track::speech))
    return guests_->skip_speech(hub_.host().now(), request);
  skip_own_speech(request.frames);
  return {};
}

Result<> ApiSession::handle(const api::LoseGuest& request) {
  const Instant claimed = hub_.api_clock().to_host(request.heard_at);
  const Instant now = hub_.host().now();
  return guests_->lose(now, std::clamp(claimed, now - 1h, now), request.number);
}

Result<> ApiSession::handle(const api::GetFile& request) {
  files_.handle(request);
  return {};
}

Result<> ApiSession::handle(const api::PutFile& request) {
  files_.handle(hub_.host().now(), hub_.node().id(), request);
  return {};
}

Result<> ApiSession::handle(const api::FileData& request) {
  files_.handle(hub_.host().now(), request);
  return {};
}

Result<> ApiSession::handle(const api::EndTransfer& request) {
  files_.handle(request);
  return {};
}

void ApiSession::go_on_with_files() {
  if (const Result<> allowed = hub_.check_may_read(); !allowed) files_.fail_all(allowed.error());
  for (const api::Transfer& news : files_.poll_news(hub_.host().now())) reply(news);
  if (files_.can_grant() && !files_.awaits_data()) reply(files_.grant(kFileBytesAtOnce));
  if (!files_.has_data() || output_.size() >= kFileBytesAtOnce) return;
  files_.write_data(kFileBytesAtOnce, output_);
  hub_.host().on_request();
}

// The node also plays what its callers hear.
bool ApiSession::is_meant(const PeerId& source, AudienceId audience) const {
  if (guests_->is_a_bridge()) return true;
  const meeting::Meeting& meeting = hub_.node().meeting();
  // A working group is only for those whom it lists, and what an engine hears goes to the whole meeting.
  if (is_closed(audience) && (!meeting.is_joined() || hub_.transcribes(*this))) return false;
  const PeerId self = hub_.node().id();
  return source == self || meeting.placement().hears(self, audience);
}

void ApiSession::pass_on(const PlayFrame& frame) {
  if (!is_meant(frame.source, frame.audience)) return;
  if (output_.size() >= room_for(frame.stream))
    return pass_on(MissedFrames{frame.source, frame.stream, frame.number, frame.number});
  if (!wants(frame.source, frame.stream)) return;
  if (frame.audience == AudienceId::main_room || !guests_->is_a_bridge())
    return api::encode_frame(frame, output_);
  if (!is_picture(frame.stream)) api::encode(api::RoomSpeech{frame}, output_);
}

void ApiSession::pass_on(const MissedFrames& missed) {
  const AudienceId audience = hub_.node().meeting().placement().audience_of(missed.source);
  if (!wants(missed.source, missed.stream) || !is_meant(missed.source, audience)) return;
  if (output_.size() < room_for(missed.stream)) return api::encode(missed, output_);
  // Nothing is played while the client is stalled, so one range covers all that a stream loses.
  MissedFrames& owed = owed_misses_.try_emplace(missed.stream, missed).first->second;
  owed.first = std::min(owed.first, missed.first);
  owed.last = std::max(owed.last, missed.last);
  if (owed_misses_.size() > kMaxOwedStreams)
    end(api::RequestType::unreadable, "this client stalled for too long");
}

void ApiSession::pass_on(const auto& news) {
  const api::Notice notice{news};
  if (!stalled()) return api::encode(notice, output_);
  owed_news_.insert_or_assign(notice.index(), notice);
}

void ApiSession::deliver(const Event& event) {
  if (greeted_ && !ended_) std::visit([this](const auto& which) { pass_on(which); }, event);
}

bool ApiSession::wants(const PeerId& source, StreamId stream) const {
  if (!watch_ || (track_of(stream) == Track::thumbnail && !watch_->takes_thumbnails)) return false;
  if (!hub_.node().meeting().may(meeting::Deed::watch))
    return track_of(stream) == Track::speech && guests_->is_a_bridge();
  return track_of(stream) == Track::speech || watch_->all_others ||
         std::ranges::find(watch_->cameras, source) != watch_->cameras.end();
}

bool ApiSession::has_been_told_chat() const {
  return !follower_ || follower_->has_told_chat(hub_.node().meeting());
}

bool ApiSession::stalled() const { return output_.size() >= kStalledBytes; }

void ApiSession::pause_unwatched_video() {
  const Instant now = hub_.host().now();
  const bool was_on = pause_.is_on();
  pause_.update(now, thumbnail_ == Rate{} || !hub_.publishes(*this, Track::video) || hub_.is_video_watched());
  if (!pause_.should_end(now)) first_key_frame_ = KeyFrameLimiter{hub_.node().deadline()};
  if (pause_.should_end(now)) first_key_frame_.request();
  if (first_key_frame_.poll(now)) pause_.end();
  if (pause_.is_on() != was_on && !ended_) pass_on(api::ThumbnailOnly{pause_.is_on()});
}

void ApiSession::flush() {
  pause_unwatched_video();
  notice_frozen_player();
  if (owed_unknown_ && !stalled() && owed_misses_.empty()) reply(*std::exchange(owed_unknown_, std::nullopt));
  release_frames();
  give_answers();
  give_invitations();
  give_attendance();
  if (guests_->tend(hub_.host().now(), output_)) hub_.host().on_request();
  if (!files_.is_at_rest() && !ended_) go_on_with_files();
  if (follower_ && !ended_ && !stalled()) {
    for (const api::Notice& notice : follower_->poll(hub_.host().now(), hub_.node().meeting())) reply(notice);
    if (follower_->has_more()) hub_.host().on_request();
    give_answers();
  }
  if (ended_ || !output_.empty()) on_output_();
}

void ApiSession::take_output(Bytes& out) {
  for (const auto& [stream, missed] : std::exchange(owed_misses_, {})) api::encode(missed, output_);
  for (const auto& [type, notice] : std::exchange(owed_news_, {})) api::encode(notice, output_);
  // The two buffers take turns, so nothing is allocated; but one that a stall has swollen is given back.
  if (out.capacity() >= kStalledBytes) out = Bytes{};
  out.clear();
  out.swap(output_);
  if (files_.has_data()) hub_.host().on_request();
}

Result<> ApiSession::reply(const api::Notice& notice) {
  api::encode(notice, output_);
  return {};
}

void ApiSession::end(api::RequestType request, std::string reason) {
  reply(api::Refused{request, std::move(reason)});
  ended_ = true;
}

}  // namespace tidemesh
