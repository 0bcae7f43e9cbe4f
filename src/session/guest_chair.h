#pragma once

#include <deque>
#include <list>

#include "meeting/attendance_sheet.h"
#include "meeting/votes/close_wait.h"
#include "session/meeting_json.h"
#include "webrtc/sctp.h"

namespace tidemesh {

// What a guest who chairs asks of its host, on a channel of its own: see "A guest who chairs" in
// docs/protocol.md. A value with no clock or socket.
class GuestChair {
 public:
  enum class Request : uint8_t { draft, signatures, attendance, minutes };
  enum class Answer : uint8_t { piece, done, refused };

  // It gives their JSON, once they are made.
  using PollMinutes = std::function<std::optional<Result<std::string>>(Instant)>;
  using MakeMinutes = std::function<PollMinutes(const MinutesRequest&)>;

  GuestChair(meeting::Meeting& meeting, MakeMinutes make_minutes)
      : meeting_(meeting), make_minutes_(std::move(make_minutes)) {}

  // `guest` has proved that it is at the other end.
  void handle(Instant now, const PeerId& guest, ByteView request);
  std::optional<Bytes> poll_answer(Instant now);
  void send_answers(Instant now, webrtc::Sctp& association);

 private:
  struct Given {
    uint32_t number;
    PeerId by;
    meeting::OrderCustody::Wait wait;
  };

  struct Closing {
    uint32_t number;
    PeerId by;
    meeting::CloseWait wait;
  };

  struct Minutes {
    uint32_t number;
    PeerId by;
    PollMinutes poll;
  };

  Result<> send_drafts(Instant now, uint32_t number, const PeerId& guest, const meeting::Action& action,
                       const PeerId& ticket);
  void draft_close_if_due(Instant now);
  Result<> draft(Instant now, uint32_t number, const PeerId& guest, Reader in);
  Result<> take_signatures(Instant now, uint32_t number, const PeerId& guest, Reader in);
  Result<> ask_for_attendance(Instant now, uint32_t number);
  void give_attendance(Instant now);
  Result<> ask_for_minutes(Instant now, uint32_t number, const PeerId& guest, Reader in);
  void give_minutes_if_made(Instant now);
  void answer_in_pieces(uint32_t number, std::string_view text);
  Result<> afford(Instant now, Duration cost);
  void answer(uint32_t number, Answer kind, ByteView body = {});
  void conclude(uint32_t number, const Result<>& outcome);

  meeting::Meeting& meeting_;
  MakeMinutes make_minutes_;
  std::vector<meeting::Entry> drafts_;  // the latest, until they are signed
  std::list<Given> given_;              // until another member holds them
  std::deque<std::pair<uint32_t, Instant>> attendance_asked_;
  std::optional<meeting::AttendanceSheet> attendance_;  // for the first of those, once there is a verdict
  std::string attendance_verdict_;
  std::optional<Closing> closing_;
  std::optional<Minutes> minutes_;
  std::deque<Bytes> answers_;
  Allowance work_;
};

}  // namespace tidemesh
