#include "overview/digest.h"

#include <cmath>
#include <ranges>
#include <set>

#include "base/algorithms.h"
#include "base/text.h"
#include "relay/delivery.h"

namespace tidemesh::overview {
namespace {

// Three bytes. No sum can overflow, whatever a member claims.
constexpr uint32_t kLargestCount = (1 << 21) - 1;
constexpr uint32_t kLargestDelaySum = (1 << 28) - 1;
constexpr size_t kCaseBytes = 11;

constexpr std::array kCounts{&Totals::people,
                             &Totals::guests,
                             &Totals::receiving,
                             &Totals::troubled,
                             &Totals::hear_badly,
                             &Totals::see_badly,
                             &Totals::playing,
                             &Totals::walled,
                             &Totals::nodes,
                             &Totals::open_nodes,
                             &Totals::upload,
                             &Totals::open_upload,
                             &Totals::guest_upload,
                             &Totals::guest_upload_medium,
                             &Totals::guest_upload_small,
                             &Totals::untested_upload};

void increase(uint32_t& count, uint32_t by) { count = std::min(count + by, kLargestCount); }

uint32_t read_up_to(Reader& in, size_t most) {
  const uint64_t value = in.varint();
  if (value > most) in.reject();
  return in.ok() ? static_cast<uint32_t>(value) : 0;
}

Region read_region(Reader& in) {
  Region region{ShortId{in.u32()}};
  const ByteView place = in.bytes(read_up_to(in, kMaxPlaceBytes));
  region.place = printable(std::string{place.begin(), place.end()});
  Totals& totals = region.totals;
  for (const auto count : kCounts) totals.*count = read_up_to(in, kLargestCount);
  totals.delay_ms = read_up_to(in, kLargestDelaySum);
  if (std::max({totals.guests, totals.troubled, totals.hear_badly, totals.see_badly}) > totals.people)
    in.reject();
  return region;
}

// Thousands may share one trouble. A few of them stand for the rest, and leave room for other troubles.
void keep_worst(std::vector<Case>& cases) {
  const auto worst_first = [](const Case& each) { return std::pair{-each.severity(), each.who}; };
  std::ranges::sort(cases, {}, worst_first);
  constexpr size_t kFewOfAKind = 4;
  std::map<std::pair<Trouble, ShortId>, size_t> seen;
  std::set<ShortId> listed;
  std::erase_if(cases, [&](const Case& each) { return !listed.insert(each.who).second; });
  std::vector<Case> kept, others;
  for (const Case& each : cases)
    (++seen[{each.cause, each.suspect}] <= kFewOfAKind ? kept : others).push_back(each);
  kept.insert(kept.end(), others.begin(), others.end());
  kept.resize(std::min(kept.size(), kMostCases));
  std::ranges::sort(kept, {}, worst_first);
  cases = std::move(kept);
}

void merge_regions(std::vector<Region>& regions) {
  std::vector<Region> merged;
  for (Region& region : regions) {
    const auto same = std::ranges::find_if(merged, [&](const Region& other) {
      return other.place == region.place && (!region.place.empty() || other.head == region.head);
    });
    if (same != merged.end())
      same->totals += region.totals;
    else
      merged.push_back(std::move(region));
  }
  regions = std::move(merged);
  if (regions.size() <= kMostRegions) return;
  std::ranges::stable_sort(regions | std::views::drop(1), std::greater{}, [](const Region& each) {
    return std::pair{each.head != ShortId{}, each.totals.people + each.totals.nodes};
  });
  Region rest;
  for (; regions.size() >= kMostRegions; regions.pop_back()) rest.totals += regions.back().totals;
  regions.push_back(rest);
}

}  // namespace

Totals& Totals::operator+=(const Totals& other) {
  for (const auto count : kCounts) increase(this->*count, other.*count);
  delay_ms = std::min(delay_ms + other.delay_ms, kLargestDelaySum);
  return *this;
}

Totals room_for_guests(Rate room, size_t most_guests) {
  Totals totals;
  for (const auto& [seat, count] : kSeats) {
    const Rate usable = std::min(room, seat * static_cast<double>(most_guests));
    totals.*count = static_cast<uint32_t>(std::lround(usable / kUploadUnit));
  }
  return totals;
}

void Digest::add(const Diagnosis& person) {
  const std::optional<Case>& trouble = person.trouble;
  regions.front().totals += {.people = 1,
                             .receiving = person.is_receiving,
                             .troubled = trouble.has_value(),
                             .hear_badly = trouble && trouble->speech_lost > 0,
                             .see_badly = trouble && trouble->video_lost > 0,
                             .playing = person.delay_ms > 0,
                             .delay_ms = person.delay_ms};
  if (trouble) {
    increase(causes[static_cast<size_t>(trouble->cause)], 1);
    cases.push_back(*trouble);
  }
  const auto gives = [&](Trouble cause) { return trouble && trouble->cause == cause; };
  if (person.suspect != ShortId{})
    add(Suspect{person.suspect, 1, gives(Trouble::network), gives(Trouble::too_far)});
}

void Digest::add(const Suspect& suspect) {
  const auto known = std::ranges::find(suspects, suspect.source, &Suspect::source);
  if (known == suspects.end()) return suspects.push_back(suspect);
  increase(known->viewers, suspect.viewers);
  increase(known->as_network, suspect.as_network);
  increase(known->as_too_far, suspect.as_too_far);
  known->admits |= suspect.admits;
}

void Digest::add(const Digest& other) {
  if (other.depth >= kDeepest) return;
  bool is_near = other.sender == Sender::near_child;
  for (const Region& region : other.regions) {
    Region& own = regions.front();
    if (std::exchange(is_near, false) && (own.place.empty() || region.place.empty())) {
      own.totals += region.totals;
      own.place += region.place;
      if (own.head == ShortId{}) own.head = region.head;
    } else {
      regions.push_back(region);
    }
  }
  for (size_t i = 0; i < kTroubles; ++i) increase(causes[i], other.causes[i]);
  cases.insert(cases.end(), other.cases.begin(), other.cases.end());
  for (const Suspect& suspect : other.suspects) add(suspect);
  depth = std::max<uint8_t>(depth, other.depth + 1);
}

void Digest::trim() {
  merge_regions(regions);
  keep_worst(cases);
  std::ranges::sort(suspects, std::greater{}, [](const Suspect& each) {
    return std::pair{each.viewers, each.source};
  });
  suspects.resize(std::min(suspects.size(), kMostSuspects));
}

Totals Digest::totals() const {
  Totals sum;
  for (const Region& region : regions) sum += region.totals;
  return sum;
}

bool Digest::is_news_after(const Digest& earlier) const {
  return causes != earlier.causes ||
         !std::ranges::equal(suspects, earlier.suspects, {}, &Suspect::viewers, &Suspect::viewers) ||
         totals().nodes != earlier.totals().nodes || totals().people != earlier.totals().people;
}

Bytes write_digest(const Digest& digest) {
  Bytes bytes;
  Writer out{bytes};
  const auto write_id = [&](ShortId id) { out.u32(static_cast<uint32_t>(id)); };
  out.u8(kDigestRecord);
  out.u8(digest.depth);
  out.u8(static_cast<uint8_t>(digest.sender));
  out.varint(digest.regions.size());
  for (const Region& region : digest.regions) {
    write_id(region.head);
    out.varint(region.place.size());
    out.bytes({reinterpret_cast<const uint8_t*>(region.place.data()), region.place.size()});
    for (const auto count : kCounts) out.varint(region.totals.*count);
    out.varint(region.totals.delay_ms);
  }
  for (const uint32_t count : digest.causes) out.varint(count);
  out.varint(digest.suspects.size());
  for (const Suspect& suspect : digest.suspects) {
    write_id(suspect.source);
    for (const uint32_t count : {suspect.viewers, suspect.as_network, suspect.as_too_far}) out.varint(count);
    out.u8(suspect.admits);
  }
  const size_t room = kMaxPayloadBytes - std::min(out.size() + 1, kMaxPayloadBytes);
  const size_t cases = std::min(digest.cases.size(), room / kCaseBytes);
  out.varint(cases);
  for (const Case& each : digest.cases | std::views::take(cases)) {
    write_id(each.who);
    for (const uint8_t byte : {static_cast<uint8_t>(each.cause), each.speech_lost, each.video_lost})
      out.u8(byte);
    write_id(each.suspect);
  }
  return bytes;
}

std::optional<Digest> read_digest(Reader& in) {
  if (in.u8() != kDigestRecord) return std::nullopt;
  Digest digest{
      .depth = static_cast<uint8_t>(read_up_to(in, kDeepest)),
      .sender = static_cast<Digest::Sender>(read_up_to(in, static_cast<size_t>(Digest::Sender::root)))};
  for (size_t left = read_up_to(in, kMostRegions); left > 0; --left)
    digest.regions.push_back(read_region(in));
  for (uint32_t& count : digest.causes) count = read_up_to(in, kLargestCount);
  for (size_t left = read_up_to(in, kMostSuspects); left > 0; --left) {
    digest.suspects.push_back({ShortId{in.u32()}, read_up_to(in, kLargestCount),
                               read_up_to(in, kLargestCount), read_up_to(in, kLargestCount),
                               read_up_to(in, 1) == 1});
  }
  const auto percent = [&] { return static_cast<uint8_t>(read_up_to(in, 100)); };
  for (size_t left = read_up_to(in, kMostCases); left > 0; --left) {
    digest.cases.push_back({ShortId{in.u32()}, static_cast<Trouble>(read_up_to(in, kTroubles - 1)), percent(),
                            percent(), ShortId{in.u32()}});
  }
  return in.ok() ? std::optional{std::move(digest)} : std::nullopt;
}

}  // namespace tidemesh::overview
