#include "meeting/votes/teller.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tidemesh::meeting {
namespace {

// Among 5,000 a batch fills for 2 s. See journal/votes.md.
constexpr Duration kBallotsFillPerPerson = 400us;
// Anybody with the link can come under ever new keys. The burst is three votes of a full host at their worst.
constexpr Duration kBallotsSpacing = 2s;
constexpr int kBallotsBurst = 200;
constexpr size_t kMostBallotsWaiting = 1024;
// To count one takes under 0.1 µs, so this is 0.1% of a core. It also spaces what each guest is sent.
constexpr Duration kRestPerVoter = 100us;
constexpr size_t kClosedShown = 3;
// A batch must fit a letter.
constexpr size_t kBytesOfBallots = 1070;
constexpr size_t kBytesBesideAName = 106;

}  // namespace

Result<EntryId> Teller::cast(HistoryMoment at, const Action& action) {
  const Result<Poll> poll = find_poll(log_, action.question);
  const Result<uint8_t> choice =
      poll.and_then([&](const Poll& found) { return find_choice(found.question(), action); });
  if (!choice) return tl::unexpected{choice.error()};
  return cast(at, poll->id(), *choice);
}

Result<EntryId> Teller::cast(HistoryMoment at, EntryId question, uint8_t choice) {
  const auto own = [&] { return history_.ballots().papers_of(question, mesh_.self().id); };
  // The date outdoes a ballot that was lost with this node's disk, and has yet to come back.
  Ballot ballot{question, at.date, choice};
  if (!own().empty()) ballot.revision = std::clamp(own().front().revision + 1, at.date, kLatestStamp);
  return take(at, Entry::sign(mesh_.identity(), log_.key(), 0, ballot), mesh_.self().name).map([&] {
    flush(at);
    last_cast_.insert_or_assign(question, ballot);
    return own().front().batch;
  });
}

// A slow clock's date does not outdo it. Once is enough, and two copies of a folder would never agree.
void Teller::cast_again_if_outdone(HistoryMoment at) {
  std::vector<Ballot> outdone;
  for (const Ballot& ballot : last_cast_ | std::views::values) {
    const auto papers = history_.ballots().papers_of(ballot.question, mesh_.self().id);
    if (!papers.empty() && papers.front().choice != ballot.choice) outdone.push_back(ballot);
  }
  for (const Ballot& ballot : outdone) {
    std::ignore = cast(at, ballot.question, ballot.choice);
    last_cast_.erase(ballot.question);
  }
}

Result<> Teller::take(HistoryMoment at, const Entry& ballot, const std::string& name) {
  const auto& [question, revision, choice] = *ballot.as<Ballot>();
  const std::optional<Poll> poll = poll_on(log_, question);
  // Anything else that its signature covers would be lost in the batch, and spoil it for all.
  if (!poll || choice >= poll->question().choices.size() || ballot.stamp != 0 || !ballot.unread.empty())
    return fail("that ballot fits no question");
  if (poll->closed || history_.holdings().chain().stopped_in(question)) return fail("that vote is closed");
  if (history_.handover().has_begun()) return fail("this node is leaving the meeting");
  const auto earlier = history_.ballots().papers_of(question, ballot.author);
  if (!earlier.empty() && earlier.front().revision >= revision) return {};
  if (earlier.size() >= kMostBallotsOfOne)
    return fail("you can vote only {} times on one question; your last vote stands", kMostBallotsOfOne);
  if (waiting_.size() >= kMostBallotsWaiting && ballot.author != mesh_.self().id)
    return fail("too many are voting here; try again in a moment");

  Waiting& waiting = waiting_[{question, ballot.author}];
  if (waiting.taken == 0 || revision > waiting.cast.revision)
    waiting = {{ballot.author, revision, choice, ballot.signature}, at.date, name};
  flush_at_ = std::min(flush_at_, at.now + static_cast<int64_t>(mesh_.heads()) * kBallotsFillPerPerson);
  return {};
}

void Teller::flush(HistoryMoment at) {
  flush_at_ = kNever;
  while (!waiting_.empty()) {
    Ballots batch{waiting_.begin()->first.first};
    std::vector<std::string>& names = batch.names.emplace();
    for (size_t bytes = 0; !waiting_.empty() && waiting_.begin()->first.first == batch.question;) {
      bytes += kBytesBesideAName + waiting_.begin()->second.name.size();
      if (bytes > kBytesOfBallots) break;
      const Waiting next = waiting_.extract(waiting_.begin()).mapped();
      batch.taken = std::max(batch.taken, next.taken);
      batch.cast.push_back(next.cast);
      names.push_back(next.name);
    }
    history_.write(at, std::move(batch));
    writing_.spend(at.now, kBallotsSpacing, kBallotsBurst * kBallotsSpacing);
    ++batches_written_;
  }
}

Outcome Teller::count_for_close(HistoryMoment at, const Poll& poll, std::span<const Attendee> visits) {
  flush(at);
  const Holdings& holdings = history_.holdings();
  // So every chair finds the same. One who closes without the keepers, or again after a dismissal, counts
  // all.
  const bool counts_all = poll.closed || !holdings.chain().stopped_in(poll.id());
  const BallotBox counted = history_.ballots().part(
      poll.id(), [&](EntryId batch) { return counts_all || holdings.is_saved_in_time(batch, poll.id()); });
  return draw_outcome(log_, counted, poll, visits,
                      [&](TallyPage page) { return history_.write(at, std::move(page)); });
}

void Teller::tick(HistoryMoment at) {
  const bool has_new_order = std::exchange(orders_counted_, log_.urgent_orders()) != log_.urgent_orders();
  // A guest must not be shown a close without the ballot that was taken before it.
  if ((at.now >= flush_at_ || has_new_order) && writing_.has(at.now)) flush(at);
  cast_again_if_outdone(at);
  if (shown_.empty() && log_.all<Question>().empty()) return;
  const uint64_t grounds = history_.ballots().batches() + history_.ballots().pages() +
                           history_.archive().stubs().additions() + log_.hash(Section::orders) +
                           (log_.hides_anybody() ? log_.hash(Section::badges) : 0);
  if ((has_new_order || at.now >= recount_at_) && std::exchange(counted_, grounds) != grounds)
    recount(at.now);
}

Vote Teller::result_of(const Poll& poll) const {
  Vote vote = Count{log_, history_.ballots(), poll}.result();
  vote.is_withheld = history_.archive().stubs().count_in_thread(poll.id()) > 0;
  // Such a node does not await the ballots that the close names.
  if (vote.is_withheld && !history_.readers().reads_all(mesh_.self().id)) vote.is_unchecked = false;
  return vote;
}

void Teller::recount(Instant now) {
  std::vector<Poll> polls = polls_in(log_);
  std::ranges::reverse(polls);
  std::ranges::stable_sort(polls, std::greater{}, [](const Poll& poll) { return poll.closed; });
  std::vector<Vote> shown;
  size_t open = 0;
  size_t closed = 0;
  size_t most_voters = 0;
  for (const Poll& poll : polls) {
    if (!log_.orders().counts(*poll.order)) continue;
    if (poll.closed ? ++closed > kClosedShown : ++open > 2 * Poll::kMostOpen) continue;
    shown.push_back(result_of(poll));
    most_voters = std::max(most_voters, history_.ballots().voters_on(poll.id()).size());
  }
  std::ranges::sort(shown, std::greater{}, [](const Vote& vote) { return std::pair{vote.asked, vote.id}; });
  recount_at_ = now + static_cast<int64_t>(most_voters) * kRestPerVoter;
  if (shown != shown_) ++changes_;
  shown_ = std::move(shown);
}

Vote Teller::with_own(Vote vote, const Poll& poll, const PeerId& viewer) const {
  const auto papers = history_.ballots().papers_of(vote.id, viewer);
  const std::optional<Voter> voter = Count{log_, history_.ballots(), poll}.voter(viewer);
  if (!voter) return vote;
  vote.own = {voter->paper.choice, voter->paper.revision, Vote::Own::State::counted,
              papers.size() >= kMostBallotsOfOne};
  const std::optional<size_t> copies = history_.copies(voter->paper.batch);
  if (!poll.closed && (!copies || !history_.holdings().is_saved(voter->paper.batch)))
    vote.own->state = Vote::Own::State::saving;
  if (copies < Custody::kCopies) vote.own->copies = copies;
  if (voter->fate == Voter::Fate::late) vote.own->state = Vote::Own::State::late;
  if (voter->fate == Voter::Fate::struck) vote.own->state = Vote::Own::State::removed;
  if (voter->fate == Voter::Fate::unknown) vote.own->state = Vote::Own::State::saving;
  if (voter->later) vote.own->late_choice = voter->later->choice;
  return vote;
}

std::vector<Vote> Teller::shown_to(const PeerId& viewer) const {
  std::vector<Vote> votes = shown_;
  for (Vote& vote : votes) {
    if (const std::optional<Poll> poll = poll_on(log_, vote.id))
      vote = with_own(std::move(vote), *poll, viewer);
  }
  return votes;
}

std::vector<Vote> Teller::all_for(const PeerId& viewer) const {
  std::vector<Vote> votes;
  for (const Poll& poll : polls_in(log_)) {
    if (log_.orders().counts(*poll.order) || !history_.ballots().voters_on(poll.id()).empty())
      votes.push_back(with_own(result_of(poll), poll, viewer));
  }
  return votes;
}

}  // namespace tidemesh::meeting
