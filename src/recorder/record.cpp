#include "recorder/record.h"

#include <future>
#include <thread>

#include "base/overloaded.h"
#include "client/client.h"
#include "client/within_reach.h"
#include "recorder/destination.h"
#include "recorder/gaps.h"
#include "recorder/handover.h"
#include "recorder/silences.h"
#include "recorder/subtitle_file.h"

namespace tidemesh::recorder {
namespace {

constexpr Duration kTurn = 10ms;
constexpr Duration kLongestWait = 100ms;
// Leaves over half of a picture's time for drawing and encoding it.
constexpr Duration kPatienceWithDecoders = 15ms;
constexpr Duration kKeyRequestInterval = 1s;
// Beyond the deadline. It is several rounds, and leaves a supervisor's 10 s enough for the rest.
constexpr Duration kTalliesComeWithin = 4s;

Result<> write_until(const std::atomic<bool>& ended, Recording& recording, Handover& handover,
                     SubtitleFile& subtitles) {
  for (;; std::this_thread::sleep_for(kTurn)) {
    const bool last = ended;
    const Instant now = api_now();
    // Were the movie to run on while the listener is held up, the speech that waits would have lost its
    // place.
    const Instant known = std::min(now, handover.exchange_with(recording) + 2 * kLongestWait);
    const Result<> written = last ? recording.finish(now) : recording.advance(known);
    for (const std::string& warning : recording.take_warnings())
      std::fprintf(stderr, "tidemesh: %s\n", warning.c_str());
    if (const Result<> noted = subtitles.tend(now, recording); !noted)
      std::fprintf(stderr, "tidemesh: %s\n", noted.error().message.c_str());
    if (last || !written) return written;
  }
}

// Follows the meeting, and fetches what the scene shows.
class Listener {
 public:
  Listener(Client& client, Handover& handover, SubtitleFile& subtitles, bool grid, Status status)
      : client_(client),
        handover_(handover),
        subtitles_(subtitles),
        grid_(grid),
        status_(std::move(status)) {}

  // Fails when the node stops.
  Result<> take_turn() {
    if (api_now() - asked_at_ >= kKeyRequestInterval) {
      asked_at_ = api_now();
      for (const PeerId& source : handover_.take_key_frames_wanted())
        client_.send(api::RequestKeyFrame{source});
    }
    if (screen_.is_stalled(api_now()) != widened_) choose_scene();
    const Instant began = api_now();
    return client_.wait(has_read_all_ || gaps_.breaks().has_backlog() ? kLongestWait : 0ms)
        .map([&](std::optional<api::Notice> notice) {
          if (gaps_.take_turn(api_now())) {
            client_.send(api::GetStatus{});
            client_.send(api::GetUnknownSpeech{});
          }
          has_read_all_ = !notice && !gaps_.breaks().has_backlog();
          if (has_read_all_) handover_.note_all_read(read_until_ = began);
          if (notice) std::visit([this](auto& which) { handle(std::move(which)); }, *notice);
          handover_.put(gaps_.take());
        });
  }

  // What the node still holds for it belongs in the recording.
  void catch_up() {
    has_read_all_ = false;
    for (const Instant until = api_now() + 5s; !has_read_all_ && api_now() < until && take_turn();) {
    }
  }

  // Waits for the tallies that cover the end. Whatever they show to be missed may be from before it.
  Losses find_last_losses(Instant end) {
    std::optional<api::UnknownSpeech> last;
    const auto is_settled = [&] {
      const bool is_overdue = api_now() >= end + status_.deadline + kTalliesComeWithin;
      return last && (is_overdue || std::ranges::none_of(last->spans, &UnknownSpan::is_awaited));
    };
    for (Instant ask_at = end; !is_settled() && !gaps_.breaks().is_on(Break::Kind::node_silent);) {
      if (gaps_.take_turn(api_now())) client_.send(api::GetStatus{});
      if (api_now() >= ask_at) client_.send(api::GetUnknownSpeech{end});
      if (api_now() >= ask_at) ask_at = kNever;
      const Result<std::optional<api::Notice>> notice = client_.wait(kLongestWait);
      if (!notice) break;
      if (!*notice) continue;
      std::visit(Overloaded{[&](const api::Frame& frame) { gaps_.note_played(frame); },
                            [&](const MissedFrames& missed) { handle(missed); },
                            [&](const Status& status) { handle(status); },
                            [&](const api::UnknownSpeech& unknown) {
                              if (!unknown.end) return;
                              last = unknown;
                              ask_at = api_now() + kLongestWait;
                            },
                            [](const auto&) {}},
                 **notice);
    }
    Losses losses;
    for (const Lack& lack : gaps_.take()) {
      if (lack.loss == Loss::missed_speech) {
        losses.insert({lack.source, lack.loss, std::min(lack.from - status_.deadline, end), end});
      } else if (lack.source == PeerId{} && lack.from < end) {
        losses.insert({{}, lack.loss, lack.from, std::min(lack.to, end)});
      }
    }
    if (!last) add_to(losses, {{}, Loss::node_silent, end, end});
    if (last) silences_.note_unknown(std::move(last->spans), end);
    return losses;
  }

  const Silences& silences() const { return silences_; }

 private:
  void handle(api::Welcome welcome) { self_ = welcome.id; }
  void handle(api::Frame frame) {
    frame.sent_at = std::min(frame.sent_at, frame.read_at);  // whatever its source claims
    if (media::is_screen(frame)) screen_.on_screen_frame(frame.read_at, frame.source);
    gaps_.note_played(frame);
    read_until_ = std::max(read_until_, frame.sent_at);
    handover_.put(std::move(frame));
  }
  void handle(MissedFrames missed) { gaps_.note_missed(missed); }
  void handle(api::UnknownSpeech unknown) { gaps_.note_unknown(unknown); }
  void handle(Status status) {
    handover_.note_deadline(status.deadline);
    gaps_.note_status(status, watch_.cameras);
    silences_.note_status(api_now(), status);
    status_ = std::move(status);
  }
  void handle(api::MeetingState state) {
    meeting_ = std::move(state.json);
    const std::optional<Scene> scene = scene_of(meeting_, grid_);
    gaps_.note_standing(scene.has_value());
    if (scene) silences_.note_names(scene->names);
    if (scene) subtitles_.put_hidden(scene->hidden);
    choose_scene();
  }
  void handle(api::Captions news) { subtitles_.put(read_until_, api_now(), std::move(news.json)); }
  void handle(const auto&) {}

  // A screen that has stalled keeps only a tile among the cameras.
  void choose_scene() {
    const Instant now = api_now();
    const auto read = [&](bool grid) {
      return scene_of(meeting_, grid, self_).value_or(Scene{.title = "Not in the meeting"});
    };
    Scene scene = read(grid_);
    screen_.follow(now, scene);
    widened_ = screen_.is_stalled(now);
    if (widened_) scene = read(true);
    // Watching its own node brings what this user says and shows.
    Watch watch{{self_}};
    for (const Scene::Subject& subject : scene.subjects) watch.cameras.push_back(subject.id);
    gaps_.note_scene(scene);
    const bool is_first = watch_.cameras.empty();
    handover_.put(std::move(scene), is_first ? kLongAgo : now);
    if (std::exchange(watch_, watch) != watch) client_.send(watch);  // a failure shows at the next wait
  }

  Client& client_;
  Handover& handover_;
  SubtitleFile& subtitles_;
  bool grid_;
  PeerId self_;
  Watch watch_;
  std::string meeting_;
  ScreenWatch screen_;
  Gaps gaps_{api_now()};
  Silences silences_;
  Instant read_until_ = api_now();  // whatever is read next was sent after that
  Status status_;
  bool widened_ = false;
  bool has_read_all_ = false;
  Instant asked_at_ = kLongAgo;
};

}  // namespace

Result<> record(const std::filesystem::path& api_socket, const media::RecordOptions& options,
                const std::atomic<bool>& stop) {
  Result<Client> client = Client::connect(api_socket);
  if (!client) return tl::unexpected{client.error()};
  const char* notice = options.is_live() ? R"({"do":"stream"})" : R"({"do":"record"})";
  if (const auto told = client->ask<api::Done>(api::Act{notice}); !told) return tl::unexpected{told.error()};
  const Result<Status> status = client->ask<Status>(api::GetStatus{});
  if (!status) return tl::unexpected{status.error()};
  client->keep_late_speech();
  const Box size{0, 0, options.height * 16 / 9, options.height};
  const Result<Destination> to = Destination::open(options, size, stop);
  if (!to) return tl::unexpected{to.error()};
  client->send(api::FollowMeeting{});
  client->send(api::GetUnknownSpeech{});
  fmt::print("{} to {}. Everybody in the meeting can see that. Ctrl-C ends it.\n",
             options.is_live() ? "Streaming" : "Recording", to->name);
  std::fflush(stdout);

  Recording recording{*to->movie, size, api_now(), kPatienceWithDecoders};
  recording.allow_for(status->deadline);
  Handover handover;
  SubtitleFile subtitles{to->subtitles};
  std::atomic<bool> ended = false;
  std::future<Result<>> writing =
      std::async(std::launch::async, [&] { return write_until(ended, recording, handover, subtitles); });
  Listener listener{*client, handover, subtitles, options.grid, *status};
  Result<> listening;
  while (listening && !stop && writing.wait_for(0s) != std::future_status::ready)
    listening = listener.take_turn();
  listener.catch_up();
  const Instant end = api_now();
  ended = true;
  const Losses last = listening ? listener.find_last_losses(end) : Losses{};
  const Result<> written = writing.get();
  const Result<> subtitled = subtitles.finish(recording);
  for (const Lack& lack : last) recording.note_loss(lack);
  LossReport losses = recording.losses();
  const std::string alone = listener.silences().settle(losses, end - recording.length(end));
  for (const std::string& line : losses.lines()) std::fprintf(stderr, "tidemesh: %s\n", line.c_str());
  return written.and_then([&]() -> Result<> {
    const Duration length = recording.length(end);
    const std::string saved =
        fmt::format("{} {} {} min {} s", to->name, options.address ? "has taken" : "holds", length / 1min,
                    length % 1min / 1s);
    if (!listening) return fail("the node stopped, and so did the recording; {}", saved);
    fmt::print("{}.\n", saved);
    if (const std::string times = losses.times(); !times.empty())
      return options.address ? fail("the stream lacks some of the meeting, at {}", times)
                             : fail("the file lacks some of the meeting, at {}", times);
    if (!alone.empty()) fmt::print("Fell silent alone, with no microphone on: {}.\n", alone);
    if (!subtitled || losses.doubts().empty()) return subtitled;
    return fail("{}, but what some said at {} is unknown", kWithinReach, losses.doubts());
  });
}

}  // namespace tidemesh::recorder
