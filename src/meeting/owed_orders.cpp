#include "meeting/owed_orders.h"

#include "base/algorithms.h"
#include "meeting/messages.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

void OwedOrders::add(Peer to, const Entry& order, Urgency urgency, size_t most) {
  std::set<Owed>& owed = owed_[to];
  if (owed.size() < most || urgency < std::get<Urgency>(*owed.rbegin()))
    owed.emplace(urgency, order.stamp, order.id);
}

// Members pass on what they are pushed. So each gets another page of a roll first, or the last page would
// wait until all of them had had the rest.
std::set<OwedOrders::Owed>::iterator OwedOrders::next_of(std::set<Owed>& owed) const {
  if (!last_page_) return owed.begin();
  const auto is_of_that_roll = [&](const Owed& each) {
    return std::get<0>(each) == std::get<0>(*last_page_) && std::get<1>(each) == std::get<1>(*last_page_);
  };
  const auto next = owed.upper_bound(*last_page_);
  return next != owed.end() && is_of_that_roll(*next) && is_of_that_roll(*owed.begin()) ? next : owed.begin();
}

Peer OwedOrders::take_letter(Bytes& letter) {
  auto turn = owed_.upper_bound(last_served_);
  if (turn == owed_.end()) turn = owed_.begin();
  last_served_ = turn->first;
  const Log::ById& orders = log_.by_id(Section::orders);
  std::set<Owed>& owed = turn->second;
  Bytes stops;  // they go last, since older programs read no further
  std::vector<const Entry*> appointments;
  for (std::set<Owed>::iterator next; !owed.empty(); owed.erase(next)) {
    next = next_of(owed);
    const auto found = orders.find(std::get<2>(*next));
    if (found == orders.end()) continue;
    const Entry& order = *found->second;
    Bytes bytes, lifted;
    const auto write = [&](const Entry& entry) {
      Writer{bytes}.bytes(encode(pushed_ ? Message{Pushed{entry}} : Message{Fetched{entry}}));
    };
    // Nobody is sent an order twice, so whoever takes it must be able to check its stop there and then.
    const Entry* appointment = nullptr;
    for (const Entry* stop : log_.stops_lifted_by(order)) {
      if (lifted.empty()) appointment = log_.latest_appointment(stop->author);
      Writer{lifted}.bytes(encode(Lifted{*stop}));
    }
    if (appointment && !contains(appointments, appointment)) write(*appointment);
    write(order);
    if (!letter.empty() && letter.size() + stops.size() + bytes.size() + lifted.size() > kMaxLetterBytes)
      break;
    Writer{letter}.bytes(bytes);
    Writer{stops}.bytes(lifted);
    if (appointment) appointments.push_back(appointment);
    if (pushed_ && roll_of(order.body)) last_page_ = *next;
  }
  Writer{letter}.bytes(stops);
  if (owed.empty()) owed_.erase(turn);
  return last_served_;
}

}  // namespace tidemesh::meeting
