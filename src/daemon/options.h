#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/rate.h"
#include "base/wake_rule.h"
#include "https/certificate.h"
#include "https/proxy.h"
#include "wire/invitation.h"

namespace tidemesh {

// What the command line and the config file say about a node, already checked.
struct NodeOptions {
  bool hosts = false;
  // --new gives a fresh link and an empty record. Off, so that yesterday's link goes on working. Use it for
  // another meeting. No gain was measured. journal/bug-link-without-proof.md has one more use for it.
  bool new_meeting = false;         // even if it has hosted one before
  std::string title;                // chooses among those that it remembers, or names a new one
  bool title_is_a_setting = false;  // and so may date from before a renaming
  std::optional<Duration> deadline;
  // --prove-deadline keeps frames from being late on a lopsided path whose wall clocks are wrong: of 1,000
  // such simulated meetings none played a late frame, and 236 did without it. Off, because a frame then needs
  // a whole round trip: the simulated daily call served 78.6% of pairs, not 100%, for 1.76 bytes of upload
  // per useful byte, not 1.25. Turn it on, with about twice the deadline, where a late frame is worse than
  // none and the wall clocks cannot be trusted. See journal/bug-late-on-lopsided-paths.md.
  bool proves_deadline = false;
  // --door lets a link outlast its members' addresses; that gain has no figure. Off, because it needs DNS
  // names. Use it for a link that goes in a calendar. See journal/removal.md.
  std::vector<DoorName> doors;      // for the link of the meeting that it hosts
  std::vector<DoorName> web_doors;  // likewise
  bool drops_earlier_doors = false;
  std::optional<Invitation> invitation;  // nothing: rejoin the stored meeting

  std::filesystem::path state;
  std::filesystem::path socket;
  std::optional<Address> listen;
  // --advertise lets others in by a port that was forwarded by hand; that gain was not measured. Off, because
  // only the user knows of such a port. Use it if the router cannot be asked for one. No journal entry covers
  // the flag; journal/reachability.md says how a node is reached without it.
  std::vector<Address> advertise;  // instead of the machine's own addresses
  bool port_mapping = true;
  std::optional<std::string> name;  // nothing: the one that it had last time
  std::string place;                // what the chairs are told that its region is called
  // --cap-kbps bounds the upload from 1 s after the node is told, where a line that shrinks untold may be
  // overrun for 10 s or more. What it gains in frames was not measured. Off, because a node measures its
  // line. Set it on a metered or shared line. See journal/line-estimator.md and journal/bug-overrun-lines.md.
  std::optional<Rate> cap;
  // --guests keeps upload back from guests; that gain was not measured. There is no such limit by default,
  // since the upload sets one. Use it on a node that should host few or none. No journal entry covers the
  // flag; journal/guests.md is about hosting.
  size_t most_guests = SIZE_MAX;
  Duration batch = kUsualBatch;
  bool flows = false;  // for the lab: Tuning says what it gains, and why it is off
  // --relay keeps a machine that only lends its upload out of the people and the attendance, which is no gain
  // to measure. Off, because most nodes have a person. Use it in a service. See journal/observed-visits.md.
  bool is_relay = false;
  // --https gives guests a link with no web host, and lets in those whose network passes only TLS. Off,
  // because it needs a DNS name and a certificate. Use it on two or more relays. See journal/web-doors.md.
  std::optional<DoorName> https;
  https::Certificate::Files certificate;
  std::optional<https::Proxy> proxy;

  bool page = true;
  bool waits_for_join = false;  // it was started from the start page, so its person is still in the lobby
  std::optional<uint16_t> page_port;
  std::function<void(const std::string& url)> on_page;  // told its address, once the node has started
  // Gives the start page's address. With this, the node's page may stop the node to choose another meeting.
  std::function<Result<std::string>()> reopen_start_page;
  // --quiet keeps secrets out of logs, which is no gain to measure. Off, because a person needs both to
  // begin. Use it in a service. No journal entry covers it.
  bool quiet = false;  // print neither the invitation nor the page's address, which are secrets
};

}  // namespace tidemesh
