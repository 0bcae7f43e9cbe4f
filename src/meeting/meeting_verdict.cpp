// The part of Meeting that says whether an answer is whole. Nothing else does.

#include <fmt/chrono.h>

#include "meeting/meeting.h"

namespace tidemesh::meeting {
namespace {

using Kind = Verdict::Kind;

// A keeper that has only missed a few datagrams is back by then.
constexpr Duration kHitchEndsWithin = 2s;
constexpr const char* kKeptOut = "this node is not in the meeting, and has only what it had before";

Verdict fetching() {
  return {Kind::partial,
          "it is incomplete until this node has got it all from the others; try again in a moment"};
}

std::string note_on(const History& history) {
  const keepers::Chain& chain = history.holdings().chain();
  const bool has_older_part = chain.line().front()->block.era == kEraOfUpgrade;
  const std::vector<CarriedOn> times = find_carried_on(chain);
  if (times.empty()) {
    // By the next call, those who stayed longest in the last old one have had the chance to bring it.
    const bool is_just_upgraded =
        has_older_part && chain.tip()->block.date < chain.line().front()->block.date + kDay / 2;
    return is_just_upgraded
               ? "what an earlier release recorded is not proved, and members may yet bring more of it"
               : "";
  }
  const auto& [date, without] = times.back();
  return fmt::format(
      "on {:%F} the organiser carried on without {}, and what only they had saved may be missing",
      fmt::gmtime(static_cast<std::time_t>(date / 1000)),
      without.empty() ? "the keepers" : names_of(without));
}

Verdict without_majority(const Quorum& quorum, bool is_alone) {
  return {Kind::but_for_silent,
          fmt::format("{} is here; {}", is_alone ? "no other member" : "no majority of the keepers",
                      quorum.who_must_come()),
          quorum.absent};
}

}  // namespace

// The list is of now, and the mesh has its own evidence of who is here. So it needs no proof and no disk.
Meeting::Finding Meeting::weigh_people(Instant now) const {
  if (standing(now) == Standing::catching_up || is_list_partial())
    return {{Kind::partial, fmt::format("{}; try again in a moment", kStillCounting)}};
  if (standing(now) != Standing::admitted) return {{Kind::but_for_silent, kKeptOut}, {}};
  const Quorum quorum = history_.keeping().quorum(now);
  if (quorum.state != Quorum::State::elsewhere) return {{Kind::whole}, {}};
  return {{Kind::but_for_silent, "the call may be going on with " + names_of(quorum.absent), quorum.absent},
          mesh_.members().empty() ? Duration{} : kHitchEndsWithin};
}

// All that was saved before the last block is listed up to that block. So whoever holds those is whole as of
// then, whatever has happened since.
Meeting::Finding Meeting::weigh_without_majority(const Quorum& quorum, bool needs_majority) const {
  const bool is_alone = mesh_.linked().empty();
  if (!is_alone && !history_.fetcher(Section::visits).has_caught_up()) return {fetching()};
  if (needs_majority || quorum.state != Quorum::State::adjourned || history_.is_copy())
    return {without_majority(quorum, is_alone), mesh_.members().empty() ? Duration{} : kHitchEndsWithin};
  const Holdings& holdings = history_.holdings();
  if (!holdings.holds_all())
    return is_alone ? Finding{without_majority(quorum, is_alone), {}} : Finding{fetching()};
  return {{Kind::whole, note_on(history_), {}, holdings.chain().tip()->block.date}, {}};
}

Meeting::Finding Meeting::weigh_proof(Instant asked_at, Instant now, bool needs_majority) const {
  const Standing own = standing(now);
  const bool is_kept_out = own != Standing::admitted && own != Standing::catching_up;
  const Quorum quorum = history_.keeping().quorum(now);
  if (history_.has_loss()) {
    // An organiser who has just carried on needs nobody.
    const bool may_refill = !is_kept_out && (own == Standing::catching_up || !mesh_.linked().empty() ||
                                             (needs_majority && quorum.state == Quorum::State::here));
    return {{Kind::partial,
             "some of this node's folder is damaged, moved or unreadable, and no member who has the rest has "
             "been here since; see this node's log, or ask a member who was there throughout"},
            may_refill ? Verdict::kLongestWait : Duration{}};
  }
  if (is_kept_out) return {{Kind::but_for_silent, kKeptOut}, {}};
  if (own == Standing::catching_up || !log_.organiser()) return {fetching()};
  const Inquiry& inquiry = history_.keeping().inquiry();
  if (inquiry.proved_as_of() >= asked_at) return {{Kind::whole, note_on(history_)}, {}};
  if (inquiry.is_fetching(asked_at)) return {fetching()};
  if (quorum.state != Quorum::State::here) return weigh_without_majority(quorum, needs_majority);
  return {{Kind::but_for_silent, "a majority of the keepers has not answered: " + names_of(quorum.here),
           quorum.here}};
}

// What the rows themselves show to be missing.
std::optional<Meeting::Finding> Meeting::find_gap(Matter matter, EntryId vote) const {
  for (const Poll& poll : matter == Matter::votes ? polls_in(log_) : std::vector<Poll>{}) {
    if (!poll.closed && (vote == 0 || vote == poll.id()) && history_.holdings().chain().stopped_in(poll.id()))
      return Finding{
          {Kind::partial, fmt::format("the vote '{}' is being closed, and a chair has yet to count it",
                                      poll.question().text)}};
  }
  if (matter != Matter::attendance) return std::nullopt;
  if (const std::vector<PeerId> hosts = history_.hosts_with_gaps(); !hosts.empty()) {
    return Finding{
        {Kind::partial, fmt::format("it lacks some guests' visits that only {} has; wait until that "
                                    "host is back, or remove it",
                                    hosts.front().to_string())}};
  }
  const std::vector<PeerId> ids = those_without_visits();
  if (ids.empty()) return std::nullopt;
  return Finding{
      {Kind::partial, fmt::format("it lacks {} of those who are here, such as {}; try again in a moment, "
                                  "or once they have gone",
                                  ids.size(), ids.front().to_string())}};
}

std::optional<Verdict> Meeting::settle(Finding finding, Instant asked_at, Instant now, EntryId stop) const {
  if (now >= asked_at + finding.stands_after) return std::move(finding.verdict);
  history_.keeping().inquiry().want(asked_at, now, stop);
  return std::nullopt;
}

std::optional<Verdict> Meeting::verdict(Matter matter, Instant asked_at, Instant now, EntryId vote) const {
  if (matter == Matter::people) {
    Finding finding = weigh_people(now);
    return now >= asked_at + finding.stands_after ? std::optional{std::move(finding.verdict)} : std::nullopt;
  }
  Finding finding = weigh_proof(asked_at, now, false);
  if (finding.verdict.is_whole()) finding = find_gap(matter, vote).value_or(finding);
  return settle(cover(std::move(finding), matter, vote), asked_at, now);
}

std::optional<Verdict> Meeting::ask_keepers(Instant asked_at, Instant now, EntryId stop) const {
  Finding finding = weigh_proof(asked_at, now, true);
  if (finding.verdict.is_whole() && stop != 0 && !can_count(stop))
    finding = {{Kind::partial, "the keepers have not stopped the vote"}};
  return settle(std::move(finding), asked_at, now, stop);
}

}  // namespace tidemesh::meeting
