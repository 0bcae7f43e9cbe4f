#pragma once

#include <functional>

#include "keepers/chain.h"
#include "keepers/messages.h"

namespace tidemesh::keepers {

// Paxos's acceptor. It accepts only the block that follows its chain, and only once that chain and all that
// the block lists are on its disk. So one accepted block is all that it need remember, and a decided block
// means that a majority has its entries. It says nothing that is not on its disk.
class Acceptor {
 public:
  // Whether the chain, and all that this block lists, are on this node's disk.
  using IsOnDisk = std::function<bool(const Block&)>;
  Acceptor(const Chain& chain, Pledge saved, IsOnDisk is_on_disk)
      : chain_(chain), pledge_(std::move(saved)), is_on_disk_(std::move(is_on_disk)) {}

  void handle(const PeerId& from, const Request& request);
  struct Answer {
    PeerId to;
    Response response;
  };
  // Call whenever the chain or the disk may have changed.
  std::vector<Answer> take_answers();

  // The block that it would accept, were that on its disk. Null if there is none.
  const Block* awaited() const { return awaited_ ? &awaited_->request.block.front() : nullptr; }
  const PeerId& awaited_from() const { return awaited_->from; }

  const Pledge& pledge() const { return pledge_; }
  // Goes up with each change to that.
  uint64_t version() const { return version_; }
  bool is_saved() const { return saved_version_ == version_; }
  void confirm_saved(uint64_t version) { saved_version_ = std::max(saved_version_, version); }

 private:
  struct Asked {
    PeerId from;
    Request request;
  };

  bool may_follow(const Asked& asked) const;
  void accept_if_due();
  void owe_answer(const Asked& asked);

  const Chain& chain_;
  Pledge pledge_;
  IsOnDisk is_on_disk_;
  uint64_t version_ = 0;
  uint64_t saved_version_ = 0;
  std::optional<Asked> awaited_;
  std::map<PeerId, Response> owed_;  // to each proposer's latest request
};

}  // namespace tidemesh::keepers
