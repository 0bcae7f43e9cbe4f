#include "daemon/cli/commands.h"

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "client/client.h"
#include "client/json.h"
#include "daemon/api/metrics.h"
#include "daemon/api/page_files.h"
#include "daemon/cli/meeting_wording.h"
#include "daemon/cli/wording.h"
#include "daemon/interfaces.h"
#include "daemon/port_mapping.h"
#include "platform/process.h"
#include "platform/udp_socket.h"
#include "wire/phone_pin.h"

namespace tidemesh {
namespace {

template <typename Answer>
Result<Answer> ask(const std::filesystem::path& socket, const api::Request& request) {
  return Client::connect(socket).and_then([&](Client client) { return client.ask<Answer>(request); });
}

std::optional<PortMapping> try_mapping(uint16_t port) {
  std::promise<std::optional<PortMapping>> outcome;
  const PortMapper mapper{port, [&](std::optional<PortMapping> mapping) { outcome.set_value(mapping); }};
  return outcome.get_future().get();
}

// Prints what the router says, and gives the outside address if that is of any use.
std::optional<Address> check_router(uint16_t port) {
  const std::optional<PortMapping> mapping = try_mapping(port);
  if (!mapping) {
    fmt::print("Router    opens no port by NAT-PMP, PCP or UPnP\n");
    return std::nullopt;
  }
  const bool useful = scope_of(mapping->outside) == Scope::internet;
  fmt::print("Router    opens {} by {}{}\n", mapping->outside.to_string(), mapping->protocol,
             useful ? "" : ", but is itself behind a NAT");
  return useful ? std::optional{mapping->outside} : std::nullopt;
}

}  // namespace

Result<> print_status(const std::filesystem::path& socket, StatusFormat format) {
  const Result<Status> status = ask<Status>(socket, api::GetStatus{});
  if (!status) return tl::unexpected{status.error()};
  if (format == StatusFormat::text) {
    if (const Result<api::MeetingState> meeting = ask<api::MeetingState>(socket, api::FollowMeeting{}))
      fmt::print("{}", describe_standing(nlohmann::json::parse(meeting->json)));
    return ask<api::Members>(socket, api::GetMembers{}).map([&](const api::Members& members) {
      fmt::print("{}", describe_status(*status, members.all));
    });
  }
  fmt::print("{}",
             format == StatusFormat::json ? api::status_to_json(*status) + "\n" : render_metrics(*status));
  if (format != StatusFormat::prometheus) return {};
  // Only a chair is given it.
  if (const Result<api::Overview> overview = ask<api::Overview>(socket, api::GetOverview{}))
    fmt::print("{}", render_overview_metrics(overview->json));
  return {};
}

Result<> print_invitation(const std::filesystem::path& socket, const std::string& guest_page) {
  if (guest_page.starts_with("http://") && !guest_page.starts_with("http://127.") &&
      !guest_page.starts_with("http://localhost"))
    return fail("browsers give no camera or encryption to a page at http://; put it on an https:// site");
  return ask<api::InvitationText>(socket, api::GetInvitation{})
      .map([&](const api::InvitationText& invitation) {
        fmt::print("{}\n",
                   guest_page.empty() ? link_for(invitation.text) : guest_page + "#" + invitation.text);
      });
}

Result<> print_pin(const std::filesystem::path& socket) {
  return ask<api::InvitationText>(socket, api::GetInvitation{})
      .and_then([](const api::InvitationText& link) { return Invitation::parse(link.text); })
      .map([](const Invitation& invitation) { fmt::print("{}\n", in_threes(phone_pin(invitation))); });
}

Result<> write_guest_page(const std::filesystem::path& file) {
  std::ofstream out{file, std::ios::binary};
  out << *page_file("tidemesh-guest.html");
  out.close();  // where a network's file system says that it is full
  if (!out) return fail("cannot write {}", file.string());
  fmt::print(
      "Wrote {}. Send it to guests, who open it and paste the invitation. Or put it on any HTTPS site,\nand "
      "send them what `tidemesh invite --guest-page URL` prints.\n",
      file.string());
  return {};
}

Result<> ask_to_leave(const std::filesystem::path& socket) {
  Result<Client> client = Client::connect(socket);
  if (!client) return tl::unexpected{client.error()};
  auto answer =
      std::async(std::launch::async, [&] { return client->ask_while_alive<api::Done>(api::Leave{}); });
  if (output_is_a_terminal() && answer.wait_for(2s) == std::future_status::timeout) {
    fmt::print(
        "Waiting while the node hands over what others lack, and saves. It goes on if you stop this command; "
        "a second `tidemesh leave` stops it at once.\n");
  }
  const Result<api::Done> left = answer.get();
  // Its folder and its port are free only once it has gone.
  for (const Instant until = host_now() + (left ? 10s : 1s); host_now() < until && client->wait(100ms);) {
  }
  return left.map([](const api::Done&) {});
}

Result<> check_network(const NodeOptions& options) {
  if (const Result<Status> status = ask<Status>(options.socket, api::GetStatus{})) {
    fmt::print("A node is running, so this is what the other members find.\n\nLinks     {}\nReach     {}",
               status->links, describe_reach(*status));
    if (!status->joined)
      fmt::print(
          "\nNo member answers. Either none is at the invitation's addresses any more, or this\nnetwork "
          "blocks UDP. Ask for a fresh invitation, or try another network.\n");
    return {};
  }
  return UdpSocket::open(options.listen).map([&](const UdpSocket& socket) {
    const uint16_t port = socket.bound().port;
    std::vector<Address> addresses = addresses_of(socket.bound());
    for (const Address& address : addresses) fmt::print("Address   {}\n", address.to_string());
    if (options.port_mapping && could_use_mapping(addresses)) {
      if (const std::optional<Address> outside = check_router(port)) addresses.push_back(*outside);
    }
    fmt::print(
        "\nFor hosting:\n{}\nFor joining, it is enough that UDP gets out. Run this again during a meeting to "
        "see what\nthe other members find.\n",
        describe_addresses(addresses, port));
  });
}

}  // namespace tidemesh
