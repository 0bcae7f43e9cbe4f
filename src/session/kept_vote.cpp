#include "session/kept_vote.h"

#include "meeting/votes/polls.h"
#include "wire/local_guest_key.h"

namespace tidemesh {

Result<> cast_for_guest(Instant now, meeting::Meeting& meeting, const Identity& voter,
                        meeting::EntryId question, uint8_t choice, uint64_t& revision) {
  if (choice == 0) return fail("choices are numbered from 1");
  for (const meeting::BallotBox::Paper& earlier : meeting.history().ballots().papers_of(question, voter.id()))
    revision = std::max(revision, earlier.revision);
  revision = std::max(revision + 1, meeting.members_date());
  const meeting::Ballot ballot{question, revision, static_cast<uint8_t>(choice - 1)};
  return meeting.submit(now, meeting::Entry::sign(voter, meeting.log().key(), 0, ballot));
}

Result<bool> take_kept_vote(Instant now, meeting::Meeting& meeting, const KeptVoteRequest& request) {
  const Identity voter = local_guest_identity(request.key);
  const auto papers = meeting.history().ballots().papers_of(request.question, voter.id());
  const bool is_here = !papers.empty() && papers.front().choice + 1 == request.choice;
  // Until then the folder may be a backup, and others may hold a later ballot.
  if (is_here && meeting.history().fetcher(meeting::Section::visits).has_caught_up()) return true;
  if (const std::optional<meeting::Poll> poll = poll_on(meeting.log(), request.question);
      poll && poll->closed) {
    if (is_here || meeting.is_complete(meeting::Section::visits, now)) return is_here;
    return fail("this node is still fetching the ballots; try again in a moment");
  }
  uint64_t revision = 0;
  return cast_for_guest(now, meeting, voter, request.question, request.choice, revision).map([] {
    return true;
  });
}

}  // namespace tidemesh
