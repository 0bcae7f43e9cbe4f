#include "meeting/owed_orders.h"

#include "base/algorithms.h"
#include "meeting/messages.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// A closing gets through a line that loses long datagrams, though its roll does not.
constexpr size_t kShortLetterBytes = 700;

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

Peer OwedOrders::take_letter(Instant now, Bytes& letter) {
  auto turn = owed_.upper_bound(last_served_);
  if (turn == owed_.end()) turn = owed_.begin();
  last_served_ = turn->first;
  const Log::ById& orders = log_.by_id(Section::orders);
  std::set<Owed>& owed = turn->second;
  size_t room = kMaxLetterBytes;
  for (std::set<Owed>::iterator next; !owed.empty(); owed.erase(next)) {
    next = next_of(owed);
    const auto found = orders.find(std::get<2>(*next));
    if (found == orders.end()) continue;
    const Entry& order = *found->second;
    Bytes bytes = encode(pushed_ ? Message{Pushed{order}} : Message{Fetched{order}});
    if (order.as<Closing>()) Writer{bytes}.bytes(encode(Aged::of(order, ages_.age(now, order.id))));
    if (!letter.empty() && letter.size() + bytes.size() > room) break;
    Writer{letter}.bytes(bytes);
    if (order.as<Closing>() && letter.size() <= kShortLetterBytes) room = kShortLetterBytes;
    if (pushed_ && (order.as<Roll>() || order.as<Assignments>() || roll_of(order.body))) last_page_ = *next;
  }
  if (owed.empty()) owed_.erase(turn);
  return last_served_;
}

}  // namespace tidemesh::meeting
