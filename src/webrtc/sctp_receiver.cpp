#include "webrtc/sctp_receiver.h"

#include <algorithm>

namespace tidemesh::webrtc {
namespace {

constexpr Tsn kMostFragments = 1024;
constexpr size_t kMostGaps = 64;
// A fragment that was acknowledged unseen is still taken if no more than so many have overtaken it.
constexpr Tsn kLongestOvertaking = 64;
// An acknowledgement widens a window by one packet at most. So this many more are sent, one for each
// fragment.
constexpr int kSingleAcks = 256;
constexpr uint8_t kStandsAlone = kBegins | kEnds | kUnordered;

std::vector<std::pair<Tsn, Tsn>> runs_of(const std::vector<Tsn>& tsns) {
  std::vector<std::pair<Tsn, Tsn>> runs;
  for (const Tsn tsn : tsns) {
    if (!runs.empty() && runs.back().second + 1 == tsn) {
      runs.back().second = tsn;
    } else if (runs.size() < kMostGaps) {
      runs.emplace_back(tsn, tsn);
    }
  }
  return runs;
}

}  // namespace

bool SctpReceiver::handle_data(uint8_t flags, Reader body) {
  const Tsn tsn = read_tsn(body, through_);
  const uint16_t channel = read16(body);
  body.bytes(6);  // its number in the channel, which the TSN implies, and whether it is text
  owes_ack_ = true;
  if (body.empty() || tsn <= through_ || tsn > through_ + kMostFragments || !note_arrival(tsn)) return true;
  Bytes bytes(body.rest().begin(), body.rest().end());
  if ((flags & kStandsAlone) == kStandsAlone) {
    messages_.push_back({.channel = channel, .bytes = std::move(bytes), .came_as = tsn});
  } else {
    held_bytes_ += bytes.size();
    const auto added = fragments_.emplace(tsn, Fragment{flags, channel, std::move(bytes)});
    if (flags & kUnordered) assemble_around(added.first);
  }
  advance();
  if (forgiven_) give_up_through(newest() - kLongestOvertaking);
  return held_bytes_ <= 2 * kWindowBytes && std::ssize(fragments_) <= 2 * kMostFragments;
}

bool SctpReceiver::note_arrival(Tsn tsn) {
  const auto place = std::ranges::lower_bound(beyond_, tsn);
  if (place != beyond_.end() && *place == tsn) return false;
  beyond_.insert(place, tsn);
  return true;
}

void SctpReceiver::handle_forward(Reader body) {
  const Tsn tsn = read_tsn(body, through_);
  owes_ack_ = true;
  if (body.ok()) give_up_through(tsn);
}

void SctpReceiver::give_up_through(Tsn tsn) {
  if (tsn <= through_) return;
  through_ = forwarded_ = tsn;
  beyond_.erase(beyond_.begin(), std::ranges::upper_bound(beyond_, tsn));
  for (auto at = fragments_.begin(); at != fragments_.end() && at->first <= tsn;) {
    const auto one = at++;
    if (one->second.flags & kUnordered) erase(one, at);
  }
  advance();
}

void SctpReceiver::excuse(Tsn after, Tsn before, size_t lost) {
  std::vector<Tsn> missing;
  for (Tsn tsn = std::max(after, through_) + 1; tsn < before; ++tsn) {
    if (!std::ranges::binary_search(beyond_, tsn)) missing.push_back(tsn);
  }
  if (missing.size() != lost || forwarded_ > after) return;
  for (const Tsn tsn : missing) note_arrival(tsn);
  advance();
}

// An ordered message is handed over once nothing before it is missing, on any channel.
void SctpReceiver::advance() {
  auto gap = beyond_.begin();
  while (gap != beyond_.end() && *gap == through_ + 1) through_ = *gap++;
  beyond_.erase(beyond_.begin(), gap);
  for (auto at = fragments_.begin(); at != fragments_.end() && at->first <= through_;) {
    const auto one = at++;
    if (!(one->second.flags & kEnds)) continue;
    assemble_around(one);
    erase(fragments_.begin(), at);  // whatever is left there can never be whole
  }
}

void SctpReceiver::assemble_around(Fragments::iterator one) {
  auto last = one;
  for (; !(last->second.flags & kEnds); ++last) {
    const auto next = std::next(last);
    if (next == fragments_.end() || next->first != last->first + 1) return;
  }
  auto first = one;
  for (; !(first->second.flags & kBegins); --first) {
    if (first == fragments_.begin() || std::prev(first)->first != first->first - 1) return;
  }
  Message message{.channel = first->second.channel, .bytes = {}, .came_as = last->first};
  const auto end = std::next(last);
  for (auto at = first; at != end; ++at) Writer{message.bytes}.bytes(at->second.bytes);
  messages_.push_back(std::move(message));
  erase(first, end);
}

void SctpReceiver::erase(Fragments::iterator first, Fragments::iterator end) {
  for (; first != end; first = fragments_.erase(first)) held_bytes_ -= first->second.bytes.size();
}

void SctpReceiver::write_ack(Bytes& packet) {
  owes_ack_ = false;
  std::vector<std::pair<Tsn, Tsn>> runs;
  if (forgiven_) {
    forgiven_ = std::clamp(*forgiven_ + 1, single_acks_ < kSingleAcks ? through_ : newest(), newest());
    owes_ack_ = *forgiven_ < newest();
    single_acks_ += owes_ack_;
  } else {
    runs = runs_of(beyond_);
  }
  write_chunk(packet, Chunk::sack, 0, [&] {
    write32(packet, forgiven_.value_or(through_));
    write32(packet, kWindowBytes - std::min(held_bytes_, kWindowBytes));
    write16(packet, runs.size());
    write16(packet, 0);
    for (const auto& [first, last] : runs) {
      write16(packet, first - through_);
      write16(packet, last - through_);
    }
  });
}

std::optional<Message> SctpReceiver::poll_message() {
  if (messages_.empty()) return std::nullopt;
  return messages_.pop_front();
}

}  // namespace tidemesh::webrtc
