#pragma once

#include "client/messages.h"
#include "files/content.h"

namespace tidemesh {

namespace files {
class Files;
}

// The file that one client is getting, and the one that it is handing in. Its owner sets the pace of both.
class FileSession {
 public:
  explicit FileSession(files::Files& files) : files_(files) {}

  // With no guest, it is for the node's own user.
  void handle(const api::GetFile& request, const std::optional<PeerId>& guest = {});
  void handle(Instant now, const PeerId& author, const api::PutFile& request);
  void handle(Instant now, const api::FileData& request);
  void handle(const api::EndTransfer& request);
  void fail_all(const Error& why);

  // Call at least ten times a second, until is_at_rest().
  std::vector<api::Transfer> poll_news(Instant now);
  bool is_at_rest() const { return !getting_ && !putting_ && news_.empty(); }

  bool has_data() const { return getting_ && getting_->whole; }
  // Appends a notice with up to so many of the next bytes.
  void write_data(size_t most, Bytes& out);

  bool can_grant() const { return putting_ && putting_->granted < putting_->size; }
  // Lets the client send up to so many bytes more.
  api::Transfer grant(size_t most);
  bool awaits_data() const { return putting_ && putting_->received < putting_->granted; }
  size_t received() const { return putting_ ? putting_->received : 0; }

 private:
  struct Getting {
    uint32_t transfer;
    FileId file;
    uint32_t offset;
    std::optional<PeerId> guest;
    files::WholeFile whole{};
    Instant told_at = kLongAgo;
  };
  struct Putting {
    uint32_t transfer;
    PeerId author;
    size_t size;
    std::shared_ptr<const size_t> reservation;
    Instant heard_at;
    size_t granted = 0;
    size_t received = 0;
    files::ContentBuilder builder{};
    std::optional<FileId> file{};  // once it is all here
  };

  void follow_getting(Instant now);
  void follow_putting(Instant now);
  void end(auto& transfer, const Error& why);

  files::Files& files_;
  std::optional<Getting> getting_;
  std::optional<Putting> putting_;
  std::vector<api::Transfer> news_;
};

}  // namespace tidemesh
