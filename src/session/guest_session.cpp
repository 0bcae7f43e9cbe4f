#include "session/guest_session.h"

#include "base/overloaded.h"
#include "client/json.h"
#include "overview/overseer.h"
#include "session/meeting_json.h"
#include "session/overview_json.h"

namespace tidemesh {
namespace {

constexpr Duration kStatusSpacing = 500ms;
constexpr Duration kLobbySpacing = 1s;
constexpr uint8_t kChatType = 15;  // as in docs/api.md
constexpr Rate kMostRate = Rate::from_kbps(400);
constexpr Duration kLongestBurst = 4s;  // the outline, and the latest of the chat
constexpr Rate kMostForOverview = Rate::from_kbps(40);
// Writing out a list that has hardly changed costs no upload, but it does cost the processor.
constexpr size_t kUnsentBytesPerByte = 16;
// A guest who is this far behind is told nothing new.
constexpr size_t kBehindBytes = 16 << 10;
// A long list changes for all of a host's guests together, and sent at once it filled the uplink for 0.3 s.
constexpr size_t kMostBytesAtOnce = 5 * webrtc::kMaxFragmentBytes;
// A title is the only text of a host's that every page shows before it is taken in.
constexpr std::string_view kOutdatedTitle =
    "This page is too old for this meeting. Ask the organiser for the new guests' page.";

}  // namespace

void GuestSession::handle(Instant now, ByteView bytes) {
  const Result<api::Request> request =
      bytes.size() > 4 ? api::decode_request(bytes.subspan(4)) : fail("empty");
  if (!request) return;
  guest::Guests& guests = node_.guests();
  std::visit(
      Overloaded{[&](const api::SetCamera& m) { guests.set_camera(now, id_, m.range); },
                 [&](const api::SetMicrophone& m) { guests.set_microphone(now, id_, m.on); },
                 [&](const api::SetThumbnail& m) { guests.set_thumbnail(now, id_, m.rate); },
                 [&](const api::SetSpeechLevel& m) { guests.set_speech_level(now, id_, m.level); },
                 [&](const api::WatchTiles& m) { guests.watch(id_, api::watch_of(m)); },
                 [&](const Watch& m) { guests.watch(id_, m); },
                 [&](const api::RequestKeyFrame& m) { guests.request_key_frame(now, id_, m.source); },
                 [&](const Playback& m) { node_.overseer().note_playback(now, id_, m); },
                 [&](const api::GetOverview& m) { overview_asked_ = m; },
                 [&](api::GetMembers) { status_at_ = kLongAgo; }, [&](const api::Browse& m) { browse(m); },
                 [&](api::FollowMeeting) { follower_.emplace().browse(outline_, browsing_); },
                 [](const auto&) {}},
      *request);
}

void GuestSession::browse(const api::Browse& request) {
  browsing_ = parse_browsing(request.json).value_or(browsing_);
  if (follower_) follower_->browse(outline_, browsing_);
}

void GuestSession::tell_members(Instant now, const Member& guest, Bytes& out) {
  const bool is_inside = node_.meeting().shows_members_to(guest);
  const MemberStatus own = node_.meeting().status_of(guest);
  const std::pair latest{own, is_inside ? std::optional{outline_.members_edition()} : std::nullopt};
  const audience::Placement& placement = node_.meeting().placement();
  const std::pair listening{placement.company_of(guest.id), placement.language_of(guest.id)};
  const bool has_moved = std::exchange(listening_, listening) != listening;
  if (std::exchange(members_, latest) == latest && !has_moved) return;
  const std::string json = is_inside ? outline_.members_json(own, placement) : api::members_to_json({own});
  tell(static_cast<uint8_t>(api::Notice{api::Members{}}.index() + 1), {json.begin(), json.end()}, out);
  status_at_ = now;
}

Bytes GuestSession::poll(Instant now) {
  const std::optional<Member> guest =
      follower_ && allowance_.has(now) ? node_.guests().member(id_) : std::nullopt;
  Bytes out;
  const meeting::Meeting& meeting = node_.meeting();
  const bool is_outdated = node_.guests().is_outdated(id_);
  if (!guest && (follower_ || is_outdated) && now >= lobby_at_ && node_.guests().is_in_lobby(id_)) {
    lobby_at_ = now + kLobbySpacing;
    meeting::View lobby = meeting.lobby();
    if (is_outdated) {
      lobby.title = kOutdatedTitle;
      told_.clear();  // it listens only once it has chosen a host, and does not say when
    }
    tell(api::MeetingState{view_to_json(lobby)}, out);
  }
  if (!guest) return out;
  std::vector<api::Notice> notices = follower_->poll(now, meeting, &*guest);
  tell_members(now, *guest, out);
  if (now >= status_at_) {
    status_at_ = now + kStatusSpacing;
    Status status;
    // Fewer than three clocks are no better than the guest's own.
    if (node_.mesh().linked().size() >= 2) status.date = meeting.members_date();
    for (const auto& [source, track] : node_.guests().shed_for(id_))
      status.streams.push_back({source, track, StreamState::shed});
    // Speech pauses, so nothing else tells a page silence from the loss of every frame.
    const auto told = std::exchange(spoken_, node_.guests().spoken_for(now, id_));
    for (const auto& voice : spoken_) {
      if (!contains(told, voice))
        status.streams.push_back({voice.first, Track::speech, StreamState::playing, {}, voice.second});
    }
    notices.push_back(std::move(status));
  }
  size_t written = 0;
  for (const api::Notice& notice : notices) {
    tell(notice, out);
    written += told_[static_cast<uint8_t>(notice.index() + 1)].size();
  }
  allowance_.spend(now, kMostRate.time_for(static_cast<double>(out.size() + written / kUnsentBytesPerByte)),
                   kLongestBurst);
  tell_overview(now, guest->id, out);
  return out;
}

void GuestSession::tell_overview(Instant now, const PeerId& guest, Bytes& out) {
  if (!overview_asked_ || !overview_allowance_.has(now)) return;
  const size_t before = out.size();
  if (const auto overview = answer_overview(now, node_, guest, *std::exchange(overview_asked_, {})))
    tell(*overview, out);
  // Only a report is so long, and the news must not stop for it.
  const Duration takes = kMostForOverview.time_for(static_cast<double>(out.size() - before));
  overview_allowance_.spend(now, std::min<Duration>(takes, 3s));
}

void GuestSession::send_news(Instant now, webrtc::Sctp& association, size_t beside) {
  const bool is_first = !members_ && !node_.guests().is_sent_pictures(id_);
  if (unsent_.empty() && association.reliable_bytes() < kBehindBytes + beside) unsent_ = poll(now);
  // A newcomer has no frames yet that could be held up. Those who have lost a host have, and come in a crowd.
  const size_t due = is_first ? unsent_.size() : std::min(unsent_.size(), kMostBytesAtOnce);
  // In pieces, between which frames can go.
  for (ByteView rest = ByteView{unsent_}.first(due); !rest.empty();) {
    const ByteView piece = rest.first(std::min(rest.size(), webrtc::kMaxFragmentBytes));
    association.send({guest::api_channel, {piece.begin(), piece.end()}});
    rest = rest.subspan(piece.size());
  }
  unsent_.erase(unsent_.begin(), unsent_.begin() + static_cast<ptrdiff_t>(due));
}

void GuestSession::tell(const api::Notice& notice, Bytes& out) {
  Bytes body;
  api::encode(notice, body);
  const uint8_t type = body[4];
  body.erase(body.begin(), body.begin() + 5);
  tell(type, std::move(body), out);
}

// Only what lies between the beginning and the end that it shares with the last of its type.
void GuestSession::tell(uint8_t type, Bytes body, Bytes& out) {
  Bytes& last = told_[type];
  // Messages are passed on again when they are no longer hidden, and the page has dropped them meanwhile.
  if (body == last && type != kChatType) return;
  const auto front = std::ranges::mismatch(body, last).in1 - body.begin();
  const auto back =
      std::mismatch(body.rbegin(), body.rend() - front, last.rbegin(), last.rend() - front).first -
      body.rbegin();
  const ByteView middle{body.begin() + front, body.end() - back};
  Writer writer{out};
  writer.u32(static_cast<uint32_t>(9 + middle.size()));
  writer.u8(type);
  writer.u32(static_cast<uint32_t>(front));
  writer.u32(static_cast<uint32_t>(back));
  writer.bytes(middle);
  last = std::move(body);
}

}  // namespace tidemesh
