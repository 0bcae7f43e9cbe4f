#include "meeting/keeping/keeping.h"

#include "meeting/saved.h"

namespace tidemesh::meeting {
namespace {

using keepers::Block;
using keepers::Keeper;

// A far round trip and two writes, after those 100 ms. Leaving never fails for this.
constexpr Duration kLongestFarewell = 700ms;
// When all leave together, one block says so.
constexpr Duration kOthersLeaveWithin = 100ms;
constexpr Duration kRequestCost = 2ms;
// A walk that began this long ago may have missed the latest block.
constexpr Duration kWalkLasts = 500ms;
// Most entries are saved by then: 1.5 s among 600. It doubles.
constexpr Duration kFirstReminder = 300ms;
constexpr Duration kReminderPerNode = 2ms;
constexpr Duration kRarestReminder = 8s;

bool could_be_entries(std::span<const Block> blocks) {
  return std::ranges::all_of(blocks, [](const Block& block) { return Decided{block}.in_range(); });
}

// A node that may have given a later pledge than its log shows becomes another keeper.
keepers::Pledge restore_pledge(const Config& config, const Key& meeting, Mesh& mesh) {
  std::optional<Pledged> last;
  size_t end = 0;
  for_each_record(config.saved, meeting, [&](const Record& record, size_t offset, size_t length) {
    if (const auto* pledged = std::get_if<Pledged>(&record))
      std::tie(last, end) = std::pair{*pledged, offset + length};
  });
  const bool is_copy = last && last->home != 0 && config.home != 0 && last->home != config.home;
  if (last && !is_copy && !has_lost_records(ByteView{config.saved}.subspan(end), meeting))
    return last->pledge;
  const Key secret = derive_key(mesh.draw_secret(), "tidemesh 1 disk");
  return {Reader{secret}.u64()};
}

}  // namespace

Keeping::Keeping(const Log& log, Holdings& holdings, const Readers& readers, Mesh& mesh, Outbox& outbox,
                 Exchange& exchange, const Config& config, Hooks hooks)
    : log_(log),
      holdings_(holdings),
      readers_(readers),
      mesh_(mesh),
      outbox_(outbox),
      exchange_(exchange),
      hooks_(std::move(hooks)),
      home_(config.home),
      is_relay_(config.is_relay),
      replica_(holdings.chain(), mesh.self().id, mesh.self().run, restore_pledge(config, log.key(), mesh),
               {{std::bind_front(&Archive::is_saved, &holdings.archive()),
                 std::bind_front(&Holdings::has_grounds, &holdings)},
                [this](const PeerId& id) { return peer_in_touch(id).has_value(); }}),
      inquiry_(log, holdings, mesh, outbox, exchange, hooks_.trusts),
      recruiter_(log, mesh),
      leader_(log, holdings, mesh, replica_, recruiter_,
              {hooks_.may_close, std::bind_front(&Keeping::may_read, this)}) {}

std::optional<Peer> Keeping::peer_in_touch(const PeerId& id) const {
  const std::optional<Peer> peer = mesh_.find(id);
  const bool is_in_touch =
      peer && mesh_.link(*peer).up && !mesh_.is_link_lost(now_, *peer) && hooks_.trusts(*peer);
  return is_in_touch ? peer : std::nullopt;
}

keepers::Fitness Keeping::fitness() const {
  const keepers::Chain& chain = holdings_.chain();
  const bool is_caught_up = asked_for_.first == chain.root() && holdings_.held_through() > 0 &&
                            !holdings_.is_far_behind(asked_for_.second);
  return {is_caught_up, leaves_since_ != kNever, is_relay_};
}

void Keeping::fetch_chain_of(Instant now, Peer from, keepers::Digest root, uint64_t length) {
  if (root != holdings_.chain().root() || length > holdings_.chain().length())
    exchange_.seek_all_of(now, Section::visits, from, now - kWalkLasts);
}

bool Keeping::may_read(const PeerId& keeper, EntryId id) const {
  const Archive& archive = holdings_.archive();
  const std::optional<Stub> stub = archive.contains(id) ? archive.stub_for(id) : std::nullopt;
  return !stub || keeper == mesh_.self().id || readers_.may_read(keeper, id, stub->stamp);
}

std::vector<Silent> Keeping::bar_to_saving(EntryId id) const {
  const std::span<const Keeper> all = holdings_.chain().keepers();
  const keepers::Mask barred = mask_of(all, [&](const Keeper& each) { return !may_read(each.id, id); });
  const keepers::Mask here =
      mask_of(all, [&](const Keeper& each) { return contains(quorum_.here, each.id, &Silent::id); });
  std::vector<Silent> nodes;
  if (is_majority(all, here & ~barred)) return nodes;
  for (const Keeper& each : select(all, here & barred)) nodes.push_back({each.id, each.name});
  return nodes;
}

void Keeping::see_through(Instant now, EntryId id) {
  if (holdings_.is_saved(id) || contains(own_, id)) return;
  own_.push_back(id);
  reminder_gap_ = kFirstReminder + std::ssize(mesh_.members()) * kReminderPerNode;
  remind_at_ = std::min(remind_at_, now + reminder_gap_);
}

// In a large vote gossip takes seconds. So a ballot also goes straight towards the leader, and round the
// keepers.
void Keeping::pass_to_keepers(Instant now, const Entry& entry, std::optional<Peer> from) {
  if (!entry.as<Ballots>() || mesh_.members().size() <= kLargeMeeting) return;
  const std::span<const Keeper> all = holdings_.chain().keepers();
  const auto own = static_cast<size_t>(std::ranges::find(all, mesh_.self().id, &Keeper::id) - all.begin());
  std::optional<Peer> way;
  if (own == all.size()) way = inquiry_.way_to(now, replica_.leader(now), from);
  for (size_t step = 1; own < all.size() && step < all.size() && !way; ++step)
    way = peer_in_touch(all[(own + step) % all.size()].id);
  if (way) outbox_.send(*way, Pushed{entry}, Outbox::Priority::own);
}

// Its pushes may have been lost, and a walk takes seconds to find it.
void Keeping::remind(Instant now) {
  std::erase_if(own_, std::bind_front(&Holdings::is_saved, &holdings_));
  if (own_.empty()) remind_at_ = kNever;
  if (now < remind_at_ || outbox_.is_backed_up()) return;
  reminder_gap_ = std::min(2 * reminder_gap_, kRarestReminder);
  remind_at_ = now + reminder_gap_;
  const auto latest = std::span{own_}.last(std::min(own_.size(), kMostIdsOfAPart));
  if (const std::optional<Peer> way = inquiry_.way_to(now, replica_.leader(now)))
    outbox_.send(*way, Have{{latest.begin(), latest.end()}}, Outbox::Priority::order);
}

void Keeping::fetch(std::vector<EntryId> ids, Peer from) {
  std::erase_if(ids, std::bind_front(&Archive::has_body, &holdings_.archive()));
  for (size_t first = 0; first < ids.size(); first += kMostIdsOfAPart) {
    const auto some = std::span{ids}.subspan(first, std::min(ids.size() - first, kMostIdsOfAPart));
    outbox_.send(from, Want{{some.begin(), some.end()}}, Outbox::Priority::order);
  }
}

void Keeping::fetch_for(Instant now, const Block& block, Peer from) {
  fetch(block.ids, from);
  if (!std::ranges::all_of(block.orders, [&](EntryId id) { return log_.orders().find(id) != nullptr; }))
    hooks_.compare_orders_with(now, from);
}

void Keeping::handle(Instant now, Peer from, const keepers::Request& request) {
  if (!is_in_ || !could_be_entries(request.block) || !work_[from].has(now)) return;
  work_[from].spend(now, kRequestCost);
  now_ = now;
  asked_for_ = {request.root, request.length};
  replica_.handle(now, mesh_.member(from).id, request);
  fetch_chain_of(now, from, request.root, request.length);
  fetch(request.offered, from);
  if (!request.block.empty()) fetch_for(now, request.block.front(), from);
  advance(now);
}

void Keeping::handle(Instant now, Peer from, const keepers::Response& response) {
  if (!is_in_ || !could_be_entries(response.block) || !work_[from].has(now)) return;
  work_[from].spend(now, kRequestCost);
  now_ = now;
  recruiter_.note(now, from, response);
  replica_.handle(now, mesh_.member(from).id, response);
  if (response.length > holdings_.chain().length() || response.kind != keepers::Request::Kind::poll)
    fetch_chain_of(now, from, response.root, response.length);
  if (!response.block.empty()) fetch_for(now, response.block.front(), from);
  advance(now);
}

void Keeping::forget(Peer peer) {
  work_.erase(peer);
  inquiry_.forget(peer);
  recruiter_.forget(peer);
}

void Keeping::publish(Instant now, const Identity& author, Block block) {
  const Stamp stamp = std::min(at_.date + static_cast<Date>((now - at_.now) / 1ms), kLatestDate);
  const Entry entry = Entry::sign(author, log_.key(), stamp, Decided{std::move(block)});
  // Each needs it before it can accept the next, and those whom it drops must learn that.
  keepers::Keepers told{holdings_.chain().keepers().begin(), holdings_.chain().keepers().end()};
  for (const Keeper& keeper : entry.as<Decided>()->block.keepers) {
    if (!contains(told, keeper.id, &Keeper::id)) told.push_back(keeper);
  }
  std::vector<Peer> holders;
  for (const Keeper& keeper : told) {
    if (const std::optional<Peer> peer = peer_in_touch(keeper.id)) holders.push_back(*peer);
  }
  for (const Peer peer : holders) outbox_.send_at_once(peer, Pushed{entry});
  hooks_.publish(now, entry);
  exchange_.publish_beyond(now, entry.id, holders);
}

// An organiser who has lost its folder may not know the latest, so each is as late as its date.
uint64_t Keeping::next_era(Date today) const {
  const uint64_t latest =
      std::max({holdings_.chain().era(), replica_.acceptor().pledge().era, today, kEraOfUpgrade});
  return std::min(latest + 1, Block::kMostNumber);
}

void Keeping::write_root(HistoryMoment at, const Identity& organiser, uint64_t era) {
  at_ = at;
  const keepers::Chain& chain = holdings_.chain();
  const keepers::Pledge& pledge = replica_.acceptor().pledge();
  // What it has only as a stub may be on no disk any more.
  const uint64_t held =
      std::min(holdings_.held_through(), holdings_.first_withheld().value_or(UINT64_MAX) - 1);
  const Member& self = mesh_.self();
  publish(at.now, organiser,
          {.number = held + 1,
           .previous = held == 0 ? 0 : chain.line()[held - 1]->digest,
           .era = era,
           .date = at.date,
           .keepers = {{self.id, pledge.disk, 1, is_label(self.name) ? self.name : ""}},
           .present = 1});
}

void Keeping::advance(Instant now) {
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    auto [requests, answers] = replica_.advance(now);
    for (const auto& [to, request] : requests) outbox_.send_at_once(*mesh_.find(to), request);
    for (auto& [to, response] : answers) {
      response.fitness = fitness();
      if (const std::optional<Peer> peer = mesh_.find(to))
        outbox_.send(*peer, response, Outbox::Priority::own);
    }
    if (std::optional<Block> block = replica_.proposer().take_decided()) {
      publish(now, mesh_.identity(), std::move(*block));
      has_moved = true;
      continue;
    }
    has_moved =
        leader_.take_on(now, inquiry_.pump(now, !replica_.proposer().is_idle(), replica_.leader(now)));
    const bool awaits_other_leavers = now >= leaves_since_ && now < leaves_since_ + kOthersLeaveWithin;
    if (now - leaves_since_ >= kOthersLeaveWithin) replica_.leave();
    if (!awaits_other_leavers)
      has_moved |=
          leader_.propose_if_due(now, outbox_.pace(), at_.date + static_cast<Date>((now - at_.now) / 1ms));
    if (const std::vector<Inquiry::Asked> asked = leader_.take_answerable(now); !asked.empty())
      inquiry_.answer(now, asked);
  }
}

void Keeping::tick(HistoryMoment at, bool is_in) {
  const Instant now = now_ = at.now;
  at_ = at;
  is_in_ = is_in;
  quorum_ = quorum(now);
  remind(now);
  if (!is_in) return replica_.proposer().stop();
  recruiter_.set_own_fitness(fitness());
  const auto want_link = [&](Peer peer) {
    mesh_.want_link(now, peer);
    if (mesh_.link(peer).up && !hooks_.trusts(peer)) hooks_.compare_orders_with(now, peer);
  };
  for (const Keeper& keeper :
       replica_.is_keeper() ? holdings_.chain().keepers() : std::span<const Keeper>{}) {
    const std::optional<Peer> peer = mesh_.find(keeper.id);
    if (peer && !mesh_.is_outsider(*peer)) want_link(*peer);
  }
  const keepers::Chain& chain = holdings_.chain();
  for (const Peer peer : leader_.tick(now, at.date)) {
    want_link(peer);
    if (mesh_.link(peer).up && hooks_.trusts(peer))
      outbox_.send(peer, keepers::Request{.root = chain.root(), .length = chain.length()},
                   Outbox::Priority::own);
  }
  advance(now);
}

void Keeping::pump(Instant now) {
  now_ = now;
  if (is_in_) advance(now);
}

void Keeping::leave(Instant now, EntryId last) {
  last_own_ = last;
  leaves_since_ = std::min(leaves_since_, now);
  // The leader would hear of it only at its next heartbeat.
  if (const std::optional<PeerId> leader = replica_.leader(now))
    replica_.handle(now, *leader, keepers::Request{});
}

bool Keeping::has_left(Instant now) const {
  const keepers::Chain& chain = holdings_.chain();
  const bool is_noted = !replica_.is_keeper() || !replica_.is_marked_present(mesh_.self().id);
  return !is_in_ || chain.length() == 0 || now >= leaves_since_ + kLongestFarewell ||
         quorum_.state != Quorum::State::here ||
         (is_noted && (last_own_ == 0 || holdings_.is_saved(last_own_)));
}

bool Keeping::awaits_disk() const { return has_unsaved() || replica_.acceptor().awaits_disk(); }

std::optional<Pledged> Keeping::take_unsaved(bool everything) {
  const keepers::Acceptor& acceptor = replica_.acceptor();
  const bool has_changed = std::exchange(taken_, acceptor.version()) != acceptor.version();
  return has_changed || everything ? std::optional{Pledged{acceptor.pledge(), home_}} : std::nullopt;
}

}  // namespace tidemesh::meeting
