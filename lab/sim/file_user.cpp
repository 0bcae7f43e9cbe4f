#include "sim/file_user.h"

#include "files/files.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kLooksEvery = 100ms;
constexpr Duration kTriesAgainAfter = 1s;

}  // namespace

files::WholeFile draw_file(const FileSpec& spec) {
  Bytes bytes(spec.bytes);
  std::ranges::generate(bytes,
                        [random = Random{spec.bytes}]() mutable { return static_cast<uint8_t>(random()); });
  return files::content_of(bytes);
}

bool FileUser::is_waiting(Duration now) {
  if (now < at_) return false;
  if (log_.file_waits.empty()) log_.file_waits.push_back({now});
  return log_.file_waits.back().to == kOpenEnded;
}

bool FileUser::is_next(ByteView bytes) {
  const bool is_right = std::ranges::equal(bytes, file_->bytes_at(offset_) | std::views::take(bytes.size()));
  if (is_right) offset_ += static_cast<uint32_t>(bytes.size());
  return is_right;
}

void FileUser::take_turn(Duration now, Instant reading, Node& node) {
  if (!is_waiting(now)) return;
  at_ = now + kLooksEvery;
  const FileId& id = file_->id();
  if (!sends_) {
    const Result<files::Files::Progress> progress = node.files().fetch(reading, id);
    if (!progress || !progress->whole) return;
    while (offset_ < id.size && is_next(progress->whole->bytes_at(offset_))) continue;
    if (offset_ == id.size) log_.file_waits.back().to = now;
  } else if (message_ && node.meeting().history().transcript().contains(*message_)) {
    if (node.meeting().state_of(*message_) == meeting::ChatState::sent) log_.file_waits.back().to = now;
  } else if (const auto taken = node.files().check_taken(node.id(), id); taken && !*taken) {
    node.files().add(reading, node.id(), file_);
  } else if (taken) {
    if (const auto said = node.meeting().act(reading, {.text = "report.pdf", .file = id})) message_ = *said;
  }
}

void FileUser::take_turn(Duration now, Browser& browser) {
  if (!is_waiting(now) || !browser.is_taken_in()) return;
  if (const StreamId own = browser.own_stream(Track::video); std::exchange(asked_as_, own) != own) {
    if (sends_) offset_ = 0;
    if (sends_) browser.send_on_file_channel(api::PutFile{++transfer_, file_->id().size});
    if (!sends_) browser.send_on_file_channel(api::GetFile{++transfer_, offset_, file_->id().to_string()});
  }
  for (const api::Notice& notice : browser.take_file_notices()) {
    if (const auto* news = get_if<api::Transfer>(&notice)) take(now, browser, *news);
    if (const auto* chunk = get_if<api::FileData>(&notice)) take(now, browser, *chunk);
  }
}

void FileUser::take(Duration now, Browser& browser, const api::Transfer& news) {
  using enum api::Transfer::Stage;
  while (news.stage == wanted && offset_ < news.bytes) {
    const auto data = file_->bytes_at(offset_) | std::views::take(news.bytes - offset_);
    browser.send_on_file_channel(api::FileData{transfer_, offset_, {data.begin(), data.end()}});
    offset_ += static_cast<uint32_t>(data.size());
  }
  if (news.stage == taken) {
    browser.post("report.pdf", file_->id());
    log_.file_waits.back().to = now;
  } else if (news.stage == failed) {
    asked_as_.reset();
    at_ = now + kTriesAgainAfter;
  }
}

void FileUser::take(Duration now, Browser&, const api::FileData& chunk) {
  if (is_next(chunk.data) && offset_ == file_->id().size) log_.file_waits.back().to = now;
}

}  // namespace tidemesh::lab
