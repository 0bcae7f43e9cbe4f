#pragma once

#include <map>

#include "meeting/meeting.h"

namespace tidemesh {

class ApiSession;

// Tells the meeting whether a person takes part at this node, by what its clients say and do. A person is
// counted from Join until Leave, or until the last client has gone.
class Presence {
 public:
  explicit Presence(meeting::Meeting& meeting)
      : meeting_(meeting), outlasts_clients_(meeting.is_joined()), is_presumed_(meeting.is_joined()) {}

  // The node may be used by commands alone, which come and go. So their visit lasts until it stops, unless a
  // client ever says that it joins or leaves.
  void expect_commands() { outlasts_clients_ = true; }

  void connect(Instant now, const ApiSession& client) { connected_at_[&client] = now; }
  // A client has given an order, or the like. That begins no visit, but shows that somebody is there.
  void note_use() { is_presumed_ = false; }
  // A page says so from its lobby. If nothing has shown that somebody was there, the visit is withdrawn.
  void note_nobody(Instant now);
  void join(Instant now, const ApiSession& client);
  void leave(Instant now, const ApiSession& client);
  // A client that sends, speaks or watches has joined, unless it has said that it leaves.
  void take_part(Instant now, const ApiSession& client);
  void disconnect(Instant now, const ApiSession& client);
  void tick(Instant now);
  bool has_had_join() const { return has_had_join_; }

 private:
  enum class Word { takes_part, joined, left };

  bool is_anybody_in() const;
  void note_lasting_clients(Instant now);
  void set_joined(Instant now, bool joined);

  meeting::Meeting& meeting_;
  bool outlasts_clients_;
  bool is_presumed_;  // it has been joined from its start, and nobody has used it yet
  std::map<const ApiSession*, Instant> connected_at_;
  std::map<const ApiSession*, Word> words_;
  bool has_left_ = false;  // and only what it had started is still running, such as a recorder
  bool has_had_join_ = false;
  Instant ends_at_ = kNever;
};

}  // namespace tidemesh
