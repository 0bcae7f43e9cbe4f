#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "meeting/meeting.h"
#include "node/node.h"

namespace tidemesh::test {
namespace {

// Four nodes 15 ms apart, and colleagues in one network of IPv6. The first has its camera on.
class OfficeWithWifi {
 public:
  static constexpr size_t kOutside = 4;

  struct Machine {
    Node node;
    Address address;
    Duration wifi{};      // each way
    Duration repeater{};  // each way, to all but those who are behind it too
    double loss = 0;
    size_t played = 0;

    Machine(const NodeConfig& config, Instant now) : node(config, now), address(config.local_addresses[0]) {}
  };

  explicit OfficeWithWifi(size_t colleagues) {
    Invitation invitation{meeting::secret_of(Seed{1}), 150ms};
    for (size_t i = 0; i < kOutside + colleagues; ++i) {
      const std::string text = fmt::format("[2001:db8:{}::{}]:7400", std::min(i, kOutside), i + 1);
      const Address address = Address::parse(text).value_or(Address{});
      if (i == 0) invitation.doors.push_back(address);
      const auto number = static_cast<uint8_t>(i + 1);
      machines.emplace_back(
          NodeConfig{.identity = {number},
                     .entropy = Seed{number, 2},
                     .invitation = invitation,
                     .cap = Rate::from_kbps(20'000),
                     .local_addresses = {address},
                     .meeting = {.date = 1'000'000,
                                 .organiser_key = i == 0 ? std::optional{Seed{1}} : std::nullopt}},
          now_);
    }
    machines[0].node.set_camera(now_, RateRange{Rate::from_kbps(100), Rate::from_kbps(400)});
    for (Machine& machine : machines) machine.node.watch(now_, {.all_others = true});
    run_for(20s);
  }

  // Says how many frames were sent. Each machine counts those that it has played meanwhile.
  size_t run_for(Duration time) {
    size_t sent = 0;
    for (Machine& machine : machines) machine.played = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += 500us) {
      if (now_.time_since_epoch() % 25ms == 0ms)
        sent += machines[0].node.publish(now_, now_, Track::video, {.key = true}, Bytes(300)).has_value();
      for (; !flying_.empty() && flying_.begin()->first <= now_; flying_.erase(flying_.begin())) {
        auto& [from, datagram] = flying_.begin()->second;
        at(datagram.to).node.handle_datagram(now_, now_, from, {datagram.bytes.data(), datagram.size});
      }
      for (Machine& machine : machines) take_turn(machine);
    }
    return sent;
  }

  Machine& gateway() {
    const Status status = machines.back().node.status(now_);
    EXPECT_EQ(status.site.size(), machines.size() - kOutside - 1);
    return *std::ranges::find(machines, status.site_gateway.value_or(status.id),
                              [](const Machine& each) { return each.node.id(); });
  }

  std::deque<Machine> machines;

 private:
  Machine& at(const Address& address) { return *std::ranges::find(machines, address, &Machine::address); }

  void take_turn(Machine& from) {
    if (now_ >= from.node.next_wake()) from.node.handle_timeout(now_);
    for (Datagram out; from.node.poll_transmit(now_, out);) {
      const Machine& to = at(out.to);
      const Duration between = (from.address.ip[5] == to.address.ip[5] ? Duration{500us} : 15ms) +
                               std::chrono::abs(from.repeater - to.repeater);
      if (!random_.chance(from.loss + to.loss))
        flying_.emplace(now_ + from.wifi + between + to.wifi, std::pair{from.address, out});
    }
    while (const std::optional<Event> event = from.node.poll_event())
      from.played += std::holds_alternative<PlayFrame>(*event);
  }

  Instant now_{1000s};
  Random random_{1};
  std::multimap<Instant, std::pair<Address, Datagram>> flying_;
};

class AnOfficeOf : public testing::TestWithParam<size_t> {
 protected:
  void expect_all_served_but(const OfficeWithWifi::Machine& unlucky) {
    office.run_for(5s);
    const size_t sent = office.run_for(5s);
    ASSERT_EQ(sent, 200);
    for (const OfficeWithWifi::Machine& each : office.machines)
      EXPECT_TRUE(&each == &unlucky || &each == &office.machines.front() || each.played >= 196)
          << each.played;
  }

  OfficeWithWifi office{GetParam()};
  OfficeWithWifi::Machine& first_gateway = office.gateway();
};

TEST_P(AnOfficeOf, LeavesAGatewayWhoseWifiTurnsSlow) {
  first_gateway.wifi = 70ms;
  expect_all_served_but(first_gateway);
}

TEST_P(AnOfficeOf, LeavesOneWhoseWifiTurnsLossy) {
  first_gateway.loss = 0.15;
  office.run_for(1min);  // a quiet link takes long to show its loss
  EXPECT_NE(&office.gateway(), &first_gateway);
  expect_all_served_but(first_gateway);
}

TEST_P(AnOfficeOf, KeepsItsGatewayWhenAnotherColleaguesWifiTurnsSlow) {
  OfficeWithWifi::Machine& last = office.machines.back();
  OfficeWithWifi::Machine& other = &last == &first_gateway ? office.machines[OfficeWithWifi::kOutside] : last;
  other.wifi = 70ms;
  expect_all_served_but(other);
  EXPECT_EQ(&office.gateway(), &first_gateway);
}

TEST(AnOffice, LeavesAGatewayThatSharesASlowRepeaterWithAColleague) {
  OfficeWithWifi office{4};
  OfficeWithWifi::Machine& gateway = office.gateway();
  OfficeWithWifi::Machine& last = office.machines.back();
  (&last == &gateway ? office.machines[OfficeWithWifi::kOutside] : last).repeater = gateway.repeater = 70ms;
  office.run_for(5s);
  ASSERT_EQ(office.run_for(5s), 200);
  for (const OfficeWithWifi::Machine& each : office.machines)
    EXPECT_TRUE(each.repeater > 0ms || &each == &office.machines.front() || each.played >= 196)
        << each.played;
}

INSTANTIATE_TEST_SUITE_P(Colleagues, AnOfficeOf, testing::Values(2, 4));

}  // namespace
}  // namespace tidemesh::test
