#pragma once

#include "base/speech_tally.h"
#include "base/status.h"
#include "recorder/losses.h"

namespace tidemesh::recorder {

// Follows those who fall silent with no goodbye, and puts them in the report at the end.
class Silences {
 public:
  void note_names(const std::map<PeerId, std::string>& names);
  void note_status(Instant now, const Status& status);
  // What no tally has covered by the end.
  void note_unknown(std::vector<UnknownSpan> spans, Instant end);

  // `start` is that of the file. Returns, in words, those whom nobody can have heard meanwhile.
  std::string settle(LossReport& report, Instant start) const;

 private:
  std::map<PeerId, std::string> names_;
  std::vector<UnknownSpan> out_of_touch_;
  std::vector<UnknownSpan> unknown_;
};

}  // namespace tidemesh::recorder
