#include "keepers/acceptor.h"

#include <utility>

#include "base/algorithms.h"
#include "base/check.h"

namespace tidemesh::keepers {

bool Acceptor::may_follow(const Asked& asked) const {
  const Request& request = asked.request;
  return request.kind != Request::Kind::poll && request.root == chain_.root() &&
         contains(chain_.keepers(), asked.from, &Keeper::id) &&
         (pledge_.root == request.root ? request.number >= pledge_.promised : chain_.era() >= pledge_.era);
}

void Acceptor::handle(const PeerId& from, const Request& request) {
  const Asked asked{from, request};
  owe_answer(asked);
  // Its answer names its disk, which may be new.
  version_ = std::max<uint64_t>(version_, 1);
  if (!may_follow(asked)) return;
  if (pledge_.root != request.root) pledge_ = {pledge_.disk, chain_.era(), request.root};
  version_ += std::exchange(pledge_.promised, request.number) != request.number;
  const bool is_overtaken =
      awaited_ && awaited_->request.number == request.number && awaited_->request.sequence > request.sequence;
  if (!request.block.empty() && !is_overtaken) awaited_ = asked;
  offer_ = request.offered.empty() ? std::nullopt : std::optional{asked};
}

void Acceptor::owe_answer(const Asked& asked) {
  const Request& request = asked.request;
  Response& owed = owed_[asked.from];
  if (owed.number != request.number || owed.sequence <= request.sequence)
    owed = {request.kind, request.number, request.sequence};
}

void Acceptor::accept_if_due() {
  if (!awaited_) return;
  const Block& block = awaited_->request.block.front();
  // Its chain can be shorter than it was, after damage to its disk.
  const bool is_past = block.number <= chain_.length() ||
                       (!pledge_.block.empty() && block.number < pledge_.block.front().number);
  if (is_past || block.is_root() || pledge_.root != awaited_->request.root || !may_follow(*awaited_))
    return awaited_.reset();
  if (block.number != chain_.length() + 1 || block.previous != chain_.tip()->digest ||
      !disk_.has_grounds(block))
    return;
  const Asked asked = *std::exchange(awaited_, std::nullopt);
  TM_CHECK(asked.request.number == pledge_.promised);
  if (pledge_.accepted == asked.request.number && pledge_.block == asked.request.block) return;
  pledge_.accepted = asked.request.number;
  pledge_.block = asked.request.block;
  ++version_;
  owe_answer(asked);
}

std::vector<Acceptor::Answer> Acceptor::take_answers() {
  accept_if_due();
  std::vector<Answer> answers;
  if (!is_saved()) return answers;
  // It answers each request with what it has, and again once it has all.
  const bool has_all = offer_ && std::ranges::all_of(offered(), disk_.has_entry);
  if (has_all) owe_answer(*offer_);
  if (offer_ && owed_.contains(offer_->from))
    std::ranges::copy_if(offered(), std::back_inserter(owed_.at(offer_->from).held), disk_.has_entry);
  if (has_all) offer_.reset();
  for (auto& [to, response] : std::exchange(owed_, {})) {
    response.disk = pledge_.disk;
    response.root = chain_.root();
    response.length = chain_.length();
    if (pledge_.root == chain_.root()) {
      response.promised = pledge_.promised;
      response.accepted = pledge_.accepted;
      response.accepted_place = pledge_.block.empty() ? 0 : pledge_.block.front().number;
      if (response.kind == Request::Kind::prepare && response.accepted_place > chain_.length())
        response.block = pledge_.block;
    }
    answers.push_back({to, std::move(response)});
  }
  return answers;
}

}  // namespace tidemesh::keepers
