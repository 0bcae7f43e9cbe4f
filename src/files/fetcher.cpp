#include "files/fetcher.h"

namespace tidemesh::files {
namespace {

constexpr Duration kWantLasts = 4s;
// Of each purpose, so that other members cannot crowd out the user.
constexpr size_t kMostWanted = 8;
// Those that are begun are in memory. Others may have half of this, and the user all.
constexpr size_t kMostBegunBytes = 4 * kMaxChatFileBytes;
constexpr Duration kLostAfter = 20s;
// Somebody says that they have it, and never sends it.
constexpr Duration kStuckAfter = 2min;

constexpr Duration kShortestAskGap = 50ms;
constexpr double kShareForAsking = 0.02;
constexpr double kAskOnLine = 120;
// Once all links have been asked, and none has any of it.
constexpr int kSlowerInVain = 3;
constexpr Duration kDelegatesEvery = 1s;
constexpr size_t kMostDelegates = 4;

}  // namespace

Fetcher::Fetcher(Mesh& mesh, const Uplink& uplink, Store& store, const Catalogue& catalogue, Outbox& outbox,
                 Ask ask, uint64_t seed)
    : mesh_(mesh),
      uplink_(uplink),
      store_(store),
      catalogue_(catalogue),
      outbox_(outbox),
      ask_(std::move(ask)),
      random_(seed) {}

void Fetcher::want(Instant now, const FileId& file, Purpose purpose) {
  const auto is_alike = [&](const auto& each) { return each.second.until.contains(purpose); };
  if (!wanted_.contains(file)) {
    if (store_.has(file) || static_cast<size_t>(std::ranges::count_if(wanted_, is_alike)) >= kMostWanted)
      return;
    wanted_.emplace(file, Wanted{{file, transfers_++, mesh_, outbox_, random_, now}});
  }
  Wanted& wanted = wanted_.at(file);
  wanted.until[purpose] = now + (purpose == Purpose::spare_copy ? kLostAfter : kWantLasts);
  wanted.is_kept |= purpose != Purpose::passing_on && purpose != Purpose::passing_on_near;
}

const Download* Fetcher::find(const FileId& file) const {
  const auto found = wanted_.find(file);
  return found == wanted_.end() ? nullptr : &found->second.download;
}

bool Fetcher::is_lost(Instant now, const FileId& file) const {
  const auto found = wanted_.find(file);
  if (found == wanted_.end()) return false;
  const Wanted& wanted = found->second;
  return now - kLostAfter > wanted.in_vain_since ||
         now > std::max(wanted.download.progress_at(), wanted.waited_until) + kStuckAfter;
}

void Fetcher::handle(Instant now, Peer from, const Have& have) {
  if (const auto found = wanted_.find(have.file); found != wanted_.end())
    found->second.download.handle(now, from, have);
}

void Fetcher::handle(Instant now, Peer from, const Block& block) {
  if (!mesh_.is_on_site(from)) headroom_.on_block();
  const auto found = std::ranges::find(wanted_, block.transfer,
                                       [](const auto& each) { return each.second.download.transfer(); });
  if (found == wanted_.end()) return;
  auto& [file, wanted] = *found;
  wanted.download.handle(now, from, block);
  // Nobody asks again for a spare copy.
  if (wanted.until.contains(Purpose::spare_copy))
    wanted.until[Purpose::spare_copy] = wanted.download.progress_at() + kLostAfter;
  if (!wanted.download.content()->is_whole()) return;
  store_.hold(now, wanted.download.content());
  if (wanted.is_kept && catalogue_.has_room_for(file)) store_.save(file);
  wanted_.erase(found);
}

void Fetcher::forget(Peer peer) {
  for (Wanted& wanted : wanted_ | std::views::values) wanted.download.forget(peer);
}

void Fetcher::search(Instant now, Wanted& wanted) {
  Download& download = wanted.download;
  const FileId& file = download.content()->id();
  const bool is_in_vain = download.has_asked_everybody() && now > download.found_at() + 2 * kDelegatesEvery;
  wanted.in_vain_since = is_in_vain ? std::min(wanted.in_vain_since, now) : kNever;
  const Duration gap = std::max({kShortestAskGap, (uplink_.capacity() * kShareForAsking).time_for(kAskOnLine),
                                 3 * kRound / std::max<int64_t>(std::ssize(mesh_.linked()), 1)});
  asking_.spend(now, is_in_vain ? gap * kSlowerInVain : gap, kRound);
  if (const std::optional<Peer> peer = download.whom_to_ask(now)) ask_(now, *peer, file, Have::Asks::answer);
  if (!is_in_vain || wanted.purpose() < Purpose::passing_on || now < wanted.delegated_at + kDelegatesEvery)
    return;
  wanted.delegated_at = now;
  const Have::Asks asks =
      wanted.purpose() == Purpose::passing_on ? Have::Asks::to_find_near : Have::Asks::to_find;
  std::vector<Peer> partners = mesh_.partners(now);
  std::ranges::shuffle(partners, random_);
  for (const Peer peer : partners | std::views::take(kMostDelegates)) ask_(now, peer, file, asks);
}

void Fetcher::run_round(Instant now) {
  for (Wanted& wanted : wanted_ | std::views::values)
    std::erase_if(wanted.until, [&](const auto& each) { return each.second < now; });
  std::erase_if(wanted_, [&](const auto& each) {
    return each.second.until.empty() || !catalogue_.author_of(each.first);
  });
  if (wanted_.empty()) return;

  std::vector<Wanted*> line;
  std::optional<Duration> queue;
  size_t begun_bytes = 0;
  for (auto& [file, wanted] : wanted_) {
    line.push_back(&wanted);
    if (const std::optional<Duration> met = wanted.download.queue())
      queue = std::min(queue.value_or(*met), *met);
    if (wanted.is_begun) begun_bytes += file.size;
  }
  while (asking_.has(now)) search(now, *line[searches_++ % line.size()]);

  std::ranges::sort(line, std::greater{}, [](const Wanted* each) {
    return std::pair{each->purpose(), -int{each->download.transfer()}};
  });
  size_t blocks = headroom_.begin_round(now, queue);
  for (Wanted* wanted : line) {
    const size_t size = wanted->download.content()->id().size;
    if (!wanted->is_begun &&
        begun_bytes + size > kMostBegunBytes / (wanted->purpose() == Purpose::user ? 1 : 2)) {
      wanted->waited_until = now;
      continue;
    }
    if (blocks == 0 && wanted != line.front()) wanted->waited_until = now;
    const size_t asked = wanted->download.request(now, blocks);
    if (asked > 0 && !std::exchange(wanted->is_begun, true)) begun_bytes += size;
    headroom_.spend(asked);
    blocks -= asked;
  }
}

}  // namespace tidemesh::files
