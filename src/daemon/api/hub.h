#pragma once

#include <array>
#include <functional>
#include <vector>

#include "client/messages.h"
#include "daemon/api/answer.h"
#include "daemon/api/api_clock.h"
#include "daemon/api/engine_watch.h"
#include "daemon/api/presence.h"
#include "minutes/minutes.h"
#include "node/node.h"
#include "session/meeting_json.h"

namespace tidemesh {

class ApiSession;

// Shares one node among several clients: merges their watches, and gives each track to one publisher.
class Hub {
 public:
  // What the hub needs from the loop that runs the node.
  struct Host {
    std::function<Instant()> now;
    std::function<void()> on_request;  // the node may have something to send, and sessions some output
    std::function<void()> leave;
    std::function<Duration()> api_lead = [] { return Duration{}; };  // of the clients' clock over `now`
    std::function<void()> read_date = [] {};  // a request can come before the first turn after a sleep
  };
  Hub(Node& node, Host host)
      : node_(node), host_(std::move(host)), presence_(node.meeting()), engines_(node.meeting()) {}

  // For the loop.
  void deliver(const Event& event);  // a frame's times are on the API's clock by now
  void flush();
  // From then on, what is to last is confirmed only once that keeper has written it. A node with none has no
  // disk.
  void save_with(MeetingKeeper& keeper) { keeper_ = &keeper; }
  void read_minutes_at(std::filesystem::path own_socket) { own_socket_ = std::move(own_socket); }
  ActionReply::Poll make_minutes(const MinutesRequest& request, minutes::For whom) const;
  struct WebDoors {
    std::function<bool(Instant)> check;  // false until it has tried them
    std::function<std::vector<DoorName>()> for_links;
  };
  void choose_web_doors_with(WebDoors doors) { web_doors_ = std::move(doors); }
  // Tells the clients that asked it to leave how that went.
  void report_leaving(const Result<>& outcome);
  bool was_asked_to_leave() const;

  // For sessions.
  void add(ApiSession& session);
  void remove(ApiSession& session);
  Result<> set_camera(ApiSession& session, std::optional<RateRange> range);
  Result<> set_microphone(ApiSession& session, bool on);
  bool publishes(const ApiSession& session, Track track) const;
  // In full, by anybody but the client that publishes it.
  bool is_video_watched() const;
  bool holds_flag(const ApiSession& session, meeting::Signal::Kind kind) const {
    return flags_.contains(kind) && flags_.at(kind).contains(&session);
  }
  bool has_published(Track track) const { return next_echo_[static_cast<size_t>(track)] > 0; }
  void set_cap(std::optional<Rate> cap);
  Result<> check_caught_up();
  // The call and its record are not for a user whom the door keeps out, though the node has them for its
  // callers.
  Result<> check_may_read() const;
  void merge_watches();
  ActionReply act(ApiSession& session, const meeting::Action& action);
  ActionReply act(ApiSession& session, const FlagRequest& request);
  ActionReply act(ApiSession& session, const OrganiserKeyRequest& request);
  ActionReply act(ApiSession& session, SpreadRequest);
  ActionReply act(ApiSession& session, const VotesRequest& request);
  ActionReply act(ApiSession& session, const KeptVoteRequest& request);
  ActionReply act(ApiSession& session, ConfirmRequest request);
  ActionReply act(ApiSession& session, CarryOnRequest);
  ActionReply act(ApiSession& session, meeting::CaptionRequest request);
  ActionReply act(ApiSession& session, SavedRequest request);
  ActionReply act(ApiSession& session, JoinRequest request);
  ActionReply act(ApiSession& session, TranscribeRequest request);
  ActionReply act(ApiSession& session, const MinutesRequest& request);
  void take_part(const ApiSession& session) { presence_.take_part(host_.now(), session); }
  // A frame that one client has published goes to the others that watch this node by its id, as a recorder
  // does.
  void echo(const ApiSession& publisher, const api::Publish& published, Instant handed_at,
            FrameNumber number);

  Node& node() { return node_; }
  Presence& presence() { return presence_; }
  EngineWatch& engines() { return engines_; }
  const Host& host() const { return host_; }
  const ApiClock& api_clock() {
    api_clock_.read(host_.now(), host_.api_lead());
    return api_clock_;
  }
  bool transcribes(const ApiSession& session) const { return engines_.has(session); }
  Status status() const { return node_.status(host_.now()); }
  Status status_for(const ApiSession& session) const;
  bool check_web_doors();                  // false until they have been tried
  Result<std::string> invitation() const;  // a fresh one, for a person

 private:
  Result<> claim(ApiSession& session, Track track, bool on);
  bool is_echoed_to(const ApiSession& session, const ApiSession* publisher) const;
  void signal_flag(meeting::Signal::Kind kind);
  ActionReply once_saved(ActionReply::Outcome outcome, const char* unsaved);
  ActionReply once_orders_are_kept(ActionReply::Outcome outcome, const char* unsaved);

  Node& node_;
  MeetingKeeper* keeper_ = nullptr;
  std::filesystem::path own_socket_;
  Host host_;
  std::optional<WebDoors> web_doors_;
  Presence presence_;
  EngineWatch engines_;
  ApiClock api_clock_;
  std::vector<ApiSession*> sessions_;
  std::array<ApiSession*, 2> publishers_{};  // of the camera, with its thumbnail, and of the microphone
  bool key_exported_ = false;
  std::array<FrameNumber, kTracks.size()> next_echo_{};
  Watch merged_;
  std::map<meeting::Signal::Kind, std::set<const ApiSession*>> flags_;  // who holds each
};

}  // namespace tidemesh
