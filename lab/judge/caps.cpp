#include "judge/caps.h"

#include "judge/rules.h"
#include "judge/spans.h"

namespace tidemesh::lab {
namespace {

constexpr Rate kNoCap = Rate::from_kbps(1e15);

Rate cap_of(const LinkChange& change) { return std::min(change.told_cap.value_or(kNoCap), change.link.up); }

// A cap, from when it comes into force until the node must have taken up the next one.
struct Allowance {
  Span span;
  Rate cap;
};

// `rule` gives the cap that a change brings, and the time that there is to take it up.
std::vector<Allowance> allowances_of(const Record& record, PeerIndex peer, const auto& rule) {
  const PeerSpec& spec = record.cast.peers[peer];
  std::vector<Allowance> allowances{{.cap = rule(LinkChange{0s, spec.link, spec.first_cap()}).first}};
  for (const LinkChange& change : record.peers[peer].links) {
    const auto [cap, allowed] = rule(change);
    allowances.back().span.to = change.at + allowed;
    allowances.push_back({{.from = change.at}, cap});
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

void check(const OfferedBytes& offered, const std::vector<Allowance>& allowances, PeerIndex peer,
           std::string_view name, Breaches& breaches) {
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
      return fmt::format("{} offered {:.0f} kbit in a second, {:.2f}% over its cap of {:.0f}", name,
                         worst.offered.kbps(), 100 * (worst.ratio() - 1), worst.cap.kbps());
    });
  }
}

// A line's rate is an untold cap on all that its peers offer it, once they have had time to find it.
void check_line(const Record& record, PeerIndex first, Breaches& breaches) {
  std::vector<Allowance> allowances = allowances_of(record, first, [](const LinkChange& change) {
    return std::pair{change.link.up, rules::kAfterUntoldCap};
  });
  OfferedBytes sum;
  for (const PeerIndex peer : record.cast.on_line_of(first)) {
    const PeerLog& log = record.peers[peer];
    for (const Span& run : log.runs)
      allowances.push_back({{run.from, run.from + rules::kAfterUntoldCap}, kNoCap});
    for (int64_t slot = 0; slot < std::ssize(log.offered.slots); ++slot)
      sum.add(OfferedBytes::kSlot * slot, log.offered.slots[slot]);
  }
  const PeerSpec& spec = record.cast.peers[first];
  check(sum, allowances, first, (spec.site ? "the site of " : "") + spec.name, breaches);
}

}  // namespace

void check_cap(const Record& record, PeerIndex peer, Breaches& breaches) {
  const PeerSpec& spec = record.cast.peers[peer];
  // One that is told the rate of a line of its own has nothing to find when it starts.
  const bool knows_its_line = spec.cap == Cap::line && !spec.site;
  const auto rule = [&](const LinkChange& change) {
    const Rate told = change.told_cap.value_or(kNoCap);
    return knows_its_line && told > change.link.up ? std::pair{change.link.up, rules::kAfterUntoldCap}
                                                   : std::pair{told, rules::kAfterToldCap};
  };
  if (spec.cap != Cap::none)
    check(record.peers[peer].offered, allowances_of(record, peer, rule), peer, spec.name, breaches);
  if (!knows_its_line && record.cast.first_on_line_of(peer) == peer) check_line(record, peer, breaches);
}

Rate cap_at(const Record& record, PeerIndex peer, Duration at) {
  const PeerSpec& spec = record.cast.peers[peer];
  const LinkChange* change = in_force(record.peers[peer].links, at);
  return cap_of(change ? *change : LinkChange{0s, spec.link, spec.first_cap()});
}

}  // namespace tidemesh::lab
