#pragma once

#include "files/disk.h"
#include "node/node.h"
#include "record/peer_log.h"
#include "sim/browser.h"

namespace tidemesh::lab {

files::WholeFile draw_file(const FileSpec& spec);

// Somebody who sends the scenario's file, or opens it. Their log has the time until it is sent, or until they
// have all its bytes and those are right.
class FileUser {
 public:
  FileUser(files::WholeFile file, bool sends, Duration at, PeerLog& log)
      : file_(std::move(file)), sends_(sends), at_(at), log_(log) {}

  void take_turn(Duration now, Instant reading, Node& node);
  void take_turn(Duration now, Browser& browser);

 private:
  bool is_waiting(Duration now);
  void take(Duration now, Browser& browser, const api::Transfer& news);
  void take(Duration now, Browser& browser, const api::FileData& chunk);
  bool is_next(ByteView bytes);

  files::WholeFile file_;
  bool sends_;
  Duration at_;  // when it next acts by itself
  PeerLog& log_;
  std::optional<meeting::EntryId> message_;
  std::optional<StreamId> asked_as_;  // a guest has other streams at each host
  uint32_t transfer_ = 0;
  uint32_t offset_ = 0;
};

}  // namespace tidemesh::lab
