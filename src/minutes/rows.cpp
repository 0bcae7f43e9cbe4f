#include "minutes/rows.h"

#include <boost/tokenizer.hpp>
#include <future>
#include <map>

#include "captions/transcript.h"
#include "client/client.h"
#include "minutes/calendar.h"

namespace tidemesh::minutes {
namespace {

Result<Json> act(Client& client, const Json& action) {
  return client.ask_while_alive<api::Done>(api::Act{action.dump()}).map([](const api::Done& done) {
    return Json::parse(done.json);
  });
}

// Rows that are read after a verdict hold all that it covers, since the record only grows.
Result<Json> confirm(Client& client, const char* what) {
  return act(client, {{"do", "confirm"}, {"what", what}});
}

// Each of these fills in its own part of `rows`, and gives its verdict.

Result<Json> read_visits(Client& client, Rows& rows) {
  const Result<Json> verdict = confirm(client, "attendance");
  if (!verdict) return verdict;
  std::string csv;
  while (true) {
    const Result<api::Attendance> part = client.ask<api::Attendance>(api::GetAttendancePart{});
    if (!part) return tl::unexpected{part.error()};
    if (part->csv.empty()) break;
    csv += part->csv;
  }
  return parse_attendance(csv).and_then([&](std::vector<Visit> visits) {
    rows.visits = std::move(visits);
    return verdict;
  });
}

// A follower has been given the chat by the time of its verdict.
Result<Json> read_messages(Client& client, Rows& rows) {
  client.send(api::FollowMeeting{});  // a failure shows at the next request
  const Result<Json> verdict = confirm(client, "chat");
  std::map<std::string, Json> by_id;
  Json state = Json::object();
  while (const std::optional<api::Notice> notice = client.next()) {
    if (const auto* told = std::get_if<api::MeetingState>(&*notice)) state = Json::parse(told->json);
    const auto* chat = std::get_if<api::Chat>(&*notice);
    for (const Json& message : chat ? Json::parse(chat->json) : Json::array()) by_id[message["id"]] = message;
  }
  rows.title = state.value("title", "");
  const Json hidden = state.value("hidden", Json::array());
  for (auto& [id, message] : by_id) {
    if (std::ranges::count(hidden, message["from"]) == 0) rows.messages.push_back(std::move(message));
  }
  std::ranges::sort(rows.messages, {}, [](const Json& message) { return message.value("order", ""); });
  return verdict;
}

Result<Json> read_votes(Client& client, Rows& rows) {
  return act(client, {{"do", "votes"}}).map([&](Json answer) {
    rows.votes = answer["votes"].get<std::vector<Json>>();
    answer.erase("votes");
    return answer;
  });
}

// The transcript's own verdict counts the gaps of every day, so it is taken only if the lines did not come.
// They also bring the members' date, by which all rows go, whatever this computer's clock says.
Result<Json> read_captions(Client& client, Rows& rows, Instant asked_at) {
  return confirm(client, "transcript").and_then([&](const Json& verdict) {
    return captions::ask_for_transcript(client, true).map([&](captions::Transcript transcript) {
      if (transcript.date) rows.asked_at = *transcript.date - (api_now() - asked_at) / 1ms;
      rows.captions = std::move(transcript.lines);
      const bool has_gap = std::ranges::any_of(rows.captions, &api::CaptionLine::after_gap);
      return has_gap && transcript.verdict.contains("verdict") ? verdict : transcript.verdict;
    });
  });
}

// Only the first column is quoted, and no other has a comma.
std::optional<Visit> parse_visit(std::string_view row) {
  const size_t name_ends = row.rfind("\",");
  if (!row.starts_with('"') || name_ends == row.npos || name_ends == 0) return std::nullopt;
  std::string name;
  for (size_t at = 1; at < name_ends; at += row[at] == '"' ? 2 : 1) name += row[at];
  const std::string rest{row.substr(name_ends + 2)};
  const boost::tokenizer split{rest, boost::char_separator<char>{",", "", boost::keep_empty_tokens}};
  const std::vector<std::string> cells{split.begin(), split.end()};
  if (cells.size() < 6) return std::nullopt;
  // A wrong clock can give no date, or a year of five digits. That must not cost everybody their minutes.
  const Date arrived = parse_utc(cells[2]).value_or(cells[2].empty() ? 0 : Date{1} << 48);
  return Visit{name, cells[0], cells[1] == "yes", arrived, parse_utc(cells[3]), cells[4], cells[5] == "yes"};
}

}  // namespace

Result<std::vector<Visit>> parse_attendance(std::string_view csv) {
  std::vector<Visit> visits;
  for (size_t end = csv.find('\n'); end != csv.npos && end + 1 < csv.size();) {
    const size_t begin = end + 1;
    end = csv.find('\n', begin);
    const std::optional<Visit> visit = parse_visit(csv.substr(begin, end - begin));
    if (!visit) return fail("the node gave an attendance that cannot be read; restart it after an upgrade");
    visits.push_back(*visit);
  }
  return visits;
}

Result<Rows> read_rows(const std::filesystem::path& api_socket) {
  Rows rows{"", std::chrono::system_clock::now().time_since_epoch() / 1ms};
  std::vector<std::future<Result<Json>>> parts;
  using Read = std::function<Result<Json>(Client&, Rows&)>;
  const Read with_date = [asked_at = api_now()](Client& client, Rows& into) {
    return read_captions(client, into, asked_at);
  };
  for (const Read& read : std::initializer_list<Read>{read_visits, read_messages, read_votes, with_date}) {
    parts.push_back(std::async(std::launch::async | std::launch::deferred, [&, read] {
      return Client::connect(api_socket).and_then([&](Client client) { return read(client, rows); });
    }));
  }
  for (std::future<Result<Json>>& part : parts) {
    const Result<Json> verdict = part.get();
    if (!verdict) return tl::unexpected{verdict.error()};
    rows.verdicts.push_back(*verdict);
  }
  return rows;
}

}  // namespace tidemesh::minutes
