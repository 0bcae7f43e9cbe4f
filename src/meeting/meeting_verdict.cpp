// The part of Meeting that says whether an answer is whole. Nothing else does.

#include <fmt/format.h>

#include "meeting/meeting.h"

namespace tidemesh::meeting {
namespace {

using Kind = Verdict::Kind;

// In a rush somebody has always just come. Such a run was not known at the question.
constexpr Duration kNewcomersCountFor = 1s;
// From a goodbye to the seal, over a thin line.
constexpr Date kSealComesWithin = 5000;
constexpr Duration kGapFillsWithin = 3s;
// A node compares with some link every 3 s, and so hears that it is up to date.
constexpr Duration kWordComesWithin = 4s;
constexpr Duration kHitchEndsWithin = 2s;
constexpr size_t kMostNamed = 5;
constexpr const char* kKeptOut = "this node is not in the meeting, and has only what it had before";

Section section_of(Matter matter) {
  if (matter == Matter::chat) return Section::chat;
  return matter == Matter::transcript ? Section::captions : Section::visits;
}

std::string names_of(std::span<const Silent> nodes) {
  std::vector<std::string> names;
  for (const Silent& each : nodes.first(std::min(nodes.size(), kMostNamed))) {
    const std::string id = each.id.to_string().substr(0, 8);
    names.push_back(each.name.empty() ? id : fmt::format("{} ({})", each.name, id));
  }
  if (nodes.size() > kMostNamed) names.push_back(fmt::format("and {} more", nodes.size() - kMostNamed));
  return fmt::format("{}", fmt::join(names, ", "));
}

std::vector<RunBook::Key> open_runs(const Meeting& meeting, const std::function<bool(RunTag)>& is_accounted) {
  const RunBook& book = meeting.history().runs();
  std::vector<RunBook::Key> runs = book.unsealed();
  // Those of releases that wrote no seals, and those that an old copy of their folder has sealed.
  for (const auto& [id, run] : meeting.history().attendance().may_have_more()) runs.emplace_back(run, id);
  std::ranges::copy(book.left_open_by_old_releases(), std::back_inserter(runs));
  std::erase_if(runs, [&](const RunBook::Key& key) {
    // Once it is let in, it can take more before anybody has heard so.
    return is_accounted(key.first) || meeting.log().is_removed(key.second) ||
           (book.is_resting(key) && meeting.standing(key.second) != Standing::admitted);
  });
  sort_unique(runs);
  return runs;
}

// Until there is a later question or caption, such an answer is about the call that had the last.
Date call_asked_about(Matter matter, const History& history, const Log& log) {
  Date latest = 0;
  if (matter == Matter::votes) {
    for (const Entry& question : log.all<Question>()) latest = std::max(latest, question.stamp);
  }
  if (matter == Matter::transcript) {
    const auto lines = history.archive().between(Section::captions, {}, kBeyondAll);
    if (!lines.empty()) latest = lines.back().position.first;
  }
  return latest;
}

// Their ballots count whenever they come. The first that was asked comes first.
std::vector<Poll> open_polls_asked_about(Matter matter, EntryId vote, const Log& log) {
  std::vector<Poll> polls = matter == Matter::votes ? polls_in(log) : std::vector<Poll>{};
  std::erase_if(polls, [&](const Poll& poll) { return poll.closed || (vote != 0 && poll.id() != vote); });
  return polls;
}

// Those who are away may have met and voted while a vote stood open. One who has voted may have changed that
// vote, or have had guests.
std::optional<Verdict> doubt_unseen_voters(std::span<const Poll> polls, const History& history, Date today) {
  for (const Poll& poll : polls) {
    std::vector<Silent> away;
    for (const PeerId& id : history.continuity().may_have_voted_since(poll.asked, today))
      away.push_back({id, history.runs().nodes().at(id).name, history.runs().nodes().at(id).last_sign});
    if (away.empty()) continue;
    return Verdict{Kind::but_for_silent,
                   fmt::format("the vote '{}' has stood open with one node here or none, and these may have "
                               "met and voted meanwhile: {}",
                               poll.question().text, names_of(away)),
                   away};
  }
  return std::nullopt;
}

}  // namespace

bool Meeting::is_in_touch(RunTag run) const {
  const std::optional<Peer> peer = mesh_.find(run);
  return peer ? !mesh_.is_suspected(*peer) : run == mesh_.self().run;
}

std::vector<RunBook::Key> Meeting::unaccounted_runs(const std::function<bool(RunTag)>& is_accounted) const {
  return history_.runs().without_earlier_calls(open_runs(*this, is_accounted), members_date(),
                                               mesh_.members().size(),
                                               [&](RunTag run) { return mesh_.participant(run) != nullptr; });
}

std::vector<Silent> Meeting::nodes_of(std::span<const RunBook::Key> runs) const {
  std::map<PeerId, Silent> by_id;
  for (const auto& [run, id] : runs) {
    Silent& node = by_id.try_emplace(id, Silent{id, history_.runs().name_of({run, id})}).first->second;
    node.last_sign = std::max(node.last_sign, history_.runs().find({run, id})->last_sign);
    const Attendance::Run* visits = history_.attendance().find(id, run);
    if (visits != nullptr && visits->last_visit() != nullptr) node.name = visits->last_visit()->name;
    if (const Member* member = mesh_.participant(id)) node.name = member->name;
  }
  const auto all = by_id | std::views::values;
  std::vector<Silent> nodes{all.begin(), all.end()};
  std::ranges::stable_sort(nodes, std::greater{}, &Silent::last_sign);
  return nodes;
}

std::vector<PeerId> Meeting::silent_hosts() const {
  std::vector<PeerId> ids;
  for (const Silent& each : nodes_of(unaccounted_runs(std::bind_front(&Meeting::is_in_touch, this))))
    ids.push_back(each.id);
  return ids;
}

// What the rows themselves show to be missing.
std::optional<Meeting::Finding> Meeting::find_gap(Matter matter) const {
  std::vector<PeerId> ids;
  if (matter == Matter::chat) ids = history_.transcript().authors_with_gaps();
  if (matter == Matter::attendance) ids = history_.hosts_with_gaps();
  std::erase_if(ids, [&](const PeerId& id) { return log_.is_removed(id) || log_.is_hidden(id); });
  if (!ids.empty()) {
    // What a run that is left out took with it is not awaited either.
    const std::vector<RunBook::Key> unsealed = history_.runs().unsealed();
    const std::vector<RunBook::Key> awaited = unaccounted_runs(std::bind_front(&Meeting::is_in_touch, this));
    std::erase_if(ids, [&](const PeerId& id) {
      return !mesh_.participant(id) && contains(unsealed, id, &RunBook::Key::second) &&
             !contains(awaited, id, &RunBook::Key::second);
    });
  }
  if (!ids.empty()) {
    return Finding{
        {Kind::partial,
         fmt::format("{} has shown that there is more, and it has not come; try again later or once that "
                     "member is back, or ask one who was there throughout",
                     ids.front().to_string())},
        kGapFillsWithin};
  }
  if (matter == Matter::attendance) ids = those_without_visits();
  if (ids.empty()) return std::nullopt;
  return Finding{
      {Kind::partial, fmt::format("it lacks {} of those who are here, such as {}; try again in a moment, "
                                  "or once they have gone",
                                  ids.size(), ids.front().to_string())}};
}

// The list is of now, and the mesh has its own evidence of who is here. So it needs no wave and no disk.
Meeting::Finding Meeting::weigh_people(Instant now) const {
  if (standing(now) == Standing::catching_up || is_list_partial())
    return {{Kind::partial, fmt::format("{}; try again in a moment", kStillCounting)}};
  if (standing(now) != Standing::admitted) return {{Kind::but_for_silent, kKeptOut}, {}};
  // A cut shows on the links long before anybody is suspected.
  std::vector<RunBook::Key> runs = unaccounted_runs([&](RunTag run) {
    const std::optional<Peer> peer = mesh_.find(run);
    return is_in_touch(run) && !(peer && mesh_.is_link_lost(now, *peer));
  });
  const auto silent_for = [&](const RunBook::Key& key) {
    const Date today = members_date();
    return mesh_.participant(key.first) ? 0 : today - std::min(today, history_.runs().find(key)->last_sign);
  };
  std::erase_if(runs, [&](const RunBook::Key& key) {
    const Member* member = mesh_.participant(key.second);
    const bool is_back = key.second == mesh_.self().id || (member != nullptr && member->run != key.first);
    // Nobody was in at it: its user had pressed Leave or was shut out, and it had no guests.
    const Attendance::Run* visits = history_.attendance().find(key.second, key.first);
    const bool was_empty =
        visits == nullptr ? !history_.runs().name_of(key).empty() : visits->open_since() == 0;
    return is_back || was_empty || history_.runs().is_resting(key) ||
           silent_for(key) > RunBook::kCallIsOverAfter;
  });
  if (runs.empty() && mesh_.linked().empty() &&
      !history_.continuity().is_up_to_date(members_date(), replicator_.freshness().is_in_touch()))
    return {{Kind::but_for_silent, "no other member is here, and some may be meeting out of its reach"}, {}};
  if (runs.empty()) return {{Kind::whole}, {}};
  const bool may_answer =
      std::ranges::any_of(runs, [&](const RunBook::Key& key) { return silent_for(key) < kSealComesWithin; });
  const std::vector<Silent> silent = nodes_of(runs);
  return {{Kind::but_for_silent, "there is no word from " + names_of(silent), silent},
          may_answer ? kHitchEndsWithin : Duration{}};
}

Meeting::Finding Meeting::weigh(Matter matter, Instant asked_at, Instant now, EntryId vote) const {
  if (matter == Matter::people) return weigh_people(now);
  const Standing own = standing(now);
  const bool is_kept_out = own != Standing::admitted && own != Standing::catching_up;
  if (history_.has_loss()) {
    const bool may_refill = !is_kept_out && (own == Standing::catching_up || !mesh_.linked().empty());
    return {{Kind::partial,
             "some of this node's folder is damaged, moved or unreadable, and no member who has the rest has "
             "been here since; see this node's log, or ask a member who was there throughout"},
            may_refill ? Verdict::kLongestWait : Duration{}};
  }
  if (is_kept_out) return {{Kind::but_for_silent, kKeptOut}, {}};

  const Canvass::Findings& found = history_.canvass().findings(section_of(matter));
  const Finding fetching{
      {Kind::partial,
       "it is incomplete until this node has got it all from the others; try again in a moment"}};
  if (own == Standing::catching_up || !log_.organiser() || !found.holds(mesh_.self().run, asked_at))
    return fetching;
  // It tells of the runs that crashed in its folder as it opens its own.
  if (!history_.has_opened() && !history_.handover().has_begun()) return fetching;
  const auto has_answered = [&](RunTag run) { return found.holds(run, asked_at); };
  std::vector<RunBook::Key> runs = unaccounted_runs(has_answered);
  std::vector<RunBook::Key> of_earlier_calls;
  std::ranges::set_difference(open_runs(*this, has_answered), runs, std::back_inserter(of_earlier_calls));
  const Date call = call_asked_about(matter, history_, log_);
  const std::vector<Poll> polls = open_polls_asked_about(matter, vote, log_);
  std::ranges::copy_if(of_earlier_calls, std::back_inserter(runs), [&](const RunBook::Key& key) {
    const Date last_sign = history_.runs().find(key)->last_sign;
    // Its node has been back since, and had no more of it.
    const auto node = history_.runs().nodes().find(key.second);
    if (node != history_.runs().nodes().end() && node->second.last_sign > last_sign) return false;
    if (!polls.empty() && polls.front().asked < last_sign + RunBook::kCallIsOverAfter) return true;
    return std::max(call, last_sign) < std::min(call, last_sign) + RunBook::kCallIsOverAfter;
  });
  if (found.ended_wide >= asked_at + kNewcomersCountFor && !is_list_partial()) {
    std::erase_if(runs, [&](const RunBook::Key& key) {
      return history_.runs().find(key)->known_at > found.ended_wide && is_in_touch(key.first);
    });
  }
  if (!runs.empty() && found.ended_wide < asked_at) return fetching;
  // One that is heard and has not answered is busy, and not silent.
  const auto is_heard = [&](const RunBook::Key& key) {
    const std::optional<Peer> peer = mesh_.find(key.first);
    return peer && mesh_.link(*peer).up && mesh_.link(*peer).heard_at > asked_at;
  };
  const auto may_be_sending = [&](const RunBook::Key& key) {
    return is_in_touch(key.first) &&
           !history_.fetcher(matter == Matter::chat ? Section::chat : Section::visits).is_complete();
  };
  if (std::ranges::any_of(runs, is_heard) || std::ranges::any_of(runs, may_be_sending)) return fetching;
  if (std::optional<Finding> gap = find_gap(matter)) return std::move(*gap);

  const bool is_up_to_date =
      history_.continuity().is_up_to_date(members_date(), replicator_.freshness().is_in_touch());
  const std::optional<Verdict> doubt = doubt_unseen_voters(polls, history_, members_date());
  if (runs.empty() && is_up_to_date && doubt) return {*doubt, {}};
  if (runs.empty() && is_up_to_date) {
    Verdict whole{Kind::whole, "", nodes_of(of_earlier_calls)};
    if (!whole.silent.empty())
      whole.why =
          "earlier calls may lack what only these held, who fell silent then: " + names_of(whole.silent);
    return {std::move(whole), {}};
  }

  const bool may_answer = std::ranges::any_of(runs, [&](const RunBook::Key& key) {
    return is_in_touch(key.first) || history_.runs().find(key)->last_sign + kSealComesWithin > members_date();
  });
  Verdict verdict{Kind::but_for_silent, mesh_.linked().empty() ? "no other member is here" : "",
                  nodes_of(runs)};
  verdict.has_most = is_up_to_date && !doubt && verdict.silent.size() <= mesh_.members().size() + 1;
  if (runs.empty() && !mesh_.linked().empty()) {
    verdict.why = "others may have met without those who are here, and none of them has come yet";
    return {std::move(verdict), kWordComesWithin};
  }
  if (!runs.empty())
    verdict.why += fmt::format("{}there is no word from {}", verdict.why.empty() ? "" : ", and ",
                               names_of(verdict.silent));
  const auto is_back = [&](const RunBook::Key& key) {
    const Member* member = mesh_.participant(key.second);
    return member != nullptr && member->run != key.first;
  };
  if (std::ranges::any_of(runs, is_back))
    verdict.why += "; a node that crashed is back with a copy of its folder, or without all of it";
  return {std::move(verdict), may_answer && !mesh_.linked().empty() ? Verdict::kLongestWait : Duration{}};
}

std::optional<Verdict> Meeting::verdict(Matter matter, Instant asked_at, Instant now, EntryId vote) const {
  Finding finding = cover(weigh(matter, asked_at, now, vote), matter, vote);
  if (now >= asked_at + finding.stands_after) return std::move(finding.verdict);
  if (matter != Matter::people) history_.canvass().want(section_of(matter), asked_at, now);
  return std::nullopt;
}

}  // namespace tidemesh::meeting
