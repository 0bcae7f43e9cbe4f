#include "sim/guest_hosts.h"

namespace tidemesh::lab {
namespace {

constexpr size_t kMostReflectors = 5;

}  // namespace

GuestHosts::GuestHosts(PeerConnections& connections, const Invitation& invitation, uint64_t seed)
    : connections_(connections), invitation_(invitation), choice_(invitation.deadline, seed) {
  std::vector<guest::Door> doors;
  for (const Address& address : invitation.doors) doors.push_back({.addresses = {address}});
  for (const roaming::Door& door : keep(doors)) choice_.add_links_door(door);
}

void GuestHosts::set_deadline(Duration deadline, Duration extension) {
  deadline_ = deadline + extension;
  extension_ = extension;
  choice_.set_deadline(deadline_);
}

bool GuestHosts::tick(Instant now, bool is_sending) {
  std::vector<roaming::Reading> readings;
  for (const auto& [id, line] : lines_) readings.push_back(line.reading(id));
  const std::vector<roaming::Command> commands = choice_.tick(now, readings, {is_sending});
  for (auto& [id, line] : lines_) {
    if (!line.answers()) continue;
    keep_reflector(doors_.at(id));
    if (std::vector<guest::Door>& doors = line.greeting->doors; !doors.empty())
      choice_.learn(id, keep(std::exchange(doors, {})));
    for (const guest::Refer& refer : std::exchange(line.referrals, {})) choice_.refer(id, keep(refer.doors));
  }
  const std::optional<roaming::DoorId> before = host_;
  for (const roaming::Command command : commands) obey(now, command);
  return host_ != before;
}

GuestStatus GuestHosts::status() const {
  GuestStatus status{.lines = lines_.size(), .dials = dials_, .moves = moves_};
  if (!host_ || !lines_.contains(*host_)) return status;
  const roaming::Reading reading = lines_.at(*host_).reading(*host_);
  status.host = peer_seen_at(doors_.at(*host_).addresses.front());
  status.rtt = reading.rtt;
  status.price = reading.price;
  status.need = lines_.at(*host_).need;
  for (const auto& [id, line] : lines_) {
    if (line.answers() && !line.has_hosted) status.standby = peer_seen_at(doors_.at(id).addresses.front());
  }
  return status;
}

std::vector<roaming::Door> GuestHosts::keep(std::span<const guest::Door> doors) {
  std::vector<roaming::Door> kept;
  for (const guest::Door& door : doors) {
    const Address& address = door.addresses.front();
    const roaming::DoorId id = ids_.try_emplace(address, next_id_++).first->second;
    doors_.insert_or_assign(id, door);
    const auto run = door.run == RunTag{} ? std::nullopt : std::optional{static_cast<uint32_t>(door.run)};
    kept.push_back({id, run, address.v4_ip(), !door.via.empty()});
  }
  return kept;
}

void GuestHosts::keep_reflector(const guest::Door& door) {
  const Address& address = door.via.empty() ? door.addresses.front() : door.via.front();
  std::erase(reflectors_, address);
  if (reflectors_.size() == kMostReflectors) reflectors_.erase(reflectors_.begin());
  reflectors_.push_back(address);
}

void GuestHosts::obey(Instant now, roaming::Command command) {
  using Kind = roaming::Command::Kind;
  const auto [kind, id] = command;
  switch (kind) {
    case Kind::dial:
      ++dials_;
      lines_.try_emplace(id, invitation_.secret, deadline_, doors_.at(id), connections_, wall_lead, now)
          .first->second.open_only = choice_.is_open_only();
      lines_.at(id).extend(extension_);
      return;
    case Kind::close:
      lines_.erase(id);
      return;
    case Kind::ping: {
      guest::Ping ping{.need = host() ? host()->need : Rate{}};
      if (host() && host()->greeting) ping.host = host()->greeting->host_run;
      for (const GuestLine& line : lines()) line.bound_queue(now, ping.most_queue);
      return lines_.at(id).ping(now, ping);
    }
    case Kind::greet:
      return lines_.at(id).greet(choice_.is_open_only());
    case Kind::restart:
      return lines_.at(id).restart(doors_.at(id));
    case Kind::forget:
      ids_.erase(doors_.extract(id).mapped().addresses.front());
      return;
    case Kind::move:
      ++moves_;
      host_ = id;
      lines_.at(id).has_hosted = true;
      return;
    case Kind::lose:
      return host_.reset();
    case Kind::summon:
    case Kind::full:
      return;
  }
}

}  // namespace tidemesh::lab
