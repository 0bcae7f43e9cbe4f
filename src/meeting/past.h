#pragma once

#include <functional>

#include "meeting/ledger.h"

// Which came first: an order, or a message, a caption or the end of a visit. What the chair held came first,
// whatever any clock says. Dates decide only for the rest.
namespace tidemesh::meeting {

// An order takes a second to spread, and the members' dates can be 5 s apart.
inline constexpr Date kRemovalTakes = 7000;

// For the names of an order's basis: the first and last of a few spans that hold all these dates. They are
// those of the records that its chair holds, and that are not clearly dated before it.
std::vector<uint64_t> spans_over(std::vector<Date> dates);

// A record's date.
struct When {
  When(Date as_written) : When(as_written, as_written) {}
  When(Date as_written, Date corrected) : written(as_written), date(corrected) {}

  Date written;  // by which orders name it
  Date date;
};

// An order's place among the records.
class OrderTime {
 public:
  OrderTime(const Ledger& orders, const Entry& order);

  Date date() const { return date_; }
  bool knew(Date record) const;
  bool is_surely_after(When record) const {
    return record.date + kDatesDifferBy < date_ || knew(record.written);
  }
  bool is_surely_before(When record) const {
    return date_ + kDatesDifferBy < record.date && !knew(record.written);
  }

  bool operator==(const OrderTime&) const = default;

 private:
  Date date_;
  std::vector<uint64_t> spans_;
};

// By name, or by their stamps if the earlier is an old order. They must be on one subject.
bool replaces(const Entry& later, const Entry& earlier);

// The first date, from that one on, at which that member did not chair. An appointment that bears no date
// counts from the beginning.
Date out_of_chair_from(const Chairs& chairs, const PeerId& id, Date date);

// The one that would hold, were these all the orders on their subject. Null if there are none.
const Entry* holding_among(const Ledger& orders, std::vector<const Entry*> given);

// Whether the record's author was still in a stay that had begun before that date.
using StayedSince = std::function<bool(Date)>;

// The certificate that vouched for that key in a record from `from` to `until`, or null. Of several it is the
// last. No later order changes it, and nor does its running out. One that runs out during a stay lasts for
// the rest of that, as it does at the door.
const Entry* certificate_during(const Ledger& orders, const PeerId& id, When from, When until,
                                const StayedSince& stayed_since);

}  // namespace tidemesh::meeting
