#include <algorithm>

#include "base/algorithms.h"
#include "guest/pod/host.h"

// Who is in which pod, and the links between them.
namespace tidemesh::pod {
namespace {

// Of the deadline. A guest whose round trip is longer is far from the others, and has no time for a relay.
constexpr double kFarAbove = 0.4;
// Of 110 links that real browsers opened at once, at 2% loss, the slowest took 1.4 s.
constexpr Duration kOpensWithin = 2s;
// Each takes a few milliseconds of the thread that draws a page.
constexpr int kMostOpening = 12;
constexpr Duration kStaysOut = 5s;
constexpr int kMostDoublings = 6;
constexpr Duration kProvedAfter = 30s;
constexpr int kMissesOfAHungLink = 8;
// With fewer, they may be the ones that cannot be reached.
constexpr int kFailuresThatTell = 3;
constexpr int kMostSignals = 4;

}  // namespace

bool Host::handle_word(Instant now, GuestId from, ByteView bytes) {
  const std::optional<Word> word = decode_word(bytes);
  if (!word) return false;
  const auto* consent = std::get_if<Consent>(&*word);
  if (consent && !guests_.contains(from)) {
    Guest& guest = guests_.try_emplace(from).first->second;
    guest.seat.id = from;
    std::copy_n(keys_.next().begin(), guest.key.size(), guest.key.begin());
  }
  const auto found = guests_.find(from);
  if (found == guests_.end()) return true;
  Guest& guest = found->second;
  guest.consents |= consent != nullptr;
  if (consent) guest.line.set_offer(consent->upload);
  if (const auto* receipt = std::get_if<Receipt>(&*word)) take_receipt(now, guest, *receipt);
  if (const auto* open = std::get_if<OpenLinks>(&*word)) note_open(guest, *open);
  if (const auto* signal = std::get_if<Signal>(&*word)) pass_signal(guest, *signal);
  if (std::holds_alternative<Withdrawal>(*word)) {
    guest.consents = false;
    send_out(now, guest);
  }
  return true;
}

void Host::forget(GuestId id) {
  if (auto gone = guests_.extract(id)) leave(gone->second);
}

std::optional<PodId> Host::pod_of(GuestId id) const {
  const auto found = guests_.find(id);
  return found == guests_.end() ? std::nullopt : found->second.pod;
}

bool Host::is_linked(GuestId id) const {
  const auto found = guests_.find(id);
  if (found == guests_.end() || !found->second.pod) return false;
  const Guest& guest = found->second;
  int relays = 0, linked = 0;
  for (const Guest* other : pods_[*guest.pod]) {
    if (other == nullptr || other == &guest || !other->relays() || !other->has_been_linked) continue;
    ++relays;
    linked += guest.ways[other->place].is_open;
  }
  return 2 * linked > relays;
}

void Host::review(Instant now, std::span<const Seated> seated, bool is_short) {
  review_lines(now);
  for (auto& [id, guest] : guests_) {
    const auto seat = std::ranges::find(seated, id, &Seated::id);
    if (seat == seated.end()) {
      leave(guest);
      continue;
    }
    guest.seat = *seat;
    if (is_short && !guest.pod && guest.consents && now >= guest.out_until &&
        seat->rtt < deadline_ * kFarAbove)
      join(guest);
  }
  for (auto& [id, guest] : guests_) {
    if (guest.pod) review_links(now, guest);
  }
  give_terms();
}

void Host::join(Guest& guest) {
  auto pod = std::ranges::find_if(pods_, [](const Pod& each) { return contains(each, nullptr); });
  if (pod == pods_.end()) pod = pods_.insert(pod, Pod{});
  guest.pod = static_cast<PodId>(pod - pods_.begin());
  guest.place = static_cast<size_t>(std::ranges::find(*pod, nullptr) - pod->begin());
  (*pod)[guest.place] = &guest;
}

void Host::leave(Guest& guest) {
  if (!guest.pod) return;
  Pod& pod = pods_[*std::exchange(guest.pod, std::nullopt)];
  pod[guest.place] = nullptr;
  for (Guest* other : pod) {
    if (other == nullptr) continue;
    hang_up(guest, *other);
    other->ways[guest.place] = {};
  }
  guest.ways = {};
}

// Each return costs every other guest of its pod a connection.
void Host::send_out(Instant now, Guest& guest) {
  if (guest.pod) guest.out_until = now + kStaysOut * (1 << std::min(guest.times_out++, kMostDoublings));
  leave(guest);
}

void Host::review_links(Instant now, Guest& guest) {
  int failures = 0;
  for (Guest* other : pods_[*guest.pod]) {
    if (other == nullptr || other == &guest) continue;
    Way& way = guest.ways[other->place];
    if (way.is_open && now > way.dialled_at + kProvedAfter) way.dials = 1;
    if (way.misses >= kMissesOfAHungLink) hang_up(guest, *other);
    if (way.is_open) continue;
    failures += way.dials > 0 && now > way.dialled_at + kOpensWithin && other->has_been_linked;
    const bool is_due =
        way.dials == 0 || now > way.dialled_at + kOpensWithin * (1 << std::min(way.dials, kMostDoublings));
    if (is_due && (guest.relays() || other->relays()) && may_dial(now, guest) && may_dial(now, *other))
      dial(now, guest, *other);
  }
  // As behind a symmetric NAT. It would only keep another out.
  if (!guest.has_been_linked && failures >= kFailuresThatTell) send_out(now, guest);
}

bool Host::may_dial(Instant now, const Guest& guest) {
  return std::ranges::count_if(guest.ways, [&](const Way& way) {
           return way.to != nullptr && !way.is_open && now <= way.dialled_at + kOpensWithin;
         }) < kMostOpening;
}

void Host::dial(Instant now, Guest& a, Guest& b) {
  const auto has_it = [&](const Way& way) { return way.to != nullptr && way.id == last_link_; };
  do ++last_link_;
  while (std::ranges::any_of(a.ways, has_it) || std::ranges::any_of(b.ways, has_it));
  const int dials = a.ways[b.place].dials + 1;
  a.ways[b.place] = {.to = &b, .id = last_link_, .dials = dials, .dialled_at = now};
  b.ways[a.place] = {.to = &a, .id = last_link_, .dials = dials, .dialled_at = now};
  a.owes_terms = b.owes_terms = true;
}

void Host::hang_up(Guest& a, Guest& b) {
  if (a.ways[b.place].to == nullptr) return;
  for (Way* way : {&a.ways[b.place], &b.ways[a.place]})
    *way = {.dials = way->dials, .dialled_at = way->dialled_at};
  a.owes_terms = b.owes_terms = true;
}

void Host::note_open(Guest& guest, const OpenLinks& open) {
  for (Way& way : guest.ways) {
    if (way.to == nullptr) continue;
    const auto link = std::ranges::find(open.links, way.id, &OpenLinks::Link::id);
    way.rtt = link == open.links.end() ? std::nullopt : std::optional{link->rtt};
    Way& back = way.to->ways[guest.place];
    way.is_open = back.is_open = way.rtt && back.rtt;
    if (way.is_open) guest.has_been_linked = way.to->has_been_linked = true;
  }
}

void Host::pass_signal(Guest& from, const Signal& signal) {
  for (Way& way : from.ways) {
    if (way.to == nullptr || way.id != signal.link || way.signals == kMostSignals) continue;
    ++way.signals;
    output_.push_back({way.to->seat.id, share(encode(signal))});
  }
}

void Host::give_terms() {
  for (auto& [id, guest] : guests_) {
    if (!std::exchange(guest.owes_terms, false)) continue;
    Terms terms{guest.key, {}};
    for (const Way& way : guest.ways) {
      if (way.to != nullptr) terms.links.push_back(way.id);
    }
    output_.push_back({id, share(encode(terms))});
  }
}

}  // namespace tidemesh::pod
