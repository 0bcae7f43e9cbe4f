#include "judge/caps.h"

#include "judge/rules.h"
#include "judge/spans.h"

namespace tidemesh::lab {
namespace {

Rate cap_of(const LinkChange& change) { return std::min(change.told_cap, change.link.up); }

// A cap, from when it comes into force until the node must have taken up the next one.
struct Allowance {
  Span span;
  Rate cap;
};

std::vector<Allowance> allowances_of(const Record& record, PeerIndex peer) {
  std::vector<Allowance> allowances{{.cap = record.cast.peers[peer].link.up}};
  for (const LinkChange& change : record.peers[peer].links) {
    const bool told = change.told_cap <= change.link.up;
    allowances.back().span.to = change.at + (told ? rules::kAfterToldCap : rules::kAfterUntoldCap);
    allowances.push_back({{.from = change.at}, cap_of(change)});
  }
  return allowances;
}

Rate allowed_in(const std::vector<Allowance>& allowances, Span window) {
  Rate most;
  for (const auto& [span, cap] : allowances) {
    if (span.from < window.to && window.from < span.to) most = std::max(most, cap);
  }
  return most;
}

struct Excess {
  Duration at{};
  Rate offered;
  Rate cap = Rate::from_kbps(1);

  double ratio() const { return offered / cap; }
};

}  // namespace

void check_cap(const Record& record, PeerIndex peer, Breaches& breaches) {
  const OfferedBytes& offered = record.peers[peer].offered;
  const std::vector<Allowance> allowances = allowances_of(record, peer);
  constexpr Duration kSlot = OfferedBytes::kSlot;
  constexpr Duration kWindow = rules::kCapWindow;

  uint64_t bytes = offered.total({0s, kWindow});
  for (Duration second = 0s; second < kSlot * std::ssize(offered.slots); second += 1s) {
    Excess worst;
    for (Duration at = second; at < second + 1s; at += kSlot) {
      const Excess excess{at, Rate::of(static_cast<double>(bytes), kWindow),
                          allowed_in(allowances, {at, at + kWindow})};
      if (excess.ratio() > worst.ratio()) worst = excess;
      bytes += offered.total({at + kWindow, at + kWindow + kSlot}) - offered.total({at, at + kSlot});
    }
    if (worst.offered <= worst.cap) continue;
    breaches.add(Breach::over_cap, worst.at, peer, worst.ratio(), [&] {
      return fmt::format("{} offered {:.0f} kbit in a second, {:.2f}% over its cap of {:.0f}",
                         record.cast.peers[peer].name, worst.offered.kbps(), 100 * (worst.ratio() - 1),
                         worst.cap.kbps());
    });
  }
}

Rate cap_at(const Record& record, PeerIndex peer, Duration at) {
  const LinkChange* change = in_force(record.peers[peer].links, at);
  return change ? cap_of(*change) : record.cast.peers[peer].link.up;
}

}  // namespace tidemesh::lab
