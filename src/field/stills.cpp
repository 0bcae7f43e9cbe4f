#include "field/stills.h"

#include <tuple>

namespace tidemesh::field {
namespace {

using media::ScreenFrame;
using media::ScreenPatch;

// Beside speech this takes a quarter of a minute.
constexpr size_t kLargestFileBytes = 24 << 10;
// A frame's list of versions is then a tenth of it.
constexpr size_t kLeastFrameBytes = 1400;

bool is_same_sharing(const ScreenFrame& a, const ScreenFrame& b) {
  return std::tie(a.share, a.width, a.height) == std::tie(b.share, b.width, b.height);
}

std::vector<size_t> blocks_in(const ScreenFrame& frame, const ScreenPatch& area) {
  std::vector<size_t> blocks;
  for (int row = area.row; row < area.row + area.rows; ++row) {
    for (int column = area.column; column < area.column + area.columns; ++column)
      blocks.push_back(row * frame.columns() + column);
  }
  return blocks;
}

}  // namespace

void KeptScreen::add(FrameNumber number, ByteView data) {
  const std::optional<ScreenFrame> frame = media::read_screen_frame(data);
  if (!frame || number < latest_) return;
  latest_ = number;
  if (!is_same_sharing(*frame, outline_)) blocks_.assign(frame->versions.size(), {});
  outline_ = {frame->share, frame->width, frame->height, {}, {}};
  for (size_t at = 0; at < blocks_.size(); ++at) {
    if (blocks_[at].version != frame->versions[at]) blocks_[at] = {frame->versions[at]};
  }
  for (ScreenPatch patch : frame->patches) {
    if (patch.file.size() > kLargestFileBytes) continue;
    Bytes file{patch.file.begin(), patch.file.end()};
    patch.file = {};
    const std::vector<size_t> covered = blocks_in(*frame, patch);
    if (patch.sharp && covered.size() == 1) {
      blocks_[covered.front()].sharp = std::move(file);
      continue;
    }
    const auto draft = std::make_shared<const Draft>(
        Draft{number, patch, std::move(file), {frame->versions.begin(), frame->versions.end()}});
    for (const size_t at : covered) blocks_[at].draft = draft;
  }
}

// Drafts and sharp blocks take turns, or a film in one corner would keep the rest blurred.
Bytes Stills::next(const KeptScreen& screen) {
  const Blocks blocks = screen.blocks();
  if (!is_same_sharing(screen.outline(), outline_)) held_.assign(blocks.size(), {});
  ScreenFrame frame = outline_ = screen.outline();
  const bool blanks = drop_stale_blocks(blocks);
  if (was_draft_) add_sharp_blocks(blocks, frame);
  if (frame.patches.empty()) add_draft(blocks, frame);
  if (frame.patches.empty()) add_sharp_blocks(blocks, frame);
  was_draft_ = !frame.patches.empty() && !frame.patches.front().sharp;

  Bytes versions;
  for (size_t at = 0; at < blocks.size(); ++at)
    versions.push_back(held_[at] ? held_[at]->version : blocks[at].version);
  frame.versions = versions;
  return blanks || !frame.patches.empty() ? media::write_screen_frame(frame) : Bytes{};
}

// The viewer blanks a block whose version has changed. One whose draft is about to follow may stay.
bool Stills::drop_stale_blocks(Blocks blocks) {
  bool has_dropped = false;
  for (size_t at = 0; at < blocks.size(); ++at) {
    if (!held_[at] || has(blocks, at) || awaits_draft(blocks, at)) continue;
    held_[at].reset();
    has_dropped = true;
  }
  return has_dropped;
}

// Those of which the viewer has nothing come first.
void Stills::add_sharp_blocks(Blocks blocks, ScreenFrame& frame) {
  size_t bytes = 0;
  for (const bool is_drafted : {false, true}) {
    for (size_t at = 0; at < blocks.size() && bytes < kLeastFrameBytes; ++at) {
      const KeptScreen::Block& block = blocks[at];
      if (block.sharp.empty() || awaits_draft(blocks, at) || has(blocks, at) != is_drafted ||
          (is_drafted && held_[at]->sharp))
        continue;
      const int place = static_cast<int>(at);
      frame.patches.push_back({true, place % frame.columns(), place / frame.columns(), 1, 1, block.sharp});
      held_[at] = {block.version, true};
      bytes += block.sharp.size();
    }
  }
}

// The oldest, since a later one may cover part of it.
void Stills::add_draft(Blocks blocks, ScreenFrame& frame) {
  const KeptScreen::Draft* draft = nullptr;
  for (size_t at = 0; at < blocks.size(); ++at) {
    if (awaits_draft(blocks, at) && (draft == nullptr || blocks[at].draft->number < draft->number))
      draft = blocks[at].draft.get();
  }
  if (draft == nullptr) return;
  frame.patches.emplace_back(draft->area).file = draft->file;
  for (const size_t at : blocks_in(frame, draft->area)) {
    if (!held_[at] || held_[at]->version != draft->versions[at]) held_[at] = {draft->versions[at], false};
  }
}

}  // namespace tidemesh::field
