#include "daemon/store/saved_history.h"

#include "base/algorithms.h"
#include "daemon/store/state_folder.h"
#include "meeting/history/run_book.h"
#include "meeting/history/soundness.h"
#include "meeting/saved.h"
#include "session/caption_feed.h"
#include "session/meeting_json.h"
#include "session/verdict_json.h"

namespace tidemesh {
namespace {

std::optional<meeting::Entry> read_entry(meeting::Archive& archive, const StateFolder::ReadPart& read,
                                         meeting::EntryId entry) {
  archive.prefetch(entry);
  for (const auto& [id, extent] : archive.take_wanted())
    archive.supply(id, read(extent.offset, extent.length));
  return archive.find(entry);
}

// Nobody can be asked, so it is whole only if all others had gone: any of them may have been named since.
// Runs of calls before its first line are left out as they were then.
meeting::Verdict verdict_on_saved_captions(const meeting::Log& log, const meeting::RunBook& runs,
                                           const meeting::Attendance& visits, ByteView saved, uint64_t home,
                                           meeting::Date began) {
  std::vector<meeting::RunBook::Key> open = runs.unsealed();
  for (const auto& [id, run] : visits.may_have_more()) open.emplace_back(run, id);
  sort_unique(open);
  std::erase_if(open, [&](const meeting::RunBook::Key& key) { return log.is_removed(key.second); });
  meeting::for_each_record(saved, log.key(), [&](const meeting::Record& record, size_t, size_t) {
    const auto* own = std::get_if<meeting::RanHere>(&record);
    const auto key = own != nullptr && !own->was_elsewhere(home) ? runs.key_of(own->run) : std::nullopt;
    if (key) std::erase(open, *key);
  });
  const auto were_in = static_cast<size_t>(
      std::ranges::count_if(runs.nodes(), [&](const auto& each) { return each.second.last_sign >= began; }));
  open = runs.without_earlier_calls(std::move(open), began, std::max<size_t>(were_in, 1) - 1,
                                    [](RunTag) { return false; });
  if (open.empty()) return {meeting::Verdict::Kind::whole};
  return {meeting::Verdict::Kind::but_for_silent,
          "this node is not in the meeting, and others stayed after it"};
}

// As a node would find that started in that folder.
meeting::Soundness soundness_of(const std::filesystem::path& folder, const Invitation& meeting,
                                const meeting::Archive& archive) {
  meeting::Soundness soundness{archive};
  soundness.restore(StateFolder::read_log(folder, meeting), meeting::Log{meeting.secret}.key(), false, false,
                    StateFolder::read_home(folder, meeting));
  return soundness;
}

Result<> check_for_loss(const std::filesystem::path& folder, const Invitation& meeting,
                        const meeting::Soundness& soundness) {
  return StateFolder::check_history(folder, meeting).and_then([&]() -> Result<> {
    if (soundness.had_only_a_log())
      return fail("{} is missing or empty, though the node has been in that meeting",
                  StateFolder::history_path(folder, meeting).string());
    if (!soundness.has_loss()) return {};
    return fail("some of {} is damaged; start the node beside a member who was there throughout",
                folder.string());
  });
}

}  // namespace

Result<> read_saved_chat(const std::filesystem::path& folder, const Invitation& meeting,
                         const std::function<void(const std::string& json)>& take) {
  meeting::Log log{meeting.secret};
  load_records(StateFolder::read_log(folder, meeting), log);
  meeting::Archive archive{log.key()};
  meeting::Transcript transcript;
  meeting::Attendance visits;
  Result<> outcome;
  const StateFolder::ReadPart read = StateFolder::history_reader(folder, meeting, &outcome);
  archive.load([&](meeting::Extent part) { return read(part.offset, part.length); },
               [&](const meeting::Entry& entry, size_t) {
                 transcript.add(entry);
                 visits.add(entry);
               });
  const Result<> old = StateFolder::read_old_history(folder, meeting, [&](const meeting::Entry& entry) {
    if (!said_in(entry) || archive.has_body(entry.id)) return;
    transcript.add(entry);
    archive.add(entry);
  });
  for (const meeting::Transcript::Place& place : transcript.order()) {
    if (const auto message = read_entry(archive, read, place.id))
      take(saved_message_to_json(*message, transcript, log, visits));
  }
  return (outcome ? old : outcome)
      .and_then([&] { return check_for_loss(folder, meeting, soundness_of(folder, meeting, archive)); })
      .map_error(
          [](const Error& error) { return Error{"this may be only a part of the chat: " + error.message}; });
}

captions::Transcript read_saved_captions(const std::filesystem::path& folder, const Invitation& meeting,
                                         meeting::CaptionBook::Part part) {
  meeting::Log log{meeting.secret};
  load_records(StateFolder::read_log(folder, meeting), log);
  const meeting::CaptionTerms terms = caption_terms(log);
  meeting::Archive archive{log.key()};
  meeting::CaptionBook book{&archive.stubs()};
  meeting::RunBook runs{archive};
  meeting::Attendance visits;
  captions::Transcript transcript;
  Result<> whole;
  const StateFolder::ReadPart read = StateFolder::history_reader(folder, meeting, &whole);
  archive.load([&](meeting::Extent extent) { return read(extent.offset, extent.length); },
               [&](const meeting::Entry& entry, size_t) {
                 book.add(entry);
                 runs.add({}, entry);
                 visits.add(entry);
               });
  for (const meeting::CaptionBook::Row* row : book.latest(terms, part)) {
    if (const auto entry = read_entry(archive, read, row->id))
      transcript.lines.push_back(caption_line(book, terms, *row, *entry));
  }
  const meeting::Soundness soundness = soundness_of(folder, meeting, archive);
  whole = whole.and_then([&] { return check_for_loss(folder, meeting, soundness); });
  const auto began = transcript.lines.empty() ? 0 : static_cast<meeting::Date>(transcript.lines.front().time);
  meeting::Verdict verdict =
      verdict_on_saved_captions(log, runs, visits, StateFolder::read_log(folder, meeting),
                                StateFolder::read_home(folder, meeting), began);
  if (soundness.is_sound() && !soundness.is_original())
    verdict = {meeting::Verdict::Kind::but_for_silent,
               "this folder is a copy, and its original may have gone on"};
  if (!whole) verdict = {meeting::Verdict::Kind::partial, whole.error().message};
  verdict.covers_own_calls = !archive.stubs().in(meeting::Section::captions).empty();
  transcript.verdict = verdict_to_json(verdict);
  return transcript;
}

}  // namespace tidemesh
