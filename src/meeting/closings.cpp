#include "meeting/closings.h"

#include "meeting/stamps.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kMostFollowed = 16;

EntryId id_for(size_t topic, Stamp stamp) { return (EntryId{topic} << 56) + stamp; }

std::optional<Closing> closing_of(const Log& log, size_t topic, Stamp page) {
  const EntryId first = id_for(topic, page - std::min(page, kRoomForCorrections - 1));
  std::optional<Closing> latest;
  for (const Entry& appointment : log.all<Appointment>()) {
    const PeerId& chair = appointment.as<Appointment>()->who;
    if (!log.is_chair(chair)) continue;
    for (const Entry& entry :
         log.between({kTopic<Dating>, chair, first}, {kTopic<Dating>, chair, id_for(topic, page) + 1})) {
      const Dating& dating = *entry.as<Dating>();
      const Stamp stamp = dating.order - id_for(topic, 0);
      if (dating.after < stamp && (!latest || stamp > latest->stamp))
        latest = {stamp, dating.given, dating.after, dating.state == Dating::State::shared, chair};
    }
  }
  return latest;
}

}  // namespace

Dating dating_of(size_t topic, const Closing& closing) {
  return {id_for(topic, closing.stamp), closing.given, closing.after,
          closing.is_borne_out ? Dating::State::shared : Dating::State::unsure};
}

std::vector<Closing> closings_up_to(const Log& log, size_t topic, Stamp page) {
  std::vector<Closing> closings;
  while (closings.size() < kMostFollowed) {
    const std::optional<Closing> closing = closing_of(log, topic, page);
    if (!closing) break;
    page = closings.emplace_back(*closing).after;
  }
  return closings;
}

}  // namespace tidemesh::meeting
