#pragma once

#include "base/result.h"
#include "meeting/attendance_sheet.h"
#include "meeting/meeting.h"
#include "session/kept_vote.h"

// The meeting's shared state as the local API gives it. docs/api.md has the keys.
namespace tidemesh {

// Sets one of the flags that a client holds for as long as it is connected.
struct FlagRequest {
  std::vector<std::pair<meeting::Signal::Kind, bool>> flags;
};
struct OrganiserKeyRequest {
  enum class Verb : uint8_t { export_key, import_key, forget_key };
  Verb verb;
  std::string text;
  bool kept = true;  // the client keeps what it exports, so the node may then forget it
};
// Waits until another member holds the orders.
struct SpreadRequest {};
// The organiser goes on without a majority of the keepers.
struct CarryOnRequest {};
// Begins or ends a visit.
struct JoinRequest {
  bool joins = true;
};
// Asks for the votes whose ids begin so, or for who has voted how in one.
struct VotesRequest {
  std::string question;
  bool wants_ballots = false;
};
// Asks whether this node has all of that.
struct ConfirmRequest {
  meeting::Matter matter = meeting::Matter::chat;
};
// Asks whether a caption that was pending is saved by now.
struct SavedRequest {
  meeting::EntryId id = 0;
};
// This client writes down all that is said, or has finished doing so.
struct TranscribeRequest {
  bool on = true;
  int64_t missed_ms = 0;
};
// Asks for one day of the record, as a document.
struct MinutesRequest {
  std::string day;
  std::string language = "en";
};
using ActRequest = std::variant<meeting::Action, FlagRequest, OrganiserKeyRequest, SpreadRequest, JoinRequest,
                                VotesRequest, ConfirmRequest, meeting::CaptionRequest, TranscribeRequest,
                                KeptVoteRequest, CarryOnRequest, MinutesRequest, SavedRequest>;

Result<ActRequest> parse_act(std::string_view json);

std::string done_json(const char* key = nullptr, const std::string& value = "");
std::string message_id(meeting::EntryId id);
std::string view_to_json(const meeting::View& view);
// All but `people`, `removed` and `relays`.
std::string rest_of_view_to_json(const meeting::View& view);
std::string people_to_json(std::span<const meeting::Person> people);
std::string chat_to_json(const meeting::Meeting& meeting, const std::vector<meeting::Entry>& messages,
                         const Member* guest = nullptr);
std::string saved_message_to_json(const meeting::Entry& message, const meeting::Transcript& transcript,
                                  const meeting::Log& log, const meeting::Attendance& visits);
std::string csv_text(const std::string& text);
std::string attendance_to_csv(std::span<const meeting::Attendee> attendees, bool with_heading = true);
// Of its next part. The first has the heading.
std::optional<std::string> next_csv(meeting::AttendanceSheet& sheet);

}  // namespace tidemesh
