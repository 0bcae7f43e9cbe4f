#include "client/files.h"

namespace tidemesh {
namespace {

constexpr size_t kPutChunkBytes = 64 << 10;
// The node says something twice a second, or gives up on its disk after 30 s.
constexpr Duration kTransferPatience = 40s;

// Hands `take` each notice about the transfer, until that returns true.
Result<> follow_transfer(Client& client, const std::function<Result<bool>(const api::Notice&)>& take) {
  for (Instant until = client.now() + kTransferPatience; client.now() < until;) {
    const Result<std::optional<api::Notice>> notice = client.wait(1s);
    if (!notice) return tl::unexpected{notice.error()};
    const auto* news = *notice ? std::get_if<api::Transfer>(&**notice) : nullptr;
    if (!news && !(*notice && std::holds_alternative<api::FileData>(**notice))) continue;
    if (news && news->stage == api::Transfer::Stage::failed) return fail("{}", news->text);
    const Result<bool> done = take(**notice);
    if (!done || *done) return done.map([](bool) {});
    until = client.now() + kTransferPatience;
  }
  return fail("the node does not answer; see whether it is paused, or of an older version");
}

}  // namespace

Result<FileId> put_file(Client& client, ByteView bytes) {
  size_t sent = 0;
  std::optional<FileId> file;
  const auto take = [&](const api::Notice& notice) -> Result<bool> {
    const auto* news = std::get_if<api::Transfer>(&notice);
    if (!news) return false;
    while (news->stage == api::Transfer::Stage::wanted && sent < news->bytes) {
      const ByteView data = bytes.subspan(sent, std::min(kPutChunkBytes, news->bytes - sent));
      const api::FileData chunk{0, static_cast<uint32_t>(sent), {data.begin(), data.end()}};
      if (const Result<> gone = client.send(chunk); !gone) return tl::unexpected{gone.error()};
      sent += data.size();
    }
    file = FileId::parse(news->text);
    return file.has_value();
  };
  return check_file_size(bytes.size())
      .and_then([&] {
        return client.send(api::PutFile{0, static_cast<uint32_t>(bytes.size())});
      })
      .and_then([&] { return follow_transfer(client, take); })
      .map([&] { return *file; });
}

Result<Bytes> get_file(Client& client, const FileId& file, const std::function<void(size_t)>& on_progress) {
  Bytes bytes;
  const auto take = [&](const api::Notice& notice) -> Result<bool> {
    if (const auto* chunk = std::get_if<api::FileData>(&notice)) {
      Writer{bytes}.bytes(chunk->data);
    } else if (on_progress) {
      on_progress(std::get<api::Transfer>(notice).bytes);
    }
    return bytes.size() == file.size;
  };
  return client.send(api::GetFile{0, 0, file.to_string()})
      .and_then([&] { return follow_transfer(client, take); })
      .map([&] { return std::move(bytes); });
}

}  // namespace tidemesh
