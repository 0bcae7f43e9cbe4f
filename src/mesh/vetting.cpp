#include "mesh/vetting.h"

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// One knock for this many members adds 3% to the bytes that it takes to learn of them.
constexpr int kCreditForAnswer = 32;
// For a rush of joiners, and for a newcomer that fetches the whole directory.
constexpr int kMostCredit = 1024;
constexpr Duration kExtraCreditLasts = 1s;
// So credit grows while more than a fifth answer, as they do after half of a meeting has crashed.
constexpr int kCostOfSilence = kCreditForAnswer / 4;
// Every link has its own trials, so that one which brings only lies holds up no other.
constexpr ptrdiff_t kTrialsForLink = 8;
constexpr size_t kMostTrials = 128;
constexpr int kKnocks = 3;
constexpr Duration kKnockEvery = 250ms;  // about the longest round trip
constexpr size_t kMostWaiting = kMaxMembers / 2;
constexpr Duration kLongestWait = 3s;  // then a digest brings it again
// For so long a member that is believed on credit can be struck off, and an address can speak for no other.
constexpr Duration kProbation = 10s;
constexpr size_t kMostOnProbation = 2 * kMostCredit;

}  // namespace

void Vetting::add(Instant now, Peer from, Announcement announcement) {
  if (now > earned_at_ + kExtraCreditLasts) credit_ = std::min(credit_, kUsualCredit);
  const RunTag run = announcement.member.run;
  if (const auto found = waiting_.find(run); found != waiting_.end()) {
    Announcement& held = found->second.applicant.announcement;
    if (announcement.signature != held.signature && announcement.is_authentic(self_.meeting()) &&
        (announcement.version > held.version || !held.is_authentic(self_.meeting()))) {
      held = std::move(announcement);
    }
    if (std::erase_if(trials_, [&](const Trial& each) { return each.run == run && each.asked == from; }) > 0)
      put_on_probation({.run = run, .since = now, .tried = true, .on_word = true});
    also_told_by(from, {run});
  } else if (credit_ > 0 || announcement.stage == Announcement::Stage::present) {
    if (waiting_.size() >= kMostWaiting && !untried_.empty()) {
      auto& [teller, queue] =
          *std::ranges::max_element(untried_, {}, [](const auto& each) { return each.second.size(); });
      drop_oldest(teller, queue);
    }
    waiting_.emplace(run, Waiting{{std::move(announcement), from}, now, {from}});
    if (credit_ > 0) {
      believe_on_credit(now, run);
    } else {
      untried_[from].push_back(run);
    }
  }
  // A moment later, so that a burst is dealt with at once.
  next_wake_ = std::min(next_wake_, now + 1ms);
}

bool Vetting::also_told_by(Peer from, const Rumour& rumour) {
  const auto found = waiting_.find(rumour.run);
  if (found == waiting_.end() || found->second.applicant.announcement.version < rumour.version) return false;
  if (!contains(found->second.tellers, from)) {
    found->second.tellers.push_back(from);
    untried_[from].push_back(rumour.run);
    next_wake_ = std::min(next_wake_, found->second.since);
  }
  return true;
}

void Vetting::handle(Instant now, const Address& from, const Answer& answer) {
  const RunTag run = answer.from;
  const bool on_trial = contains(trials_, run, &Trial::run);
  if (!on_trial && !contains(on_credit_, run, &OnCredit::run)) return;
  // Or one socket could answer for a whole crowd.
  if (!answered_at_.try_emplace(from, now).second) return;
  vouch_for(run);
  believe(run);
  // Those long before it came in good company.
  while (std::ssize(on_credit_) > 2 * kUsualCredit) on_credit_.pop_front();
  credit_ = std::min(credit_ + kCreditForAnswer, kMostCredit);
  earned_at_ = now;
  spend_credit(now);
  next_wake_ = now;
}

void Vetting::vouch_for(RunTag run) {
  std::erase_if(trials_, [&](const Trial& each) { return each.run == run; });
  std::erase_if(on_credit_, [&](const OnCredit& each) { return each.run == run; });
}

void Vetting::note_suspected(Instant now, RunTag run) {
  end_probations(now);
  if (std::erase_if(on_credit_, [&](const OnCredit& each) { return each.run == run; }) > 0)
    struck_off_.push_back(run);
}

void Vetting::forget(Peer peer) {
  std::erase_if(trials_, [&](const Trial& each) {
    const bool lost = each.from == peer || each.asked == peer;
    if (lost) waiting_.erase(each.run);
    return lost;
  });
  untried_.erase(peer);
  for (auto& [run, each] : waiting_) std::erase(each.tellers, peer);
  std::erase_if(waiting_, [&](const auto& each) {
    return each.second.applicant.from == peer || each.second.tellers.empty();
  });
}

void Vetting::believe(RunTag run) {
  if (auto found = waiting_.extract(run)) believed_.push_back(std::move(found.mapped().applicant));
}

void Vetting::believe_on_credit(Instant now, RunTag run) {
  --credit_;
  put_on_probation({run, now, contains(trials_, run, &Trial::run)});
}

void Vetting::put_on_probation(const OnCredit& member) {
  believe(member.run);
  on_credit_.push_back(member);
  if (on_credit_.size() > kMostOnProbation) on_credit_.pop_front();
}

void Vetting::end_probations(Instant now) {
  while (!on_credit_.empty() && now > on_credit_.front().since + kProbation) on_credit_.pop_front();
}

void Vetting::spend_credit(Instant now) {
  for (bool found = true; found;) {
    found = false;
    for (auto& [from, queue] : untried_) {
      const std::optional<RunTag> run = credit_ > 0 ? take_newest(queue) : std::nullopt;
      if (run) believe_on_credit(now, *run);
      found |= run.has_value();
    }
  }
  for (const Trial& trial : trials_) {
    if (credit_ > 0 && waiting_.contains(trial.run)) believe_on_credit(now, trial.run);
  }
}

std::optional<RunTag> Vetting::take_newest(std::deque<RunTag>& queue) const {
  while (!queue.empty()) {
    const RunTag run = queue.back();
    queue.pop_back();
    if (waiting_.contains(run) && !contains(trials_, run, &Trial::run)) return run;
  }
  return std::nullopt;
}

void Vetting::drop_oldest(Peer from, std::deque<RunTag>& queue) {
  if (queue.empty()) return;
  if (const auto found = waiting_.find(queue.front()); found != waiting_.end()) {
    std::erase(found->second.tellers, from);
    if (found->second.tellers.empty()) waiting_.erase(found);
  }
  queue.pop_front();
}

std::optional<Vetting::Applicant> Vetting::poll_believed() {
  if (believed_.empty()) return std::nullopt;
  Applicant applicant = std::move(believed_.front());
  believed_.pop_front();
  return applicant;
}

std::optional<RunTag> Vetting::poll_struck_off() {
  if (struck_off_.empty()) return std::nullopt;
  const RunTag run = struck_off_.back();
  struck_off_.pop_back();
  return run;
}

void Vetting::handle_timeout(Instant now) {
  if (now < next_wake_) return;
  std::erase_if(answered_at_, [&](const auto& each) { return now > each.second + kProbation; });
  end_probations(now);
  for (auto& [from, queue] : untried_) {
    while (!queue.empty() &&
           (!waiting_.contains(queue.front()) || now > waiting_.at(queue.front()).since + kLongestWait))
      drop_oldest(from, queue);
  }
  std::erase_if(untried_, [](const auto& each) { return each.second.empty(); });
  std::erase_if(trials_, [&](const Trial& trial) {
    const bool over = now >= trial.due && trial.knocks == kKnocks;
    if (over) fail(trial);
    return over;
  });

  try_waiting(now);
  try_those_on_credit(now);
  next_wake_ = kNever;
  for (Trial& trial : trials_) {
    if (now >= trial.due) pursue(now, trial);
    next_wake_ = std::min(next_wake_, trial.due);
  }
}

// At random, since everybody hears of the same members in much the same order. An open one if there is any,
// since a knock at it troubles no anchor. `run_at` gives nothing for one that will not do.
std::optional<size_t> Vetting::draw(size_t count, const auto& run_at) {
  std::optional<size_t> other;
  const size_t start = random_.below(count + 1);
  for (size_t i = 0; i < count; ++i) {
    const size_t place = (start + i) % count;
    const std::optional<RunTag> run = run_at(place);
    const Announcement* target = run ? announcement_of(*run) : nullptr;
    if (!target) continue;
    if (target->member.reach == Reach::open) return place;
    if (!other) other = place;
  }
  return other;
}

// While answers keep coming, a few earn the credit for all. Otherwise each must answer for itself.
void Vetting::try_waiting(Instant now) {
  const bool earning = credit_ > -kCreditForAnswer && now < earned_at_ + kExtraCreditLasts;
  for (auto& [from, queue] : untried_) {
    const ptrdiff_t most =
        earning ? std::min(1 + std::ssize(queue) / kCreditForAnswer, kTrialsForLink) : kTrialsForLink;
    for (ptrdiff_t own = std::ranges::count(trials_, from, &Trial::from);
         own < most && trials_.size() < kMostTrials; ++own) {
      const auto newest = queue.rbegin();
      const std::optional<size_t> place = draw(std::min(queue.size(), kMaxListed), [&](size_t i) {
        const RunTag run = newest[static_cast<ptrdiff_t>(i)];
        return waiting_.contains(run) ? std::optional{run} : std::nullopt;
      });
      if (place) std::swap(*newest, newest[static_cast<ptrdiff_t>(*place)]);
      const std::optional<RunTag> run = take_newest(queue);
      if (!run) break;
      trials_.push_back({*run, from});
    }
  }
}

// Enough to earn back, ahead of time, what a second's news takes.
void Vetting::try_those_on_credit(Instant now) {
  const ptrdiff_t lately =
      on_credit_.end() - std::ranges::lower_bound(on_credit_, now - kExtraCreditLasts, {}, &OnCredit::since);
  const ptrdiff_t wanted = kUsualCredit + (lately > kCreditForAnswer ? lately : 0);
  while (credit_ + kCreditForAnswer * (std::ssize(trials_) + 1) <= wanted) {
    const std::optional<size_t> place = draw(on_credit_.size(), [&](size_t i) {
      // A knock would show this node's address to somebody who is shut out.
      const std::optional<Peer> peer = directory_.find(on_credit_[i].run);
      return on_credit_[i].tried || (peer && links_.is_outsider(*peer)) ? std::nullopt
                                                                        : std::optional{on_credit_[i].run};
    });
    if (!place) return;
    OnCredit& chosen = on_credit_[*place];
    chosen.tried = true;
    if (could_knock_at(*announcement_of(chosen.run))) trials_.push_back({chosen.run});
  }
}

const Announcement* Vetting::announcement_of(RunTag run) const {
  if (const std::optional<Peer> peer = directory_.find(run)) return &directory_.entry(*peer).announcement;
  const auto found = waiting_.find(run);
  return found == waiting_.end() ? nullptr : &found->second.applicant.announcement;
}

bool Vetting::could_knock_at(const Announcement& target) const {
  return reaches_allow_link(reachability_.reach(), target.member.reach);
}

// An anchor can knock at anybody, and hands on only the announcements that it has believed.
Peer Vetting::referee(Peer teller) const {
  for (const RunTag run : self_.member().anchors) {
    const std::optional<Peer> anchor = directory_.find(run);
    if (anchor && anchor != teller && links_.view(*anchor).up) return *anchor;
  }
  return teller;
}

void Vetting::pursue(Instant now, Trial& trial) {
  trial.due = now + kKnockEvery;
  // Silence says nothing while this node is cut off or cannot get its knocks out.
  if (links_.are_all_silent() || knocker_.is_backed_up()) return;
  const int turn = trial.knocks++;
  const Announcement* target = announcement_of(trial.run);
  if (!target) return;
  // It may be wrong about being open, so the last try is also the one for a member behind a NAT.
  const bool last = turn == kKnocks - 1;
  if (could_knock_at(*target)) {
    const std::optional<Peer> peer = directory_.find(trial.run);
    const bool straight =
        target->member.reach != Reach::symmetric && !(peer && reachability_.is_witness(*peer));
    if (straight) knocker_.knock_straight(*target, reachability_.address().seen_at());
    if (!straight || target->member.reach != Reach::open || last)
      knocker_.knock_by_anchor(target->member, turn);
  }
  if (trial.from && (!could_knock_at(*target) || (last && reachability_.reach() == Reach::symmetric))) {
    trial.asked = referee(*trial.from);
    links_.send(*trial.asked, Want{{trial.run}});
  }
}

void Vetting::fail(const Trial& trial) {
  const bool was_waiting = waiting_.erase(trial.run) > 0;
  if (links_.are_all_silent() || (trial.asked && !was_waiting)) return;
  credit_ = std::max(credit_ - kCostOfSilence, -kUsualCredit);
  if (credit_ > -kUsualCredit) return;
  for (const OnCredit& each : on_credit_) {
    if (!each.on_word) struck_off_.push_back(each.run);
  }
  std::erase_if(on_credit_, [](const OnCredit& each) { return !each.on_word; });
}

}  // namespace tidemesh
