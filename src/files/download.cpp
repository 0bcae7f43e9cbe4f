#include "files/download.h"

#include <ranges>

namespace tidemesh::files {
namespace {

constexpr size_t kMostSources = 6;
// Fewer from each would leave many pieces unfinished, and so of no use to others.
constexpr size_t kBlocksWorthASource = 16;
constexpr Duration kGrantLasts = 1s;
// Beyond a round trip. A seeder has dropped a block by then.
constexpr Duration kBlockIsLostAfter = 250ms;
constexpr Duration kSourceIsLostAfter = 1s;
constexpr Duration kSilentIsShunnedFor = 3s;
constexpr size_t kMostPartials = 24;

}  // namespace

Download::Download(const FileId& file, uint16_t transfer, Mesh& mesh, Outbox& outbox, Random& random,
                   Instant now)
    : content_(std::make_shared<Content>(file)),
      transfer_(transfer),
      mesh_(mesh),
      outbox_(outbox),
      random_(random),
      copies_(pieces_in(file)),
      found_at_(now),
      progress_at_(now) {}

PieceSet Download::useful_at(const Holder& holder) const {
  return holder.pieces & (content_->held()[0] ? ~content_->held() : PieceSet{1});
}

void Download::handle(Instant now, Peer from, const Have& have) {
  Holder& holder = holders_[from];
  if (holder.shunned_until == kNever) return;
  for (size_t piece = 0; piece < copies_.size() && holder.pieces != have.pieces; ++piece)
    copies_[piece] += int{have.pieces[piece]} - int{holder.pieces.test(piece)};
  holder = {have.pieces, have.grant, now, holder.shunned_until, now};
  if (useful_at(holder).any()) found_at_ = now;
  if (have.grant == 0) drop_source(from);
}

void Download::drop_source(Peer peer) {
  auto source = sources_.extract(peer);
  if (!source || !mixes_) return;
  for (Partial& partial : source.mapped().partials) {
    if (partial.missing != blocks_in(content_->id(), partial.piece) &&
        !contains(orphans_, partial.piece, &Partial::piece))
      orphans_.push_back({partial.piece, std::move(partial.bytes), partial.missing, {}, true});
  }
}

void Download::handle(Instant now, Peer from, const Block& block) {
  const auto source = sources_.find(from);
  if (source == sources_.end()) return;
  std::vector<Partial>& partials = source->second.partials;
  const auto partial = std::ranges::find(partials, block.piece, &Partial::piece);
  const size_t offset = block.index * kBlockBytes;
  if (partial == partials.end() || (partial->missing >> block.index & 1) == 0 ||
      block.bytes.size() != std::min(kBlockBytes, partial->bytes.size() - offset))
    return;
  std::ranges::copy(block.bytes, &partial->bytes[offset]);
  source->second.owing_since = kNever;
  for (const auto& [until, blocks] : partial->awaited) {
    if ((blocks >> block.index & 1) != 0) source->second.overtaken = until;
  }
  partial->missing &= ~(uint64_t{1} << block.index);
  progress_at_ = now;
  if (partial->missing != 0) return;
  if (!content_->add(block.piece, std::move(partial->bytes))) {
    const bool is_mixed = partial->is_mixed;
    sources_.erase(source);
    orphans_.clear();
    mixes_ &= !is_mixed;
    forget(from);
    if (!is_mixed) holders_[from].shunned_until = kNever;
    return;
  }
  const auto is_done = [&](const Partial& other) { return other.piece == block.piece; };
  std::erase_if(orphans_, is_done);
  for (Source& each : sources_ | std::views::values) std::erase_if(each.partials, is_done);
}

void Download::forget(Peer peer) {
  if (holders_.contains(peer)) handle(kLongAgo, peer, Have{});
  holders_.erase(peer);
  sources_.erase(peer);
  std::erase(unasked_, peer);
}

std::optional<Peer> Download::whom_to_ask(Instant now) {
  // Among hundreds of links, the few that have it would seldom get a turn.
  if (sources_.empty() && ++asks_ % 2 == 0) {
    for (auto& [peer, holder] : holders_) {
      if (now < holder.asked_at + kGrantLasts || useful_at(holder).none()) continue;
      holder.asked_at = now;
      return peer;
    }
  }
  if (unasked_.empty()) {
    unasked_.assign(mesh_.linked().begin(), mesh_.linked().end());
    std::ranges::shuffle(unasked_, random_);
    ++sweeps_;
  }
  if (unasked_.empty()) return std::nullopt;
  const Peer next = unasked_.back();
  unasked_.pop_back();
  return next;
}

void Download::choose_sources(Instant now, size_t blocks) {
  const auto silent = std::ranges::find_if(sources_, [&](const auto& each) {
    return now - kSourceIsLostAfter - mesh_.link(each.first).rtt > each.second.owing_since;
  });
  if (silent != sources_.end()) {
    holders_.at(silent->first).shunned_until = now + kSilentIsShunnedFor;
    drop_source(silent->first);
  }
  if (sources_.size() >= kMostSources || (has_enough_ && sources_.size() > blocks / kBlocksWorthASource))
    return;
  // A colleague's copy does not cross the line.
  std::optional<std::tuple<bool, double, Peer>> best;
  for (const auto& [peer, holder] : holders_) {
    if (holder.grant == 0 || now > holder.told_at + kGrantLasts || now < holder.shunned_until ||
        sources_.contains(peer) || (useful_at(holder) & ~spoken_for(peer)).none())
      continue;
    const double merit = static_cast<double>(holder.grant) * random_.unit();
    best = std::max(best, std::optional{std::tuple{mesh_.is_on_site(peer), merit, peer}});
  }
  if (best) sources_.try_emplace(std::get<Peer>(*best));
}

// At the end, when all that is missing has been begun, a second source may race the first.
PieceSet Download::spoken_for(Peer peer) const {
  PieceSet begun;
  PieceSet taken;
  for (const auto& [other, source] : sources_) {
    for (const Partial& partial : source.partials) {
      if (other == peer || begun[partial.piece]) taken.set(partial.piece);
      begun.set(partial.piece);
    }
  }
  const bool is_end = !content_->held()[0] || (begun | content_->held()).count() == copies_.size();
  return is_end ? taken : begun;
}

std::optional<size_t> Download::choose_piece(Peer peer) {
  const PieceSet choice = useful_at(holders_.at(peer)) & ~spoken_for(peer);
  for (const Partial& orphan : orphans_) {
    if (choice[orphan.piece]) return orphan.piece;
  }
  std::optional<size_t> rarest;
  for (size_t step = 0, first = random_.below(copies_.size()); step < copies_.size(); ++step) {
    const size_t piece = (first + step) % copies_.size();
    if (choice[piece] && (!rarest || copies_[piece] < copies_[*rarest])) rarest = piece;
  }
  return rarest;
}

Download::Partial Download::begin_piece(size_t piece) {
  const auto orphan = std::ranges::find(orphans_, piece, &Partial::piece);
  if (orphan == orphans_.end())
    return {piece, Bytes(piece_bytes(content_->id(), piece)), blocks_in(content_->id(), piece)};
  Partial adopted = std::move(*orphan);
  orphans_.erase(orphan);
  return adopted;
}

size_t Download::ask(Instant now, Peer peer, size_t most) {
  Source& source = sources_.at(peer);
  const LinkView& link = mesh_.link(peer);
  const FileId& file = content_->id();
  Request request{file, transfer_, static_cast<uint8_t>(std::clamp<int64_t>(link.queued_in / 1ms, 0, 255))};
  size_t asked = 0;
  for (size_t place = 0; asked < most && place < kMostPartials; ++place) {
    if (place == source.partials.size()) {
      const std::optional<size_t> piece = choose_piece(peer);
      if (!piece) break;
      source.partials.push_back(begin_piece(*piece));
    }
    Partial& partial = source.partials[place];
    std::erase_if(partial.awaited,
                  [&](const auto& each) { return each.first < std::max(now, source.overtaken); });
    uint64_t open = partial.missing;
    for (const uint64_t blocks : partial.awaited | std::views::values) open &= ~blocks;
    uint64_t left = open;
    for (; left != 0 && asked < most; ++asked) left &= left - 1;
    if (left == open) continue;
    request.parts.push_back({static_cast<uint16_t>(partial.piece), open ^ left});
    partial.awaited.emplace_back(now + link.rtt + kBlockIsLostAfter, open ^ left);
  }
  if (asked > 0) source.owing_since = std::min(source.owing_since, now);
  if (asked > 0) outbox_.send(peer, request);
  if (source.partials.empty()) sources_.erase(peer);
  return asked;
}

size_t Download::request(Instant now, size_t most) {
  if (most == 0 && mesh_.on_site().empty()) return 0;
  choose_sources(now, most);
  // What the weak cannot send is left to the strong.
  std::vector<std::pair<size_t, Peer>> grants;
  for (const Peer peer : sources_ | std::views::keys) grants.emplace_back(holders_.at(peer).grant, peer);
  std::ranges::sort(grants);
  size_t asked = 0;
  size_t sharers = grants.size();
  for (const auto& [grant, peer] : grants) {
    mesh_.want_link(now, peer);
    const size_t share = divide_up(most - asked, sharers--);
    if (mesh_.is_on_site(peer)) {
      ask(now, peer, grant);
    } else {
      asked += ask(now, peer, std::min(grant, share));
    }
  }
  has_enough_ = asked == most;
  return asked;
}

std::optional<Duration> Download::queue() const {
  std::optional<Duration> shortest;
  for (const Peer peer : sources_ | std::views::keys)
    shortest = std::min(shortest.value_or(Duration::max()), mesh_.link(peer).queued_in);
  return shortest;
}

}  // namespace tidemesh::files
