#pragma once

#include "meeting/ledger.h"

// Which came first: an order, or a message, a caption or the end of a visit. What the chair held came first,
// whatever any clock says. Dates decide only for the rest.
namespace tidemesh::meeting {

// Between nodes that each go by the members' date.
inline constexpr Date kDatesDifferBy = 5000;

// For the names of an order's basis: the first and last of a few spans that hold all these dates. They are
// those of the records that its chair holds, and that are not clearly dated before it.
std::vector<uint64_t> spans_over(std::vector<Date> dates);

// An order's place among the records, which are given by their dates as they were signed.
class OrderTime {
 public:
  OrderTime(const Ledger& orders, const Entry& order);

  Date date() const { return date_; }
  bool knew(Date record) const;
  bool is_surely_after(Date record) const { return record + kDatesDifferBy < date_ || knew(record); }
  bool is_surely_before(Date record) const { return date_ + kDatesDifferBy < record && !knew(record); }

  bool operator==(const OrderTime&) const = default;

 private:
  Date date_;
  std::vector<uint64_t> spans_;
};

// By name, or by their stamps if the earlier is an old order. They must be on one subject.
bool replaces(const Entry& later, const Entry& earlier);

// The one that would hold, were these all the orders on their subject. Null if there are none.
const Entry* holding_among(const Ledger& orders, std::vector<const Entry*> given);

// The certificate that vouched for that key in a record from `from` to `until`, or null. Of several it is the
// last. No later order changes it, and nor does its running out.
const Entry* certificate_during(const Ledger& orders, const PeerId& id, Date from, Date until);
// Its name, for the author of a message.
const std::string* name_vouched_in(const Ledger& orders, const Entry& message);

}  // namespace tidemesh::meeting
