#include "mesh/path.h"

namespace tidemesh {
namespace {

constexpr Duration kCheckEvery = 100ms;
constexpr Duration kCheckFor = 2s;

}  // namespace

std::optional<PathCheck> Path::check(Instant now, const Address& candidate, Random& random) {
  if (candidate == address_ || now < checked_at_ + kCheckEvery) return std::nullopt;
  checked_at_ = now;
  // A repeat keeps its token, so that a round trip may be longer than the wait between checks.
  if (candidate != check_.sent_to || heard_at_home_ >= first_checked_at_) {
    check_ = {random(), candidate};
    first_checked_at_ = now;
  }
  return check_;
}

std::optional<Address> Path::unconfirmed(Instant now) const {
  if (heard_at_home_ >= first_checked_at_ || now > first_checked_at_ + kCheckFor) return std::nullopt;
  return check_.sent_to;
}

void Path::handle_reply(const Address& from, const PathReply& reply) {
  if (from == check_.sent_to && reply.token == check_.token && heard_at_home_ < first_checked_at_)
    address_ = from;
}

}  // namespace tidemesh
