#include "mesh/dial_back.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr Duration kFirstTestAfter = 5s;  // by then a newcomer has its links, and its door has room
constexpr Duration kTestEvery = 20s;
constexpr Duration kRoundEvery = 400ms;
constexpr int kRounds = 6;
constexpr int kAskedInRound = 2;
// At 10% loss, so many in a row are lost once in a million tests.
constexpr int kKnocksThatRefute = 6;
// Each takes a port, and a place in this node's own NAT.
constexpr Duration kFavourSpacing = 100ms;

}  // namespace

DialBacks::DialBacks(const Directory& directory, Links& links, Greeter& greeter, const OwnAddress& address,
                     const Contacts& contacts, uint64_t seed)
    : directory_(directory),
      links_(links),
      greeter_(greeter),
      address_(address),
      contacts_(contacts),
      random_(seed),
      token_(draw_token()) {}

// It has to pass for a time.
Instant DialBacks::draw_token() { return Instant{Duration{1 + random_.below(uint64_t{1} << 48)}}; }

void DialBacks::note_move(Instant now) {
  set_wanted(now, false);
  token_ = draw_token();
  own_knocks_arrive_ = false;
}

void DialBacks::set_wanted(Instant now, bool wanted) {
  if (wanted == (next_at_ != kNever)) return;
  rest(now, kFirstTestAfter);
  if (!wanted) next_at_ = kNever;
}

bool DialBacks::has_lately_arrived(Instant now) const { return now < arrived_at_ + 2 * kTestEvery; }

void DialBacks::rest(Instant now, Duration pause) {
  rounds_ = knocks_ = 0;
  asked_.clear();
  have_knocked_.clear();
  next_at_ = now + pause;
}

std::vector<Peer> DialBacks::outside_links() const {
  std::vector<Peer> peers;
  std::ranges::copy_if(links_.up(), std::back_inserter(peers), [&](Peer peer) {
    return !links_.is_outsider(peer) && !links_.view(peer).on_site &&
           address_.is_outside(*links_.address(peer));
  });
  return peers;
}

void DialBacks::handle(Instant now, Peer from, const DialBack& message) {
  const RunTag run = directory_.member(from).run;
  if (message.step == DialBack::asked) oblige(now, from);
  if (message.step == DialBack::arrived && message.token == token_) own_knocks_arrive_ = true;
  if (message.step == DialBack::sent && asked_.contains(run)) {
    have_knocked_.insert(run);
    ++knocks_;
  }
}

void DialBacks::oblige(Instant now, Peer asker) {
  if (!favours_.has(now) || greeter_.is_backed_up()) return;
  favours_.spend(now, kFavourSpacing);
  const auto knock_at = [&](Peer peer) {
    // What a colleague gets has not passed the firewall.
    const Address address = *links_.address(peer);
    greeter_.dial_back(directory_.member(peer).run, address,
                       address_.is_outside(address) ? token_ : Instant{});
  };
  knock_at(asker);
  if (own_knocks_arrive_) return links_.send(asker, DialBack{DialBack::sent});
  std::vector<Peer> open = outside_links();
  std::erase_if(open, [&](Peer peer) { return peer == asker || directory_.reach(peer) != Reach::open; });
  if (!open.empty()) knock_at(open[random_.below(open.size())]);
}

void DialBacks::handle_knock(Instant now, const Address& from, Instant token) {
  if (!address_.is_outside(from) || contacts_.contains(from)) return;
  for (const Peer peer : outside_links()) {
    if (links_.address(peer)->has_ip_of(from)) links_.send(peer, DialBack{DialBack::arrived, token});
  }
  arrived_from_ = from;
  arrived_at_ = now;
  if (next_at_ == kNever) return;
  verdict_ = Verdict::arrived;
  rest(now, kTestEvery);
}

void DialBacks::ask(Peer helper) {
  asked_.insert(directory_.member(helper).run);
  links_.send(helper, DialBack{DialBack::asked});
}

void DialBacks::handle_timeout(Instant now) {
  if (now < next_at_) return;
  std::vector<Peer> helpers = outside_links();
  if (rounds_ == kRounds || helpers.empty()) {
    // Most must have answered, or this node may be cut off from all but a few who lie.
    if (knocks_ >= kKnocksThatRefute && have_knocked_.size() > std::max<size_t>(asked_.size() / 2, 1))
      verdict_ = Verdict::shut_out;
    return rest(now, kTestEvery / 2);
  }
  // Whoever got through last is asked in every round, so that liars cannot win the draw.
  const auto proven = std::ranges::find_if(
      helpers, [&](Peer peer) { return arrived_from_ && links_.address(peer)->has_ip_of(*arrived_from_); });
  const bool is_enough = proven != helpers.end() && rounds_ == 0;
  if (proven != helpers.end()) {
    ask(*proven);
    helpers.erase(proven);
  }
  for (int count = 0; count < kAskedInRound && !is_enough && !helpers.empty(); ++count) {
    std::swap(helpers[random_.below(helpers.size())], helpers.back());
    ask(helpers.back());
    helpers.pop_back();
  }
  ++rounds_;
  next_at_ = now + kRoundEvery;
}

}  // namespace tidemesh
