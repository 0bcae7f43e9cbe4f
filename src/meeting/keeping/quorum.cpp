#include "meeting/keeping/quorum.h"

#include <fmt/format.h>

#include "meeting/keeping/kinds.h"

namespace tidemesh::meeting {
namespace {

using keepers::Keeper;
using keepers::Mask;

constexpr size_t kMostNamed = 5;

std::vector<Silent> nodes_of(const keepers::Keepers& some, Date date) {
  std::vector<Silent> nodes;
  for (const Keeper& keeper : some) nodes.push_back({keeper.id, keeper.name, date});
  return nodes;
}

int votes_of(const keepers::Keepers& some) {
  int votes = 0;
  for (const Keeper& keeper : some) votes += keeper.votes;
  return votes;
}

}  // namespace

std::string names_of(std::span<const Silent> nodes, std::string_view conjunction) {
  std::vector<std::string> names;
  for (const Silent& each : nodes.first(std::min(nodes.size(), kMostNamed))) {
    const std::string id = each.id.to_string().substr(0, 8);
    names.push_back(each.name.empty() ? id : fmt::format("{} ({})", each.name, id));
  }
  if (nodes.size() > kMostNamed) names.push_back(fmt::format("{} more", nodes.size() - kMostNamed));
  if (names.size() < 2) return names.empty() ? "" : names.front();
  return fmt::format("{} {} {}", fmt::join(names.begin(), names.end() - 1, ", "), conjunction, names.back());
}

std::string Quorum::who_must_come() const {
  if (state == State::here) return "";
  if (state == State::unfounded) return "the organiser and another member must meet";
  if (needed == 1) return names_of(absent, "or") + " must come";
  if (needed == absent.size()) return names_of(absent) + " must come";
  return fmt::format("{} of {} must come", needed, names_of(absent));
}

Quorum find_quorum(Instant now, const keepers::Chain& chain, const keepers::Replica& replica,
                   const Mesh& mesh, const Log& log) {
  if (chain.tip() == nullptr) return {};
  const std::span<const Keeper> all = chain.keepers();
  const Mask here = mask_of(all, [&](const Keeper& keeper) {
    if (keeper.id == mesh.self().id) return replica.is_self(keeper);
    const std::optional<Peer> peer = mesh.find(keeper.id);
    return peer && !mesh.is_outsider(*peer) && !mesh.is_out_of_touch(now, *peer) &&
           !replica.has_other_disk(keeper);
  });
  const Mask removed = mask_of(all, [&](const Keeper& keeper) { return log.is_removed(keeper.id); });
  const keepers::Block& last = chain.tip()->block;
  keepers::Keepers absent = select(all, ~here);
  std::ranges::stable_sort(absent, std::greater{}, &Keeper::votes);
  Quorum quorum{is_majority(all, here)                              ? Quorum::State::here
                : is_majority(all, last.present & ~here & ~removed) ? Quorum::State::elsewhere
                                                                    : Quorum::State::adjourned,
                nodes_of(select(all, here), last.date), nodes_of(absent, last.date)};
  for (int lead = votes_of(select(all, here)) - votes_of(absent); lead <= 0; absent.pop_back()) {
    lead += 2 * absent.back().votes;
    ++quorum.needed;
  }
  return quorum;
}

std::vector<CarriedOn> find_carried_on(const keepers::Chain& chain) {
  std::vector<CarriedOn> times;
  for (const keepers::Chain::Link* link = chain.tip(); link != nullptr; link = link->root->parent) {
    const keepers::Chain::Link& root = *link->root;
    if (root.block.era <= kEraOfUpgrade) break;
    keepers::Keepers without = root.parent != nullptr ? *root.parent->keepers : keepers::Keepers{};
    std::erase_if(without, [&](const Keeper& each) { return each.disk == root.block.keepers.front().disk; });
    times.insert(times.begin(), {root.block.date, nodes_of(without, root.block.date)});
  }
  return times;
}

}  // namespace tidemesh::meeting
