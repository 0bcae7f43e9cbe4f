#include "meeting/late_orders.h"

#include "meeting/clashes.h"

namespace tidemesh::meeting {
namespace {

// An order reaches all of a large meeting in well under half of this.
constexpr int64_t kLateAfterMs = 2000;

// A chair stamps by its own clock, unless that is far from the members'.
int64_t age_ms(const Log& log, const Entry& order, Date today, const CommonDate& dates) {
  const auto common = static_cast<int64_t>(dates.from(log, today));
  const std::optional<int64_t> ahead = dates.ahead_ms(order.author);
  const int64_t its_own = ahead ? static_cast<int64_t>(today) + *ahead : common;
  return (std::abs(its_own - common) < static_cast<int64_t>(kSlackMs) ? its_own : common) -
         static_cast<int64_t>(order.stamp);
}

}  // namespace

// A member pushes on what it has fetched across a cut, so being pushed does not show that an order is new.
void LateOrders::overhear(Date today, const CommonDate& dates, const Message& message) {
  const auto* pushed = std::get_if<Pushed>(&message);
  const auto* fetched = std::get_if<Fetched>(&message);
  const Entry* order = pushed ? &pushed->entry : fetched ? &fetched->entry : nullptr;
  if (!order || (!order->as<Mute>() && !order->as<CameraOrder>()) ||
      log_.weigh(*order, today) != Log::Verdict::wanted)
    return;
  const Log::ById& held = log_.by_id(Section::orders);
  if (ids_.size() > 2 * held.size()) std::erase_if(ids_, [&](EntryId id) { return !held.contains(id); });
  if (fetched || age_ms(log_, *order, today, dates) > kLateAfterMs) ids_.insert(order->id);
}

}  // namespace tidemesh::meeting
