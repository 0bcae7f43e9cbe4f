#include "files/seeder.h"

#include <cmath>
#include <ranges>

namespace tidemesh::files {
namespace {

// A round's blocks leave within this share of it. The busier moments show the asker that its line has room,
// and the pause lets any queue drain.
constexpr double kDutyCycle = 0.5;
constexpr Duration kBlockExpires = 150ms;
// For a host that wakes only every few milliseconds.
constexpr Duration kLongestBurst = 4ms;

constexpr Rate kRateForAPlace = Rate::from_kbps(1500);
constexpr size_t kMostClients = 16;
// A member is let in beyond the places if the others leave this much unused, and now and then anyway.
constexpr double kUnusedShare = 0.3;
constexpr double kFullShare = 0.1;  // with less unused, the earliest of them makes way
constexpr Duration kAdmitsToUnusedEvery = 300ms;
constexpr Duration kAdmitsEvery = 5s;
constexpr Duration kPlaceLasts = 500ms;

}  // namespace

void Seeder::update(Instant now, Rate spare) {
  std::erase_if(clients_, [&](const auto& each) { return now > each.second.asked_at + kPlaceLasts; });
  size_t asked = 0;
  // A queue that only some of them see is not on this node's line.
  Duration queue = Duration::max();
  for (Client& client : clients_ | std::views::values) {
    asked += client.asked;
    queue = std::min(queue, client.queue);
    client.usual_ask = std::lerp(client.usual_ask, static_cast<double>(std::exchange(client.asked, 0)), 0.4);
  }
  if (asked > 0) throttle_.update(now, queue, rate_of_blocks(asked));
  budget_ = std::min(throttle_.rate(), spare * kShareOfSpare);
  const auto others = static_cast<double>(clients_.size()) - 1;
  if (others >= std::max(budget_ / kRateForAPlace, 1.0) && unused_blocks() < blocks_in_round() * kFullShare &&
      now > admitted_at_ + kPlaceLasts)
    clients_.erase(
        std::ranges::min_element(clients_, {}, [](const auto& each) { return each.second.since; }));
}

double Seeder::unused_blocks() const {
  double unused = blocks_in_round();
  for (const Client& client : clients_ | std::views::values) unused -= client.usual_ask;
  return unused;
}

uint8_t Seeder::grant_for(Instant now, Peer peer) const {
  if (budget_ <= Rate{}) return 0;
  const double unused = unused_blocks();
  const auto client = clients_.find(peer);
  auto sharers = static_cast<double>(clients_.size());
  if (client == clients_.end()) {
    const Duration wait = unused > blocks_in_round() * kUnusedShare ? kAdmitsToUnusedEvery : kAdmitsEvery;
    if (clients_.size() == kMostClients || (sharers >= budget_ / kRateForAPlace && now < admitted_at_ + wait))
      return 0;
    ++sharers;
  }
  const double usual = client == clients_.end() ? 0 : client->second.usual_ask;
  const double grant = std::max(blocks_in_round() / sharers, usual + unused / sharers);
  return static_cast<uint8_t>(std::clamp<double>(grant, 1, kMostBlocksInRound));
}

void Seeder::introduce(const FileId& file) {
  if (unserved_.size() == kMostClients) unserved_.clear();
  unserved_.try_emplace(file, every_piece_of(file).reset(0));
}

PieceSet Seeder::to_show(const Content& content, const PieceSet& theirs) const {
  const auto unserved = unserved_.find(content.id());
  const bool has_news = unserved != unserved_.end() && (unserved->second & ~theirs).any();
  return has_news ? (unserved->second | PieceSet{1}) & content.held() : content.held();
}

void Seeder::handle(Instant now, Peer from, const Request& request,
                    const std::shared_ptr<const Content>& content) {
  if (grant_for(now, from) == 0) return;
  const auto [place, is_new] = clients_.try_emplace(from);
  Client& client = place->second;
  const auto unserved = unserved_.find(request.file);
  std::vector<Block> blocks;
  for (const auto& [piece, wanted] : request.parts) {
    if (unserved != unserved_.end()) unserved->second.reset(piece);
    for (uint64_t rest = content->held()[piece] ? wanted : 0; rest != 0; rest &= rest - 1) {
      if (client.blocks.size() + blocks.size() >= 2 * kMostBlocksInRound) break;
      const auto index = static_cast<uint8_t>(std::countr_zero(rest));
      const ByteView bytes = content->piece(piece).subspan(index * kBlockBytes);
      blocks.push_back({request.transfer, piece, index, bytes.first(std::min(bytes.size(), kBlockBytes))});
    }
  }
  if (is_new) admitted_at_ = client.since = now;
  if (is_new) client.usual_ask = static_cast<double>(blocks.size());
  client.asked += blocks.size();
  client.asked_at = now;
  client.queue = request.queue_ms * 1ms;
  Instant at = now;
  for (const Block& block : blocks) {
    client.blocks.insert(std::ranges::upper_bound(client.blocks, at, {}, &Due::at), {content, block, at});
    at += from_ms(to_ms(kRound) * kDutyCycle / static_cast<double>(blocks.size()));
  }
}

std::optional<Outbox::Letter> Seeder::poll(Instant now) {
  const auto due_at = [](const auto& each) {
    return each.second.blocks.empty() ? kNever : each.second.blocks.front().at;
  };
  while (now >= next_wake()) {
    auto& [peer, client] = *std::ranges::min_element(clients_, {}, due_at);
    const Due due = std::move(client.blocks.front());
    client.blocks.pop_front();
    if (now > due.at + kBlockExpires || budget_ <= Rate{}) continue;
    pace_.spend(now, budget_.time_for(kBlockOnLine * kDutyCycle), kLongestBurst);
    mean_pace_.spend(now, budget_.time_for(kBlockOnLine), 2 * kRound);
    return Outbox::Letter{peer, encode(due.block)};
  }
  return std::nullopt;
}

Instant Seeder::next_wake() const {
  Instant first = kNever;
  for (const Client& client : clients_ | std::views::values) {
    if (!client.blocks.empty()) first = std::min(first, client.blocks.front().at);
  }
  return std::max({first, pace_.next(), mean_pace_.next()});
}

}  // namespace tidemesh::files
