#include "meeting/history/caption_terms.h"

namespace tidemesh::meeting {
namespace {

// Void ones too. Each comes after those that it names, and otherwise by its date.
std::vector<const Entry*> captioner_orders(const Ledger& ledger) {
  std::vector<const Entry*> due = ledger.all_on({kTopic<Captioner>});
  std::ranges::sort(due, std::greater{}, [&](const Entry* order) {
    return std::pair{ledger.date_of(*order), order->name()};
  });
  std::vector<const Entry*> sorted;
  std::map<const Entry*, bool> is_placed;  // of those that have been looked at
  while (!due.empty()) {
    const Entry* order = due.back();
    if (const auto [known, is_new] = is_placed.try_emplace(order); !is_new) {
      if (!std::exchange(known->second, true)) sorted.push_back(order);
      due.pop_back();
    } else if (order->basis) {
      for (const EntryId name : order->basis->replaces) {
        const Entry* earlier = ledger.find(name);
        if (earlier != nullptr && earlier->as<Captioner>() != nullptr) due.push_back(earlier);
      }
    }
  }
  return sorted;
}

std::vector<CaptionTerm::Break> breaks_of(const Ledger& ledger, const PeerId& who) {
  const std::vector<const Entry*> orders = ledger.counting({kTopic<Certificate>, who});
  std::vector<CaptionTerm::Break> breaks;
  for (const Entry* removal : orders) {
    if (removal->as<Removal>() == nullptr) continue;
    CaptionTerm::Break pause{{ledger, *removal}};
    for (const Entry* later : orders) {
      if (later->as<Certificate>() != nullptr && replaces(*later, *removal))
        pause.until.emplace_back(ledger, *later);
    }
    breaks.push_back(std::move(pause));
  }
  return breaks;
}

}  // namespace

bool CaptionTerm::covers(When written) const {
  const auto falls_in = [&](const Break& each) {
    return each.from.is_surely_before(written) && std::ranges::all_of(each.until, [&](const OrderTime& end) {
             return end.is_surely_after(written);
           });
  };
  return !is_void && !(ended && ended->is_surely_before(written)) && std::ranges::none_of(breaks, falls_in);
}

CaptionTerms caption_terms(const Log& log) {
  const Ledger& ledger = log.orders();
  CaptionTerms terms;
  std::vector<CaptionTerm*> running;
  std::map<PeerId, EntryId> latest;
  for (const Entry* order : captioner_orders(ledger)) {
    const PeerId& who = order->as<Captioner>()->who;
    CaptionTerm term{who, terms.size(), {ledger, *order}, !ledger.counts(*order)};
    // To be named again ends nothing.
    for (CaptionTerm* each : running) {
      if (!term.is_void && each->who != who) each->ended = term.began;
    }
    std::erase_if(running, [](const CaptionTerm* each) { return each->ended.has_value(); });
    if (who == kEverybody || log.is_hidden(who)) continue;
    term.previous = std::exchange(latest[who], order->name());
    term.breaks = breaks_of(ledger, who);
    running.push_back(&terms.emplace(order->name(), std::move(term)).first->second);
  }
  return terms;
}

}  // namespace tidemesh::meeting
