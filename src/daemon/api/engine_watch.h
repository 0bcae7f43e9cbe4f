#pragma once

#include <set>

#include "meeting/meeting.h"

namespace tidemesh {

class ApiSession;

// A speech engine that is killed cannot say what the transcript then lacks, so its node does. If that dies
// too, every reader sees that the engine's last line has no end after it.
class EngineWatch {
 public:
  explicit EngineWatch(meeting::Meeting& meeting) : meeting_(meeting) {}

  // `missed` is for how long an earlier one has been dead, as far as this one knows.
  void begin(Instant now, const ApiSession& engine, Duration missed);
  void end(const ApiSession& engine) { engines_.erase(&engine); }
  bool has(const ApiSession& session) const { return engines_.contains(&session); }
  void disconnect(Instant now, const ApiSession& session);
  // The node is about to.
  void leave(Instant now);
  void tick(Instant now);

 private:
  struct Gap {
    Instant from;
    Duration length{};  // once it is over
    meeting::EntryId order = 0;
    uint64_t line = 0;  // of its mark under that order
  };

  void follow_room(Instant now);

  meeting::Meeting& meeting_;
  std::set<const ApiSession*> engines_;
  std::optional<Gap> gap_;
  Instant mark_at_ = kNever;
  Instant in_group_since_ = kNever;
};

}  // namespace tidemesh
