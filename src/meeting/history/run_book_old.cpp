// The part of RunBook that reads the visits of 0.1.0 and 0.2.0. Those wrote no seals, and their guests signed
// visits just as members did.

#include "meeting/history/run_book.h"
#include "mesh/guest_run.h"

namespace tidemesh::meeting {

void RunBook::add_old(Instant now, const Entry& entry) {
  const auto* visit = entry.as<Visit>();
  const auto* departure = entry.as<Departure>();
  const Key key = visit ? Key{visit->run, entry.author} : Key{departure->run, departure->who};
  OldRun& run = old_runs_[key];
  // No guest wrote either.
  is_old_member_[entry.author] |= departure != nullptr || visit->left != 0;
  if (visit) {
    for (const Date date : {visit->arrived, visit->left}) {
      note_sign(now, key, date);
      if (date != 0 && note_activity(entry.author, date)) last_old_call_ = std::max(last_old_call_, date);
    }
    if (entry.stamp >= run.stamp) run = {entry.stamp, run.missed, visit->left != 0, visit->name};
  } else {
    run.missed = std::max(run.missed, entry.stamp);
  }
  if (run.stamp != 0 && !run.has_left && run.missed <= run.stamp) {
    old_open_.insert(key);
  } else {
    old_open_.erase(key);
  }
}

bool RunBook::may_be_old_guest(const PeerId& id) const {
  const auto found = is_old_member_.find(id);
  return found != is_old_member_.end() && !found->second && (!nodes_.contains(id) || nodes_.at(id).came == 0);
}

bool RunBook::has_been_back_since(const Key& key) const {
  const auto node = nodes_.find(key.second);
  return node != nodes_.end() && runs_.contains(key) && node->second.last_sign > runs_.at(key).last_sign;
}

// In 0.2.0 a guest's run begins as its host's does, and its visit stays open if that host goes first.
bool RunBook::has_outlasted_its_host(const Key& key) const {
  for (auto other = old_runs_.lower_bound({run_under(key.first, 0), PeerId{}});
       other != old_runs_.end() && is_under(key.first, other->first.first); ++other) {
    const auto& [host, run] = *other;
    if (run.has_left || (!may_be_old_guest(host.second) && has_been_back_since(host))) return true;
  }
  return false;
}

std::vector<RunBook::Key> RunBook::left_open_by_old_releases() const {
  std::vector<Key> keys;
  std::ranges::copy_if(old_open_, std::back_inserter(keys), [&](const Key& key) {
    // A member's may have run for weeks. Those of 0.1.0's guests would be named for good.
    const bool is_recent = runs_.at(key).last_sign + kDay + kCallIsOverAfter >= last_old_call_;
    return (is_recent || !may_be_old_guest(key.second)) && !has_been_back_since(key) &&
           !has_outlasted_its_host(key);
  });
  return keys;
}

}  // namespace tidemesh::meeting
