#include "daemon/port_mapping.h"

#include <algorithm>
#include <utility>

#include "platform/clock.h"

namespace tidemesh {
namespace {

// So a router that has restarted has the mapping again within this time. It may announce that at once
// (RFC 6886, 3.2.1), but UPnP has nothing alike, and listening for it would gain little:
// meanwhile links punch their own way through, and only newcomers at this door wait.
constexpr Duration kRenewal = 2min;
// It doubles from here. A route can come after the address, and a router's service after its DHCP.
constexpr Duration kFirstRetry = 5s;

}  // namespace

PortMapper::PortMapper(uint16_t port, Report report)
    : thread_([this, port, report = std::move(report)](std::stop_token stop) {
        keep_mapped(stop, port, report);
      }) {}

void PortMapper::ask_again() {
  const std::lock_guard lock{mutex_};
  is_asked_ = true;
  asked_.notify_one();
}

void PortMapper::keep_mapped(std::stop_token stop, uint16_t port, const Report& report) {
  PortLease lease{port};
  Duration retry = kFirstRetry;
  do {
    // This clock counts the time asleep, as the router's does.
    const std::optional<Duration> lasts = lease.renew(host_now());
    report(lease.mapping(host_now()));
    std::unique_lock lock{mutex_};
    asked_.wait_for(lock, stop, lasts ? std::clamp(*lasts / 2, kFirstRetry, kRenewal) : retry,
                    [this] { return is_asked_; });
    retry = std::exchange(is_asked_, false) || lasts ? kFirstRetry : std::min(2 * retry, kRenewal);
  } while (!stop.stop_requested());
}

}  // namespace tidemesh
