#pragma once

#include <gmock/gmock.h>

#include "meeting/log.h"

namespace tidemesh::meeting {

inline constexpr Date kToday = 1'800'000'000'000;
inline const Seed kOrganiserKey{9};
inline const Seed kSecret = secret_of(kOrganiserKey);

inline const Identity kOrganiser{kOrganiserKey};
inline const Identity kAda{Seed{1}};
inline const Identity kBo{Seed{2}};
inline const Identity kCy{Seed{3}};

// A log checks no signatures, so these have none. `after` is from today.
inline Entry entry_by(const PeerId& author, Stamp after, Body body) {
  Bytes bytes;
  Writer out{bytes};
  Entry{author, kToday + after, std::move(body)}.write(out);
  Reader in{bytes};
  return Entry::read(in);
}

// As that chair would give it, knowing what the log holds.
inline Entry order_by(const Log& log, const PeerId& chair, Stamp after, Body body) {
  Entry order{chair, kToday + after, std::move(body)};
  order.basis = log.orders().basis_for(order.subject());
  if (const Entry* term = log.orders().chairs().term_of(chair)) order.basis->term = term->id;
  const Fingerprint hash = order.fingerprint();
  order.id = Reader{hash}.u64();
  return order;
}

inline PeerId stranger(uint64_t number) { return {derive_key({}, std::to_string(number))}; }

inline bool offer(Log& log, const Entry& entry) {
  const bool wanted = log.weigh(entry) == Log::Verdict::wanted;
  if (wanted) log.add(entry);
  return wanted;
}

// With Ada as its chair.
inline Log founded_log() {
  Log log{kSecret};
  offer(log, entry_by(kOrganiser.id(), 0, founding_of(kOrganiserKey)));
  offer(log, entry_by(kOrganiser.id(), 0, Appointment{kAda.id()}));
  return log;
}

inline std::array<uint64_t, kSections> hashes_of(const Log& log) {
  return {log.hash(Section::orders), log.hash(Section::signals), log.hash(Section::chat),
          log.hash(Section::visits), log.hash(Section::badges)};
}

}  // namespace tidemesh::meeting
