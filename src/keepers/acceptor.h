#pragma once

#include <functional>

#include "keepers/chain.h"
#include "keepers/messages.h"

namespace tidemesh::keepers {

// Paxos's acceptor. It accepts only the block that follows its chain, and only once that chain is on its
// disk. So one accepted block is all that it need remember. It says nothing that is not on its disk.
class Acceptor {
 public:
  // What is on this node's disk.
  struct Disk {
    std::function<bool(Id)> has_entry;
    // The chain, and that block's orders.
    std::function<bool(const Block&)> has_grounds;
  };
  Acceptor(const Chain& chain, Pledge saved, Disk disk)
      : chain_(chain), pledge_(std::move(saved)), disk_(std::move(disk)) {}

  void handle(const PeerId& from, const Request& request);
  struct Answer {
    PeerId to;
    Response response;
  };
  // Call whenever the chain or the disk may have changed.
  std::vector<Answer> take_answers();

  // An answer waits for something to reach the disk.
  bool awaits_disk() const { return awaited_ || offer_; }
  // The entries for which one does.
  std::span<const Id> offered() const { return offer_ ? offer_->request.offered : std::span<const Id>{}; }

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
  Disk disk_;
  uint64_t version_ = 0;
  uint64_t saved_version_ = 0;
  std::optional<Asked> awaited_;  // to accept a block
  std::optional<Asked> offer_;
  std::map<PeerId, Response> owed_;  // to each proposer's latest request
};

}  // namespace tidemesh::keepers
