#include "keepers/replica.h"

#include <utility>

namespace tidemesh::keepers {
namespace {

// Each keeper gives those before it in the list so long to send a prepare: a far link's round trip, twice.
constexpr Duration kTurn = 600ms;

}  // namespace

bool Replica::is_keeper() const {
  return std::ranges::any_of(chain_.keepers(), std::bind_front(&Replica::is_self, this));
}

bool Replica::is_marked_present(const PeerId& id) const {
  return chain_.tip() != nullptr &&
         (chain_.tip()->block.present &
          mask_of(chain_.keepers(), [&](const Keeper& each) { return each.id == id; })) != 0;
}

std::optional<PeerId> Replica::leader(Instant now) const {
  const bool has_stepped_down = !is_marked_present(followed_) && chain_.length() > followed_from_;
  const bool is_live = now < followed_at_ + kSilence && !has_stepped_down && is_in_touch_(followed_);
  return is_live ? std::optional{followed_} : std::nullopt;
}

void Replica::handle(Instant now, const PeerId& from, const Request& request) {
  // A keeper that only the leader cannot reach must not keep unseating it.
  const bool has_leader = proposer_.is_leading() || leader(now).value_or(from) != from;
  if (request.kind == Request::Kind::prepare && has_leader) return;
  acceptor_.handle(from, request);
  if (request.kind == Request::Kind::poll || acceptor_.pledge().promised != request.number) return;
  followed_ = from;
  followed_at_ = now;
  followed_from_ = request.length;
  proposer_.stop();
  led_ = nullptr;
}

void Replica::handle(Instant now, const PeerId& from, const Response& response) {
  heard_[from] = {now, response.disk, response.fitness.is_leaving};
  proposer_.handle(from, response);
}

bool Replica::has_answered(Instant now, const Keeper& keeper) const {
  if (keeper.id == self_) return is_self(keeper);
  const auto heard = heard_.find(keeper.id);
  return heard != heard_.end() && now < heard->second.at + kSilence && heard->second.disk == keeper.disk;
}

bool Replica::is_present(Instant now, const Keeper& keeper) const {
  if (keeper.id == self_) return is_self(keeper) && !is_leaving_;
  if (!is_in_touch_(keeper.id)) return false;
  if (has_answered(now, keeper)) return !heard_.at(keeper.id).is_leaving;
  return is_marked_present(keeper.id) && !has_other_disk(keeper) && now < proposer_.prepared_at() + kSilence;
}

void Replica::elect(Instant now) {
  const std::span<const Keeper> keepers = chain_.keepers();
  const auto is_in_touch = [&](const Keeper& each) { return each.id == self_ || is_in_touch_(each.id); };
  const Mask in_touch = is_keeper() ? mask_of(keepers, is_in_touch) : 0;
  if (!is_majority(keepers, in_touch) || (is_leaving_ && !is_marked_present(self_))) {
    leaderless_since_ = kNever;
    led_ = nullptr;
    return proposer_.stop();
  }
  if (proposer_.is_leading()) led_ = chain_.tip()->keepers;
  if (!proposer_.is_idle()) {
    const Mask answering = mask_of(keepers, std::bind_front(&Replica::has_answered, this, now));
    const bool is_going_well = proposer_.is_leading() && is_majority(keepers, answering);
    if (is_going_well || now < proposer_.prepared_at() + kSilence) return;
    proposer_.stop();
  }
  if (leader(now)) {
    leaderless_since_ = kNever;
    return;
  }
  leaderless_since_ = std::min(leaderless_since_, now);
  const Mask rivals = in_touch & ~mask_of(keepers, [&](const Keeper& each) {
                        return each.id == followed_ && now < followed_at_ + 2 * kSilence;
                      });
  const Keepers turns = select(keepers, rivals);
  const bool has_just_led = std::exchange(led_, nullptr) != nullptr;
  const auto turn = has_just_led ? 0 : std::ranges::find(turns, self_, &Keeper::id) - turns.begin();
  if (now < leaderless_since_ + turn * kTurn) return;
  leaderless_since_ = kNever;
  const Pledge& pledge = acceptor_.pledge();
  proposer_.prepare(now, pledge.root == chain_.root() ? pledge.promised : ProposalNumber{});
}

Replica::Output Replica::advance(Instant now) {
  proposer_.follow_chain();
  std::erase_if(heard_, [&](const auto& each) { return now >= each.second.at + kSilence; });
  elect(now);
  Output output;
  // Its own acceptor may be all that a request needs.
  for (bool has_asked_itself = true; std::exchange(has_asked_itself, false);) {
    for (Proposer::Ask& ask : proposer_.take_requests(now)) {
      if (ask.to == self_) acceptor_.handle(self_, ask.request);
      if (ask.to != self_ && is_in_touch_(ask.to)) output.requests.push_back(std::move(ask));
    }
    for (Acceptor::Answer& answer : acceptor_.take_answers()) {
      has_asked_itself |= answer.to == self_;
      if (answer.to == self_) proposer_.handle(self_, answer.response);
      if (answer.to != self_) output.answers.push_back(std::move(answer));
    }
  }
  return output;
}

}  // namespace tidemesh::keepers
