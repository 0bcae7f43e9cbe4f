// The part of StateFolder that keeps each meeting's links and title.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <sstream>

#include "base/algorithms.h"
#include "base/text.h"
#include "daemon/store/state_files.h"
#include "daemon/store/state_folder.h"

namespace tidemesh {
namespace {

constexpr size_t kMostTickets = 32;
constexpr const char* kOrderFile = "meetings-order";  // the names of the links, the latest first
constexpr size_t kMostOrdered = 200;
constexpr size_t kMostTitles = 128;  // the first ones and the latest

// Builds up to 561f9996 would misread this version's closes. They take a form feed for damage, and so do not
// go back to that meeting. To all else it is white space.
constexpr char kMark = '\f';
std::string stored_line(const Invitation& meeting) { return meeting.to_string() + kMark; }
bool is_unmarked(const std::optional<std::string>& line) { return line && !line->ends_with(kMark); }

std::vector<std::string> lines_of(const std::optional<std::string>& text) {
  std::vector<std::string> lines;
  std::istringstream in{text.value_or("")};
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

std::string order_after(const Invitation& latest, const std::vector<StateFolder::KnownMeeting>& known) {
  std::string others;
  for (const StateFolder::KnownMeeting& each : known | std::views::take(kMostOrdered)) {
    if (each.invitation.secret != latest.secret) others += fmt::format("\n{}.link", stem_of(each.invitation));
  }
  return stem_of(latest) + ".link" + others;
}

}  // namespace

std::vector<StateFolder::KnownMeeting> StateFolder::known_meetings(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  const StateFolder folder = look_at(path);
  std::vector<std::pair<fs::file_time_type, std::string>> files{{fs::file_time_type::max(), "meeting"}};
  std::error_code ignored;
  // check_one_store() tells of a folder that cannot be read.
  for (const fs::path& file : files_in(folder.path_).value_or(std::vector<fs::path>{})) {
    if (file.extension() == ".link")
      files.emplace_back(fs::last_write_time(file, ignored), file.filename().string());
  }
  std::ranges::sort(files, std::greater{});
  // A copy may not keep the files' times, which decide only for those that the list lacks.
  const std::string order = "meeting\n" + folder.read(kOrderFile).value_or("");
  std::ranges::stable_sort(files, {}, [&](const auto& file) { return order.find(file.second); });
  std::vector<KnownMeeting> known;
  for (const auto& [time, name] : files) {
    const Result<Invitation> meeting = Invitation::parse(folder.read(name).value_or(""));
    const auto secret = [](const KnownMeeting& each) { return each.invitation.secret; };
    if (!meeting || contains(known, meeting->secret, secret)) continue;
    const std::string stem = stem_of(*meeting);
    const fs::file_time_type used = std::max(fs::last_write_time(folder.path_ / name, ignored),
                                             fs::last_write_time(folder.path_ / (stem + ".log"), ignored));
    known.push_back({*meeting, printable(folder.read(stem + ".title").value_or("")), folder.was_hosted(stem),
                     used, lines_of(folder.read(stem + ".titles"))});
  }
  return known;
}

bool StateFolder::was_hosted(const std::string& stem) const {
  return read(stem + ".key") || read(stem + ".key.damaged") || read(stem + ".hosted");
}

Result<Invitation> StateFolder::load_meeting() const {
  const std::optional<std::string> line = read("meeting");
  if (!line) return fail("{} holds no meeting to rejoin; run `tidemesh join INVITATION`", path_.string());
  Result<Invitation> meeting = Invitation::parse(*line);
  if (!meeting) {
    return fail("{} is damaged; ask any member for an invitation, and run `tidemesh join INVITATION`",
                (path_ / "meeting").string());
  }
  return meeting;
}

void StateFolder::save_meeting(const Invitation& meeting) {
  // To write both takes four syncs, behind which a message would wait.
  if (const std::string line = stored_line(meeting);
      read("meeting") == line && read(stem_of(meeting) + ".link") == line)
    return;
  const Result<Invitation> stored = load_meeting();
  const bool is_another = stored && stored->secret != meeting.secret;
  if (is_another || is_unmarked(read("meeting"))) {
    const std::vector<KnownMeeting> known = known_meetings(path());
    if (is_another || known.size() > 1) write(kOrderFile, order_after(meeting, known), Need::handy);
    // Or an older build would pass over this meeting, and go back to one of those.
    for (const KnownMeeting& each : known) {
      const std::string name = stem_of(each.invitation) + ".link";
      const std::optional<std::string> line =
          each.invitation.secret == meeting.secret ? std::nullopt : read(name);
      if (!is_unmarked(line) || !Invitation::parse(*line)) continue;
      write(name, *line + kMark, Need::handy);
      std::error_code ignored;
      std::filesystem::last_write_time(path_ / name, each.used, ignored);
    }
  }
  if (is_another) put_aside("meeting", ".previous");
  if (!stored && try_read("meeting").value_or(std::nullopt)) {
    spdlog::warn("{} is damaged; it is kept as meeting.damaged, and the call goes on",
                 (path_ / "meeting").string());
    put_aside("meeting", ".damaged");
  }
  // Fresh doors only make it quicker to come back.
  const bool same_link = stored && stored->secret == meeting.secret && stored->ticket == meeting.ticket;
  const Need need = same_link ? Need::handy : Need::vital;
  // One that cannot be read just now may have the only copy of a link, so both are left for the next start.
  if (try_read(stem_of(meeting) + ".link") && try_read(stem_of(meeting) + ".tickets"))
    save_link(meeting, need);
  write("meeting", stored_line(meeting), need);
}

void StateFolder::save_link(const Invitation& meeting, Need need) {
  std::vector<std::string> displaced;
  for (const Seed& ticket : load_tickets(meeting)) {
    if (ticket != meeting.ticket && displaced.size() < kMostTickets)
      displaced.push_back(secret_to_line(ticket));
  }
  const std::string lines = fmt::to_string(fmt::join(displaced, "\n"));
  if (!displaced.empty() && read(stem_of(meeting) + ".tickets") != lines)
    write(stem_of(meeting) + ".tickets", lines, need);
  write(stem_of(meeting) + ".link", stored_line(meeting), need);
}

Result<> StateFolder::check_links_readable() const {
  const Result<Invitation> latest = load_meeting();
  const Result<std::vector<std::filesystem::path>> files = files_in(path_);
  if (!files) return tl::unexpected{files.error()};
  for (const std::filesystem::path& file : *files) {
    if (file.extension() != ".link") continue;
    const Result<std::optional<std::string>> text = try_read(file.filename().string());
    if (!text)
      return fail("cannot read {} ({}); try again, or add --new to start another meeting", file.string(),
                  text.error().message);
    const std::string stem = file.stem().string();
    if (!Invitation::parse(text->value_or("")) && was_hosted(stem) && !(latest && stem_of(*latest) == stem))
      return fail(
          "{} is damaged; to go back to the meeting that was hosted here, ask any member for an invitation "
          "and run `tidemesh join INVITATION`, or add --new to start another",
          file.string());
  }
  return {};
}

std::vector<Seed> StateFolder::load_tickets(const Invitation& meeting) const {
  std::vector<Seed> tickets;
  const Result<Invitation> stored = Invitation::parse(read(stem_of(meeting) + ".link").value_or(""));
  if (stored && stored->ticket) tickets.push_back(*stored->ticket);
  for (const std::string& line : lines_of(read(stem_of(meeting) + ".tickets"))) {
    const std::optional<Seed> ticket = secret_from_line(line);
    if (ticket && !contains(tickets, *ticket)) tickets.push_back(*ticket);
  }
  return tickets;
}

void StateFolder::save_title(const Invitation& meeting, const std::string& title) {
  const std::string before = read(stem_of(meeting) + ".title").value_or("");
  if (!before.empty() && before != title) {
    std::vector<std::string> earlier = lines_of(read(stem_of(meeting) + ".titles"));
    if (!contains(earlier, before)) earlier.push_back(before);
    if (earlier.size() > kMostTitles) earlier.erase(earlier.begin() + kMostTitles / 2);
    write(stem_of(meeting) + ".titles", fmt::to_string(fmt::join(earlier, "\n")), Need::handy);
  }
  write(stem_of(meeting) + ".title", title, Need::handy);
}

}  // namespace tidemesh
