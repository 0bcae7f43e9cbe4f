#pragma once

#include <atomic>

#include "recorder/movie.h"
#include "recorder/outlet.h"

namespace tidemesh::recorder {

// A movie that others watch as it is made. A thread of its own feeds the outlet, so only create() and
// finish() wait for that. An outlet that falls behind by `patience` has failed: nothing is skipped.
class Broadcast : public Movie {
 public:
  static constexpr Duration kPatience = 10s;

  // Returns once the outlet is open, or `stop` is set.
  static Result<std::unique_ptr<Broadcast>> create(std::unique_ptr<Outlet> outlet, Box size,
                                                   const std::atomic<bool>& stop,
                                                   Duration patience = kPatience);
  ~Broadcast() override;

  Result<> save() override { return check(); }

 private:
  struct Sender;

  explicit Broadcast(std::shared_ptr<Sender> sender) : sender_(std::move(sender)) {}
  Result<> write(Av<AVPacket> packet) override;
  Result<> close() override;
  Result<> check() const;

  std::shared_ptr<Sender> sender_;  // with its thread, which a disk that hangs may never let go
};

}  // namespace tidemesh::recorder
