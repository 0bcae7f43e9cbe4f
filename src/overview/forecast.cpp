#include "overview/forecast.h"

#include <cmath>

#include "guest/room.h"
#include "relay/pacer.h"

// Rates are in kbit/s. journal/will-it-work.md has the days that chose the constants.
namespace tidemesh::overview {
namespace {

using Verdict = Forecast::Verdict;

// What it takes to bring one viewer one stream, with headers and spare symbols.
constexpr double kLargeTile = 515;
constexpr double kLargeTileAtItsFloor = 190;
constexpr double kSmallTile = 120;
constexpr double kSpeechAndControl = 250;
constexpr size_t kTilesOfAGuest = 16;
// Of the upload. With 0.7, three of fifteen simulated days that were given a yes went less than well.
constexpr double kUsable = 0.6;
// For a yes, of what members need beyond what guests do. Two days with no guests and 1 and 12% to spare
// served 88% of pairs.
constexpr double kMembersSlack = 0.25;
// A member who has yet to come is taken to bring a modest home line.
constexpr double kUsualUpload = 10'000;
// Behind symmetric NATs, as on most mobile networks.
constexpr double kWalledGuests = 0.2;
constexpr double kWalledMembers = 0.1;
// So many of a region's guests can sit in the next town.
constexpr double kGuestsFromElsewhere = 0.25;
// With more people, the meeting should outlive its only open member.
constexpr size_t kMostForOneDoor = 50;

struct Supply {
  double upload = 0;
  double open_upload = 0;
  double untested_upload = 0;
  std::array<double, kSeats.size()> guest_upload{};
  size_t open_nodes = 0;

  void add(const Supply& other) {
    upload += other.upload;
    open_upload += other.open_upload;
    untested_upload += other.untested_upload;
    for (size_t i = 0; i < kSeats.size(); ++i) guest_upload[i] += other.guest_upload[i];
    open_nodes += other.open_nodes;
  }
};

struct Part {
  Supply supply;
  double share = 0;  // of the people
};

Supply supply_of(const Totals& totals) {
  const double unit = kUploadUnit.kbps();
  Supply supply{
      unit * totals.upload, unit * totals.open_upload, unit * totals.untested_upload, {}, totals.open_nodes};
  for (size_t i = 0; i < kSeats.size(); ++i) supply.guest_upload[i] = unit * totals.*kSeats[i].second;
  return supply;
}

// Of so many nodes, each with that upload.
Supply supply_of(double nodes, Rate upload) {
  Supply supply{nodes * upload.kbps()};
  for (size_t i = 0; i < kSeats.size(); ++i) {
    const Rate when_full = kSeats[i].first * static_cast<double>(meeting::kMostGuestsOfOneHost);
    supply.guest_upload[i] = nodes * std::min(guest::room_in(upload), when_full).kbps();
  }
  return supply;
}

class Reckoning {
 public:
  Reckoning(const std::vector<Picture::Area>& areas, const Expected& expected) : expected_(expected) {
    Totals all;
    for (const Picture::Area& area : areas) all += area.totals;
    const auto beyond = [](size_t wanted, size_t here) {
      return static_cast<double>(wanted - std::min(wanted, here));
    };
    const double members_to_come = beyond(expected.people - expected.guests, all.people - all.guests);
    walled_ = all.walled + std::floor(kWalledMembers * members_to_come +
                                      kWalledGuests * beyond(expected.guests, all.guests));
    needs_door_ = expected.people > all.people;
    for (const auto& [place, member, totals] : areas) {
      const double share = (totals.nodes + totals.guests) / std::max<double>(all.nodes + all.guests, 1);
      parts_.push_back({supply_of(totals), share});
      parts_.back().supply.add(supply_of(share * members_to_come, Rate::from_kbps(kUsualUpload)));
    }
  }

  void set_cameras(size_t cameras) { expected_.cameras = cameras; }

  Forecast weigh() const {
    const Supply all = whole();
    const size_t doors = expected_.people > kMostForOneDoor ? 2 : needs_door_;
    const double open_lacks =
        walled_ * need(kLargeTile) / std::max(people(), 1.0) - kUsable * all.open_upload;
    const auto more_open =
        static_cast<size_t>(std::ceil(std::max(open_lacks, 0.0) / kUsable / relay().upload));
    Forecast result{
        .upload_kbps = {static_cast<size_t>(kUsable * all.upload), static_cast<size_t>(need(kLargeTile))},
        .open_nodes = {all.open_nodes, std::max(doors, more_open > 0 ? all.open_nodes + more_open : 0)},
        .guest_places = {static_cast<size_t>(places(all, kLargeTile)), expected_.guests}};
    const auto is_met = [](const Forecast::Balance& balance) { return balance.has >= balance.needs; };
    const bool is_ample = fits(all, kLargeTile) && is_met(result.open_nodes) &&
                          std::ranges::all_of(parts_, [&](const Part& part) { return unseated(part) < 1; });
    // What is only unknown is no reason for a yes, and none for a no.
    Supply at_best = all;
    at_best.open_upload += all.untested_upload;
    const bool may_have_door = all.open_nodes > 0 || all.untested_upload > 0;
    const bool will_do = (may_have_door || !needs_door_) && fits(at_best, kLargeTileAtItsFloor);
    result.verdict = is_ample ? Verdict::yes : will_do ? Verdict::tight : Verdict::no;
    return result;
  }

  // Where most guests lack a place, or else where the upload falls furthest short. Says which area that is.
  size_t add_relay() {
    const auto neediest = std::ranges::max_element(parts_, {}, [&](const Part& part) {
      return std::pair{std::floor(unseated(part)),
                       part.share * need(kLargeTile) - kUsable * part.supply.upload};
    });
    neediest->supply.add(relay());
    return static_cast<size_t>(neediest - parts_.begin());
  }

 private:
  static Supply relay() {
    Supply supply = supply_of(1, Pacer::pace_for(kRelayUpload));
    supply.open_upload = supply.upload;
    supply.open_nodes = 1;
    return supply;
  }
  double people() const { return static_cast<double>(expected_.people); }
  double guests() const { return static_cast<double>(expected_.guests); }

  Supply whole() const {
    Supply all;
    for (const Part& part : parts_) all.add(part.supply);
    return all;
  }

  double seat(size_t most_tiles, double large_tile) const {
    const size_t tiles = std::min(expected_.cameras, most_tiles);
    const size_t large = std::min(expected_.large, tiles);
    return kSpeechAndControl + large_tile * static_cast<double>(large) +
           kSmallTile * static_cast<double>(tiles - large);
  }
  double need(double large_tile) const {
    const double of_members = (people() - guests()) * seat(SIZE_MAX, large_tile);
    const double of_guests = guests() * seat(kTilesOfAGuest, large_tile);
    const double slack = large_tile < kLargeTile ? 0 : kMembersSlack * std::max(of_members - of_guests, 0.0);
    return of_members + of_guests + slack;
  }
  // What guests could have grows ever more slowly with the seat, so a straight line never overstates it.
  double places(const Supply& supply, double large_tile) const {
    const double each = seat(kTilesOfAGuest, large_tile);
    double smaller = 0, upload = 0;
    for (size_t i = 0; i < kSeats.size() && each > smaller; ++i) {
      const double larger = kSeats[i].first.kbps();
      upload += (supply.guest_upload[i] - upload) * (std::min(each, larger) - smaller) / (larger - smaller);
      smaller = larger;
    }
    return upload / each;
  }
  double unseated(const Part& part) const {
    return std::max((1 - kGuestsFromElsewhere) * part.share * guests() - places(part.supply, kLargeTile),
                    0.0);
  }
  bool fits(const Supply& all, double large_tile) const {
    return need(large_tile) <= kUsable * all.upload && guests() <= places(all, large_tile) &&
           walled_ * need(large_tile) <= kUsable * all.open_upload * people();
  }

  Expected expected_;
  std::vector<Part> parts_;
  double walled_ = 0;
  bool needs_door_ = false;
};

}  // namespace

Forecast forecast(const std::vector<Picture::Area>& areas, const Expected& expected) {
  constexpr size_t kMostRelays = 4096;
  const Reckoning as_it_is{areas, expected};
  Forecast result = as_it_is.weigh();
  if (result.verdict == Verdict::yes || areas.empty()) return result;

  for (const Picture::Area& area : areas) result.relays.push_back({area.place, area.member});
  Reckoning with_relays = as_it_is;
  for (size_t added = 0; added < kMostRelays && with_relays.weigh().verdict != Verdict::yes; ++added)
    ++result.relays[with_relays.add_relay()].count;
  std::erase_if(result.relays, [](const Forecast::Relays& each) { return each.count == 0; });
  std::ranges::stable_sort(result.relays, std::greater{}, &Forecast::Relays::count);

  Reckoning with_fewer = as_it_is;
  for (size_t cameras = expected.cameras; cameras > 0 && !result.fewer_cameras; --cameras) {
    with_fewer.set_cameras(cameras);
    if (with_fewer.weigh().verdict == Verdict::yes) result.fewer_cameras = cameras;
  }
  return result;
}

}  // namespace tidemesh::overview
