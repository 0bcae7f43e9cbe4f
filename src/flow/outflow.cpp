#include "flow/outflow.h"

#include <algorithm>
#include <cmath>

namespace tidemesh::flow {
namespace {

// From a loss until it is asked for: the next bundle, the reordering, and a turn.
constexpr Duration kNotice = 7ms;
// Less than this share of a combination's price is not worth a place in one, where its loss would use it up.
constexpr double kLeastStake = 0.02;
// A viewer's last request by frame saves many of the same frames. At the whole stake, 3% more upload gained
// 2 ms at the 99th percentile.
constexpr double kShareOfStake = 0.5;
// A combination waits for more bundles to cover: this long, or this part of the time that is left.
constexpr Duration kLongestWait = 10ms;
constexpr int kSlackForWait = 3;

}  // namespace

void Outflow::set_children(std::vector<Child> children) {
  std::vector<Link> links;
  for (Child& child : children) {
    const auto known =
        std::ranges::find(links_, child.peer, [](const Link& link) { return link.child.peer; });
    links.push_back(known == links_.end() ? Link{} : *known);
    links.back().child = std::move(child);
  }
  links_ = std::move(links);
}

SharedBytes Outflow::record_for(Instant now, const Held& held, uint32_t awaited, bool late,
                                ByteView seats) const {
  return share(write(Bundle{.gateway = gateway_,
                            .number = held.number,
                            .late = late,
                            .awaited = awaited,
                            .dues = {held.first_due - now, held.last_due - now},
                            .following = following_,
                            .seats = seats,
                            .body = held.body}));
}

void Outflow::send(Instant now, const Held& held, uint32_t awaited, std::vector<Send>& out) {
  SharedBytes for_leaves;
  for (Link& link : links_) {
    const Child& child = link.child;
    if (child.seats.empty() && !for_leaves) for_leaves = record_for(now, held, awaited, held.late, {});
    out.push_back(
        {Send::Kind::bundle, child.peer, held.last_due - child.path,
         child.seats.empty() ? for_leaves : record_for(now, held, awaited, held.late, child.seats)});
    expose(now, held, link);
  }
}

void Outflow::handle_nack(Instant now, Peer from, Number number, uint32_t awaited, std::vector<Send>& out) {
  const auto link = std::ranges::find(links_, from, [](const Link& each) { return each.child.peer; });
  const Held* held = window_.find(number);
  if (link == links_.end() || !held || now > held->last_due - link->child.path) return;
  out.push_back({Send::Kind::again, from, held->last_due - link->child.path,
                 record_for(now, *held, awaited, true, link->child.seats)});
  expose(now, *held, *link);
}

// Weighs what a combination would save if this bundle were lost: the harm of waiting for a Nack's answer.
void Outflow::expose(Instant now, const Held& held, Link& link) {
  const Child& child = link.child;
  const Duration slack = held.first_due - now - child.path - child.onward;
  if (slack <= Duration{}) return;
  const Duration wait = std::min(slack / kSlackForWait, kLongestWait);
  const Redundancy redundancy{usable_};
  const Duration age = usable_ - slack;
  const Duration round = kNotice + child.round_trip;
  const Harm asked =
      std::lerp(redundancy.harm_at(age + round), redundancy.harm_at(age + 2 * round), 2 * child.loss);
  const Harm stake = child.loss * static_cast<double>(1 + child.seats.size()) *
                     (asked - redundancy.harm_at(age + wait / 2)) * kShareOfStake;
  const int lead = link.exposed == 0 ? Combination::kSpan : ahead(held.number, link.newest);
  if (stake < kLeastStake * price_ || lead <= -Combination::kSpan) return;

  if (lead > 0) {
    link.exposed = lead < Combination::kSpan ? static_cast<uint16_t>(link.exposed << lead) : 0;
    link.newest = held.number;
  }
  link.exposed |= static_cast<uint16_t>(1 << std::max(-lead, 0));
  link.at_stake += stake;
  link.combine_at = std::min(link.combine_at, now + wait);
  combine_at_ = std::min(combine_at_, link.combine_at);
}

void Outflow::handle_timeout(Instant now, std::vector<Send>& out) {
  combine_at_ = kNever;
  for (Link& link : links_) {
    if (link.combine_at <= now) {
      if (link.at_stake >= price_ * size_in_symbols(kFullBodyBytes)) combine(now, link, out);
      link.at_stake = 0;
      link.combine_at = kNever;
    }
    combine_at_ = std::min(combine_at_, link.combine_at);
  }
}

void Outflow::combine(Instant now, Link& link, std::vector<Send>& out) {
  seed_ = seed_ == UINT8_MAX ? Combination::kFirstSeed : seed_ + 1;
  Combination combination{gateway_, link.newest, 0, seed_};
  Instant expires = kLongAgo;
  for (int back = 0; back < Combination::kSpan; ++back) {
    const Held* held =
        link.exposed >> back & 1 ? window_.find(static_cast<Number>(link.newest - back)) : nullptr;
    if (!held || held->first_due - link.child.path < now) continue;
    combination.parts |= static_cast<uint16_t>(1 << back);
    expires = std::max(expires, held->last_due - link.child.path);
  }
  if (combination.parts == 0) return;
  Bytes sum;
  window_.add_parts(combination, sum);
  combination.sum = sum;
  out.push_back({Send::Kind::combination, link.child.peer, expires, share(write(combination))});
}

}  // namespace tidemesh::flow
