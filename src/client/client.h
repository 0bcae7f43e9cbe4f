#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>

#include "client/codec.h"
#include "platform/clock.h"
#include "platform/descriptor.h"
#include "platform/process.h"

namespace tidemesh {

// Where in its state folder a node listens.
std::filesystem::path socket_in(const std::filesystem::path& state_folder);

// An application's connection to its node. For one thread at a time. Only waiting and asking block.
//
// From an event loop: watch fd() for reading (level-triggered), and for writing while wants_write(). When it
// is ready call pump(), then next() until that gives nothing. Without a loop, call wait() instead.
class Client {
 public:
  using Clock = std::function<Instant()>;

  // Says hello, so the first notice is api::Welcome. `clock` must read what the node's api_now() reads.
  static Result<Client> connect(const std::filesystem::path& socket, Clock clock = api_now);
  // The same, over a stream socket that is already connected.
  Client(Fd socket, Clock clock);

  // Sends at once, or queues what the socket will not take. Fails if the node is gone, or has stalled with
  // megabytes queued; the request is then not sent, and will not be answered.
  Result<> send(const api::Request& request);
  // Returns the clock reading from which the frame's deadline runs. Its number follows in api::Published.
  Result<Instant> publish(Track track, const FrameInfo& info, ByteView data);

  // The clock of all times in requests and notices.
  Instant now() const { return clock_(); }

  int fd() const { return socket_.get(); }
  bool wants_write() const { return !unsent_.empty(); }
  // Writes what is queued and reads what has come. Fails once the node is gone and all that it sent is read.
  Result<> pump();
  // The next notice among those read. This is where a frame is played: one that is past its `play_by` comes
  // out as MissedFrames instead, so call this only when ready to use the frame.
  std::optional<api::Notice> next();
  // For a client that stores speech and does not play it: what the node had in time is given however late.
  void keep_late_speech() { keeps_late_speech_ = true; }

  // The next notice, or nothing if `patience` runs out first.
  Result<std::optional<api::Notice>> wait(Duration patience);
  // Sends a request and waits for its answer, as in ask<Status>(api::GetStatus{}). Other notices are kept,
  // and so are the answers to earlier requests. One that has timed out may still be carried out.
  template <typename Answer>
  Result<Answer> ask(const api::Request& request, Duration patience = 5s) {
    return ask_for(api::Notice{Answer{}}.index(), request, patience, Waiting::in_all).map(take<Answer>);
  }
  // For an answer that waits for the disk or for other members, as `done` does. The node bounds that wait
  // itself, so this gives up only when the node has been silent for `patience`.
  template <typename Answer>
  Result<Answer> ask_while_alive(const api::Request& request, Duration patience = 10s) {
    return ask_for(api::Notice{Answer{}}.index(), request, patience, Waiting::in_silence).map(take<Answer>);
  }

 private:
  enum class Waiting : bool { in_all, in_silence };

  template <typename Answer>
  static Answer take(api::Notice answer) {
    return std::get<Answer>(std::move(answer));
  }
  Result<api::Notice> ask_for(size_t answer_index, const api::Request& request, Duration patience,
                              Waiting waiting);
  std::optional<api::Notice> decode_next();
  void count_answer(const api::Notice& notice);
  Result<> flush();
  Result<> pump_when_ready(Instant until);

  Fd socket_;
  Clock clock_;
  bool keeps_late_speech_ = false;
  Bytes unsent_;
  api::Splitter received_{api::kMaxNoticeBytes};
  std::deque<api::Notice> kept_;             // passed over by ask(); bounded by its patience
  std::map<api::RequestType, size_t> owed_;  // answers that have yet to be read
};

}  // namespace tidemesh
