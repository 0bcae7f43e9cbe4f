#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"
#include "captions/transcript.h"
#include "meeting/history/caption_book.h"
#include "meeting/history/transcript.h"
#include "wire/invitation.h"

// The chat and the captions as a state folder has them, for commands that need no running node.
namespace tidemesh {

// Gives every message once, in order, the hidden ones too. If the folder has lost any, it gives the rest,
// and then fails.
Result<> read_saved_chat(const std::filesystem::path& folder, const Invitation& meeting,
                         const std::function<void(const std::string& json)>& take);

captions::Transcript read_saved_captions(const std::filesystem::path& folder, const Invitation& meeting,
                                         meeting::CaptionBook::Part part);

}  // namespace tidemesh
