#include "daemon/store/saved_history.h"

#include "daemon/store/state_folder.h"
#include "meeting/history/archive.h"
#include "meeting/saved.h"
#include "session/caption_feed.h"

namespace tidemesh {
namespace {

std::optional<meeting::Entry> read_entry(meeting::Archive& archive, const StateFolder::ReadPart& read,
                                         meeting::EntryId entry) {
  archive.prefetch(entry);
  for (const auto& [id, extent] : archive.take_wanted())
    archive.supply(id, read(extent.offset, extent.length));
  return archive.find(entry);
}

}  // namespace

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
    if (const auto message = read_entry(archive, read, place.id)) take(*message, place);
  }
  return outcome ? old : outcome;
}

captions::Transcript read_saved_captions(const std::filesystem::path& folder, const Invitation& meeting,
                                         meeting::CaptionBook::Part part) {
  meeting::Log log{meeting.secret};
  load_records(StateFolder::read_log(folder, meeting), log);
  const meeting::CaptionTerms terms = caption_terms(log);
  meeting::Archive archive{log.key()};
  meeting::CaptionBook book;
  captions::Transcript transcript{{}, StateFolder::check_log(folder, meeting).and_then([&] {
                                    return StateFolder::check_history(folder, meeting);
                                  })};
  const StateFolder::ReadPart read = StateFolder::history_reader(folder, meeting, &transcript.whole);
  archive.load([&](meeting::Extent extent) { return read(extent.offset, extent.length); },
               [&](const meeting::Entry& entry, size_t) { book.add(entry); });
  for (const meeting::CaptionBook::Row* row : book.latest(terms, part)) {
    if (const auto entry = read_entry(archive, read, row->id))
      transcript.lines.push_back(caption_line(book, terms, *row, *entry));
  }
  return transcript;
}

}  // namespace tidemesh
