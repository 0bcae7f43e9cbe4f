#include "daemon/store/saved_history.h"

#include "daemon/store/state_folder.h"
#include "meeting/history/archive.h"
#include "meeting/saved.h"

namespace tidemesh {

Result<> check_saved_history(const std::filesystem::path& folder, std::string_view what) {
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(folder);
  const Result<> whole =
      known.empty() ? Result<>{} : StateFolder::check_history(folder, known.front().invitation);
  if (whole) return {};
  return fail("this may be only a part of the {}: {}; ask a member who was there throughout", what,
              whole.error().message);
}

Result<> read_saved_chat(const std::filesystem::path& folder, const Invitation& meeting,
                         const std::function<void(const meeting::Entry&, meeting::Transcript::Place)>& take) {
  const Key key = meeting::Log{meeting.secret}.key();
  meeting::Archive archive{key};
  meeting::Transcript transcript;
  Result<> outcome;
  const StateFolder::ReadPart read = StateFolder::history_reader(folder, meeting, &outcome);
  archive.load([&](meeting::Extent part) { return read(part.offset, part.length); },
               [&](const meeting::Entry& entry, size_t) { transcript.add(entry); });
  const Result<> old = StateFolder::read_old_history(folder, meeting, [&](const meeting::Entry& entry) {
    if (!said_in(entry) || archive.contains(entry.id)) return;
    transcript.add(entry);
    archive.add(entry);
  });
  for (const meeting::Transcript::Place& place : transcript.order()) {
    archive.prefetch(place.id);
    for (const auto& [id, extent] : archive.take_wanted())
      archive.supply(id, read(extent.offset, extent.length));
    if (const auto message = archive.find(place.id)) take(*message, place);
  }
  return outcome ? old : outcome;
}

}  // namespace tidemesh
