#pragma once

#include "files/catalogue.h"
#include "files/download.h"
#include "files/headroom.h"

namespace tidemesh::files {

// For whom a file is fetched, the least pressing first.
enum class Purpose : uint8_t {
  spare_copy,
  passing_on_near,  // for a member who has asked, from this node's own links
  passing_on,       // or else from theirs
  keeping,          // for its sender
  user,             // or a guest
};

// All the downloads of a node. Each goes on while somebody keeps wanting it.
class Fetcher {
 public:
  // Tells a linked member what this node has of a file, and asks that of it.
  using Ask = std::function<void(Instant now, Peer to, const FileId& file, Have::Asks asks)>;
  Fetcher(Mesh& mesh, const Uplink& uplink, Store& store, const Catalogue& catalogue, Outbox& outbox, Ask ask,
          uint64_t seed);

  // Lasts for a few seconds. There may be too many others for now.
  void want(Instant now, const FileId& file, Purpose purpose);
  // Null unless it is being fetched.
  const Download* find(const FileId& file) const;
  // It has been looked for in vain.
  bool is_lost(Instant now, const FileId& file) const;
  void give_up(const FileId& file) { wanted_.erase(file); }
  bool is_at_rest() const { return wanted_.empty(); }

  void handle(Instant now, Peer from, const Have& have);
  void handle(Instant now, Peer from, const Block& block);
  void forget(Peer peer);
  void run_round(Instant now);

 private:
  struct Wanted {
    Download download;
    std::map<Purpose, Instant> until{};
    bool is_kept = false;  // not only passed on
    bool is_begun = false;
    Instant in_vain_since = kNever;
    Instant delegated_at = kLongAgo;
    Instant waited_until = kLongAgo;  // for its turn

    Purpose purpose() const { return until.rbegin()->first; }
  };

  void search(Instant now, Wanted& wanted);

  Mesh& mesh_;
  const Uplink& uplink_;
  Store& store_;
  const Catalogue& catalogue_;
  Outbox& outbox_;
  Ask ask_;
  Random random_;
  DownlinkHeadroom headroom_{mesh_, uplink_};
  std::map<FileId, Wanted> wanted_;
  Allowance asking_;
  size_t searches_ = 0;
  uint16_t transfers_ = 0;
};

}  // namespace tidemesh::files
