#pragma once

#include "base/file_id.h"
#include "client/client.h"

// Files of the chat, for a client that can wait. Other notices that come meanwhile are dropped.
namespace tidemesh {

// Returns once the node has it on its disk. Then `say` it.
Result<FileId> put_file(Client& client, ByteView bytes);
// `on_progress` is told how many bytes the node has fetched so far.
Result<Bytes> get_file(Client& client, const FileId& file,
                       const std::function<void(size_t)>& on_progress = {});

}  // namespace tidemesh
