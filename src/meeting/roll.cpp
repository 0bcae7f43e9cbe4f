#include "meeting/roll.h"

#include <bit>
#include <utility>

#include "base/algorithms.h"
#include "meeting/fields.h"

namespace tidemesh::meeting {
namespace {

// Added to the number of pages on the wire, so no roll has just that many.
constexpr uint64_t kVeiled = 1024;

}  // namespace

Fingerprint fingerprint_of(const PeerId& id) {
  Fingerprint fingerprint;
  Reader{id.key}.fill(fingerprint);
  return fingerprint;
}

Fingerprint veil_of(const Key& meeting, const Fingerprint& name) {
  Fingerprint veil = mac_of(meeting, name);
  veil[0] = name[0];
  veil[1] = static_cast<uint8_t>((veil[1] & 0xfe) | (name[1] & 1));
  return veil;
}

uint64_t RollPage::page_of(const Fingerprint& member, uint64_t pages) { return start_of(member) % pages; }

bool RollPage::in_range() const {
  return std::has_single_bit(pages) && pages <= kMostPages && page < pages && listed.size() <= kMostListed;
}

void RollPage::veil(const Key& meeting) {
  if (std::exchange(veiled, true)) return;
  for (Fingerprint& name : listed) name = veil_of(meeting, name);
}

void RollPage::write(Writer& out) const { Packer{out}(veiled ? pages | kVeiled : pages, page, listed); }

RollPage RollPage::read(Reader& in) {
  RollPage roll;
  Unpacker{in}(roll.pages, roll.page, roll.listed);
  roll.veiled = roll.pages & kVeiled;
  roll.pages &= ~kVeiled;
  return roll;
}

std::vector<RollPage> make_roll(const std::vector<Fingerprint>& members, bool veiled) {
  const uint64_t fewest = std::bit_ceil(divide_up(members.size(), RollPage::kMostListed));
  for (uint64_t pages = std::min(fewest, RollPage::kMostPages);; pages *= 2) {
    if (pages == kVeiled) continue;
    std::vector<RollPage> roll;
    for (uint64_t page = 0; page < pages; ++page) roll.push_back({pages, page, {}, veiled});
    bool fits = true;
    for (const Fingerprint& member : members) {
      std::vector<Fingerprint>& listed = roll[RollPage::page_of(member, pages)].listed;
      if (contains(listed, member)) continue;
      fits = fits && listed.size() < RollPage::kMostListed;
      if (listed.size() < RollPage::kMostListed) listed.push_back(member);
    }
    if (fits || pages == RollPage::kMostPages) return roll;
  }
}

}  // namespace tidemesh::meeting
