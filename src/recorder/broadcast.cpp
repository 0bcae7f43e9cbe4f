#include "recorder/broadcast.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "platform/clock.h"

namespace tidemesh::recorder {
namespace {

// Services ask for a steady rate and a key frame every 2 s. These are usual rates for talk and slides.
constexpr Duration kBetweenKeysOfABroadcast = 2s;
Rate rate_for(Box size) { return Rate::from_kbps(size.height > 720 ? 4000 : size.height > 360 ? 2000 : 700); }

}  // namespace

struct Broadcast::Sender {
  enum class Stage : uint8_t { opening, open, closing, ended };

  void run() {
    int status = outlet->open(*format);
    if (status >= 0) stage = Stage::open;
    for (AVPacket* packet = nullptr; status >= 0 && (packet = wait_for_packet()) != nullptr;) {
      status = std::min(write_to(*format, *packet, av_interleaved_write_frame), outlet->trouble());
      const std::lock_guard lock{mutex};
      waiting.pop_front();
    }
    if (status >= 0 && !is_given_up) stage = Stage::closing;
    if (stage == Stage::closing) status = av_write_trailer(format.get());
    if (stage == Stage::closing && status >= 0) status = outlet->close(*format, patience);
    avio_closep(&format->pb);
    failed_in = stage;
    outcome = status;
    stage = Stage::ended;
  }

  // Null at the end.
  AVPacket* wait_for_packet() {
    std::unique_lock lock{mutex};
    changed.wait(lock, [this] { return !waiting.empty() || is_finished; });
    return waiting.empty() || is_given_up ? nullptr : waiting.front().second.get();
  }

  void finish() {
    const std::lock_guard lock{mutex};
    is_finished = true;
    changed.notify_one();
  }

  std::unique_ptr<Outlet> outlet;
  Duration patience;
  Av<AVFormatContext> format{avformat_alloc_context()};

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::pair<Instant, Av<AVPacket>>> waiting;  // the first may be on its way
  bool is_finished = false;
  std::atomic<bool> is_given_up = false;
  std::atomic<Stage> stage = Stage::opening;
  // Once it has ended.
  int outcome = 0;
  Stage failed_in{};
};

Result<std::unique_ptr<Broadcast>> Broadcast::create(std::unique_ptr<Outlet> outlet, Box size,
                                                     const std::atomic<bool>& stop, Duration patience) {
  const auto sender = std::make_shared<Sender>(std::move(outlet), patience);
  std::unique_ptr<Broadcast> broadcast{new Broadcast{sender}};
  if (Result<> opened = broadcast->open_encoders(size, kBetweenKeysOfABroadcast, rate_for(size)); !opened)
    return tl::unexpected{opened.error()};
  sender->format->oformat = av_guess_format(sender->outlet->muxer(), nullptr, nullptr);
  sender->format->interrupt_callback = {
      [](void* self) -> int { return static_cast<Sender*>(self)->is_given_up; }, sender.get()};
  broadcast->add_streams_to(*sender->format);
  std::thread{[sender] { sender->run(); }}.detach();
  for (const Instant until = host_now() + patience; sender->stage == Sender::Stage::opening;) {
    if (stop) return fail("stopped before {} had answered", sender->outlet->name());
    if (host_now() >= until)
      return fail("{} has not answered in {} s", sender->outlet->name(), patience / 1s);
    std::this_thread::sleep_for(10ms);
  }
  return broadcast->check().map([&] { return std::move(broadcast); });
}

Broadcast::~Broadcast() {
  sender_->is_given_up = true;
  sender_->finish();
}

Result<> Broadcast::write(Av<AVPacket> packet) {
  {
    const std::lock_guard lock{sender_->mutex};
    sender_->waiting.emplace_back(host_now(), std::move(packet));
  }
  sender_->changed.notify_one();
  return check();
}

Result<> Broadcast::close() {
  sender_->finish();
  // As long for what waits, and as long again for the outlet's word that it has all.
  for (const Instant until = host_now() + 2 * sender_->patience; sender_->stage != Sender::Stage::ended;) {
    if (const Result<> sound = check(); !sound) return sound;
    if (host_now() >= until)
      return fail("{} has stalled, so the stream's end is lost", sender_->outlet->name());
    std::this_thread::sleep_for(10ms);
  }
  return check();
}

Result<> Broadcast::check() const {
  Sender& sender = *sender_;
  if (sender.stage == Sender::Stage::ended) {
    if (sender.outcome >= 0) return {};
    const std::string why = describe(sender.outcome);
    if (sender.failed_in == Sender::Stage::opening)
      return fail("cannot stream to {} ({}); {}", sender.outlet->name(), why, sender.outlet->advice());
    if (sender.failed_in == Sender::Stage::closing)
      return fail("{} did not confirm that it has all of the stream ({})", sender.outlet->name(), why);
    return fail("the stream to {} has broken off ({}); {}", sender.outlet->name(), why,
                sender.outlet->advice());
  }
  const std::lock_guard lock{sender.mutex};
  if (sender.waiting.empty() || host_now() < sender.waiting.front().first + sender.patience) return {};
  return fail("the stream has broken off: {} is {} s behind; if the line is too slow, give a lower --height",
              sender.outlet->name(), sender.patience / 1s);
}

}  // namespace tidemesh::recorder
