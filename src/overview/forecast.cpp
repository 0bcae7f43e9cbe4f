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
  double guest_upload = 0;
  size_t nodes = 0;
  size_t open_nodes = 0;

  void add(const Supply& other) {
    upload += other.upload;
    open_upload += other.open_upload;
    guest_upload += other.guest_upload;
    nodes += other.nodes;
    open_nodes += other.open_nodes;
  }
};

struct Part {
  Supply supply;
  double share = 0;  // of the people
};

double room_in(double upload) { return guest::room_in(Rate::from_kbps(upload)).kbps(); }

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
    const double unit = kUploadUnit.kbps();
    for (const auto& [place, member, totals] : areas) {
      const double share = (totals.nodes + totals.guests) / std::max<double>(all.nodes + all.guests, 1);
      const double brought = share * members_to_come * kUsualUpload;
      parts_.push_back({{unit * totals.upload + brought, unit * totals.open_upload,
                         unit * totals.guest_upload + room_in(brought),
                         totals.nodes + static_cast<size_t>(share * members_to_come), totals.open_nodes},
                        share});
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
    const bool will_do = (all.open_nodes > 0 || !needs_door_) && fits(all, kLargeTileAtItsFloor);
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
    const double upload = Pacer::pace_for(kRelayUpload).kbps();
    return {upload, upload, room_in(upload), 1, 1};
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
    return (people() - guests()) * seat(SIZE_MAX, large_tile) + guests() * seat(kTilesOfAGuest, large_tile);
  }
  double places(const Supply& supply, double large_tile) const {
    return std::min(supply.guest_upload / seat(kTilesOfAGuest, large_tile),
                    static_cast<double>(supply.nodes * meeting::kMostGuestsOfOneHost));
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
