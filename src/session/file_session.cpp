#include "session/file_session.h"

#include "client/codec.h"
#include "files/files.h"

namespace tidemesh {
namespace {

using Stage = api::Transfer::Stage;

constexpr Duration kProgressSpacing = 500ms;
constexpr Duration kPutPatience = 30s;

}  // namespace

void FileSession::end(auto& transfer, const Error& why) {
  if (transfer) news_.push_back({transfer->transfer, Stage::failed, 0, why.message});
  transfer.reset();
}

void FileSession::fail_all(const Error& why) {
  end(getting_, why);
  end(putting_, why);
}

void FileSession::handle(const api::GetFile& request, const std::optional<PeerId>& guest) {
  end(getting_, {"this client has asked for another file"});
  const std::optional<FileId> file = FileId::parse(request.file);
  getting_ = {request.transfer, file.value_or(FileId{}), request.offset, guest};
  if (!file) return end(getting_, {"that is not the id of a file; see docs/api.md"});
  if (request.offset >= file->size) end(getting_, {"the offset is beyond the file's last byte"});
}

void FileSession::handle(Instant now, const PeerId& author, const api::PutFile& request) {
  end(putting_, {"this client has begun to hand in another file"});
  const Result<files::Files::Reservation> room = files_.reserve(now, author, request.size);
  putting_ = {request.transfer, author, request.size, room.value_or(nullptr), now};
  if (!room) end(putting_, room.error());
}

void FileSession::handle(Instant now, const api::FileData& request) {
  if (!putting_ || putting_->transfer != request.transfer || request.data.empty()) return;
  if (request.offset != putting_->received || request.offset + request.data.size() > putting_->granted)
    return end(putting_, {"a file's bytes must come in order, and only as far as they are wanted"});
  putting_->builder.append(request.data);
  putting_->received += request.data.size();
  putting_->heard_at = now;
  if (putting_->received < putting_->size) return;
  const files::WholeFile whole = std::move(putting_->builder).finish();
  putting_->file = whole->id();
  files_.add(now, putting_->author, whole);
}

void FileSession::handle(const api::EndTransfer& request) {
  if (getting_ && getting_->transfer == request.transfer) getting_.reset();
  if (putting_ && putting_->transfer == request.transfer) putting_.reset();
}

void FileSession::follow_getting(Instant now) {
  const Result<files::Files::Progress> progress = files_.fetch(now, getting_->file, getting_->guest);
  if (!progress) return end(getting_, progress.error());
  if (progress->whole) getting_->whole = progress->whole;
  if (getting_->whole || now < getting_->told_at + kProgressSpacing) return;
  getting_->told_at = now;
  news_.push_back({getting_->transfer, Stage::fetching, static_cast<uint32_t>(progress->bytes)});
}

void FileSession::follow_putting(Instant now) {
  const auto saved = putting_->file ? files_.check_taken(putting_->author, *putting_->file) : std::nullopt;
  if (!saved && now > putting_->heard_at + kPutPatience)
    end(putting_, {putting_->file ? "the node's disk does not answer" : "the rest of the file did not come"});
  if (!saved) return;
  if (!*saved) return end(putting_, saved->error());
  news_.push_back({putting_->transfer, Stage::taken, putting_->file->size, putting_->file->to_string()});
  putting_.reset();
}

std::vector<api::Transfer> FileSession::poll_news(Instant now) {
  if (getting_) follow_getting(now);
  if (putting_) follow_putting(now);
  return std::exchange(news_, {});
}

void FileSession::write_data(size_t most, Bytes& out) {
  const ByteView rest = getting_->whole->bytes_at(getting_->offset);
  const ByteView data = rest.first(std::min(rest.size(), most));
  api::encode(api::Notice{api::FileData{getting_->transfer, getting_->offset, {data.begin(), data.end()}}},
              out);
  getting_->offset += static_cast<uint32_t>(data.size());
  if (getting_->offset == getting_->file.size) getting_.reset();
}

api::Transfer FileSession::grant(size_t most) {
  putting_->granted += std::min(most, putting_->size - putting_->granted);
  return {putting_->transfer, Stage::wanted, static_cast<uint32_t>(putting_->granted)};
}

}  // namespace tidemesh
