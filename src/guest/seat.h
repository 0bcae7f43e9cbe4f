#pragma once

#include "control/shedder.h"
#include "control/watch_list.h"

namespace tidemesh::guest {

// What it takes to send a stream to one guest, with all headers.
using CostOf = std::function<Rate(StreamId)>;
// Whether the host has room only for that video's thumbnail.
using IsShrunk = std::function<bool(StreamId)>;

// What one guest watches, and how much of that it is sent. Small tiles go first, from the end of its list.
// Its first large picture goes last, and speech never.
class Seat {
 public:
  Seat(const Mesh& mesh, WatchList list) : mesh_(mesh), list_(std::move(list)) {}

  WatchList& list() { return list_; }
  const std::vector<StreamId>& wishes() const { return list_.streams(); }
  // Brings its wishes up to date, and reckons need().
  void refresh(const CostOf& cost_of);
  // The cost of all that it watches.
  Rate need() const { return need_; }
  // Of that, the cost of speech.
  Rate speech() const { return speech_; }

  // Returns the streams that it can have for that much, most important first.
  std::vector<StreamId> fit(Instant now, Rate allowed, const CostOf& cost_of, const IsShrunk& is_shrunk);
  // It watches that video, and could be sent its thumbnail instead.
  bool may_shrink(StreamId video) const;
  // Those that it wants and has in no size.
  const std::vector<StreamId>& held_back() const { return held_back_; }

 private:
  std::optional<StreamId> fallback_for(StreamId stream) const;

  const Mesh& mesh_;
  WatchList list_;
  Shedder shedder_;
  Rate least_allowed_;  // since that last grew plainly
  Rate need_;
  Rate speech_;
  std::vector<StreamId> held_back_;
};

}  // namespace tidemesh::guest
