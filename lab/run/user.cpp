#include "run/user.h"

#include <cmath>

namespace tidemesh::lab {
namespace {

constexpr Duration kRedialAfter = 2ms;

}  // namespace

User::User(const Scenario& scenario, const Cast& cast, PeerIndex peer, PeerClock clock,
           std::filesystem::path socket, Desk& desk)
    : peer_(peer),
      clock_(std::move(clock)),
      socket_(std::move(socket)),
      desk_(desk),
      cap_(cast.peers[peer].first_cap()) {
  if (const auto camera = cast.peers[peer].camera) performer_.emplace(cast.cameras[*camera], scenario.seed);
}

void User::apply(const Cue::What& cue) {
  if (holds_alternative<cue::Kill>(cue) || holds_alternative<cue::Quit>(cue)) {
    hang_up();
  } else if (holds_alternative<cue::CameraOn>(cue) || holds_alternative<cue::CameraOff>(cue)) {
    filming_ = holds_alternative<cue::CameraOn>(cue);
    if (welcome_) switch_camera();
  } else if (const auto* watching = get_if<cue::Watching>(&cue)) {
    watching_ = *watching;
    renew_watch();
  } else if (const auto* link = get_if<cue::Link>(&cue); link && link->told_cap != cap_) {
    cap_ = link->told_cap;
    tell_cap();
  }
}

Watch User::Desk::watch_of(const cue::Watching& watching) const {
  return watch_for(watching, [this](PeerIndex source) {
    const auto known = sources.find(source);
    return known == sources.end() ? std::nullopt : std::optional{known->second};
  });
}

void User::renew_watch() {
  if (!welcome_) return;
  const Watch watch = desk_.watch_of(watching_);
  if (std::exchange(watch_sent_, watch) != watch) send(watch);
}

void User::ask_for_invitation() {
  invitation_wanted_ = !welcome_;
  send(api::GetInvitation{});
}

void User::hang_up() {
  if (client_) read(desk_.clock.now());
  disconnect();
  filming_ = false;
  dial_at_.reset();
}

void User::tend(Duration now) {
  if (dial_at_ && now >= *dial_at_) {
    Result<Client> client = Client::connect(socket_, [this] { return clock_.now(); });
    if (client) client_.emplace(std::move(*client));
    dial_at_ = client_ ? std::nullopt : std::optional{now + kRedialAfter};
  }
  while (performer_ && performer_->next_at() <= now) {
    if (const std::optional<CapturedFrame> frame = performer_->capture()) publish(*frame);
  }
  if (client_ && client_->wants_write()) read(now);
}

void User::read(Duration since) {
  const Result<> alive = client_->pump();
  while (const std::optional<api::Notice> notice = client_->next()) note(*notice, since);
  if (!alive) disconnect();
}

// A failure needs no handling here: the next read finds that the node is gone.
void User::send(const api::Request& request) {
  if (welcome_) client_->send(request);
}

void User::greet(const api::Welcome& welcome) {
  welcome_ = welcome;
  desk_.news.push_back(fact::Identity{peer_, welcome.id});
  tell_cap();  // in case it changed during the start
  renew_watch();
  if (filming_) switch_camera();
  if (invitation_wanted_) ask_for_invitation();
}

void User::tell_cap() {
  if (cap_) send(api::SetCap{Rate::from_kbps(std::floor(cap_->kbps()))});
}

void User::switch_camera() {
  const Camera& camera = performer_->camera();
  send(api::SetThumbnail{camera.thumbnail});
  send(api::SetCamera{filming_ ? std::optional{camera.rates} : std::nullopt});
  if (camera.talking) send(api::SetMicrophone{filming_});
  if (!filming_) return performer_->stop();
  const Duration now = true_time(clock_.now());
  performer_->start(now);
  notes_.targets.push_back({now, camera.rates.min});
}

void User::publish(const CapturedFrame& frame) {
  const Result<Instant> handed_at = client_->publish(frame.track, frame.info, frame.data);
  if (!handed_at) return;
  const Duration at = true_time(*handed_at);
  desk_.lag.add(desk_.clock.now() - frame.at);
  unanswered_.push_back({.at = at,
                         .stream = stream_of(run_of(welcome_->video), frame.track),
                         .hash = frame_hash(welcome_->id, frame.info, frame.data),
                         .bytes = static_cast<uint32_t>(frame.data.size()),
                         .key = frame.info.key});
}

void User::settle_oldest(std::optional<FrameNumber> number) {
  if (unanswered_.empty()) return;
  SentFrame& frame = notes_.sent.emplace_back(unanswered_.front());
  unanswered_.pop_front();
  frame.number = number;
  if (number) next_numbers_[frame.stream] = *number + 1;
}

void User::note(const api::Notice& notice, Duration since) {
  if (const auto* frame = get_if<api::Frame>(&notice)) {
    const Duration at = true_time(frame->read_at);
    notes_.played.push_back(
        {at, frame->stream, frame->number, frame_hash(frame->source, frame->info, frame->data)});
    return desk_.lag.add(at - since);
  }
  const Duration now = true_time(clock_.now());
  if (const auto* missed = get_if<MissedFrames>(&notice)) {
    notes_.missed.push_back({now, missed->stream, missed->first, missed->last});
    desk_.lag.add(now - since);  // it may be a frame that the library found late because of the lab
  } else if (const auto* published = get_if<api::Published>(&notice)) {
    settle_oldest(published->number);
  } else if (const auto* refused = get_if<api::Refused>(&notice)) {
    if (refused->request == api::type_of(api::Publish{})) settle_oldest(std::nullopt);
    if (refused->request == api::type_of(api::GetInvitation{}) &&
        refused->reason.find("catching up") != std::string::npos)
      ask_for_invitation();
  } else if (const auto* target = get_if<TargetRate>(&notice); target && filming_) {
    notes_.targets.push_back({now, target->rate});
    performer_->set_target(now, target->rate);
  } else if (const auto* limit = get_if<FrameRateLimit>(&notice); limit && filming_) {
    performer_->limit_frame_rate(limit->per_second);
  } else if (const auto* size = get_if<FrameSizeLimit>(&notice); size && filming_) {
    performer_->limit_frame_size(size->bytes);
  } else if (holds_alternative<KeyFrameWanted>(notice) && filming_) {
    performer_->request_key_frame(Track::video);
  } else if (holds_alternative<ThumbnailKeyWanted>(notice) && filming_) {
    performer_->request_key_frame(Track::thumbnail);
  } else if (const auto* status = get_if<Status>(&notice)) {
    notes_.counters.push_back({now, status->counters});
    last_status_ = *status;
  } else if (const auto* invitation = get_if<api::InvitationText>(&notice)) {
    desk_.news.push_back(fact::Invitation{peer_, now, invitation->text});
  } else if (const auto* welcome = get_if<api::Welcome>(&notice)) {
    greet(*welcome);
  }
}

void User::disconnect() {
  // A node can be killed after it has sent a frame on and before it has said which number that got.
  while (!unanswered_.empty()) settle_oldest(next_numbers_[unanswered_.front().stream]);
  if (performer_) performer_->stop();
  client_.reset();
  welcome_.reset();
  watch_sent_.reset();
  next_numbers_.clear();
}

Duration User::true_time(Instant reading) {
  latest_ = std::max(latest_, desk_.clock.at(clock_.to_host(reading)));
  return latest_;
}

}  // namespace tidemesh::lab
