#pragma once

#include <algorithm>
#include <string>

#include "record/record.h"

namespace tidemesh::lab {

// The record of a call in which nothing goes wrong, made without any node, for a test to spoil.
// Peers 0 to 2 are open, and send video at 25 frames a second; peer 0 talks too. Every frame takes 50 ms.
class FlawlessCall {
 public:
  static constexpr Duration kFrameInterval = 40ms;
  static constexpr Duration kDelay = 50ms;
  static constexpr uint32_t kFrameBytes = 2000;
  static constexpr FrameNumber kKeyEvery = 50;

  // `more` is added to the scenario: further groups, and expectations.
  explicit FlawlessCall(const std::string& more = "")
      : record(parse(kScenario + more), draw_cast(parse(kScenario + more)).value()) {
    for (PeerIndex peer = 0; peer < record.peers.size(); ++peer) {
      PeerLog& log = record.peers[peer];
      log.runs = {Span{}};
      log.watches = {{.all = true}};
      const double half_the_cap = record.cast.peers[peer].link.up.bytes_in(OfferedBytes::kSlot) / 2;
      log.offered.slots.assign(record.scenario.duration / OfferedBytes::kSlot,
                               static_cast<uint32_t>(half_the_cap));
    }
    for (Camera& camera : record.cast.cameras) {
      camera.talking = camera.peer == 0;
      record.peers[camera.peer].cameras = {{kCameraStart}};
      record.peers[camera.peer].targets = {{kCameraStart, camera.rates.max}};
    }
    for (Duration at = kCameraStart; at < record.scenario.duration; at += kSpeechInterval) {
      send(0, Track::speech, at, static_cast<FrameNumber>((at - kCameraStart) / kSpeechInterval));
      if ((at - kCameraStart) % kFrameInterval != 0s) continue;
      for (const Camera& camera : record.cast.cameras) send(camera.peer, Track::video, at, number_at(at));
    }
  }

  static StreamId stream(PeerIndex source, Track track = Track::video) {
    return stream_of(RunTag{source + 1}, track);
  }
  static FrameNumber number_at(Duration at) {
    return static_cast<FrameNumber>((at - kCameraStart) / kFrameInterval);
  }

  // The video frame that was captured at `at`.
  std::deque<PlayedFrame>::iterator played(PeerIndex receiver, PeerIndex source, Duration at) {
    return std::ranges::find_if(record.peers[receiver].played, [&](const PlayedFrame& frame) {
      return frame.stream == stream(source) && frame.number == number_at(at);
    });
  }

  // The frames captured in `span` are not played, and are duly reported.
  void miss(PeerIndex receiver, PeerIndex source, Span span, Track track = Track::video) {
    PeerLog& log = record.peers[receiver];
    std::erase_if(log.played, [&](const PlayedFrame& frame) {
      if (frame.stream != stream(source, track) || !span.contains(frame.at - kDelay)) return false;
      log.missed.push_back({frame.at, frame.stream, frame.number, frame.number});
      return true;
    });
  }

  void miss_all(PeerIndex receiver, Span span) {
    for (const Camera& camera : record.cast.cameras) miss(receiver, camera.peer, span);
    miss(receiver, 0, span, Track::speech);
  }

  Record record;

 private:
  static constexpr Duration kCameraStart = 5s;
  static constexpr const char* kScenario = R"(
    name = "flawless"
    duration_s = 50
    warmup_s = 10
    [network]
    regions = ["east", "west", "far"]
    rtt_ms = [[4, 40, 200], [40, 4, 100], [200, 100, 4]]
    loss = 0.02
    jitter_ms = 2
    [[group]]
    name = "office"
    count = 3
    regions = { east = 1 }
    up_kbps = 16000
    down_kbps = 160000
    access_ms = 2
    [[group]]
    name = "home"
    count = 7
    regions = { west = 1 }
    up_kbps = 8000
    down_kbps = 16000
    access_ms = 5
    nat = "cone"
    [[camera]]
    who = { group = "office" }
    fps = 25
    trace = "constant"
  )";

  static Scenario parse(const std::string& text) { return parse_scenario(text).value(); }

  void send(PeerIndex source, Track track, Duration at, FrameNumber number) {
    const StreamId id = stream(source, track);
    const uint64_t hash = scramble(uint64_t{number} << 32 | static_cast<uint32_t>(id));
    const auto bytes = static_cast<uint32_t>(track == Track::video ? kFrameBytes : kSpeechFrameBytes);
    record.peers[source].sent.push_back({at, id, number, hash, bytes, number % kKeyEvery == 0});
    for (PeerIndex receiver = 0; receiver < record.peers.size(); ++receiver) {
      if (receiver != source) record.peers[receiver].played.push_back({at + kDelay, id, number, hash});
    }
  }
};

}  // namespace tidemesh::lab
