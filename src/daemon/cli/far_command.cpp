#include "daemon/cli/far_command.h"

#include <fmt/format.h>

#include "daemon/api/page_files.h"
#include "daemon/store/state_folder.h"
#include "platform/folder.h"
#include "platform/process.h"

namespace tidemesh {
namespace {

constexpr const char* kFarPage = "tidemesh-far.html";

Result<Invitation> given_or_known(const NodeOptions& options) {
  if (options.invitation) return *options.invitation;
  for (const StateFolder::KnownMeeting& known : StateFolder::known_meetings(options.state)) {
    if (options.title.empty() || known.title == options.title) return known.invitation;
  }
  return fail("this computer has been in no such meeting; give its invitation");
}

}  // namespace

// The invitation is a secret, so the file is in the private folder, and no command line has it.
Result<> join_from_far(const NodeOptions& options) {
  return given_or_known(options).and_then([&](const Invitation& invitation) -> Result<> {
    const std::string page = fmt::format(R"({}<meta name="invitation" content="{}">)",
                                         page_file("tidemesh-guest.html").value(), invitation.to_string());
    const std::filesystem::path file = std::filesystem::absolute(options.state / kFarPage);
    Result<Folder> folder = Folder::make(options.state);
    if (!folder || !folder->replace(kFarPage, page, ""))
      return fail("cannot write {} ({})", file.string(), folder ? folder->why_not() : folder.error().message);
    fmt::print(
        "A far partner joins from a browser, as a guest. Open this file, and choose your extra time "
        "there:\n\n"
        "  {}\n\nIt holds the invitation, so keep it to yourself.\n",
        file.string());
    show_in_browser(file.string());
    return {};
  });
}

}  // namespace tidemesh
