#pragma once

#include "files/copies.h"
#include "files/spares.h"

namespace tidemesh::files {

// The files of a meeting's chat, at one node. A value with no clock, socket or disk. It sends only while the
// uplink has nothing else to send, and until the chat names a file it does nothing at all.
class Files {
 public:
  Files(Mesh& mesh, Uplink& uplink, meeting::Meeting& meeting, Counters& counters,
        std::optional<DiskAnswer> listing, uint64_t seed);

  // For the user and the guests.

  struct Progress {
    WholeFile whole;  // null until it is
    size_t bytes = 0;
  };
  // Call it at least once a second, for as long as the file is wanted.
  Result<Progress> fetch(Instant now, const FileId& file, const std::optional<PeerId>& guest = {});
  // Before a file is handed in. Whoever holds the result may gather that much in memory.
  using Reservation = std::shared_ptr<const size_t>;
  Result<Reservation> reserve(Instant now, const PeerId& author, size_t bytes);
  // The user's is saved at once. A guest's is saved when its message comes, which must be soon.
  void add(Instant now, const PeerId& author, const WholeFile& content);
  // Nothing while it is being written.
  std::optional<Result<>> check_taken(const PeerId& author, const FileId& file) const;
  // For files that go to guests.
  Rate spare_upload() const {
    return files::spare_upload(mesh_, uplink_) * (seeder_.is_at_rest() ? kShareOfSpare : 1 - kShareOfSpare);
  }
  bool is_uplink_idle(Instant now) const { return uplink_.is_idle(now); }

  // For the host.

  // Gives the files that are part of the program, by their ids. Any client may fetch those.
  using BuiltIn = std::optional<std::string_view> (*)(std::string_view id);
  void offer(BuiltIn built_in) { built_in_ = built_in; }
  std::optional<DiskJob> poll_disk_job() { return store_.poll_job(); }
  void handle(Instant now, DiskAnswer answer) { store_.handle(now, std::move(answer)); }
  // How many files, of the user or of guests, are here and are not known to be with a member who stays.
  size_t count_only_copies() const { return copies_.count_only_copies(); }

  // For the node.

  // False unless it is about a file.
  bool handle_payload(Instant now, Peer from, ByteView payload) {
    if (payload.front() == kFileRecord) handle_message(now, from, payload);
    return payload.front() == kFileRecord;
  }
  void forget(Peer peer);
  void handle_timeout(Instant now);
  // Call it when the uplink has given nothing.
  bool poll_transmit(Instant now, Datagram& out);
  Instant next_wake() const;
  // The node should stay while that is true: others are still taking a file that too few have.
  void leave(Instant now);
  bool is_handing_over(Instant now) const;

 private:
  void handle_message(Instant now, Peer from, ByteView payload);
  void handle(Instant now, Peer from, const Have& have);
  void handle(Instant now, Peer from, const Request& request);
  void keep(Instant now, const FileId& file);
  void tell(Instant now, Peer to, const FileId& file, Have::Asks asks, const PieceSet& theirs = {});
  std::shared_ptr<const Content> open(Instant now, const FileId& file);
  void follow_chat(Instant now);
  Seeder& seeder_for(Peer peer) { return mesh_.is_on_site(peer) ? lan_seeder_ : seeder_; }
  void stir(Instant now);
  Instant next_send() const {
    return outbox_.empty() ? std::min(seeder_.next_wake(), lan_seeder_.next_wake()) : kLongAgo;
  }

  Mesh& mesh_;
  Uplink& uplink_;
  meeting::Meeting& meeting_;
  Counters& counters_;
  Store store_;
  Catalogue catalogue_{meeting_, store_};
  Outbox outbox_;
  Seeder seeder_;
  Seeder lan_seeder_;  // what colleagues take does not cross the line
  Fetcher fetcher_;
  Copies copies_;
  SpareCopies spares_{mesh_, uplink_, meeting_, store_, catalogue_};
  std::vector<std::weak_ptr<const size_t>> reservations_;
  BuiltIn built_in_ = nullptr;
  std::map<FileId, WholeFile> opened_built_in_;
  std::map<Peer, Allowance> questions_;
  Instant round_at_ = kNever;
  Instant last_round_at_ = kLongAgo;
  Instant review_at_ = kLongAgo;
  Instant leave_by_ = kNever;
};

}  // namespace tidemesh::files
