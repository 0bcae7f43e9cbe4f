#pragma once

#include "files/catalogue.h"
#include "files/outbox.h"

namespace tidemesh::files {

// Sees to it that the files of this node's user, and of its guests, get onto three other members' disks, and
// tells the chat how far that has come. It takes that over from a member who goes before it is done.
class Copies {
 public:
  // `offer` asks a linked member to keep a file.
  using Offer = std::function<void(Instant now, Peer to, const FileId& file)>;
  Copies(Mesh& mesh, meeting::Meeting& meeting, Store& store, const Catalogue& catalogue, Outbox& outbox,
         Offer offer);

  // Call a few times a second while is_spreading(), and otherwise once.
  void review(Instant now);
  meeting::ChatState state_of(const meeting::PostedFile& post) const;
  size_t count_only_copies() const;
  // One of them is on too few disks, and another member has lately got more of it.
  bool is_spreading(Instant now) const;

  void handle(Instant now, Peer from, const Have& have);
  // Passes it on, counts it or answers it. True if it asks this node to keep the file.
  bool handle(Instant now, Peer from, const Receipt& receipt);
  // That member is going. If it was still asking for copies, it counts on this node's.
  void take_over_from(Peer peer);
  void forget(Peer peer);

 private:
  struct Keeper {
    Instant saved_at = kLongAgo;  // when it last said so
    size_t pieces = 0;
    Instant progress_at;
    Instant passed_over_until = kLongAgo;
  };
  struct Tended {
    std::map<Peer, Keeper> keepers;
    std::vector<meeting::EntryId> messages;  // that name it, and for which they were asked
    Instant progress_at;
  };
  struct Asker {
    std::set<FileId> files;
    Instant asked_at;
  };

  // The places of those authors' posts, and of all that name a file which was taken over.
  std::vector<size_t> posts_to_tend(const std::set<PeerId>& authors) const;
  void note_asked(Instant now, Peer by, const FileId& file);
  bool is_sent(const meeting::PostedFile& post) const;
  bool has_it(const meeting::PostedFile& post, Peer peer) const;
  void choose_files(Instant now, const std::vector<FileId>& unsent);
  void ask_keepers(Instant now, const FileId& file, Tended& tended);
  size_t count_saved(Instant now, const Tended& tended) const;
  Mac proof_of(Receipt answer, Peer other_end) const;

  Mesh& mesh_;
  meeting::Meeting& meeting_;
  Store& store_;
  const Catalogue& catalogue_;
  Outbox& outbox_;
  Offer offer_;
  std::set<PeerId> owed_;         // those with a file here that is not sent. A guest may have gone since.
  std::map<Peer, Asker> askers_;  // who have not been seen to be done
  std::map<FileId, Tended> tended_;
  // The runs that have saved each message's file, until they are enough.
  std::map<meeting::EntryId, std::set<RunTag>> holders_;
  std::map<FileId, size_t> turns_;  // the latest that each has had
  size_t turn_ = 0;
  Allowance proving_;
};

}  // namespace tidemesh::files
