#include "mesh/reachability.h"

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr Duration kAskWhileUnsure = 200ms;
constexpr Duration kAskWhileSure = 10s;
constexpr Duration kAskOnlyPeer = 1s;  // a second may come at any time, and tell more
constexpr int kKnocksAtEach = 3;       // against loss
constexpr Duration kAnswerGrace = 50ms;

constexpr Duration kReviewContactsEvery = 1min;
constexpr Duration kLongNatMemory = 5min;  // what RFC 4787 advises
constexpr size_t kWitnesses = 3;
constexpr int kTestRounds = 3;
constexpr Duration kTestRoundEvery = 70ms;
// A greeting that comes later than this still counts, but costs an announcement.
constexpr Duration kLastRoundLasts = 140ms;
constexpr Duration kWholeTest = (kTestRounds - 1) * kTestRoundEvery + kLastRoundLasts;
constexpr Duration kLongestWaitForWitnesses = 1s;
constexpr Duration kYouth = 2s;
constexpr Duration kFirstTestPause = 1s;
constexpr Duration kLookForWitnessesEvery = 20ms;
constexpr Duration kLongestTestPause = 60s;
constexpr int kDrawsForWitnesses = 24;
// An outage that ends in the middle of a check makes it fail too. It takes twice as many if the walled depend
// on this node.
constexpr int kFailuresThatRefute = 2;

}  // namespace

Reachability::Reachability(RunTag own_run, std::vector<Address> local, std::optional<Address> earlier_nat,
                           const Directory& directory, Links& links, Greeter& greeter, Knocker& knocker,
                           uint64_t seed, Instant now)
    : own_run_(own_run),
      directory_(directory),
      links_(links),
      knocker_(knocker),
      random_(seed),
      started_at_(now),
      address_(std::move(local)),
      ask_at_(now),
      holes_at_(earlier_nat),
      holes_until_(now + kLongNatMemory),
      open_check_(directory, links, knocker, address_, contacted_, seed + 1, now),
      dial_backs_(directory, links, greeter, address_, contacted_, seed + 2),
      test_pause_(kFirstTestPause),
      test_at_(now) {}

void Reachability::set_local_addresses(Instant now, std::vector<Address> local) {
  if (local == address_.local()) return;
  address_.set_local(std::move(local));
  changed_ = true;
  ask_at_ = now;
}

void Reachability::observe(Instant now, const OwnAddress::Report& report) {
  observe(now, report, links_.up().size());
  if (report.seen == address_.seen_at()) upheld_at_ = now;
  if (address_.claim() && weigh_claim_at_ == kNever) check_claim(now);
}

// Open members first, since only they can hear a node that has moved.
void Reachability::check_claim(Instant now) {
  std::vector<Peer> others{links_.up().begin(), links_.up().end()};
  std::erase(others, directory_.find(address_.claim()->observer));
  std::ranges::sort(others, {}, [&](Peer peer) {
    return std::tuple{directory_.reach(peer) != Reach::open, links_.view(peer).rtt, peer};
  });
  others.resize(std::min(others.size(), kWitnesses));
  Duration longest{};
  for (const Peer peer : others) {
    longest = std::max(longest, links_.view(peer).rtt);
    for (int copy = 0; copy < kKnocksAtEach; ++copy) knocker_.knock_by(peer, directory_.member(peer).run);
  }
  claimed_at_ = now;
  weigh_claim_at_ = now + 2 * longest + kAnswerGrace;
}

// If nobody else gets through any more, the one who does is all that there is to go by.
void Reachability::weigh_claim(Instant now) {
  weigh_claim_at_ = kNever;
  const std::optional<OwnAddress::Report> claim = address_.claim();
  if (!claim) return;
  const bool others_are_heard = std::ranges::any_of(links_.up(), [&](Peer peer) {
    return directory_.member(peer).run != claim->observer && links_.view(peer).heard_at > claimed_at_;
  });
  if (!others_are_heard && upheld_at_ < claimed_at_) observe(now, *claim, 1);
}

void Reachability::observe(Instant now, const OwnAddress::Report& report, size_t observers) {
  changed_ = true;
  const bool was_seen = address_.seen_at().has_value();
  if (address_.observe(now, report, observers)) {
    // What was known of the old place is kept until the new one has been tested.
    ask_at_ = test_at_ = now;
    test_pause_ = kFirstTestPause;
    test_rounds_ = 0;
    proven_open_here_ = greeted_past_holes_ = false;
    greeted_by_stranger_ &= !was_seen;
    dial_backs_.note_move(now);
    if (may_have_holes(now)) set_cone();
  }
  if (!address_.is_sure(links_.up().size())) ask_at_ = std::min(ask_at_, now + kAskWhileUnsure);
}

// Payloads and keep-alives are not noted as they leave, but they keep the NAT open too.
void Reachability::review_contacts(Instant now) {
  contacts_reviewed_at_ = now;
  for (const Address& address : links_.addresses()) contacted_.note(now, address);
  if (contacted_.is_crowded()) contacted_.forget_old(now);
}

bool Reachability::may_have_holes(Instant now) const {
  return holes_at_ && now < holes_until_ && (!address_.seen_at() || address_.seen_at() == holes_at_);
}

// Its greetings come over the LAN, whatever numbers that has.
bool Reachability::is_colleague(RunTag run) const {
  const Directory::Entry* entry = directory_.recall(run);
  return entry && !entry->announcement.addresses.empty() &&
         !address_.is_outside(entry->announcement.addresses.front());
}

void Reachability::note_greeted(Instant now, const Address& from, RunTag by) {
  if (!address_.is_outside(from) || !contacted_.is_stranger(now, from) || is_colleague(by)) return;
  greeted_by_stranger_ = true;
  greeted_past_holes_ = now > started_at_ + kLongNatMemory;
  if (!may_have_holes(now)) return set_open(now);
  greeted_in_doubt_ = true;
}

void Reachability::handle_passed_on(Instant now, const Address& from, const Answer& answer) {
  note_greeted(now, from, answer.from);
  open_check_.handle(now, answer);
  const int failures = open_check_.failures();
  // A few witnesses can all be cheats, and so do not outweigh a knock that has arrived.
  if (failures == 0 || (dial_backs_.has_lately_arrived(now) && !open_check_.has_many_witnesses(now))) return;
  if (failures >= (is_linked_to_the_walled() ? 2 : 1) * kFailuresThatRefute) refute_open();
}

void Reachability::handle_dial_back(Instant now, const Address& from, Instant token) {
  dial_backs_.handle_knock(now, from, token);
  follow_dial_backs(now);
}

// Some NATs let in any port of a host that they know. So a dial-back overturns a verdict of cone only if
// strangers have got in too, and hardly any are left to ask now that the old holes have closed. With no NAT
// and no verdict it is enough by itself: members who start together are no strangers to each other.
void Reachability::follow_dial_backs(Instant now) {
  const std::optional<DialBacks::Verdict> verdict = dial_backs_.poll_verdict();
  const bool is_untested_and_public = filter_ == Reach::unknown && address_.is_untranslated() &&
                                      !address_.seen_at()->is_private() && !address_.seen_at()->is_loopback();
  const bool may_be_open = (greeted_by_stranger_ || is_untested_and_public) && !may_have_holes(now);
  if (verdict == DialBacks::Verdict::shut_out && filter_ == Reach::open) refute_open();
  if (verdict == DialBacks::Verdict::shut_out && filter_ != Reach::open) set_cone();
  if (verdict == DialBacks::Verdict::arrived && filter_ != Reach::open && may_be_open &&
      open_check_.has_hardly_any_witnesses(now))
    set_open(now);
  if (verdict == DialBacks::Verdict::arrived && std::exchange(cone_is_presumed_, false)) {
    filter_ = Reach::unknown;
    changed_ = true;
  }
  dial_backs_.set_wanted(
      now, (filter_ != Reach::cone || may_be_open || cone_is_presumed_) && !address_.is_symmetric());
}

void Reachability::refute_open() {
  shut_out_ = true;
  greeted_past_holes_ = false;
  // What misled it once may do so again.
  holes_at_ = address_.seen_at();
  holes_until_ = started_at_ + kLongNatMemory;
  test_pause_ = kFirstTestPause;
  set_cone();
}

void Reachability::note_announcement(Instant now, const Announcement& other) {
  const Instant forgotten_at = started_at_ + Contacts::kShortestMemory;
  if (now > forgotten_at || other.member.run == own_run_ || other.member.reach != Reach::cone ||
      other.addresses.empty() || other.addresses.front() != address_.seen_at() || may_have_holes(now)) {
    return;
  }
  holes_at_ = address_.seen_at();
  holes_until_ = forgotten_at;
  set_cone();
}

bool Reachability::is_unconfirmed() const {
  const std::optional<Address>& seen_at = address_.seen_at();
  return reach() == Reach::open && !greeted_past_holes_ && seen_at && !contains(address_.local(), *seen_at);
}

std::optional<Address> Reachability::nat() const {
  if (reach() == Reach::unknown) return holes_at_;
  return reach() == Reach::cone ? address_.seen_at() : std::nullopt;
}

// Witnesses must be chosen before anything else knocks at them, or a small meeting soon has none left.
void Reachability::note_member(Instant now) {
  if (filter_ == Reach::unknown && witnesses_.empty() && now < started_at_ + kYouth)
    test_at_ = std::min(test_at_, now);
}

void Reachability::set_open(Instant now) {
  filter_ = Reach::open;
  changed_ = proven_open_here_ = true;
  greeted_in_doubt_ = shut_out_ = cone_is_presumed_ = false;
  witnesses_.clear();
  open_check_.start(now);
}

void Reachability::set_cone() {
  filter_ = Reach::cone;
  changed_ = true;
  proven_open_here_ = cone_is_presumed_ = false;
  open_check_.stop();
}

bool Reachability::is_witness(Peer peer) const { return std::ranges::count(witnesses_, peer) > 0; }

void Reachability::handle_timeout(Instant now) {
  if (now >= contacts_reviewed_at_ + kReviewContactsEvery) review_contacts(now);
  if (now >= weigh_claim_at_) weigh_claim(now);
  if (now >= ask_at_) ask_where(now);
  if (now >= test_at_) test_filter(now);
  open_check_.handle_timeout(now);
  dial_backs_.handle_timeout(now);
  follow_dial_backs(now);
}

void Reachability::ask_where(Instant now) {
  const std::span<const Peer> up = links_.up();
  ask_at_ = now + (!address_.is_sure(up.size()) ? kAskWhileUnsure
                   : up.size() > 1              ? kAskWhileSure
                                                : kAskOnlyPeer);
  if (up.empty()) return;
  Peer peer = up[random_.below(up.size())];
  // Those on the site see only the address on the LAN.
  while (links_.view(peer).on_site && links_.on_site().size() < up.size())
    peer = up[random_.below(up.size())];
  knocker_.knock_by(peer, directory_.member(peer).run);
}

void Reachability::choose_witnesses() {
  const std::span<const Peer> members = directory_.members();
  for (int draw = 0; draw < kDrawsForWitnesses && witnesses_.size() < kWitnesses && !members.empty();
       ++draw) {
    const Peer peer = members[random_.below(members.size())];
    const std::vector<Address>& addresses = directory_.entry(peer).announcement.addresses;
    // Open members are the first that a newcomer has to speak to, so they are the last choice.
    const bool suits = directory_.member(peer).reach != Reach::open || draw >= kDrawsForWitnesses / 2;
    if (suits && !links_.is_outsider(peer) && !addresses.empty() && !contacted_.contains(addresses.front()) &&
        !is_witness(peer) && address_.is_outside(addresses.front()))
      witnesses_.push_back(peer);
  }
}

// Which a cone could not be. Witnesses say nothing either if they have died, or their anchors have.
bool Reachability::is_linked_to_the_walled() const {
  return std::ranges::any_of(links_.up(), [&](Peer peer) {
    return directory_.reach(peer) == Reach::symmetric && address_.is_outside(*links_.address(peer));
  });
}

Duration Reachability::longest_round_trip() const {
  Duration longest{};
  for (const Peer peer : links_.up()) longest = std::max(longest, links_.view(peer).rtt);
  return longest;
}

// Its greeting counts for nothing once this node has sent to it.
bool Reachability::is_spoilt_witness(Peer peer) const {
  return !directory_.is_listed(peer) ||
         std::ranges::any_of(directory_.entry(peer).announcement.addresses,
                             [&](const Address& address) { return contacted_.contains(address); });
}

void Reachability::test_filter(Instant now) {
  // The walled use ports that no earlier run can have sent to.
  if (greeted_in_doubt_ && is_linked_to_the_walled()) set_open(now);
  const bool finished = test_rounds_ == kTestRounds;
  // A small meeting has no witnesses for a second test. So a node with no NAT, which is most likely open,
  // waits for far ones, and does not go by those whose greetings could not have counted. One with a NAT is
  // presumed to be behind a cone, as routing needs an answer, until a dial-back has tried that.
  if (finished && filter_ == Reach::unknown && address_.is_untranslated() && !witnesses_.empty()) {
    test_at_ = witnesses_asked_at_ + std::min(2 * longest_round_trip(), kLongestWaitForWitnesses);
    if (now < test_at_) return;
    std::erase_if(witnesses_, [&](Peer peer) { return is_spoilt_witness(peer); });
  }
  // One that was open where it came from gets a second test: its witnesses may have moved along with it.
  const bool failed = finished && !witnesses_.empty() && !proven_open_here_;
  if (failed && (filter_ != Reach::open || (test_pause_ > kFirstTestPause && !is_linked_to_the_walled()))) {
    const bool untried =
        (filter_ == Reach::unknown || cone_is_presumed_) && !dial_backs_.has_lately_arrived(now);
    const bool had_no_chance =
        2 * longest_round_trip() > kWholeTest ||
        std::ranges::all_of(witnesses_, [&](Peer peer) { return is_spoilt_witness(peer); });
    set_cone();
    cone_is_presumed_ = untried && had_no_chance;
  }
  if (test_rounds_ == 0 && !address_.is_symmetric() && !proven_open_here_) choose_witnesses();
  std::erase_if(witnesses_,
                [&](Peer peer) { return finished || !directory_.is_listed(peer) || links_.address(peer); });
  if (witnesses_.empty()) {
    test_rounds_ = 0;
    const bool is_young = now < started_at_ + kYouth && filter_ == Reach::unknown;
    test_at_ = now + (is_young ? kLookForWitnessesEvery : test_pause_);
    if (finished || filter_ == Reach::cone || proven_open_here_)
      test_pause_ = std::min(2 * test_pause_, kLongestTestPause);
    return;
  }
  for (const Peer witness : witnesses_) knocker_.knock_by_anchor(directory_.member(witness), test_rounds_);
  ++test_rounds_;
  witnesses_asked_at_ = now;
  test_at_ = now + (test_rounds_ == kTestRounds ? kLastRoundLasts : kTestRoundEvery);
}

}  // namespace tidemesh
