#include "meeting/guest_counts.h"

#include "meeting/spreading.h"

namespace tidemesh::meeting {
namespace {

// News takes about five such steps to reach 1,000 members.
constexpr Duration kTellCountsEvery = 300ms;
constexpr Duration kAskForCountsEvery = 1500ms;
constexpr size_t kTimesAskedForCounts = 4;
constexpr Duration kCountsAnswerCost = 250ms;
constexpr Duration kHearsayLasts = 1min;
constexpr size_t kMostHearsay = 32'768;

}  // namespace

void CountSpreader::handle(Instant now, Peer from, const GuestCounts& message) {
  if (mesh_.is_outsider(from) || mesh_.heads() <= kLargeMeeting) return;
  if (is_discredited()) return;
  for (const GuestCounts::Count& count : message.counts) {
    const bool is_own = count.host == mesh_.self().run;
    if (is_own && !own_.may_have_told(count.batch, count.guests)) return denounce(now);
    // A batch that has come already may be stuck on its way to others.
    if (!is_own && note(now, count)) (message.is_news ? untold_ : answered_).insert(count.host);
  }
  if (message.counts.empty() && afford(answering_, now, kCountsAnswerCost))
    send(from, quiet_.counts(), false);
}

bool CountSpreader::note(Instant now, const GuestCounts::Count& count) {
  if (count.batch <= peek(heard_, count.host).count.batch || by_age_.size() == kMostHearsay) return false;
  heard_[count.host] = {count, now};
  by_age_.emplace_back(now, count.host);
  quiet_.set_hearsay(count);
  return true;
}

bool CountSpreader::is_discredited() const {
  return std::ranges::any_of(log_.all<Miscounted>(), [&](const Entry& word) {
    const Member* author = mesh_.participant(word.author);
    return author != nullptr && author->run == word.as<Miscounted>()->run;
  });
}

void CountSpreader::denounce(Instant now) {
  publish_(now, Entry::sign(mesh_.identity(), log_.key(), log_.next_stamp(0), Miscounted{mesh_.self().run}));
}

void CountSpreader::forget_until(Instant heard_at) {
  for (; !by_age_.empty() && by_age_.front().first <= heard_at; by_age_.pop_front()) {
    const auto [at, host] = by_age_.front();
    if (!heard_.contains(host) || heard_.at(host).at != at) continue;
    heard_.erase(host);
    untold_.erase(host);
    answered_.erase(host);
    quiet_.set_hearsay({host});
  }
}

void CountSpreader::tick(Instant now, bool lacks_batches) {
  if (is_discredited()) return forget_until(now);
  forget_until(now - kHearsayLasts);
  if (mesh_.heads() <= kLargeMeeting || now < tell_at_) return;
  tell_at_ = now + kTellCountsEvery;
  for (const RunTag host : lacks_batches ? std::set<RunTag>{} : std::exchange(answered_, {})) {
    if (quiet_.rests_on_hearsay(host)) untold_.insert(host);
  }
  const auto [batch, guests] = own_.last_told();
  const GuestCounts::Count own{mesh_.self().run, batch, static_cast<uint8_t>(guests)};
  if (std::exchange(own_batch_, own.batch) != own.batch && note(now, own)) untold_.insert(own.host);
  const std::vector<Peer> partners = mesh_.partners(now);
  if (partners.empty()) return;
  std::vector<GuestCounts::Count> news;
  for (const RunTag host : std::exchange(untold_, {})) news.push_back(heard_.at(host).count);
  for (const Peer partner : partners) send(partner, news, true);

  if (!std::exchange(lacked_batches_, lacks_batches) && lacks_batches) asked_ = 0;
  if (asked_ == kTimesAskedForCounts || now < ask_at_) return;
  ask_at_ = now + kAskForCountsEvery;
  outbox_.send(partners[asked_++ % partners.size()], GuestCounts{}, Outbox::Priority::news);
}

void CountSpreader::send(Peer to, std::span<const GuestCounts::Count> counts, bool is_news) {
  for (const auto& some : pieces_of(counts, GuestCounts::kMost))
    outbox_.send(to, GuestCounts{some, is_news}, Outbox::Priority::news);
}

}  // namespace tidemesh::meeting
