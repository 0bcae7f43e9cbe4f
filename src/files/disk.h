#pragma once

#include <set>
#include <variant>

#include "files/content.h"

// What a node asks of the disk that its host lends it for files. The host does one job at a time, and answers
// each.
namespace tidemesh::files {

// That three others had a file when it was sent with one message. They may have deleted it by the next.
struct SentMark {
  static constexpr uint64_t kFirstMessage = 0;  // whichever that was: older marks name none
  // In place of a message: its sender has gone before three others had it, and left that to this node.
  static constexpr uint64_t kLeftHere = UINT64_MAX;

  FileId file;
  uint64_t message = kFirstMessage;

  auto operator<=>(const SentMark&) const = default;
};

struct DiskJob {
  enum class Kind : uint8_t {
    list,
    read,       // gives the content only if it is whole, and will outlast a power cut
    write,      // answered once it will
    mark_sent,  // notes that three others have it
  };
  Kind kind = Kind::list;
  FileId file{};
  WholeFile content{};   // to write
  uint64_t message = 0;  // to mark
};

struct DiskAnswer {
  std::string failure;  // empty if there was none
  WholeFile content{};
  // Of a list.
  std::set<FileId> saved{};
  std::set<SentMark> sent{};
  uint64_t free_bytes = 0;  // that files may take
};

// A disk for the simulator and for tests. It outlives a node, and loses the job in hand when that dies.
class MemoryDisk {
 public:
  DiskAnswer work(const DiskJob& job) {
    DiskAnswer answer{.sent = sent, .free_bytes = free_bytes};
    const auto kept = std::ranges::find(contents, job.file, &Content::id);
    if (kept != contents.end()) answer.content = *kept;
    if (job.kind == DiskJob::Kind::write && !answer.content) contents.push_back(job.content);
    if (job.kind == DiskJob::Kind::mark_sent) sent.insert({job.file, job.message});
    for (const WholeFile& each : contents) answer.saved.insert(each->id());
    return answer;
  }

  std::vector<WholeFile> contents;
  std::set<SentMark> sent;
  uint64_t free_bytes = UINT64_MAX / 2;
};

}  // namespace tidemesh::files
