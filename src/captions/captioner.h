#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/time.h"

// `tidemesh caption`, which is a client of the local API. It fails if any line is still pending at its end.
namespace tidemesh::captions {

// Sends each line of standard input, until that ends or the user has been in a working group.
Result<> caption_from_input(const std::filesystem::path& api_socket);
// Runs that shell command for each utterance while this node is the captioner, until Ctrl-C or the node
// stops. It fails if any speech was not captioned.
Result<> caption_with_engine(const std::filesystem::path& api_socket, const std::string& command);

}  // namespace tidemesh::captions
