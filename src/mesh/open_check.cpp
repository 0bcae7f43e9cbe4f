#include "mesh/open_check.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr size_t kWitnesses = 3;
constexpr int kDraws = 48;
constexpr int kRounds = 3;  // before the witnesses are sent to, and as many after
constexpr Duration kRoundEvery = 200ms;
constexpr Duration kCheckEvery = 20s;

}  // namespace

OpenCheck::OpenCheck(const Directory& directory, const Links& links, Knocker& knocker,
                     const OwnAddress& address, const Contacts& contacts, uint64_t seed, Instant now)
    : directory_(directory),
      links_(links),
      knocker_(knocker),
      address_(address),
      contacts_(contacts),
      random_(seed),
      started_at_(now) {}

void OpenCheck::start(Instant now) {
  if (next_at_ == kNever) next_at_ = std::max(now + kRoundEvery, started_at_ + Contacts::kShortestMemory);
}

void OpenCheck::stop() {
  rest({}, {});
  refuters_.clear();
  next_at_ = kNever;
}

void OpenCheck::rest(Instant now, Duration pause) {
  witnesses_.clear();
  rounds_ = 0;
  let_in_at_ = kNever;
  next_at_ = now + pause;
}

// By a NAT, if there is one, and if that forgets as soon as any does.
bool OpenCheck::is_shut_out(Instant now, Peer peer) const {
  const Directory::Entry& entry = directory_.entry(peer);
  if (entry.announcement.addresses.empty() || links_.address(peer)) return false;
  const Address& address = entry.announcement.addresses.front();
  return address_.is_outside(address) && contacts_.is_quiet(now, address);
}

ptrdiff_t OpenCheck::count_witnesses(Instant now) const {
  return std::ranges::count_if(directory_.members(), [&](Peer peer) { return is_shut_out(now, peer); });
}

bool OpenCheck::has_many_witnesses(Instant now) const {
  return 2 * count_witnesses(now) > std::ssize(directory_.members());
}

bool OpenCheck::has_hardly_any_witnesses(Instant now) const {
  return count_witnesses(now) < static_cast<ptrdiff_t>(kWitnesses);
}

void OpenCheck::choose_witnesses(Instant now) {
  const std::span<const Peer> members = directory_.members();
  for (int draw = 0; draw < kDraws && witnesses_.size() < kWitnesses && !members.empty(); ++draw) {
    const Peer peer = members[random_.below(members.size())];
    const Member& member = directory_.member(peer);
    // Sending to a symmetric NAT would not let its answer in.
    if (member.reach != Reach::symmetric && !links_.is_outsider(peer) && is_shut_out(now, peer) &&
        !contains(witnesses_, member.run) && !contains(refuters_, member.run))
      witnesses_.push_back(member.run);
  }
}

void OpenCheck::handle(Instant now, const Answer& answer) {
  const std::optional<Peer> witness = directory_.find(answer.from);
  if (!witness || !contains(witnesses_, answer.from)) return;
  if (answer.knocked_at >= let_in_at_) {
    refuters_.push_back(answer.from);
    rest(now, kRoundEvery);
  } else if (let_in_at_ != kNever || is_shut_out(now, *witness)) {
    refuters_.clear();
    rest(now, kCheckEvery);
  } else {
    std::erase(witnesses_, answer.from);  // it has been sent to meanwhile, for some other reason
  }
}

void OpenCheck::handle_timeout(Instant now) {
  if (now < next_at_) return;
  if (rounds_ == 0) choose_witnesses(now);
  std::erase_if(witnesses_, [&](RunTag run) { return !directory_.find(run); });
  if (witnesses_.empty() || rounds_ == 2 * kRounds) return rest(now, kCheckEvery / 4);
  if (rounds_ == kRounds) let_in_at_ = now;
  for (const RunTag run : witnesses_) {
    const Announcement& witness = directory_.entry(*directory_.find(run)).announcement;
    if (rounds_ >= kRounds) knocker_.knock_straight(witness, address_.seen_at());
    knocker_.knock_by_anchor(witness.member, static_cast<size_t>(rounds_));
  }
  ++rounds_;
  next_at_ = now + kRoundEvery;
}

}  // namespace tidemesh
