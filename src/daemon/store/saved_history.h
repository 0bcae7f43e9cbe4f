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

// Fails if the folder's latest meeting may have lost some of its history. `what` is for the message.
Result<> check_saved_history(const std::filesystem::path& folder, std::string_view what);

// Gives every message once, in order, the hidden ones too. If some file cannot be read, it gives the rest,
// and then fails.
Result<> read_saved_chat(const std::filesystem::path& folder, const Invitation& meeting,
                         const std::function<void(const meeting::Entry&, meeting::Transcript::Place)>& take);

captions::Transcript read_saved_captions(const std::filesystem::path& folder, const Invitation& meeting,
                                         meeting::CaptionBook::Part part);

}  // namespace tidemesh
