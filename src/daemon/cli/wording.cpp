#include "daemon/cli/wording.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/json.h"
#include "daemon/interfaces.h"
#include "mesh/most_nodes.h"

namespace tidemesh {
namespace {

// Members choose their own names, and must not be able to send commands to a terminal by them.
std::string printable(std::string name) {
  for (size_t i = 0; i < name.size(); ++i) {
    const auto byte = static_cast<uint8_t>(name[i]);
    const bool c1_control = byte == 0xc2 && i + 1 < name.size() && static_cast<uint8_t>(name[i + 1]) < 0xa0;
    if (byte < 0x20 || byte == 0x7f) name[i] = '?';
    if (c1_control) name.replace(i, 2, "?");
  }
  return name;
}

std::string name_of(const PeerId& id, const std::vector<MemberStatus>& members) {
  const auto member = std::ranges::find(members, id, &MemberStatus::id);
  return member == members.end() || member->name.empty() ? id.to_string().substr(0, 8)
                                                         : printable(member->name);
}

std::string describe(Rate rate) {
  return rate.kbps() < 1000 ? fmt::format("{:.0f} kbit/s", rate.kbps())
                            : fmt::format("{:.1f} Mbit/s", rate.kbps() / 1000);
}

const char* describe(StreamState state) {
  switch (state) {
    case StreamState::connecting:
      return "connecting";
    case StreamState::playing:
      return "playing";
    case StreamState::thinned:
      return "fewer frames, to fit your downlink";
    case StreamState::shed:
      return "off, for lack of bandwidth";
    case StreamState::too_far:
      return "too far away for the deadline";
    case StreamState::unreachable:
      return "unreachable";
  }
  return "";
}

const char* describe(DeadlineBasis basis) {
  switch (basis) {
    case DeadlineBasis::timings:
      return "an even path";
    case DeadlineBasis::wall_clocks:
      return "wall clocks";
    case DeadlineBasis::proof:
      return "proof";
  }
  return "";
}

std::string describe_state(const StreamStatus& stream) {
  if (!stream.deadline_needed) return describe(stream.state);
  return fmt::format(
      "{}; a chair's `tidemesh chair deadline {:.0f}` would bring it back, or your `tidemesh join --far`",
      describe(stream.state), to_ms(*stream.deadline_needed));
}

std::string describe_site(const Status& status, const std::vector<MemberStatus>& members) {
  if (!status.site_gateway) return "";
  std::vector<std::string> names;
  for (const PeerId& id : status.site) names.push_back(name_of(id, members));
  std::ranges::sort(names);
  return fmt::format("Site      this line is shared with {}; {} brings the streams in for all\n",
                     fmt::join(names, ", "),
                     status.site_gateway == status.id ? "this node" : name_of(*status.site_gateway, members));
}

std::string describe_streams(const Status& status, const std::vector<MemberStatus>& members) {
  if (status.streams.empty()) return "";
  constexpr auto kRow = "{:<20} {:<9} {:>7} {:>8} {:>9} {:>7}  {:<12} {}\n";
  std::string text = "\n" + fmt::format(kRow, "SOURCE", "TRACK", "DELAY", "AT MOST", "PLAYED", "MISSED",
                                        "IN TIME BY", "STATE");
  for (const StreamStatus& stream : status.streams) {
    text += fmt::format(kRow, name_of(stream.source, members),
                        api::kTrackNames[static_cast<size_t>(stream.track)],
                        fmt::format("{:.0f} ms", to_ms(stream.delay)),
                        stream.delay_at_most ? fmt::format("{:.0f} ms", to_ms(*stream.delay_at_most)) : "-",
                        stream.frames_played, stream.frames_missed,
                        stream.basis ? describe(*stream.basis) : "-", describe_state(stream));
  }
  return text;
}

std::string describe_line(const Status& status) {
  const LineStatus& line = status.line;
  std::string text = "Line      ";
  text += line.up      ? fmt::format("carries {} up", describe(*line.up))
          : status.cap ? "is taken to carry the cap"
                       : "not measured yet";
  if (line.down) text += fmt::format("; only {} down, so some video is left out", describe(*line.down));
  if (line.busy_up || line.busy_down) {
    text += fmt::format("; another {} is filling it, so this node relays less",
                        line.busy_up ? "upload" : "download");
  }
  return text + "\n";
}

}  // namespace

std::string describe_addresses(const std::vector<Address>& addresses, uint16_t port) {
  const auto find = [&](Scope scope, bool needs_v4) {
    return std::ranges::find_if(
        addresses, [&](const Address& a) { return scope_of(a) == scope && (a.is_v4() || !needs_v4); });
  };
  const std::string remedy = fmt::format(
      "To let anyone in, forward UDP port {0} on your router to this machine and start with\n"
      "--advertise PUBLIC_ADDRESS:{0}, or let someone with a public address host the meeting.\n",
      port);
  if (const auto open = find(Scope::internet, true); open != addresses.end()) {
    return fmt::format("The internet can reach this machine at {}, if no firewall blocks that UDP port.\n",
                       open->to_string());
  }
  if (const auto open = find(Scope::internet, false); open != addresses.end()) {
    return fmt::format(
        "Only people with IPv6 can reach this machine from outside, at {}, and only if no\n"
        "firewall blocks that UDP port.\n{}",
        open->to_string(), remedy);
  }
  if (find(Scope::network, false) != addresses.end()) {
    return "Nobody outside your own network can reach this machine: it has no public address.\n" + remedy;
  }
  return "Nobody outside this machine can reach it. Connect to a network, and leave out --listen.\n";
}

std::string describe_reach(const Status& status) {
  const std::string seen = status.seen_at ? ", seen at " + status.seen_at->to_string() : "";
  switch (status.reach) {
    case Reach::unknown:
      return fmt::format("not known yet{}\n", seen);
    case Reach::open:
      if (status.reach_unconfirmed)
        return fmt::format("open{}, but unconfirmed: its router may know all who have got in so far\n", seen);
      return fmt::format("open{}: any member can link to this node\n", seen);
    case Reach::cone:
      return fmt::format("behind a NAT or firewall{}: most members can link to this node\n", seen);
    case Reach::symmetric:
      return fmt::format("behind a strict NAT{}: open members relay for this node\n", seen);
  }
  return "\n";
}

std::string describe_other_versions(const Status& status) {
  if (status.counters.newer_version_greetings > 0) {
    return status.joined
               ? "somebody with a newer version of Tidemesh could not get in: the members must upgrade"
               : "this meeting runs a newer version of Tidemesh: upgrade yours to get in";
  }
  if (status.counters.older_version_greetings == 0) return "";
  return status.joined ? "somebody with an older version of Tidemesh was refused: tell them to upgrade"
                       : "this meeting runs an older version of Tidemesh: ask its members to upgrade";
}

std::string describe_excess(const Status& status) {
  if (status.members <= kMostNodes) return "";
  return fmt::format(
      "only {} people who run Tidemesh can be listed, so lists and head counts may fall short: ask any more "
      "to join from a browser",
      kMostNodes);
}

std::string describe_status(const Status& status, const std::vector<MemberStatus>& members) {
  std::string text =
      fmt::format("Node      {} ({})\n", printable(status.name), status.id.to_string().substr(0, 8));
  text += status.joined
              ? fmt::format("Meeting   {} in it, {} with a camera on; deadline {:.0f} ms\n", status.members,
                            std::ranges::count_if(members, &MemberStatus::camera), to_ms(status.deadline))
              : "Meeting   no member answers; still trying\n";
  if (const std::string versions = describe_other_versions(status); !versions.empty())
    text += fmt::format("Versions  {}\n", versions);
  if (const std::string excess = describe_excess(status); !excess.empty())
    text += fmt::format("Size      {}\n", excess);
  text += fmt::format("Links     {}\nReach     {}", status.links, describe_reach(status));
  text += fmt::format("Upload    {} of {} ({}); streams brought in for others: {}\n", describe(status.upload),
                      describe(status.capacity), status.cap ? "cap " + describe(*status.cap) : "no cap",
                      status.streams_relayed);
  text += describe_line(status);
  text += describe_site(status, members);
  if (status.target > Rate{}) text += fmt::format("Camera    target {}\n", describe(status.target));
  return text + describe_streams(status, members);
}

}  // namespace tidemesh
