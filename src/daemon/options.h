#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/rate.h"
#include "base/wake_rule.h"
#include "wire/invitation.h"

namespace tidemesh {

// What the command line and the config file say about a node, already checked.
struct NodeOptions {
  bool hosts = false;
  bool new_meeting = false;  // even if it has hosted one before
  std::string title;         // chooses among those that it remembers, or names a new one
  std::optional<Duration> deadline;
  bool proves_deadline = false;
  std::vector<DoorName> doors;           // for the link of the meeting that it hosts
  std::optional<Invitation> invitation;  // nothing: rejoin the stored meeting

  std::filesystem::path state;
  std::filesystem::path socket;
  std::optional<Address> listen;
  std::vector<Address> advertise;  // instead of the machine's own addresses
  bool port_mapping = true;
  std::optional<std::string> name;  // nothing: the one that it had last time
  std::optional<Rate> cap;
  size_t most_guests = SIZE_MAX;
  Duration batch = kUsualBatch;

  bool page = true;
  std::optional<uint16_t> page_port;
  std::function<void(const std::string& url)> on_page;  // told its address, once the node has started
  bool quiet = false;  // print neither the invitation nor the page's address, which are secrets
};

}  // namespace tidemesh
