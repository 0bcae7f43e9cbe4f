#include "node/speech_coverage.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// A client tallies four times a second.
constexpr Duration kStalledAfter = 1s;
// A guest who comes by another host turns its microphone on again within this.
constexpr Duration kGuestResumesWithin = 5s;
// A cut may fall within a round, and a tally may be lost.
constexpr double kRoundsOfOneCut = 2.5;
// Members can be made up without end. Past these, what is unknown is joined and has no name.
constexpr size_t kMostSources = 32768;
constexpr size_t kMostGivenUp = 4096;

}  // namespace

SpeechCoverage::SpeechCoverage(Instant now, const Mesh& mesh, const meeting::GuestList& guests,
                               UnheardSpeech& unheard, Duration deadline)
    : mesh_(mesh), unheard_(unheard), deadline_(deadline), began_at_(now) {
  add(now, mesh.self(), false);
  for (const Peer peer : mesh.members()) add(now, mesh.member(peer), false);
  review_guests(now, guests);
}

void SpeechCoverage::add(Instant now, const Member& member, bool is_guest) {
  if (const auto known = sources_.find(member.run); known != sources_.end()) {
    if (known->second.id == member.id) {
      known->second.microphone = member.microphone;
      return;
    }
    give_up(known->second.id, known->second.covered_until, now);
  } else if (sources_.size() >= kMostSources) {
    return give_up({}, began_at_, kNever);
  }
  if (!is_guest) {
    for (auto& [run, earlier] : sources_) {
      if (earlier.id == member.id) earlier.replaced_at = std::min(earlier.replaced_at, now);
    }
  }
  sources_.insert_or_assign(member.run,
                            Source{member.id, now, is_guest, member.microphone, member.has_guests});
}

// A goodbye has the last count, and the meeting is not meant to hear somebody who is out.
void SpeechCoverage::handle(Instant now, const MeshEvent& event) {
  const Member& member = mesh_.member(event.peer);
  if (event.kind == MeshEvent::Kind::announced) return add(now, member, false);
  const auto source = sources_.find(member.run);
  if (source == sources_.end() || !(event.has_left || mesh_.is_outsider(event.peer))) return;
  if (source->second.is_stalled) give_up(member.id, source->second.covered_until, now);
  sources_.erase(source);
}

// Its host's word that the microphone is off has the last count. One who speaks on by another host tells of
// its own gap.
bool SpeechCoverage::is_settled(Instant now, RunTag run, const Source& guest,
                                const meeting::GuestList& guests) const {
  const auto word = guests.latest.find(guest.id);
  if (word == guests.latest.end()) return false;
  if (word->second.pass.run == run)
    return !word->second.microphone || contains(guests.outside, run, &Member::run);
  return word->second.microphone && now - kGuestResumesWithin < guest.replaced_at;
}

void SpeechCoverage::review_guests(Instant now, const meeting::GuestList& guests) {
  std::erase_if(sources_, [&](const auto& each) {
    return each.second.is_guest && is_settled(now, each.first, each.second, guests);
  });
  for (auto& [run, source] : sources_) {
    const auto word = source.is_guest ? guests.latest.find(source.id) : guests.latest.end();
    if (word != guests.latest.end() && word->second.pass.run != run)
      source.replaced_at = std::min(source.replaced_at, now);
  }
  for (const Member& guest : mesh_.guests()) {
    if (guest.microphone) add(now, guest, true);
  }
}

void SpeechCoverage::take(Instant now, Instant asked_at, const SpeechTally& tally) {
  const Duration open_for = static_cast<int64_t>(tally.open_ms) * 1ms;
  Count count{now + deadline_, tally.run, static_cast<FrameNumber>(tally.frames), asked_at, kLongAgo};
  const auto found = sources_.find(tally.run);
  if (tally.is_hearsay) {
    if (!unheard_.knows(tally.run)) return give_up({}, asked_at - open_for, now);
  } else if (found != sources_.end()) {
    Source& source = found->second;
    const bool is_meant = unheard_.is_meant(tally.run);
    const Instant doubted_until = now - static_cast<int64_t>(tally.doubted_ms) * 1ms;
    if (is_meant && doubted_until > source.covered_until)
      give_up(source.id, source.covered_until, doubted_until);
    source.microphone = tally.microphone;
    source.has_guests = tally.has_guests;
    source.is_stalled = is_meant && open_for > kStalledAfter;
    count.covers_until = is_meant ? asked_at - open_for : asked_at;
  }
  if (!unheard_.lacks(count.run, count.frames)) return settle(now, count);
  if (counts_.size() < kMostSources) counts_.push_back(count);
}

void SpeechCoverage::settle(Instant now, const Count& count) {
  unheard_.note_tally(now, count.run, count.frames, count.asked_at);
  const auto found = sources_.find(count.run);
  if (found == sources_.end()) return;
  Source& source = found->second;
  source.covered_until = std::max(source.covered_until, count.covers_until);
  // It may be off the list of those who send before its host's word is read.
  if (source.is_guest && !source.microphone && !mesh_.guest(count.run)) sources_.erase(found);
}

void SpeechCoverage::handle_timeout(Instant now) {
  for (; now >= next_wake(); counts_.pop_front()) settle(now, counts_.front());
}

void SpeechCoverage::give_up(const PeerId& source, Instant from, Instant to) {
  const bool is_full = given_up_.size() >= kMostGivenUp;
  const PeerId named = is_full ? PeerId{} : source;
  const auto last = std::ranges::find(given_up_.rbegin(), given_up_.rend(), named, &UnknownSpan::source);
  if (last == given_up_.rend() || (last->to < from && !is_full))
    return given_up_.push_back({named, from, to});
  *last = {named, std::min(last->from, from), std::max(last->to, to)};
}

std::vector<UnknownSpan> SpeechCoverage::unknown(Instant now, Instant until, Duration round_gap) const {
  std::vector<UnknownSpan> spans;
  for (const UnknownSpan& span : given_up_) {
    if (span.from < until) spans.push_back({span.source, span.from, std::min(span.to, now)});
  }
  // Who falls silent with another may be beyond a cut with them.
  std::vector<Instant> silences;
  for (const auto& [run, source] : sources_) {
    if (source.covered_until < until) silences.push_back(source.covered_until);
  }
  std::ranges::sort(silences);
  const Duration together = from_seconds(kRoundsOfOneCut * to_seconds(round_gap));
  for (const auto& [run, source] : sources_) {
    const Instant from = source.covered_until;
    if (from >= until) continue;
    const bool has_company = std::ranges::upper_bound(silences, from + together) -
                                 std::ranges::lower_bound(silences, from - together) >
                             1;
    const std::optional<Peer> peer = mesh_.find(run);
    spans.push_back(
        {.source = source.id,
         .from = from,
         .to = std::min(source.replaced_at, now),
         .is_alone = !has_company && !source.has_guests && !(source.microphone && unheard_.is_meant(run)),
         .is_awaited = mesh_.participant(run) && !(peer && mesh_.is_out_of_touch(now, *peer))});
  }
  return spans;
}

}  // namespace tidemesh
