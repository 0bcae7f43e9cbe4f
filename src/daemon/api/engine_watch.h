#pragma once

#include <set>

#include "meeting/meeting.h"

namespace tidemesh {

class ApiSession;

// A speech engine that is killed cannot say what the transcript then lacks, so its node does.
class EngineWatch {
 public:
  explicit EngineWatch(meeting::Meeting& meeting) : meeting_(meeting) {}

  // One has ended with this node's last run, so long ago, or zero. That is a gap if the call has gone on.
  void inherit(Instant now, Duration missed);
  // `missed` is for how long an earlier one has been dead, as far as this one knows.
  void begin(Instant now, const ApiSession& engine, Duration missed);
  void end(const ApiSession& engine) { engines_.erase(&engine); }
  void disconnect(Instant now, const ApiSession& session);
  void tick(Instant now);

 private:
  struct Gap {
    Instant from;
    Duration length{};  // once it is over
    meeting::EntryId order = 0;
    uint64_t line = 0;  // of its mark under that order
    bool may_be_the_end = false;
  };

  bool has_call_gone_on(Instant now) const;

  meeting::Meeting& meeting_;
  std::set<const ApiSession*> engines_;
  std::optional<Gap> gap_;
  Instant mark_at_ = kNever;
};

}  // namespace tidemesh
