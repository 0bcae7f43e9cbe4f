#include "hosts/hosts.h"

#include <bit>

#include "hosts/merge.h"
#include "hosts/packing.h"

namespace tidemesh::lab {
namespace fact {

static auto fields(Invitation& i) { return std::tie(i.inviter, i.at, i.text); }
static auto fields(RecentlySent& s) { return std::tie(s.moment, s.bytes); }

}  // namespace fact

namespace {

constexpr Duration kMeetingPatience = 120s;
// Enough for the others to gather their samples of the first host's clock.
constexpr Duration kCountdown = 3s;
constexpr Duration kLastParcels = 500ms;
// After a cut TCP may wait as long as the cut lasted before it tries again.
constexpr Duration kPartingPatience = 120s;
constexpr Duration kGoneAfter = 10s;

// A message's first byte. Facts come first, in the order of their variant.
enum Kind : uint8_t { kIdentity, kInvitation, kRecentlySent, kInstalment, kReceipt };

// Differs between hosts that would play different things, or misread each other's records.
uint64_t fingerprint_of(const HostList& list, const Record& record) {
  uint64_t print = 0;
  const auto mix = [&](auto... values) { ((print = scramble(print + static_cast<uint64_t>(values))), ...); };
  mix(list.all.size(), record.scenario.seed, record.scenario.duration.count(), sizeof(CounterSample),
      sizeof(HostAccount), std::bit_cast<uint64_t>(record.scenario.network.loss));
  for (const PeerSpec& peer : record.cast.peers)
    mix(peer.region, peer.nat, peer.link.up.kbps(), peer.camera.value_or(-1));
  for (const ScenarioEvent& event : record.scenario.events) mix(event.at.count(), event.action.index());
  return print;
}

template <typename T>
void hear(Reader& in, std::vector<Fact>& heard) {
  T fact;
  unpack(in, fact);
  if (in.ok()) heard.push_back(std::move(fact));
}

}  // namespace

Result<std::unique_ptr<Hosts>> Hosts::open(const HostList& list, Record& record, TrueClock& clock) {
  Result<Streams> streams = Streams::listen(list, fingerprint_of(list, record));
  if (!streams) return tl::unexpected{streams.error()};
  return open_udp(list.all[list.own].address.port, false).map([&](Fd socket) {
    return std::unique_ptr<Hosts>{new Hosts{list, record, clock, std::move(*streams), std::move(socket)}};
  });
}

Hosts::Hosts(const HostList& list, Record& record, TrueClock& clock, Streams streams, Fd socket)
    : list_(list),
      record_(record),
      clock_(clock),
      layout_(lay_out(record.cast, list.all.size())),
      streams_(std::move(streams)),
      trunk_(list, layout_, std::move(socket), clock),
      accounts_(list.all.size()) {
  for (HostIndex host = 0; host < list.all.size(); ++host) peers_.push_back(peers_on(host, layout_));
}

Result<> Hosts::meet(Trunk::Accept accept, const Check& check) {
  const auto all_here = [&] {
    streams_.dial();
    return !streams_.missing();
  };
  if (const Result<> waited = wait_until(all_here, kMeetingPatience, check); !waited) return waited;
  if (const auto host = streams_.missing()) {
    return fail("{} has not come; start the same command there with --host-index {}", list_.all[*host].name,
                *host);
  }

  // Only now, or it might take the time from a first host that is still ending the run before.
  trunk_.start(std::move(accept));
  if (list_.own == kFirstHost) trunk_.set_zero(api_now() + kCountdown);
  const auto at_zero = [&] { return trunk_.keeps_time() && clock_.now() >= 0s; };
  if (const Result<> waited = wait_until(at_zero, 5 * kCountdown, check); !waited || at_zero()) return waited;
  const HostList::Host& first = list_.all[kFirstHost];
  return fail("no clock readings come from {}; let UDP port {} through", first.name, first.address.port);
}

// Running out of patience is no error.
Result<> Hosts::wait_until(const std::function<bool()>& done, Duration patience, const Check& check) {
  Result<> going;
  for (const Instant until = api_now() + patience; going && !done() && api_now() < until;) {
    going = streams_.pump(std::bind_front(&Hosts::take_in, this)).and_then(check);
    std::this_thread::sleep_for(2ms);
  }
  return going;
}

void Hosts::tell(const Fact& fact) {
  Bytes message{static_cast<uint8_t>(fact.index())};
  Writer out{message};
  std::visit([&](const auto& what) { pack(out, what); }, fact);
  for (HostIndex host = 0; host < list_.all.size(); ++host) streams_.send(host, message);
}

std::vector<Fact> Hosts::exchange() {
  streams_.pump(
      std::bind_front(&Hosts::take_in, this));  // it fails only on a newcomer, and none is let in now
  return std::exchange(heard_, {});
}

void Hosts::take_in(HostIndex from, ByteView message) {
  Reader in{message};
  const uint8_t kind = in.u8();
  if (kind == kIdentity) hear<fact::Identity>(in, heard_);
  if (kind == kInvitation) hear<fact::Invitation>(in, heard_);
  if (kind == kRecentlySent) hear<fact::RecentlySent>(in, heard_);
  if (kind == kReceipt) receipt_ = true;
  if (kind != kInstalment) return;
  if (auto account = read_instalment(in, record_, peers_[from])) accounts_[from] = std::move(*account);
  if (accounts_[from].final) streams_.send(from, std::array{uint8_t{kReceipt}});
}

size_t Hosts::count_in_touch() {
  size_t count = 0;
  for (HostIndex host = 0; host < list_.all.size(); ++host) count += trunk_.is_in_touch(host);
  return count;
}

void Hosts::report(Duration now, const HostUsage& usage, const std::vector<HostSecond>& seconds) {
  give_account({.complete_until = now, .usage = usage, .seconds = seconds});
}

void Hosts::give_account(HostAccount account) {
  account.trunk = trunk_.tally();
  account.lag = record_.lag;
  account.faults = record_.faults;
  account.deaths = record_.deaths;
  if (list_.own != kFirstHost) {
    Bytes message{kInstalment};
    Writer out{message};
    writer_.write(account, record_, own_peers(), out);
    streams_.send(kFirstHost, message);
  }
  accounts_[list_.own] = std::move(account);
}

bool Hosts::is_gone(HostIndex host) {
  return streams_.has_hung_up(host) || trunk_.quiet_for(host) > kGoneAfter;
}

Result<> Hosts::part(const HostUsage& usage, const std::vector<HostSecond>& seconds, const Check& check) {
  if (const Result<> waited = wait_until([] { return false; }, kLastParcels, check); !waited) return waited;
  give_account(
      {.complete_until = record_.scenario.duration, .final = true, .usage = usage, .seconds = seconds});

  if (list_.own != kFirstHost) {
    const Result<> waited =
        wait_until([&] { return receipt_ || is_gone(kFirstHost); }, kPartingPatience, check);
    if (!waited || receipt_) return waited;
    record_.remarks.push_back(
        fmt::format("{} did not get the end of this host's record", list_.all[kFirstHost].name));
    return {};
  }
  const auto all_in = [&] {
    for (HostIndex host = 0; host < accounts_.size(); ++host) {
      if (!accounts_[host].final && !is_gone(host)) return false;
    }
    return true;
  };
  return wait_until(all_in, kPartingPatience, check).map([&] {
    exchange();  // the last receipts
    merge_accounts(list_, layout_, accounts_, record_);
  });
}

}  // namespace tidemesh::lab
