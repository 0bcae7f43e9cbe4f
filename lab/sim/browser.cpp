#include "sim/browser.h"

#include "base/overloaded.h"
#include "client/codec.h"

namespace tidemesh::lab {

Browser::Browser(PeerConnections& connections, const Seed& identity, uint64_t seed,
                 const Invitation& invitation, std::string name, Instant now)
    : identity_(identity),
      invitation_(invitation),
      name_(std::move(name)),
      connections_(connections),
      hosts_(connections, invitation, seed),
      tick_(GuestHosts::kTick, now),
      decoder_(events_, invitation.secret, invitation.deadline, now),
      secrets_(derive_key(identity, std::to_string(seed))) {}

void Browser::extend(Duration extension) {
  extension_ = extension;
  hosts_.set_deadline(invitation_.deadline, extension);
  decoder_.set_deadline(invitation_.deadline, extension);
}

void Browser::read(Instant now) {
  for (GuestLine& line : hosts_.lines()) {
    read(now, line);
    if (line.pod) line.pod->take_turn(now, *line.connection, decoder_, line.most_ahead(now));
  }
}

void Browser::read(Instant now, GuestLine& line) {
  while (const std::optional<guest::Notice> notice = line.poll_notice(now)) {
    const bool is_media = holds_alternative<guest::Media>(*notice) ||
                          holds_alternative<guest::SourceKey>(*notice) ||
                          holds_alternative<guest::PodWord>(*notice);
    if (is_media ? !line.has_hosted : &line != hosts_.host()) continue;
    std::visit(Overloaded{[&](const guest::Media& m) {
                            for (const RelayOrder& order :
                                 decoder_.take(now, line.name(), line.most_ahead(now), m.bytes)) {
                              if (line.pod) line.pod->member.pass_on(now, order);
                            }
                          },
                          [&](const guest::PodWord& m) {
                            if (line.pod) line.pod->member.handle_word(m.bytes);
                          },
                          [&](const guest::Answer& answer) { take(now, answer); },
                          [&](const guest::DrawKey& draw) { take(now, draw); },
                          [&](const guest::SourceKey& m) { decoder_.add_key(now, m.source, m.key); },
                          [&](const guest::HoldSpeech& hold) { is_speech_held_ = hold.held; },
                          [&](const guest::Target& target) {
                            events_.emplace_back(TargetRate{target.rate});
                            events_.emplace_back(target.frames);
                            events_.emplace_back(target.size);
                            is_thumbnail_only_ = target.thumbnail_only;
                          },
                          [&](const guest::KeyWanted& wanted) {
                            if (wanted.track == Track::video) events_.emplace_back(KeyFrameWanted{});
                            if (wanted.track == Track::thumbnail) events_.emplace_back(ThumbnailKeyWanted{});
                          },
                          [](const auto&) {}},
               *notice);
  }
}

void Browser::take(Instant now, const guest::DrawKey& draw) {
  own_key_number_ = std::max(own_key_number_ + 1, draw.number);
  MediaKey key{run_, own_key_number_, secrets_.next(), draw.barriers, draw.audience};
  key.sign(identity_, invitation_.secret);
  own_keys_.add(key, now + draw.lead);
  hosts_.host()->send(guest::OwnKey{key});
}

void Browser::take(Instant, guest::Answer answer) {
  taken_in_ = answer.verdict == guest::Answer::Verdict::taken_in;
  hosts_.host()->closed = !taken_in_;
  if (taken_in_) tell_host(api::FollowMeeting{});
}

void Browser::handle_timeout(Instant now) {
  decoder_.handle_timeout(now);
  if (!tick_.due(now) || !hosts_.tick(now, !sending_.empty())) return;
  taken_in_ = is_speech_held_ = is_thumbnail_only_ = false;
  sending_.clear();
  own_keys_ = {};
  if (hosts_.host()) arrive(*hosts_.host());
}

void Browser::arrive(GuestLine& host) {
  const guest::Greeting& greeting = *host.greeting;
  run_ = greeting.run;
  stamp_ = std::max(stamp_ + 1, host.stamp);
  meeting::Pass pass{id(), run_, greeting.host_run, stamp_, name_};
  pass.signature =
      identity_.sign(pass.signed_part(derive_key(invitation_.secret, "tidemesh 1 entry"), greeting.host));
  host.send(
      guest::Arrive{pass, identity_.sign(guest::proof_of_arrival(host.connection->fingerprint(), run_))});
  if (pod_part_ != PodPart::none)
    host.pod.emplace(connections_, host.door, hosts_.reflectors(), pod_part_, offer_, secrets_.next_u64());
  for (const auto& [type, request] : said_) tell_host(request);
}

std::optional<Event> Browser::poll_event() {
  if (events_.empty()) return std::nullopt;
  std::optional<Event> event{std::in_place};
  event->swap(events_.front());
  events_.pop_front();
  return event;
}

Instant Browser::next_wake() const {
  Instant at = std::min(tick_.next(), decoder_.next_wake());
  for (const GuestLine& line : hosts_.lines())
    at = std::min(at, line.pod ? line.pod->member.next_wake() : kNever);
  return at;
}

void Browser::watch(Instant, Watch watch) { say(std::move(watch)); }
void Browser::set_camera(Instant, std::optional<RateRange> range) { say(api::SetCamera{range}); }
void Browser::set_thumbnail(Instant, Rate rate) { say(api::SetThumbnail{rate}); }
void Browser::set_microphone(Instant, bool on) { say(api::SetMicrophone{on}); }

void Browser::say(api::Request request) {
  tell_host(request);
  said_.insert_or_assign(request.index(), request);
}

void Browser::tell_host(const api::Request& request) {
  if (!hosts_.host()) return;
  Bytes bytes;
  api::encode(request, bytes);
  hosts_.host()->send_api(std::move(bytes));
}

Result<FrameNumber> Browser::publish(Instant now, Instant handed_at, Track track, const FrameInfo& info,
                                     ByteView data) {
  if (!taken_in_) return fail("no node has taken this guest in");
  if (track == Track::speech && is_speech_held_) {
    constexpr size_t kFramesPerLevel = 10;
    if (held_frames_++ % kFramesPerLevel == 0) tell_host(api::SetSpeechLevel{});
    return fail("others are louder");
  }
  if (track == Track::video && is_thumbnail_only_) return fail("nobody watches it large");
  if (!sending_.contains(track))
    sending_.emplace(track, Sending{{}, {invitation_.secret, id(), own_stream(track)}});
  auto& [own, seal] = sending_.at(track);
  own.on = true;
  GuestLine& host = *hosts_.host();
  FrameInfo dated = info;
  dated.capture_lead += extension_;
  return own.accept(host.hosts_now(now) - (now - handed_at) + extension_, dated, data)
      .map([&](OwnTrack::Numbered accepted) {
        own_keys_.encrypt(now, track, accepted.number, accepted.frame);
        host.publish(
            now, guest::Publish{track, accepted.number,
                                sending_.at(track).seal.seal(identity_, accepted.number, accepted.frame)});
        return accepted.number;
      });
}

void Browser::send_on_file_channel(const api::Request& request) {
  Bytes bytes;
  api::encode(request, bytes);
  hosts_.host()->connection->send({guest::file_channel, std::move(bytes)});
}

std::vector<api::Notice> Browser::take_file_notices() {
  std::vector<api::Notice> notices;
  for (const Bytes& bytes : std::exchange(hosts_.host()->file_notices, {}))
    notices.push_back(api::decode_notice(ByteView{bytes}.subspan(sizeof(uint32_t))).value());
  return notices;
}

void Browser::post(const std::string& name, const FileId& file) {
  hosts_.host()->send(
      guest::Submit{meeting::Entry::sign(identity_, derive_key(invitation_.secret, "tidemesh 1 entry"),
                                         ++stamp_, meeting::Post{run_, 0, 0, name_, name, {file}})});
}

void Browser::leave() {
  if (hosts_.host()) hosts_.host()->send(guest::Depart{});
}

}  // namespace tidemesh::lab
