#pragma once

#include <functional>
#include <set>

#include "coding/bundler.h"
#include "guest/pod/host.h"
#include "receive/guest_inbox.h"
#include "receive/pod/member.h"

namespace tidemesh::pod {

// A host and its guests on lines that lose nothing, who all watch one stream of 50 frames a second.
class PodRig {
 public:
  static constexpr Duration kDeadline = 150ms;
  static constexpr Duration kOneWay = 10ms;
  static constexpr StreamId kStream{2};

  struct Guest {
    std::optional<Member> member;  // if it consents
    bool is_seated = true;
    bool is_open = true;                    // its tab
    std::function<bool(Bytes&)> on_copy{};  // false: it is not sent
    std::set<LinkId> links{};
    size_t links_opened = 0;
    size_t copies_sent = 0;
    size_t frames = 0;  // whole, and with time left
    Bundler bundler{};
    std::deque<Event> events{};
    std::optional<GuestInbox> inbox{};
  };

  Guest& add(std::optional<Rate> offer = Rate::from_kbps(4000)) {
    Guest& guest = guests.emplace_back();
    if (offer) guest.member.emplace(*offer);
    guest.inbox.emplace(guest.events, kDeadline, now);
    guest.bundler.add(now, signer_record({kStream, {}}), now, false);
    return guest;
  }

  void run_for(Duration time, bool sends_frames = true) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      while (!flying_.empty() && flying_.begin()->first <= now) flying_.extract(flying_.begin()).mapped()();
      if (now.time_since_epoch() % 100ms == 0ms) review();
      if (sends_frames && now.time_since_epoch() % 20ms == 0ms) send_frame();
      host.handle_timeout(now);
      for (const Host::Output& output : host.take_output()) send(output);
      for (GuestId id = 0; id < guests.size(); ++id) take_turn(id);
    }
  }

  static Bytes frame_of(FrameNumber number) { return Bytes(1800, static_cast<uint8_t>(number)); }

  Instant now{1000s};
  Host host{kDeadline, Seed{7}};
  std::deque<Guest> guests;
  bool is_short = true;
  Duration age = 20ms;  // of frames at the host
  size_t frames_sent = 0;
  size_t host_bytes = 0;
  size_t wrong_frames = 0;  // in their bytes or their time

 private:
  void later(std::function<void()> deed) { flying_.emplace(now + kOneWay, std::move(deed)); }

  void review() {
    std::vector<Host::Seated> seated;
    for (GuestId id = 0; id < guests.size(); ++id) {
      host.note_line(id, 0ms);
      if (guests[id].is_seated) seated.push_back({id, 2 * kOneWay, kOneWay, false});
    }
    host.review(now, seated, is_short);
  }

  void send_frame() {
    const auto number = static_cast<FrameNumber>(frames_sent++);
    const Bytes sealed = frame_of(number);
    const Instant play_by = play_by_[number] = now - age + kDeadline;
    DatedFrame dated{{header_of(kStream, number, {}, sealed.size()), sealed}, {now - age, kDeadline}};
    std::vector<GuestId> in_pod;
    for (GuestId id = 0; id < guests.size(); ++id) {
      if (host.pod_of(id) == 0u) {
        in_pod.push_back(id);
      } else if (guests[id].is_seated) {
        for (const SharedBytes& record : dated.records()) send({id, record, play_by});
      }
    }
    if (!in_pod.empty()) host.spread(now, {dated, play_by, false}, in_pod);
  }

  void send(const Host::Output& output) {
    Guest& guest = guests[output.to];
    host_bytes += output.bytes->size();
    if (output.expires != kNever) return guest.bundler.add(now, *output.bytes, now, false);
    later([&guest, bytes = output.bytes] { guest.member.value().handle_word(*bytes); });
  }

  void take_turn(GuestId id) {
    Guest& guest = guests[id];
    while (const std::optional<Bundler::Message> message = guest.bundler.poll(now)) {
      later([this, &guest, bytes = message->bytes] {
        for (const RelayOrder& order : guest.inbox->take(now, 0, 0ms, bytes))
          guest.member.value().pass_on(now, order);
      });
    }
    while (const std::optional<GuestInbox::Sealed> frame = guest.inbox->poll_sealed()) {
      const Instant play_by = frame->lifetime.sent_at + frame->lifetime.lasts;
      wrong_frames += frame->bytes != frame_of(frame->number) || play_by > play_by_[frame->number];
      guest.frames += now <= play_by;
    }
    while (auto command = guest.member ? guest.member->poll(now) : std::nullopt) {
      if (guest.is_open) obey(id, std::move(*command));
    }
  }

  void obey(GuestId id, Member::Command command) {
    using Kind = Member::Command::Kind;
    Guest& guest = guests[id];
    const LinkId link = command.link;
    if (command.kind == Kind::open) {
      guest.links.insert(link);
      ++guest.links_opened;
      guest.member->signal(link, {static_cast<uint8_t>(id)});
    } else if (command.kind == Kind::connect) {
      ends_[{id, link}] = command.bytes.empty() ? 0 : command.bytes.front() % guests.size();
      guest.member->note_open(link, 2 * kOneWay);
    } else if (command.kind == Kind::close) {
      guest.links.erase(link);
    } else if (command.kind != Kind::copy) {
      later([this, id, bytes = command.bytes] { host.handle_word(now, id, bytes); });
    } else if (++guest.copies_sent; !guest.on_copy || guest.on_copy(command.bytes)) {
      later([this, &to = guests[ends_.at({id, link})], link, bytes = command.bytes] {
        if (const auto record = to.member->check(now, link, bytes)) to.inbox->take_copy(now, 0ms, *record);
      });
    }
  }

  std::multimap<Instant, std::function<void()>> flying_;
  std::map<std::pair<GuestId, LinkId>, GuestId> ends_;
  std::map<FrameNumber, Instant> play_by_;
};

}  // namespace tidemesh::pod
