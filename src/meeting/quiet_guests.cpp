#include "meeting/quiet_guests.h"

#include <ranges>

#include "meeting/spreading.h"

namespace tidemesh::meeting {

const QuietGuests::Claim& QuietGuests::Guest::latest() const {
  return *std::ranges::max_element(claims, {}, [](const Claim& each) {
    return std::pair{each.seat->since, each.host};
  });
}

const GuestMember* QuietGuests::find(const PeerId& id) const {
  const std::optional<size_t> place = peek(guests_, id).place;
  return place ? &listed_[*place] : nullptr;
}

bool QuietGuests::has_later_pass_than(const Pass& pass) const {
  const auto guest = guests_.find(pass.who);
  return guest != guests_.end() && guest->second.latest().seat->since > pass.since;
}

std::map<PeerId, Stay> QuietGuests::seated_since(Date date) const {
  std::map<PeerId, Stay> seated;
  for (const auto& [id, guest] : guests_) {
    const auto [run, seat] = guest.latest();
    const Member* host = seat->arrived >= date ? mesh_.participant(run) : nullptr;
    if (host && log_.has_been_seen(host->id)) seated.emplace(id, seat->since);
  }
  return seated;
}

int64_t QuietGuests::Tally::surplus() const {
  const bool is_behind = is_present && (lacks_batches || hearsay.batch > told.batch);
  return is_behind ? std::min<int64_t>(latest().guests, kMostGuestsOfOneHost) - known : 0;
}

void QuietGuests::change_tally(RunTag host, const std::function<void(Tally&)>& change) {
  if (host == RunTag{}) return;
  Tally& tally = tallies_[host];
  const int64_t before = tally.surplus();
  change(tally);
  surplus_ += tally.surplus() - before;
  changes_ += tally.surplus() != before;
  if (!tally.is_present && tally.known == 0 && tally.hearsay.batch == 0) tallies_.erase(host);
}

void QuietGuests::count_at(Guest& guest, RunTag host) {
  if (guest.counted_at == host) return;
  change_tally(std::exchange(guest.counted_at, host), [](Tally& tally) { --tally.known; });
  change_tally(host, [](Tally& tally) { ++tally.known; });
}

void QuietGuests::set_hearsay(const GuestCounts::Count& count) {
  change_tally(count.host, [&](Tally& tally) { tally.hearsay = count; });
}

bool QuietGuests::rests_on_hearsay(RunTag host) const {
  return peek(tallies_, host).hearsay.batch > peek(tallies_, host).told.batch;
}

std::vector<GuestCounts::Count> QuietGuests::counts() const {
  std::vector<GuestCounts::Count> all;
  for (const Tally& tally : tallies_ | std::views::values) {
    if (tally.is_present && tally.latest().batch != 0) all.push_back(tally.latest());
  }
  return all;
}

void QuietGuests::follow_batches(Instant now) {
  constexpr size_t kFewSeats = 500;
  // A seat takes about 2 µs, so this is 2% of a core.
  constexpr Duration kRestPerSeat = 100us;
  const std::span<const RunTag> all = attendance_.hosts_of_batches();
  const std::span<const RunTag> news = all.subspan(std::exchange(batches_followed_, all.size()));
  hosts_with_news_.insert(news.begin(), news.end());
  std::erase_if(hosts_with_news_, [&](RunTag host) {
    const size_t seats = peek(hosts_, host).guests.size();
    if (seats > kFewSeats && !afford(reviewing_, now, static_cast<int64_t>(seats) * kRestPerSeat))
      return false;
    review_host(host);
    return true;
  });
}

void QuietGuests::handle(const MeshEvent& event) {
  const Member& member = mesh_.member(event.peer);
  if (event.kind == MeshEvent::Kind::gone || !hosts_.contains(member.run)) review_host(member.run);
  review(member.id);
}

void QuietGuests::review_exceptions() {
  for (const PeerId& id : std::exchange(exceptions_, {})) review(id);
  for (const PeerId& id : known_.latest | std::views::keys) review(id);
  for (const PeerId& id : log_.removed()) review(id);
}

void QuietGuests::review_host(RunTag run) {
  Host before;
  if (auto earlier = hosts_.extract(run)) before = std::move(earlier.mapped());
  for (const PeerId& id : before.guests)
    std::erase_if(guests_.at(id).claims, [&](const Claim& each) { return each.host == run; });

  const std::optional<Peer> peer = mesh_.find(run);
  const Member* member = run == mesh_.self().run ? &mesh_.self() : peer ? &mesh_.member(*peer) : nullptr;
  const Attendance::Run* told = member ? attendance_.find(member->id, run) : nullptr;
  unheard_hosts_.erase(run);
  Host host;
  size_t taken = 0;
  if (told && told->batch != 0) {
    for (const Attendance::Seat& seat : told->seats | std::views::values) {
      if (seat.run == RunTag{} || (seat.is_taken() && ++taken > kMostGuestsOfOneHost)) continue;
      std::vector<Claim>& claims = guests_[seat.who].claims;
      if (host.guests.insert(seat.who).second) claims.push_back({run, &seat});
      if (seat.since >= claims.back().seat->since) claims.back().seat = &seat;
      // As in Meeting::next_stamp().
      log_.follow_clock(seat.since + 1);
    }
    host.unlisted = std::max<size_t>(std::min<size_t>(told->guests, kMostGuestsOfOneHost), taken) - taken;
    hosts_.emplace(run, host);
  } else if (member && member->has_guests) {
    unheard_hosts_.insert(run);
  }
  change_tally(run, [&](Tally& tally) {
    tally.is_present = member != nullptr;
    if (told)
      tally.told = {run, told->batch,
                    static_cast<uint8_t>(std::min<uint64_t>(told->guests, kMostGuestsOfOneHost))};
    tally.lacks_batches = tally.told.guests != taken;
  });
  changes_ += host.unlisted != before.unlisted;
  unlisted_ += host.unlisted;
  unlisted_ -= before.unlisted;
  host.guests.merge(before.guests);
  for (const PeerId& id : host.guests) review(id);
}

bool QuietGuests::is_exception(const PeerId& id, Stamp since) const {
  const auto hosting = known_.latest.find(id);
  const bool is_known = hosting != known_.latest.end() && (hosting->second.pass.since >= since ||
                                                           hosting->second.stage == Hosting::Stage::here);
  return is_known || mesh_.find(id) || id == mesh_.self().id || log_.is_removed(id);
}

void QuietGuests::review(const PeerId& id) {
  const auto found = guests_.find(id);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  exceptions_.erase(id);
  if (guest.claims.empty()) {
    unlist(guest);
    count_at(guest, {});
    guests_.erase(found);
    return;
  }
  const auto [host, seat] = guest.latest();
  count_at(guest, seat->is_taken() ? host : RunTag{});
  if (!seat->is_taken() || host == mesh_.self().run) return unlist(guest);
  if (is_exception(id, seat->since)) {
    exceptions_.insert(id);
    return unlist(guest);
  }
  if (!guest.place) {
    guest.place = listed_.size();
    listed_.emplace_back();
  }
  GuestMember member{{.id = id, .run = seat->run, .name = seat->name}, host};
  changes_ += !is_same_guest(member, listed_[*guest.place]);
  listed_[*guest.place] = std::move(member);
}

void QuietGuests::unlist(Guest& guest) {
  if (!guest.place) return;
  const size_t place = *guest.place;
  guests_.at(listed_.back().id).place = place;
  std::swap(listed_[place], listed_.back());
  listed_.pop_back();
  guest.place.reset();
  ++changes_;
}

}  // namespace tidemesh::meeting
