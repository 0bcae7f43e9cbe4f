#include "minutes/calendar.h"

#include <fmt/chrono.h>

#include <charconv>

namespace tidemesh::minutes {
namespace {

namespace chrono = std::chrono;

// Each 0 of the shape stands for a digit.
bool has_shape(std::string_view text, std::string_view shape) {
  return std::ranges::equal(text, shape, [](char letter, char wanted) {
    return wanted == '0' ? letter >= '0' && letter <= '9' : letter == wanted;
  });
}

int number_at(std::string_view text, size_t at, size_t digits) {
  int number = 0;
  std::from_chars(&text[at], &text[at] + digits, number);
  return number;
}

Date as_if_utc(Day day, int hour, int minute, int second) {
  return (day.time_since_epoch() + hour * 1h + minute * 1min + second * 1s) / 1ms;
}

Date lead_at(Date date) {
  const std::tm time = local_time(date);
  return as_if_utc(day_of(date), time.tm_hour, time.tm_min, time.tm_sec) - date / 1000 * 1000;
}

}  // namespace

std::optional<Day> parse_day(std::string_view text) {
  if (!has_shape(text, "0000-00-00")) return std::nullopt;
  const auto day = chrono::year{number_at(text, 0, 4)} / number_at(text, 5, 2) / number_at(text, 8, 2);
  return day.ok() ? std::optional<Day>{day} : std::nullopt;
}

std::string to_text(Day day) {
  const chrono::year_month_day date{day};
  return fmt::format("{:04}-{:02}-{:02}", int{date.year()}, unsigned{date.month()}, unsigned{date.day()});
}

std::optional<Date> parse_utc(std::string_view text) {
  const std::optional<Day> day = parse_day(text.substr(0, 10));
  if (!day || !has_shape(text.substr(10), "T00:00:00Z")) return std::nullopt;
  return as_if_utc(*day, number_at(text, 11, 2), number_at(text, 14, 2), number_at(text, 17, 2));
}

// A date is somebody's claim, and Windows takes none outside these years.
std::tm local_time(Date date) {
  constexpr Date kEarliest = 48h / 1ms;
  constexpr Date kLatest = chrono::years{1000} / 1ms;
  return fmt::localtime(static_cast<std::time_t>(std::clamp(date, kEarliest, kLatest) / 1000));
}

Day day_of(Date date) {
  const std::tm time = local_time(date);
  return chrono::year{time.tm_year + 1900} / (time.tm_mon + 1) / time.tm_mday;
}

Date midnight_before(Day day) {
  const Date in_utc = as_if_utc(day, 0, 0, 0);
  return in_utc - lead_at(in_utc - lead_at(in_utc));
}

std::string zone_at(Date date) {
  const Date minutes = lead_at(date) / 60'000;
  return fmt::format("UTC{}{:02}:{:02}", minutes < 0 ? '-' : '+', std::abs(minutes) / 60,
                     std::abs(minutes) % 60);
}

}  // namespace tidemesh::minutes
