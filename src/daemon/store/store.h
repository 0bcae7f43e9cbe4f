#pragma once

#include <filesystem>

#include "platform/folder.h"

// A state folder keeps its files in a folder of their own, `store`. Versions 0.1.0 and 0.2.0 kept them at the
// top, and would undo orders that they cannot read. They do not look inside the store.
namespace tidemesh {

// Moves in the files of those versions, unchanged, unless the store holds something already. It takes its
// name only once they are all inside, so a move that is cut short at any point goes on at the next call. The
// caller must hold the lock on `top`. Fails, with a few words that say why, if a file cannot be moved.
Result<> move_into_store(const std::filesystem::path& state, Folder& top);

// Fails, and says what to do, if a meeting's files lie at the top too. Either set may have what the other
// lacks, so neither may pass for the folder.
Result<> check_one_store(const std::filesystem::path& state);

// Where the files are, for a reader that holds no lock: at the top, if they have yet to be moved.
std::filesystem::path store_of(const std::filesystem::path& state);

}  // namespace tidemesh
