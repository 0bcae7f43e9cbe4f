#pragma once

#include <chrono>

#include "minutes/rows.h"

// Days and times, in this computer's time zone.
namespace tidemesh::minutes {

using Day = std::chrono::sys_days;

// As 2026-09-30.
std::optional<Day> parse_day(std::string_view text);
std::string to_text(Day day);
// As 2026-09-30T08:00:00Z.
std::optional<Date> parse_utc(std::string_view text);

std::tm local_time(Date date);
Day day_of(Date date);
Date midnight_before(Day day);
// As UTC+03:00.
std::string zone_at(Date date);

}  // namespace tidemesh::minutes
