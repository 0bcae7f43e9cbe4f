#include "daemon/saved_history.h"

#include <sstream>

#include "daemon/meeting_json.h"
#include "daemon/state_folder.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

tl::unexpected<Error> not_in(const Path& folder, std::string_view what) {
  if (const Result<> whole = check_saved_history(folder, what); !whole) return tl::unexpected{whole.error()};
  return fail(
      "this is only a part of the {}: the rest is in the node's state folder, and {} does not have it", what,
      folder.string());
}

struct Row {
  std::string name, id, vouched, arrived, left;
};

// By time of arrival and id. Only the name can have a comma.
std::multimap<std::pair<std::string, std::string>, Row> rows_of(const std::string& csv) {
  std::multimap<std::pair<std::string, std::string>, Row> rows;
  std::istringstream lines{csv.substr(csv.find('\n') + 1)};
  for (Row row; std::getline(lines, row.name);) {
    for (std::string* field : {&row.left, &row.arrived, &row.vouched, &row.id}) {
      const size_t comma = row.name.rfind(',');
      *field = row.name.substr(comma + 1);
      row.name.resize(std::min(comma, row.name.size()));
    }
    rows.emplace(std::pair{row.arrived, row.id}, row);
  }
  return rows;
}

}  // namespace

Result<> check_saved_history(const Path& folder, std::string_view what) {
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(folder);
  const Result<> whole =
      known.empty() ? Result<>{} : StateFolder::check_history(folder, known.front().invitation);
  if (whole) return {};
  return fail("this may be only a part of the {}: {}; ask a member who was there throughout", what,
              whole.error().message);
}

Result<> merge_saved_chat(const Path& folder, std::map<std::string, Json>& held, std::set<std::string>& ids,
                          const std::function<void(const Json&)>& print) {
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(folder);
  if (known.empty()) return not_in(folder, "chat");
  // With --socket, the folder may be another node's.
  const auto is_held = [&](meeting::EntryId id) { return ids.contains(message_id(id)); };
  if (!StateFolder::has_message(folder, known.front().invitation, is_held)) return not_in(folder, "chat");

  return StateFolder::read_chat(folder, known.front().invitation, [&](const meeting::Entry& entry) {
    if (!ids.insert(message_id(entry.id)).second) return;
    const Json message = Json::parse(saved_message_to_json(entry));
    while (!held.empty() && held.begin()->first < message["order"].get<std::string>())
      print(held.extract(held.begin()).mapped());
    print(message);
  });
}

Result<std::string> merge_saved_attendance(const Path& folder, const std::string& held, const Json& people) {
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(folder);
  if (known.empty()) return not_in(folder, "attendance");
  const auto saved = StateFolder::read_attendance(folder, known.front().invitation);
  if (!saved) return tl::unexpected{saved.error()};

  auto rows = rows_of(attendance_to_csv(*saved));
  auto own = rows_of(held);
  bool is_this_meeting = false;
  for (auto& [key, row] : own) {
    const auto same = rows.lower_bound(key);
    if (same == rows.end() || same->first != key) continue;
    is_this_meeting = true;
    // The node may have let go of a departure, and not yet of its visit.
    if (row.left.empty() &&
        std::ranges::none_of(people, [&](const Json& each) { return each["id"] == row.id; }))
      row.left = same->second.left;
    rows.erase(same);
  }
  if (!is_this_meeting) return not_in(folder, "attendance");
  rows.merge(own);
  std::string csv = attendance_to_csv({});
  for (const auto& [key, row] : rows)
    csv += fmt::format("{},{},{},{},{}\n", row.name, row.id, row.vouched, row.arrived, row.left);
  return csv;
}

}  // namespace tidemesh
