#include "meeting/private_words.h"

#include "base/algorithms.h"
#include "meeting/naming.h"

namespace tidemesh::meeting {
namespace {

// Gossip takes up to half a second each way among 600.
constexpr Duration kWordRetryGap = 2s;
constexpr Duration kPassingLasts = 5s;
constexpr size_t kMostWordsSeen = 16'384;
constexpr size_t kMostWordLines = 1000;

}  // namespace

void PrivateWords::handle(Instant now, Date today, std::optional<Peer> from, const Entry& entry) {
  if (seen_.contains(entry.id) || !hooks_.may_serve() || log_.is_removed(entry.author)) return;
  if (from && (mesh_.is_outsider(*from) || !afford(checking_[*from], now, kSignatureCost))) return;
  if (!entry.is_authentic(log_.key()) || !pushes_.spend(now, entry.author)) return;
  pass_on(now, from, entry);
  if (const auto* word = entry.as<PrivateWord>()) take(now, today, entry, *word);
  if (const auto* receipt = entry.as<WordReceipt>()) take(entry.author, *receipt);
}

void PrivateWords::pass_on(Instant now, std::optional<Peer> from, const Entry& entry) {
  seen_.insert(seen_in_order_.emplace_back(entry.id));
  if (seen_in_order_.size() > kMostWordsSeen) {
    seen_.erase(seen_in_order_.front());
    seen_in_order_.pop_front();
  }
  std::vector<Peer> targets = mesh_.partners(now);
  if (targets.empty() && !from && !mesh_.linked().empty()) targets.push_back(mesh_.linked().front());
  for (const Peer target : targets) {
    if (target != from)
      outbox_.send(target, Pushed{entry}, from ? Outbox::Priority::news : Outbox::Priority::own);
  }
  if (!mesh_.self().has_guests) return;
  if (passing_.size() == kMostWordLines) passing_.pop_front();
  passing_.push_back({++version_, now, entry});
}

void PrivateWords::publish(Instant now, Date today, Body body) {
  stamp_ = std::max(stamp_ + 1, today);
  pass_on(now, std::nullopt, Entry::sign(mesh_.identity(), log_.key(), stamp_, std::move(body)));
}

// A receipt says that a person's node has it. A node that only relays gives none.
void PrivateWords::take(Instant now, Date today, const Entry& entry, const PrivateWord& word) {
  if (!word.sealed.may_be_for(mesh_.self().id)) return;
  const Member* author = hooks_.find_present(entry.author);
  if (author == nullptr || hooks_.find_present(mesh_.self().id) == nullptr) return;
  if (find(entry.author, word.id()) == nullptr) {
    const std::optional<Bytes> opened = open(word.sealed, entry.author, mesh_.identity());
    if (!opened) return;
    std::string text{opened->begin(), opened->end()};
    if (!is_plain_text(text, true)) return;
    add({word.id(), entry.author, hooks_.name_of(*author), {}, word.is_to_chairs, today, std::move(text)});
  }
  publish(now, today, WordReceipt{{}, entry.author, word.id()});
}

void PrivateWords::take(const PeerId& reader, const WordReceipt& receipt) {
  Line* line = receipt.to == mesh_.self().id ? find(receipt.to, receipt.word) : nullptr;
  if (line == nullptr || !contains(line->to, reader) || contains(line->received_by, reader)) return;
  line->received_by.push_back(reader);
  line->state = Line::State::delivered;
  line->changed_as = ++version_;
  if (line->received_by.size() == line->to.size()) tries_.erase(line->id);
}

PrivateWords::Line* PrivateWords::find(const PeerId& from, uint64_t id) {
  const auto found =
      std::ranges::find_if(lines_, [&](const Line& each) { return each.id == id && each.from == from; });
  return found == lines_.end() ? nullptr : &*found;
}

void PrivateWords::add(Line line) {
  if (lines_.size() == kMostWordLines) lines_.pop_front();
  line.changed_as = ++version_;
  lines_.push_back(std::move(line));
}

Result<uint64_t> PrivateWords::send(Instant now, Date today, std::vector<PeerId> to, bool is_to_chairs,
                                    const std::string& text) {
  if (text.size() > PrivateWord::kMostBytes)
    return fail("a private word may have {} bytes, not {}", PrivateWord::kMostBytes, text.size());
  if (text.find_first_not_of(" \n") == text.npos) return fail("the message is empty");
  if (!is_plain_text(text, true)) return fail("a message must be plain text, with no control characters");
  if (!writing_.take(now)) return fail("you are sending too fast; wait a moment");
  to.resize(std::min(to.size(), PrivateWord::kMostReaders));
  const Member& self = mesh_.self();
  const PrivateWord word{
      {}, is_to_chairs, audience::seal(mesh_.draw_secret(), self.id, to, Bytes{text.begin(), text.end()})};
  add({word.id(), self.id, hooks_.name_of(self), std::move(to), is_to_chairs, today, text,
       Line::State::sending});
  tries_.emplace(word.id(), Try{word, now, now + kTriedFor});
  tick(now, today);
  return word.id();
}

void PrivateWords::tick(Instant now, Date today) {
  while (!passing_.empty() && now > passing_.front().at + kPassingLasts) passing_.pop_front();
  std::erase_if(tries_, [&](const auto& each) {
    if (now < each.second.ends_at) return false;
    if (Line* line = find(mesh_.self().id, each.first); line != nullptr && line->received_by.empty()) {
      line->state = Line::State::not_delivered;
      line->changed_as = ++version_;
    }
    return true;
  });
  for (auto& [id, each] : tries_) {
    if (now < each.next_at || !hooks_.may_serve()) continue;
    each.next_at = now + kWordRetryGap;
    publish(now, today, each.word);
  }
}

}  // namespace tidemesh::meeting
