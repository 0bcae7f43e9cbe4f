#include "meeting/messages.h"

#include <tuple>

#include "meeting/fields.h"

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
  if constexpr (requires { m.hashes; }) {
    for (auto& hash : m.hashes) code(Fixed{hash});
  }
  if constexpr (requires { m.ids; }) {
    code(m.ids);
    code.require(m.ids.size() <= kMostIds);
  }
  if constexpr (Is<M, Summary>) {
    auto flags = static_cast<uint8_t>(m.with_visits | m.has_proof << 1);
    code(m.clock, m.caught_up, flags, m.is_answer, m.date);
    if constexpr (!std::is_const_v<M>) std::tie(m.with_visits, m.has_proof) = std::pair{flags & 1, flags & 2};
    for (auto& holding : m.holdings) code(holding.entries, holding.complete, holding.is_behind);
    code(m.question, m.answers);
    if (m.is_answer) code(m.news_from);
    if (m.is_answer && m.news_from != 0) code(Fixed{m.history[0]}, Fixed{m.history[1]});
  }
  if constexpr (Is<M, BackedSummary>) {
    code(m.summary, m.tally);
    code.require(m.tally.template as<Tally>() != nullptr);
  }
  if constexpr (Is<M, PassedOn>) code(m.from, m.to, m.is_answer, m.proof);
  if constexpr (Is<M, Branches>) code.require(m.range.digits < Range::kMostDigits);
  if constexpr (Is<M, Listing>) code(m.is_reply);
}

const Summary* summary_in(const Message& message) {
  const auto* backed = std::get_if<BackedSummary>(&message);
  return backed ? &backed->summary : std::get_if<Summary>(&message);
}

Bytes encode(const Message& message) {
  Bytes bytes;
  Writer out{bytes};
  Packer{out}(message);
  return bytes;
}

std::optional<Message> decode(Reader& in) {
  Message message;
  Unpacker{in}(message);
  return in.ok() ? std::optional{std::move(message)} : std::nullopt;
}

}  // namespace tidemesh::meeting
