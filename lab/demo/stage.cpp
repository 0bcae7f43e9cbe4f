#include "demo/stage.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "demo/conversation.h"

namespace tidemesh::lab {
namespace {

constexpr std::array<std::string_view, 4> kPartNames{"office", "speaker", "listener", "guest"};
constexpr Duration kStartPatience = 60s;

std::string group(Part part, size_t count, std::string_view nat) {
  if (count == 0) return "";
  const bool office = part == Part::office;
  return fmt::format(
      "[[group]]\nname = '{}'\ncount = {}\nnat = '{}'\nup_kbps = {}\ndown_kbps = 200000\naccess_ms = {}\n",
      kPartNames[static_cast<size_t>(part)], count, nat, office ? 100'000 : 30'000, office ? 2 : 5);
}

std::string scenario_for(const DemoOptions& options) {
  constexpr const char* kMap = R"(
    name = "demo"
    duration_s = 3600
    warmup_s = 5
    deadline_ms = {}
    [network]
    regions = ["miami", "washington", "chicago"]
    rtt_ms = [[4, 32, 38], [32, 4, 24], [38, 24, 4]]
    jitter_ms = 2
    loss = {}
  )";
  return fmt::format(kMap, options.deadline_ms, options.loss) + group(Part::office, options.offices, "none") +
         group(Part::speaker, options.speakers, "cone") +
         group(Part::listener, options.speakers > 0, "cone") +
         group(Part::guest, options.guests, options.strict_nat ? "symmetric" : "cone");
}

// For what a node does a moment after it has started.
template <typename Attempt>
auto patiently(Attempt attempt) {
  for (const Instant until = api_now() + kStartPatience;; std::this_thread::sleep_for(10ms)) {
    if (auto result = attempt(); result || api_now() > until) return result;
  }
}

}  // namespace

Result<std::unique_ptr<Stage>> Stage::build(const DemoOptions& options) {
  Result<Scenario> scenario = parse_scenario(scenario_for(options), "demo");
  Result<Cast> cast = scenario.and_then(draw_cast);
  if (!cast) return tl::unexpected{cast.error()};
  std::unique_ptr<Stage> stage{new Stage{std::move(*scenario), std::move(*cast)}};
  return stage->start_network().and_then([&] { return stage->start_nodes(); }).map([&] {
    return std::move(stage);
  });
}

Result<> Stage::start_network() {
  return Switch::start(scenario_, cast_, clock_)
      .and_then([this](std::unique_ptr<Switch> network) {
        switch_ = std::move(network);
        return Fleet::create(scenario_, cast_, switch_->plan());
      })
      .map([this](std::unique_ptr<Fleet> fleet) { fleet_ = std::move(fleet); });
}

Result<> Stage::start_nodes() {
  const Result<std::string> invitation =
      start_node(0, "")
          .and_then([&] { return connect(0); })
          .and_then(
              [](Client host) { return host.ask<api::InvitationText>(api::GetInvitation{}, kStartPatience); })
          .and_then([&](const api::InvitationText& given) { return fleet_->with_first_doors(given.text); });
  if (!invitation) return tl::unexpected{invitation.error()};
  for (PeerIndex peer = 1; peer < cast_.peers.size(); ++peer) {
    if (const auto started = start_node(peer, *invitation).and_then([&] { return connect(peer); }); !started)
      return tl::unexpected{started.error()};
  }
  return appoint_first_guest();
}

// So that whoever tries the demo can try chairing too.
Result<> Stage::appoint_first_guest() {
  const std::vector<PeerIndex> guests = playing(Part::guest);
  if (guests.empty()) return {};
  const Result<Status> guest = connect(guests.front()).and_then([](Client client) {
    return client.ask<Status>(api::GetStatus{}, kStartPatience);
  });
  return guest.and_then([&](const Status&) { return connect(0); }).and_then([&](Client host) {
    const api::Act order{fmt::format(R"({{"do":"appoint","who":"{}"}})", guest->id.to_string())};
    return patiently([&] { return host.ask<api::Done>(order, kStartPatience); }).map([](const api::Done&) {});
  });
}

Result<> Stage::start_node(PeerIndex peer, const std::string& invitation) {
  Launch launch{.founds = invitation.empty(),
                .invitation = invitation,
                .cap = cast_.peers[peer].link.up,
                .name = name(peer)};
  if (part_of(peer) == Part::guest) launch.flags.clear();
  return fleet_->start(peer, launch);
}

Part Stage::part_of(PeerIndex peer) const {
  const std::string& group_name = scenario_.groups[cast_.peers[peer].group].name;
  return static_cast<Part>(std::ranges::find(kPartNames, group_name) - kPartNames.begin());
}

std::vector<PeerIndex> Stage::playing(Part part) const {
  std::vector<PeerIndex> peers;
  for (PeerIndex peer = 0; peer < cast_.peers.size(); ++peer) {
    if (part_of(peer) == part) peers.push_back(peer);
  }
  return peers;
}

std::string Stage::name(PeerIndex peer) const {
  constexpr std::array kOffices{"Miami office", "Washington office", "Chicago office"};
  const Part part = part_of(peer);
  const size_t index = peer - playing(part).front();
  if (part == Part::speaker) return persona_of(index).name;
  if (part == Part::listener) return "Note taker";
  if (part == Part::guest) return index == 0 ? "Guest" : fmt::format("Guest {}", index + 1);
  return index < kOffices.size() ? kOffices[index]
                                 : fmt::format("Field office {}", index + 1 - kOffices.size());
}

Result<Client> Stage::connect(PeerIndex peer) {
  return patiently([&] { return Client::connect(fleet_->socket(peer)); });
}

Result<std::string> Stage::page_address(PeerIndex peer) const {
  return patiently([&]() -> Result<std::string> {
    std::ifstream printed{fleet_->log(peer)};
    for (std::string word; printed >> word;) {
      if (word.starts_with("http://")) return word;
    }
    return fail("{}'s node printed no address for its page", name(peer));
  });
}

}  // namespace tidemesh::lab
