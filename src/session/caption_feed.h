#pragma once

#include "client/captions.h"
#include "client/messages.h"
#include "meeting/meeting.h"

namespace tidemesh {

// Adds the line for that row, which stands for `entry`, and a mark if it is among those that were
// `cut_short`.
using CutShort = std::map<const meeting::CaptionBook::Row*, meeting::Date>;
void add_caption_lines(std::vector<api::CaptionLine>& lines, const meeting::CaptionBook& book,
                       const meeting::CaptionTerms& terms, const meeting::CaptionBook::Row& row,
                       const meeting::Entry& entry, const CutShort& cut_short);

// Tells one reader of each line of the captions as it changes, beginning with the last few. On request it
// gives the transcript too.
class CaptionFeed {
 public:
  using Part = meeting::CaptionBook::Part;

  // Nothing if there is no news. `transcript` is given once it has a verdict.
  std::optional<api::Captions> poll(Instant now, const meeting::Meeting& meeting,
                                    std::optional<Part> transcript, const Member* guest = nullptr);
  void forget_transcript() { copy_.reset(); }
  // It has more to tell, once the disk has been read.
  bool has_more() const { return !untold_.empty() || (copy_ && !copy_->is_given); }

 private:
  using Queue = std::deque<const meeting::CaptionBook::Row*>;
  struct Copy {
    Part part;
    Instant asked_at;
    std::optional<meeting::Verdict> verdict{};
    uint64_t losses = 0;  // the archive's, at the verdict
    Queue rest{};
    CutShort cut_short{};
    size_t given = 0;
    bool is_given = false;
  };

  bool is_withheld(const meeting::Meeting& meeting, const meeting::CaptionBook::Row& row) const;
  bool follow_orders(const meeting::Meeting& meeting);
  void follow_book(const meeting::Meeting& meeting);
  std::vector<api::CaptionLine> take_some(const meeting::Meeting& meeting, Queue& rows) const;
  std::optional<api::CaptionLine> take_draft(const meeting::Meeting& meeting);
  std::optional<nlohmann::json> take_part(Instant now, const meeting::Meeting& meeting, Part part);

  std::optional<uint64_t> orders_;  // their hash
  std::optional<meeting::Captioning> named_;
  meeting::CaptionTerms terms_;
  size_t arrivals_ = 0;
  std::optional<PeerId> guest_;
  Queue untold_;
  meeting::EntryId draft_ = 0;
  std::optional<Copy> copy_;
};

}  // namespace tidemesh
