#pragma once

#include <filesystem>
#include <vector>

#include "wire/invitation.h"

namespace tidemesh {

Result<Invitation> read_invitation_file(const std::filesystem::path& path);
// It reads no further than it must, since a terminal or a program may keep the input open.
Result<Invitation> read_invitation_from_input();
// The organiser's key, likewise. Its text is for the node to judge.
std::string read_key_from_input();
// For an error line, which may quote any word of the command, and ends up in logs.
std::string without_invitations(const std::string& text);
// The shell splits an invitation that mail has wrapped. This puts its pieces into `whole`, which takes their
// place among the words, and wipes them from the list of processes.
void join_pieces(std::vector<char*>& words, std::string& whole);

}  // namespace tidemesh
