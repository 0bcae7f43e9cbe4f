#include "daemon/store/user_shut_out.h"

#include "daemon/store/state_files.h"
#include "daemon/store/state_folder.h"
#include "daemon/store/store.h"
#include "meeting/absence.h"
#include "meeting/saved.h"

namespace tidemesh {

std::optional<Seed> saved_identity(const std::filesystem::path& folder) {
  const std::string text =
      Folder::look_at(store_of(folder)).read("identity", kMaxFileBytes).value_or("").value_or("");
  return secret_from_line(text.substr(0, text.find('\n')));
}

int64_t user_is_shut_out_from(const std::filesystem::path& folder, const Invitation& meeting) {
  const std::optional<Seed> identity = saved_identity(folder);
  if (!identity) return INT64_MAX;
  meeting::Log log{meeting.secret};
  load_records(StateFolder::read_log(folder, meeting), log);
  const auto today = static_cast<meeting::Date>(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  return static_cast<int64_t>(user_is_out_since(log, Identity{*identity}.id(), today).value_or(INT64_MAX));
}

}  // namespace tidemesh
