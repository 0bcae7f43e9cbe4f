#include "daemon/nat64_finder.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "daemon/door_finder.h"
#include "daemon/interfaces.h"

namespace tidemesh {
namespace {

// As often as the node looks at its own addresses.
constexpr Duration kLookGap = 1s;
constexpr Duration kAnswerGap = 20ms;
// The machine may have gone from one such network straight to another.
constexpr Duration kAskAgain = 10s;

}  // namespace

bool Nat64Finder::poll(Instant now) {
  if (now < due_at_) return false;
  const std::optional<Nat64> before = found_;
  if (coming_.valid()) {
    const bool has_come = coming_.wait_for(0s) == std::future_status::ready;
    if (const std::optional<Nat64> answer = has_come ? coming_.get() : std::nullopt) found_ = answer;
  } else if (!has_only_ipv6()) {
    found_.reset();
    asked_at_ = kLongAgo;
  } else if (now >= asked_at_ + kAskAgain) {
    std::packaged_task<std::optional<Nat64>()> task{look_up_nat64};
    coming_ = task.get_future();
    asked_at_ = now;
    std::thread{std::move(task)}.detach();  // leaving must not wait for it
  }
  due_at_ = now + (coming_.valid() && now < asked_at_ + kLookGap ? kAnswerGap : kLookGap);
  if (found_ && !before)
    spdlog::info("this network has only IPv6; IPv4 addresses are reached through its NAT64");
  return found_ != before;
}

}  // namespace tidemesh
