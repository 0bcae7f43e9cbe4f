// The part of Meeting that joins the keepers to the orders and the people.

#include "meeting/meeting.h"

namespace tidemesh::meeting {
namespace {

// A new keeper is named within a second or two, and users need not hear of the gap.
constexpr Duration kQuorumLapsesAfter = 3s;
// The chair who stopped a vote has had the time to close it.
constexpr Duration kClosesWithin = 5s;

}  // namespace

bool Meeting::may_close(const PeerId& node) const {
  if (log_.is_chair(node)) return true;
  const Member* host = mesh_.participant(node);
  const auto chairs_there = [&](const GuestMember& guest) {
    return guest.host == host->run && log_.is_chair(guest.id);
  };
  return host != nullptr && (std::ranges::any_of(mesh_.guests(), chairs_there) ||
                             std::ranges::any_of(quiet_.listed(), chairs_there));
}

bool Meeting::can_count(EntryId question) const {
  const Holdings& holdings = history_.holdings();
  const std::optional<uint64_t> stopped_in = holdings.chain().stopped_in(question);
  return stopped_in && holdings.held_through() >= *stopped_in && !holdings.withholds_ballots_on(question);
}

// Every chair finds the same result, so it does no harm if several do this.
void Meeting::finish_closes(Instant now) {
  const std::map<EntryId, Instant> earlier = std::exchange(unclosed_since_, {});
  if (!log_.is_chair(mesh_.self().id) || !may(now, Deed::order)) return;
  for (const Entry& question : log_.all<Question>()) {
    if (can_count(question.id) && !poll_on(log_, question.id).value().closed)
      unclosed_since_[question.id] = earlier.contains(question.id) ? earlier.at(question.id) : now;
  }
  for (const auto& [question, since] : unclosed_since_) {
    if (now >= since + kClosesWithin)
      std::ignore =
          give_order(now, {.verb = Action::Verb::close_vote, .question = fmt::format("{:016x}", question)});
  }
}

Result<> Meeting::carry_on(Instant now) {
  notice_absence(now);
  if (!organiser_key()) return fail("only the organiser can do that");
  return check(now, Deed::order).map([&] {
    history_.keeping().write_root(history_moment(now), Identity{*organiser_key()},
                                  history_.keeping().next_era(members_date()));
    follow_log(now);
  });
}

void Meeting::review_quorum(Instant now) {
  Quorum quorum = history_.keeping().quorum();
  if (quorum.state == Quorum::State::here || !may(now, Deed::sign)) majority_at_ = now;
  if (now < majority_at_ + kQuorumLapsesAfter) {
    quorum.state = Quorum::State::here;
    quorum.needed = 0;
  }
  for (auto* some : {&quorum.here, &quorum.absent}) {
    for (Silent& each : *some) each.last_sign = 0;
  }
  changes_ += std::exchange(shown_quorum_, quorum) != quorum;
}

std::vector<Silent> Meeting::silent_nodes(Instant now) const {
  std::vector<Silent> nodes;
  for (const Peer peer : mesh_.members()) {
    const Member& member = mesh_.member(peer);
    if (member.relays_only && !member.has_guests) continue;
    if (mesh_.is_suspected(peer) || mesh_.is_link_lost(now, peer))
      nodes.push_back({member.id, member.name, members_date()});
  }
  for (const auto& [id, tag] : history_.attendance().may_have_more()) {
    const Attendance::Run& run = *history_.attendance().find(id, tag);
    if (mesh_.participant(id) != nullptr || log_.is_removed(id) || run.open_since() == 0) continue;
    nodes.push_back({id, run.last_visit() != nullptr ? run.last_visit()->name : "",
                     std::max(run.seen_to_go(), run.open_since())});
  }
  return nodes;
}

}  // namespace tidemesh::meeting
