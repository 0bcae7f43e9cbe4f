#include "meeting/owed_orders.h"

#include "meeting/messages.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

void OwedOrders::add(Peer to, const Entry& order, Urgency urgency, size_t most) {
  std::set<Owed>& owed = owed_[to];
  if (owed.size() < most || urgency < std::get<Urgency>(*owed.rbegin()))
    owed.emplace(urgency, order.stamp, order.id);
}

Peer OwedOrders::take_letter(Bytes& letter) {
  auto turn = owed_.upper_bound(last_served_);
  if (turn == owed_.end()) turn = owed_.begin();
  last_served_ = turn->first;
  const Log::ById& orders = log_.by_id(Section::orders);
  std::set<Owed>& owed = turn->second;
  for (; !owed.empty(); owed.erase(owed.begin())) {
    const auto found = orders.find(std::get<2>(*owed.begin()));
    if (found == orders.end()) continue;
    const Entry& order = *found->second;
    const Bytes bytes = encode(pushed_ ? Message{Pushed{order}} : Message{Fetched{order}});
    if (!letter.empty() && letter.size() + bytes.size() > kMaxLetterBytes) break;
    Writer{letter}.bytes(bytes);
  }
  if (owed.empty()) owed_.erase(turn);
  return last_served_;
}

}  // namespace tidemesh::meeting
