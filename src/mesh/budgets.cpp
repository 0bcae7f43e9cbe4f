#include "mesh/budgets.h"

#include "base/bytes.h"
#include "base/random.h"

namespace tidemesh {
namespace {

struct Terms {
  int part;            // it may take one part in so many, of the uplink and of a core
  Duration work;       // of a core for one errand, rounded up
  double burst_bytes;  // the most that an honest asker needs at once; a second's share if that is more
};

// In the order of Errand.
constexpr std::array<Terms, 12> kTerms{{
    {16, 5us, 32'000},     // knock: a few hundred newcomers at a door
    {8, 300us, 96'000},    // hello: the same; a signature and five key agreements
    {32, 5us, 32'000},     // path: a link that keeps moving
    {32, 5us, 32'000},     // passed knock: a region that looks for one member through its anchor
    {1024, 1ms, 100'000},  // introductions: a newcomer asks two or three times, and then never
    {32, 60us, 32'000},    // announcement: a signature
    {32, 200us, 32'000},   // rumours: corrections of a whole directory
    {32, 60us, 500'000},   // lookup: the announcements of 3,000 members
    {32, 60us, 1},         // letter: the meeting paces its answers, and charges for what a letter holds
    {32, 5us, 500'000},    // load: two of the longest probes
    {16, 10us, 250'000},   // routing: every stream resumed after a failure
    {4, 10us, 250'000},    // repair: a path that loses a quarter
}};
// Time for the signatures of 3,000 members.
constexpr Duration kBurstOfWork = 200ms;
// It takes this many hosts to use up what is kept for the modest.
constexpr int kModestHosts = 32;

constexpr size_t index(Errand errand) { return static_cast<size_t>(errand); }

}  // namespace

void Budgets::set_upload(Rate upload) { upload_ = std::max(upload, kLeastUpload); }

void Budgets::forget(Peer peer) {
  if (index(peer) < members_.size()) members_[index(peer)] = {};
}

void Budgets::spend(Instant now, Budget& budget, Errand errand, size_t bytes, int times) const {
  static_assert(kTerms.size() == kFromAddresses + kFromMembers);
  const Terms& terms = kTerms[index(errand)];
  const Rate rate = upload_ * (1.0 / terms.part);
  budget.uplink.spend(now, rate.time_for(static_cast<double>(bytes) * times),
                      std::max<Duration>(rate.time_for(terms.burst_bytes), 1s));
  budget.processor.spend(now, terms.work * terms.part * times, kBurstOfWork * terms.part);
}

bool Budgets::allows(Instant now, Peer from, Errand errand) const {
  return index(from) >= members_.size() || members_[index(from)].at(index(errand) - kFromAddresses).has(now);
}

void Budgets::charge(Instant now, Peer from, Errand errand, size_t bytes_sent) {
  if (index(from) >= members_.size()) members_.resize(index(from) + 1);
  spend(now, members_[index(from)].at(index(errand) - kFromAddresses), errand, bytes_sent);
}

bool Budgets::admit(Instant now, const Address& from, Errand errand, size_t bytes_to_send) {
  Door& door = doors_.at(index(errand));
  // An IPv6 host has a whole /64 to itself.
  const uint64_t name = from.is_v4() ? from.v4_ip() : Reader{from.ip}.u64();
  Budget& host = door.hosts[scramble(name ^ seed_) % door.hosts.size()];
  if (host.has(now) && door.for_the_modest.has(now)) {
    spend(now, host, errand, bytes_to_send, kModestHosts);
    spend(now, door.for_the_modest, errand, bytes_to_send);
    return true;
  }
  if (!door.for_anybody.has(now)) return false;
  spend(now, door.for_anybody, errand, bytes_to_send);
  return true;
}

}  // namespace tidemesh
