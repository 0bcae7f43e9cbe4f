#pragma once

#include <memory>

#include "media/screen.h"

// A shared screen, at whatever pace a line allows. Its small pictures each stand alone, so a bridge need only
// keep the latest of each, and decodes none.
namespace tidemesh::field {

// The latest state of one sharing.
class KeptScreen {
 public:
  struct Draft {
    FrameNumber number;
    media::ScreenPatch area;  // without its file
    Bytes file;
    Bytes versions;
  };
  // Both pictures are of this version, if they have come.
  struct Block {
    uint8_t version = 0;
    std::shared_ptr<const Draft> draft{};
    Bytes sharp{};
  };

  void add(FrameNumber number, ByteView data);
  // Without versions or patches.
  const media::ScreenFrame& outline() const { return outline_; }
  const std::vector<Block>& blocks() const { return blocks_; }

 private:
  media::ScreenFrame outline_;
  std::vector<Block> blocks_;
  FrameNumber latest_ = 0;
};

// What one viewer has been sent of it.
class Stills {
 public:
  // The frame that it needs most. Empty if it has all.
  Bytes next(const KeptScreen& screen);

 private:
  struct Held {
    uint8_t version;
    bool sharp;
  };
  using Blocks = std::span<const KeptScreen::Block>;

  bool has(Blocks blocks, size_t at) const { return held_[at] && held_[at]->version == blocks[at].version; }
  bool awaits_draft(Blocks blocks, size_t at) const { return blocks[at].draft && !has(blocks, at); }
  bool drop_stale_blocks(Blocks blocks);
  void add_sharp_blocks(Blocks blocks, media::ScreenFrame& frame);
  void add_draft(Blocks blocks, media::ScreenFrame& frame);

  media::ScreenFrame outline_;
  std::vector<std::optional<Held>> held_;
  bool was_draft_ = false;  // the last frame
};

}  // namespace tidemesh::field
