#include "guest/guests.h"

// Guests who are on this machine, and so have no transport.
namespace tidemesh::guest {

GuestId Guests::connect_local(const Key& connection) {
  const GuestId id = --last_local_;
  connect(id, connection);
  guests_.at(id).is_local = true;
  return id;
}

std::vector<AudienceId> Guests::rooms_of_local_guests() const {
  std::vector<AudienceId> rooms;
  for (const auto& [id, guest] : guests_) {
    if (guest.is_local && guest.is_here()) rooms.push_back(room_of(guest.hosting->pass.who));
  }
  sort_unique(rooms);
  return rooms;
}

std::optional<Notice> Guests::poll_local_notice(GuestId id) {
  std::vector<Notice>& notices = guests_.at(id).local_notices;
  if (notices.empty()) return std::nullopt;
  Notice first = std::move(notices.front());
  notices.erase(notices.begin());
  return first;
}

}  // namespace tidemesh::guest
