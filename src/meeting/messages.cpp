#include "meeting/messages.h"

#include "meeting/log.h"

namespace tidemesh::meeting {

template <typename Coder, typename M>
requires Is<M, Range>
void fields(Coder& code, M& m) {
  code(m.section, m.digits, Fixed{m.first}, m.urgent_only);
  code.require(static_cast<size_t>(m.section) < kSections && m.digits <= Range::kMostDigits &&
               (m.first & UINT64_MAX >> 4 * m.digits) == 0);
}

template <typename Coder, typename M>
requires(!Is<M, Range>) void fields(Coder& code, M& m) {
  if constexpr (requires { m.entry; }) code(m.entry);
  if constexpr (requires { m.range; }) code(m.range);
  if constexpr (Is<M, Branches>) {
    for (auto& hash : m.hashes) code(Fixed{hash});
  }
  if constexpr (requires { m.ids; }) {
    code(m.ids);
    code.require(m.ids.size() <= kMostIds);
  }
  if constexpr (Is<M, Summary>) {
    for (const Section section : kLogSections) {
      auto& holding = m.holdings[static_cast<size_t>(section)];
      code(Fixed{m.hashes[static_cast<size_t>(section)]}, holding.entries, holding.complete,
           holding.is_behind);
    }
    uint64_t date = 2 * m.date + m.is_chairs_date;  // its varint has a bit to spare
    code(m.clock, m.caught_up, m.with_badges, m.is_out, m.is_answer, date, m.question, m.answers);
    if constexpr (!std::is_const_v<M>)
      std::tie(m.date, m.is_chairs_date) = std::pair{date / 2, date % 2 == 1};
    // Most summaries have neither a recorder nor goodbyes, and pay no byte for them.
    uint64_t flags = 4 * m.goodbyes + 2 * m.recorder.size() + (m.gives_badge ? 1 : 0);
    code(m.stay, m.wants_badge, flags);
    if constexpr (!std::is_const_v<M>)
      std::tie(m.goodbyes, m.gives_badge) = std::pair{flags / 4, flags % 2 == 1};
    const size_t recorders = flags / 2 % 2;
    if (recorders > 0) code(m.recorder);
    code.require(m.recorder.size() == recorders);
  }
  if constexpr (Is<M, Aged>) code(Fixed{m.closing}, m.ms);
  if constexpr (Is<M, PassedOn>) code(m.from, m.to, m.is_answer, m.proof);
  if constexpr (Is<M, Branches>) code.require(m.range.digits < Range::kMostDigits);
  if constexpr (Is<M, Listing>) code(m.is_reply);
}

Bytes encode(const Message& message) { return packed(message); }

std::optional<Message> decode(Reader& in) {
  Message message;
  Unpacker{in}(message);
  return in.ok() ? std::optional{std::move(message)} : std::nullopt;
}

}  // namespace tidemesh::meeting
