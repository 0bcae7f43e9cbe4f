#pragma once

#include <deque>

#include "base/line_report.h"
#include "base/ring.h"
#include "coding/bundle.h"

namespace tidemesh {

// The sending end of a line: see bundle.h. What has time to be sent again is left to the transport. The rest
// is mixed as late as will still do, so that one mix covers as much as it can.
class Bundler {
 public:
  struct Message {
    Bytes bytes;
    Instant expires = kLongAgo;
    bool urgent = false;
  };

  // Call several times a second.
  void note_line(Duration rtt, const LineReport& report);
  // From 0 to 1: how dear the sender's upload is.
  void set_thrift(double thrift) { thrift_ = thrift; }
  // The record shows where it ends, within kMaxRecordBytes. It is of use if it leaves a round trip before it
  // expires: half for the way, and half for the other end's doubt about this clock.
  void add(Instant now, ByteView record, Instant expires, bool urgent, bool is_worth_a_mix = true);
  // The same for a record that is protected otherwise. It waits for no others, and calls for no mix.
  void add_at_once(Instant now, ByteView record, Instant expires, bool urgent);
  std::optional<Message> poll(Instant now);
  Instant next_wake() const { return ready_.empty() ? std::min(close_at_, mix_at_) : kLongAgo; }

 private:
  struct Exposed {
    bundle::Number number;
    Instant expires;
    Bytes body;
  };

  size_t room() const;
  void append(Instant now, ByteView bytes, Instant expires, bool urgent, bool is_worth_a_mix);
  // Its last `cut_bytes` begin a record that the next one ends.
  void close(Instant now, size_t cut_bytes);
  void expose(Instant now, ByteView body);
  void mix(Instant now);

  Duration rtt_{};
  bool queued_ = false;
  double thrift_ = 0;
  double sent_bytes_ = 0;  // lately, and how many of them were lost
  double lost_bytes_ = 0;

  Message open_;                // room for its header, and its records so far; or nothing
  size_t continued_bytes_ = 0;  // of those, the end of the last bundle's record
  Instant close_at_ = kNever;
  Instant open_needs_mix_by_ = kNever;
  bundle::Number number_ = 0;  // of the open one

  std::deque<Exposed> exposed_;  // the latest bundles that have no time to be sent again
  size_t unmixed_ = 0;           // how many of those are in no mix yet
  Instant mix_at_ = kNever;
  uint8_t seed_ = bundle::kFirstSeed;
  size_t credit_bytes_ = 0;  // for mixes
  Ring<Message> ready_;
};

}  // namespace tidemesh
