#include "keepers/chain.h"

#include <bit>
#include <ranges>

#include "base/algorithms.h"
#include "base/check.h"

namespace tidemesh::keepers {
namespace {

auto rank_of(const Chain::Link& link) {
  return std::tuple{link.root->block.era, link.block.number, link.digest};
}

std::optional<uint64_t> number_in(const auto& numbers, Id id) {
  const auto found = numbers.find(id);
  return found == numbers.end() ? std::nullopt : std::optional{found->second};
}

}  // namespace

void Chain::set_organiser(const PeerId& organiser) {
  if (organiser_) return;
  organiser_ = organiser;
  adopt_children_of(0);
}

void Chain::add(const Block& block, const PeerId& author, Id source) {
  TM_CHECK(block.in_range());
  orphans_.emplace(block.previous, Orphan{block, author, source});
  if (organiser_ && (block.previous == 0 || links_.contains(block.previous)))
    adopt_children_of(block.previous);
}

void Chain::adopt_children_of(Digest digest) {
  const Link* best = tip();
  for (std::vector parents{digest}; !parents.empty();) {
    const Digest parent = parents.back();
    parents.pop_back();
    while (const auto child = orphans_.extract(parent)) {
      const Link* link = attach(child.mapped());
      if (link == nullptr) continue;
      parents.push_back(link->digest);
      if (best == nullptr || rank_of(*link) > rank_of(*best)) best = link;
    }
  }
  if (best != tip()) follow(*best);
}

// Null if it does not count, or is here already.
const Chain::Link* Chain::attach(const Orphan& orphan) {
  const auto& [block, author, source] = orphan;
  const Link* parent = block.previous == 0 ? nullptr : &links_.at(block.previous);
  if (parent != nullptr && block.number != parent->block.number + 1) return nullptr;
  if (block.is_root() ? author != organiser_ : !contains(*parent->keepers, author, &Keeper::id))
    return nullptr;
  const Digest digest = block.digest();
  const auto [place, is_new] = links_.try_emplace(digest, Link{block, digest, source, parent});
  if (!is_new) return nullptr;
  Link& link = place->second;
  link.root = block.is_root() ? &link : parent->root;
  link.keepers = block.keepers.empty() ? parent->keepers : &link.block.keepers;
  for (const Keeper& keeper : block.keepers) {
    if (!has_named(keeper.id)) named_.insert(std::ranges::lower_bound(named_, keeper.id), keeper.id);
  }
  return &link;
}

void Chain::follow(const Link& tip) {
  std::vector<const Link*> added;
  for (const Link* link = &tip; link != nullptr && find(link->block.number, link->digest) == nullptr;
       link = link->parent)
    added.push_back(link);
  if (const uint64_t kept = tip.block.number - added.size(); kept < line_.size()) {
    ++forks_;
    line_.resize(kept);
    const auto has_left = [&](const auto& each) { return each.second > kept; };
    std::erase_if(saved_in_, has_left);
    std::erase_if(listed_again_in_, has_left);
    std::erase_if(stopped_in_, has_left);
  }
  for (const Link* link : added | std::views::reverse) {
    line_.push_back(link);
    index(link->block);
  }
  TM_CHECK(line_.back() == &tip && line_.size() == tip.block.number);
}

void Chain::index(const Block& block) {
  for (const Id id : block.ids) {
    if (!saved_in_.try_emplace(id, block.number).second &&
        std::popcount(block.holders) > std::popcount(best_held_in(id)->block.holders))
      listed_again_in_[id] = block.number;
  }
  for (const Id id : block.orders) saved_in_.try_emplace(id, block.number);
  for (const Id question : block.stops) stopped_in_.try_emplace(question, block.number);
}

const Chain::Link* Chain::find(uint64_t number, Digest digest) const {
  const bool is_there = number >= 1 && number <= line_.size() && line_[number - 1]->digest == digest;
  return is_there ? line_[number - 1] : nullptr;
}

std::span<const Keeper> Chain::keepers() const {
  return line_.empty() ? std::span<const Keeper>{} : *tip()->keepers;
}

std::optional<uint64_t> Chain::saved_in(Id id) const { return number_in(saved_in_, id); }

const Chain::Link* Chain::best_held_in(Id id) const {
  const std::optional<uint64_t> first = saved_in(id);
  return first ? line_[number_in(listed_again_in_, id).value_or(*first) - 1] : nullptr;
}

std::optional<uint64_t> Chain::stopped_in(Id question) const { return number_in(stopped_in_, question); }

}  // namespace tidemesh::keepers
