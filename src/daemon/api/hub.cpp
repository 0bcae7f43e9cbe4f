#include "daemon/api/hub.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/algorithms.h"
#include "client/codec.h"
#include "daemon/api/api_session.h"
#include "daemon/api/closing.h"
#include "daemon/store/state_folder.h"
#include "files/files.h"

namespace tidemesh {
namespace {

constexpr size_t kDoorsForAPerson = 3;

constexpr size_t slot(Track track) { return track == Track::speech; }

void erase_those_wanted_in_full(std::vector<PeerId>& cameras, const Watch& watch) {
  const std::set<PeerId> named{watch.cameras.begin(), watch.cameras.end()};
  const std::set<PeerId> small{watch.small.begin(), watch.small.end()};
  std::erase_if(cameras, [&](const PeerId& camera) {
    return (watch.all_others || named.contains(camera)) && !small.contains(camera);
  });
}

}  // namespace

void Hub::deliver(const Event& event) {
  if (std::holds_alternative<TargetRate>(event) || std::holds_alternative<KeyFrameWanted>(event) ||
      std::holds_alternative<ThumbnailKeyWanted>(event) || std::holds_alternative<FrameRateLimit>(event) ||
      std::holds_alternative<FrameSizeLimit>(event)) {
    if (ApiSession* camera = publishers_[slot(Track::video)]) camera->deliver(event);
    return;
  }
  for (ApiSession* session : sessions_) session->deliver(event);
}

void Hub::flush() {
  presence_.tick(host_.now());
  engines_.tick(host_.now());
  for (ApiSession* session : sessions_) session->flush();
}

void Hub::report_leaving(const Result<>& outcome) {
  for (ApiSession* session : sessions_) session->report_leaving(outcome);
  flush();
}

bool Hub::was_asked_to_leave() const { return std::ranges::any_of(sessions_, &ApiSession::asked_to_leave); }

void Hub::set_cap(std::optional<Rate> cap) {
  node_.set_cap(host_.now(), cap);
  if (keeper_) keeper_->keep_cap(cap);
}

Result<> Hub::check_caught_up() {
  host_.read_date();
  const Instant now = host_.now();
  node_.meeting().notice_absence(now);
  return node_.meeting().check_caught_up(now);
}

void Hub::add(ApiSession& session) {
  sessions_.push_back(&session);
  presence_.connect(host_.now(), session);
}

void Hub::remove(ApiSession& session) {
  if (publishes(session, Track::video)) set_camera(session, std::nullopt);
  if (publishes(session, Track::speech)) set_microphone(session, false);
  for (const auto& [kind, holders] : flags_) act(session, FlagRequest{{{kind, false}}});
  presence_.disconnect(host_.now(), session);
  engines_.disconnect(host_.now(), session);
  std::erase(sessions_, &session);
  merge_watches();
  host_.on_request();
}

Result<> Hub::set_camera(ApiSession& session, std::optional<RateRange> range) {
  const bool was_off = !publishers_[slot(Track::video)];
  return claim(session, Track::video, range.has_value()).map([&] {
    for (const auto& [kind, holders] : flags_) signal_flag(kind);
    if (range) node_.set_thumbnail(host_.now(), session.thumbnail());
    node_.set_camera(host_.now(), range);
    // The node tells only of changes, and this client may not have heard the last one.
    const Rate target = status().target;
    if (range && was_off && target > Rate{}) session.deliver(TargetRate{target});
  });
}

Result<> Hub::set_microphone(ApiSession& session, bool on) {
  return claim(session, Track::speech, on).map([&] { node_.set_microphone(host_.now(), on); });
}

bool Hub::publishes(const ApiSession& session, Track track) const {
  return publishers_[slot(track)] == &session;
}

bool Hub::is_echoed_to(const ApiSession& session, const ApiSession* publisher) const {
  return &session != publisher && session.watch() && contains(session.watch()->cameras, node_.id());
}

bool Hub::is_video_watched() const {
  return node_.is_video_watched() || std::ranges::any_of(sessions_, [this](const ApiSession* session) {
           return is_echoed_to(*session, publishers_[slot(Track::video)]);
         });
}

Status Hub::status_for(const ApiSession& session) const {
  const auto is_others = [&](Track track) { return publishers_[slot(track)] && !publishes(session, track); };
  Status told = status();
  told.meeting = PeerId{derive_key(node_.meeting().log().key(), "tidemesh 1 meeting id")}.to_string();
  told.others_camera = is_others(Track::video);
  told.others_microphone = is_others(Track::speech);
  return told;
}

Result<> Hub::claim(ApiSession& session, Track track, bool on) {
  ApiSession*& publisher = publishers_[slot(track)];
  if (publisher && publisher != &session) {
    return fail("another application is using this node's {}; stop it first",
                track == Track::video ? "camera" : "microphone");
  }
  publisher = on ? &session : nullptr;
  if (on) take_part(session);
  return {};
}

void Hub::echo(const ApiSession& publisher, const api::Publish& published, Instant handed_at,
               FrameNumber number) {
  // A frame that is refused, as for its rate, may keep its number.
  const FrameNumber expected = std::exchange(next_echo_[static_cast<size_t>(published.track)], number + 1);
  for (ApiSession* session : sessions_) {
    if (published.track == Track::thumbnail || !is_echoed_to(*session, &publisher)) continue;
    if (expected < number)
      session->deliver(MissedFrames{node_.id(), node_.own_stream(published.track), expected, number - 1});
    session->deliver(PlayFrame{node_.id(),
                               node_.own_stream(published.track),
                               number,
                               published.info,
                               api_clock_.to_api(handed_at),
                               api_clock_.to_api(handed_at + node_.deadline()),
                               {published.data.begin(), published.data.end()},
                               node_.meeting().placement().audience_of(node_.id())});
  }
}

// Every client's first choice comes before anybody's second, so a short downlink is shared fairly.
void Hub::merge_watches() {
  Watch merged;
  std::set<PeerId> listed;
  for (size_t rank = 0, longest = 1; rank < longest; ++rank) {
    for (const ApiSession* session : sessions_) {
      if (!session->watch()) continue;
      const auto& [cameras, all_others, takes_thumbnails, small] = *session->watch();
      merged.all_others |= all_others;
      merged.takes_thumbnails |= takes_thumbnails;
      longest = std::max(longest, cameras.size());
      if (rank < cameras.size() && listed.insert(cameras[rank]).second)
        merged.cameras.push_back(cameras[rank]);
    }
  }
  merged.small = merged.cameras;
  for (const ApiSession* session : sessions_) {
    if (session->watch()) erase_those_wanted_in_full(merged.small, *session->watch());
  }
  if (merged == merged_) return;
  merged_ = merged;
  node_.watch(host_.now(), std::move(merged));
}

ActionReply Hub::once_saved(ActionReply::Outcome outcome, const char* unsaved) {
  if (!outcome || !keeper_) return ActionReply{std::move(outcome)};
  return ActionReply::once_saved(host_.now(), *keeper_, std::move(*outcome), unsaved);
}

ActionReply Hub::once_orders_are_kept(ActionReply::Outcome outcome, const char* unsaved) {
  if (!outcome || !keeper_) return ActionReply{std::move(outcome)};
  return ActionReply::once_orders_are_kept(host_.now(), *keeper_, std::move(*outcome), node_.meeting(),
                                           unsaved);
}

ActionReply Hub::act(ApiSession& session, const meeting::Action& action) {
  using Verb = meeting::Action::Verb;
  host_.read_date();
  presence_.note_use();
  // Its user may have been removed, and would be told that a message is on its way which nobody will get.
  if (const Result<> caught_up = node_.meeting().check_caught_up(host_.now()); !caught_up)
    return ActionReply{tl::unexpected{caught_up.error()}};
  static constexpr const char* kOrderUnsaved = "the order is in force, but is not saved";
  if (action.verb == Verb::close_vote) {
    return close_vote(*this, action, [this](const meeting::Action& close) {
      return once_orders_are_kept(
          node_.meeting().act(host_.now(), close).map([](meeting::EntryId) { return done_json(); }),
          kOrderUnsaved);
    });
  }
  if (action.file) {
    const Result<> taken =
        node_.files().check_taken(node_.id(), *action.file).value_or(fail("that file is still being saved"));
    if (!taken) return ActionReply{tl::unexpected{taken.error()}};
  }
  if (action.verb < Verb::hand || (action.verb == Verb::hand && action.on)) take_part(session);
  const Result<meeting::EntryId> done = node_.meeting().act(host_.now(), action);
  if (!done) return ActionReply{tl::unexpected{done.error()}};
  // A hand goes down when the node stops, whatever its disk says.
  if (action.verb == Verb::hand) return ActionReply{done_json()};
  if (action.verb == Verb::whisper) return ActionReply{done_json("id", message_id(*done))};
  if (action.verb == Verb::room || action.verb == Verb::listen)
    return once_saved(done_json(), "your choice is in force, but is not saved");
  if (action.verb == Verb::say) {
    const std::string json = done_json("id", message_id(*done));
    return keeper_ ? ActionReply::once_message_is_saved(host_.now(), *keeper_, json, *done)
                   : ActionReply{json};
  }
  if (action.verb == Verb::vote)
    return keeper_ ? ActionReply::once_entry_is_kept(host_.now(), *keeper_, done_json(), *done,
                                                     "your vote is counted, but is not saved here")
                   : ActionReply{done_json()};
  if (action.verb != Verb::new_link)
    return once_orders_are_kept(action.verb == Verb::ask ? done_json("id", message_id(*done)) : done_json(),
                                kOrderUnsaved);
  ActionReply reply = once_orders_are_kept(
      done_json(), "the link is replaced, and `tidemesh invite` prints the new one, but it is not saved");
  reply.then_give([this](Instant) -> std::optional<ActionReply::Outcome> {
    if (!check_web_doors()) return std::nullopt;
    return invitation().map([](const std::string& link) { return done_json("link", link); });
  });
  return reply;
}

ActionReply Hub::act(ApiSession&, meeting::CaptionRequest request) {
  host_.read_date();
  presence_.note_use();
  if (const Result<> ready = node_.meeting().check_caught_up(host_.now()); !ready)
    return ActionReply{tl::unexpected{ready.error()}};
  meeting::Meeting& meeting = node_.meeting();
  if (request.since) request.since = api_clock().to_host(*request.since);
  const Result<uint64_t> line = meeting.caption(host_.now(), request);
  if (!line) return ActionReply{tl::unexpected{line.error()}};
  if (!request.done || !keeper_) return ActionReply{fmt::format(R"({{"line":{}}})", *line)};
  const meeting::CaptionBook::Row* row = meeting.history().captions().last_before(
      captioning(meeting.log()).value().order, node_.id(), *line + 1);
  if (row == nullptr || row->line != *line) return ActionReply{fail("this node could not keep that caption")};
  return ActionReply::once_entry_is_kept(
      host_.now(), *keeper_, fmt::format(R"({{"line":{},"id":"{}"}})", *line, message_id(row->id)), row->id,
      "the message is on its way, so do not send it again, but nobody has saved it");
}

ActionReply Hub::act(ApiSession&, SavedRequest request) {
  if (!keeper_ || !node_.meeting().history().holdings().archive().has_body(request.id))
    return ActionReply{fail("this node holds nothing with that id")};
  return ActionReply::once_entry_is_kept(host_.now(), *keeper_, done_json(), request.id,
                                         "nobody has saved it");
}

ActionReply Hub::act(ApiSession& session, TranscribeRequest request) {
  const Duration missed = std::clamp<int64_t>(request.missed_ms, 0, 24h / 1ms) * 1ms;
  request.on ? engines_.begin(host_.now(), session, missed) : engines_.end(session);
  return ActionReply{done_json()};
}

ActionReply Hub::act(ApiSession&, SpreadRequest) {
  return ActionReply::once_orders_are_held(host_.now(), node_.meeting());
}

ActionReply Hub::act(ApiSession& session, JoinRequest request) {
  host_.read_date();
  request.joins ? presence_.join(host_.now(), session) : presence_.leave(host_.now(), session);
  return ActionReply{done_json()};
}

ActionReply Hub::act(ApiSession& session, const FlagRequest& request) {
  for (const auto& [kind, on] : request.flags) {
    std::set<const ApiSession*>& holders = flags_[kind];
    if (on) take_part(session);
    if (!on && kind == meeting::Signal::Kind::present) presence_.note_nobody(host_.now());
    if (on) holders.insert(&session);
    if (!on) holders.erase(&session);
    signal_flag(kind);
  }
  return ActionReply{done_json()};
}

// Only the client that publishes the video knows what is in it.
void Hub::signal_flag(meeting::Signal::Kind kind) {
  using Kind = meeting::Signal::Kind;
  const std::set<const ApiSession*>& holders = flags_.at(kind);
  const ApiSession* publisher = publishers_[slot(Track::video)];
  const bool is_publishers = publisher && (kind == Kind::screen || kind == Kind::screen_only);
  node_.meeting().set_signal(host_.now(), kind,
                             is_publishers ? holders.contains(publisher) : !holders.empty());
}

ActionReply Hub::act(ApiSession&, const OrganiserKeyRequest& request) {
  meeting::Meeting& meeting = node_.meeting();
  if (request.verb == OrganiserKeyRequest::Verb::import_key) {
    return once_orders_are_kept(
        organiser_key_from_text(request.text)
            .and_then([&](const Seed& key) { return meeting.import_organiser_key(host_.now(), key); })
            .map([&] {
              if (keeper_) keeper_->doubt_key_file();
              return done_json();
            }),
        "the key is in use, but is not saved, so keep your copy");
  }
  if (!meeting.organiser_key()) return ActionReply{fail("this node does not hold the organiser's key")};
  if (request.verb == OrganiserKeyRequest::Verb::export_key) {
    key_exported_ |= request.kept;
    return ActionReply{done_json("key", organiser_key_to_text(*meeting.organiser_key()))};
  }
  if (!key_exported_) return ActionReply{fail("this may be the only copy; export the key first")};
  meeting.forget_organiser_key();
  return once_saved(done_json(), "the key is out of use, but may still be on the disk");
}

bool Hub::check_web_doors() { return !web_doors_ || web_doors_->check(host_.now()); }

Result<std::string> Hub::invitation() const {
  if (!node_.meeting().has_current_link())
    return fail("a chair has replaced the link; ask them for the new one");
  Invitation fresh = node_.invitation(kDoorsForAPerson);
  if (web_doors_) fresh.web_doors = web_doors_->for_links();
  return fresh.to_string();
}

}  // namespace tidemesh
