#include "meeting/history/backfill.h"

#include "meeting/history/messages.h"

namespace tidemesh::meeting {
namespace {

constexpr Duration kAnswersWithin = 1500ms;
constexpr Duration kLookEvery = 100ms;
// A member who had nothing may have fetched more by then.
constexpr Duration kAskAgainAfter = 60s;

}  // namespace

void Backfill::note_withheld(Instant now, Peer from, const Stub& stub, bool has_body) {
  const bool is_sure = readers_.reads_all(mesh_.self().id) || readers_.is_of_present_call(stub.stamp);
  const Stub* wanted = has_body && !is_sure ? find(stub.position()) : nullptr;
  if (wanted != nullptr && wanted->id == stub.id) refused_.insert(stub.id);
  if (pass_ && pass_->peer == from && pass_->asked.erase(stub.id) > 0) pass_->heard_at = now;
}

void Backfill::note_body(Instant now, EntryId id) {
  refused_.erase(id);
  if (!pass_ || pass_->asked.erase(id) == 0) return;
  pass_->heard_at = now;
  pass_->has_brought = true;
  pass_->is_repeat = false;
}

const Stub* Backfill::find(Position from) const {
  const Stubs::Shelf& stubs = archive_.stubs().in(section_);
  for (auto span = std::ranges::upper_bound(scope_, from.first, {}, &Calls::Span::until);
       span != scope_.end(); ++span) {
    const auto next = stubs.lower_bound(std::max(from, Position{span->from, 0}));
    if (next != stubs.end() && next->first.first < span->until) return &next->second;
  }
  return nullptr;
}

void Backfill::review(Instant now) {
  const Readers::Scope& scope = readers_.scope_of(mesh_.self().id);
  const bool has_more =
      std::exchange(additions_, archive_.stubs().additions()) != additions_ || scope != scope_;
  const decltype(reviewed_) grounds{archive_.stubs().size(), refused_.size(), holdings_.chain().tip()};
  if (std::exchange(reviewed_, grounds) == grounds && !has_more) return;
  if (scope != scope_) {
    scope_ = scope;
    refused_.clear();
  }
  const Stub* stub = find({});
  wants_ = stub != nullptr;
  while (stub != nullptr && (refused_.contains(stub->id) || !holdings_.is_saved(stub->id)))
    stub = find({stub->stamp, stub->id + 1});
  lacks_ = stub != nullptr;
  if (!has_more) return;
  asked_at_.clear();
  has_asked_all_ = false;
  look_at_ = now;
}

// Those who read all are asked first.
void Backfill::begin_pass(Instant now, const std::function<bool(Peer)>& trusts) {
  if (now < look_at_) return;
  look_at_ = now + kLookEvery;
  std::erase_if(asked_at_, [&](const auto& each) { return !mesh_.link(each.first).up; });
  std::optional<std::tuple<Instant, bool, Peer>> best;
  for (const Peer peer : mesh_.linked()) {
    const std::tuple rank{asked_at_.contains(peer) ? asked_at_.at(peer) : kLongAgo,
                          !readers_.reads_all(mesh_.member(peer).id), peer};
    if (trusts(peer) && (!best || rank < *best)) best = rank;
  }
  has_asked_all_ = !best || get<Instant>(*best) != kLongAgo;
  if (!best || now < get<Instant>(*best) + kAskAgainAfter) return;
  asked_at_[get<Peer>(*best)] = now;
  pass_ = Pass{get<Peer>(*best), now};
}

void Backfill::ask(Instant now) {
  Pass& pass = *pass_;
  // One who had none of a batch was not in that call.
  if (!std::exchange(pass.has_brought, false)) pass.next = {pass.next.first + Calls::kSlot, 0};
  for (const Stub* stub = find(pass.next); stub != nullptr && pass.asked.size() < kMostIdsOfAPart;
       stub = find(pass.next)) {
    pass.asked.insert(stub->id);
    pass.next = {stub->stamp, stub->id + 1};
  }
  pass.heard_at = now;
  pass.is_repeat = false;
}

void Backfill::pump(Instant now, const std::function<bool(Peer)>& trusts) {
  if (archive_.stubs().in(section_).empty()) {
    wants_ = lacks_ = false;
  } else {
    review(now);
  }
  if (!wants_) return pass_.reset();
  if (!pass_) begin_pass(now, trusts);
  if (!pass_ || outbox_.is_backed_up() || (!pass_->asked.empty() && now < pass_->heard_at + kAnswersWithin))
    return;
  if (pass_->asked.empty()) {
    ask(now);
  } else if (std::exchange(pass_->is_repeat, true)) {
    pass_->asked.clear();
  }
  if (pass_->asked.empty() || !mesh_.link(pass_->peer).up) {
    look_at_ = now;
    return pass_.reset();
  }
  pass_->heard_at = now;
  outbox_.send(pass_->peer, Want{{pass_->asked.begin(), pass_->asked.end()}}, Outbox::Priority::order);
}

}  // namespace tidemesh::meeting
