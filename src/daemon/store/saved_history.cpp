#include "daemon/store/saved_history.h"

#include "base/algorithms.h"
#include "daemon/store/state_folder.h"
#include "daemon/store/user_shut_out.h"
#include "meeting/history/attendance.h"
#include "meeting/history/soundness.h"
#include "meeting/keeping/holdings.h"
#include "meeting/saved.h"
#include "session/caption_feed.h"
#include "session/meeting_json.h"
#include "session/rooms_json.h"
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

// Nobody can be asked, so it is whole only if no majority of the keepers stayed after this node.
meeting::Verdict verdict_on_saved(const meeting::Log& log, const meeting::Holdings& holdings,
                                  const meeting::Attendance& visits, ByteView saved) {
  using Kind = meeting::Verdict::Kind;
  uint64_t own_disk = 0;
  auto open_runs = visits.may_have_more();
  std::erase_if(open_runs,
                [&](const auto& each) { return visits.find(each.first, each.second)->seen_to_go() != 0; });
  meeting::for_each_record(saved, log.key(), [&](const meeting::Record& record, size_t, size_t) {
    if (const auto* pledged = std::get_if<meeting::Pledged>(&record)) own_disk = pledged->pledge.disk;
    if (const auto* own = std::get_if<meeting::RanHere>(&record))
      std::erase_if(open_runs, [&](const auto& each) { return each.second == own->run; });
  });
  const keepers::Chain& chain = holdings.chain();
  const meeting::Verdict others_stayed{Kind::but_for_silent,
                                       "this node is not in the meeting, and others stayed after it"};
  // An earlier release had no keepers, so all must have gone.
  if (chain.tip() == nullptr) return open_runs.empty() ? meeting::Verdict{Kind::whole} : others_stayed;
  const keepers::Block& last = chain.tip()->block;
  const keepers::Mask others =
      mask_of(chain.keepers(), [&](const keepers::Keeper& each) { return each.disk != own_disk; });
  if (!holdings.holds_all() || is_majority(chain.keepers(), last.present & others)) return others_stayed;
  return {.kind = Kind::whole, .as_of = last.date};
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
  const Identity reader{saved_identity(folder).value_or(Seed{})};
  for (const meeting::Transcript::Place& place : transcript.order()) {
    const auto message = read_entry(archive, read, place.id);
    if (!message) continue;
    std::string json = saved_message_to_json(*message, transcript, log, visits);
    if (open_saved_message(json, *message, reader)) take(json);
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
  meeting::Holdings holdings{log, archive};
  holdings.follow_log();
  meeting::Attendance visits;
  captions::Transcript transcript;
  Result<> whole;
  const StateFolder::ReadPart read = StateFolder::history_reader(folder, meeting, &whole);
  archive.load([&](meeting::Extent extent) { return read(extent.offset, extent.length); },
               [&](const meeting::Entry& entry, size_t) {
                 book.add(entry);
                 holdings.add(entry, true);
                 visits.add(entry);
               });
  const meeting::CaptionBook::Rows rows = book.latest(terms, part);
  const CutShort cut_short = book.cut_short(rows, [](const PeerId&, RunTag) { return false; });
  for (const meeting::CaptionBook::Row* row : rows) {
    if (const auto entry = read_entry(archive, read, row->id))
      add_caption_lines(transcript.lines, book, terms, *row, *entry, cut_short);
  }
  const meeting::Soundness soundness = soundness_of(folder, meeting, archive);
  whole = whole.and_then([&] { return check_for_loss(folder, meeting, soundness); });
  meeting::Verdict verdict = verdict_on_saved(log, holdings, visits, StateFolder::read_log(folder, meeting));
  if (soundness.is_copy())
    verdict = {meeting::Verdict::Kind::but_for_silent,
               "this folder is a copy, and its original may have gone on"};
  if (!whole) verdict = {meeting::Verdict::Kind::partial, whole.error().message};
  verdict.covers_own_calls = holdings.withholds(meeting::Section::captions);
  transcript.verdict = verdict_to_json(verdict);
  return transcript;
}

}  // namespace tidemesh
