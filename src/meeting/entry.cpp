#include "meeting/entry.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/text.h"
#include "meeting/fields.h"
#include "wire/invitation.h"

namespace tidemesh::meeting {

template <typename Coder, typename M>
void fields(Coder& code, M& m) {
  // clang-format off
  if constexpr (Is<M, Founding>)          code(m.salt);
  else if constexpr (Is<M, Appointment>)  code(m.who, m.chair, m.since);
  else if constexpr (Is<M, OldDismissal>)   code(m.who, m.roll);
  else if constexpr (Is<M, Title>)        code(m.text);
  else if constexpr (Is<M, Certificate>)  code(m.who, m.name, m.until);
  else if constexpr (Is<M, Removal>)      code(m.who, m.name);
  else if constexpr (Is<M, Door>)         code(m.mode, m.roll);
  else if constexpr (Is<M, OldLink>)      code(m.ticket, m.roll);
  else if constexpr (Is<M, Mute>)         code(m.who, m.on);
  else if constexpr (Is<M, LowerHand>)    code(m.who);
  else if constexpr (Is<M, Spotlight>)    code(m.who);
  else if constexpr (Is<M, CameraOrder>)  code(m.who, m.place);
  else if constexpr (Is<M, Places>)       code(m.count);
  else if constexpr (Is<M, Signal>)       code(m.kind, m.run, m.on);
  else if constexpr (Is<M, Ticket>)       code(m.key, m.proof);
  else if constexpr (Is<M, Chat>)         code(m.time, m.name, m.text);
  else if constexpr (Is<M, Sighting>)     code(m.time, m.listed);
  else if constexpr (Is<M, Departure>)    code(m.who, m.run, m.time);
  else if constexpr (Is<M, OldHosting>)   code(m.pass, m.state);
  else if constexpr (Is<M, Acquaintance>) code(m.listed);
  else if constexpr (Is<M, Tally>)        { for (auto& sum : m.sums) code(sum); }
  else if constexpr (Is<M, Dating>)       code(Fixed{m.order}, m.given, m.after, m.state);
  else if constexpr (Is<M, LostRemoval>)  code(m.who, Fixed{m.instead});
  else static_assert(sizeof(M) == 0, "list this entry's fields");
  // clang-format on
}

namespace {

// Added to the stamp on the wire when a countersignature follows the entry.
constexpr uint64_t kCountersigned = 2 * kLatestStamp;
// Added to a visit's time of arrival on the wire when the times of an ended visit follow it.
constexpr uint64_t kEndedFollows = kLatestStamp;
// In the place of the type: a term follows, and then the type.
constexpr uint8_t kTermFollows = 255;
constexpr uint8_t kBasisFollows = 254;
constexpr uint8_t kFirstMarker = 250;
// With its author, stamp and signature, an entry must fit a letter.
constexpr size_t kMostFramedBytes = 1100;

bool in_range(const Body& body) {
  return std::visit(
      Overloaded{
          [](const Title& m) { return is_label(m.text); },
          [](const Certificate& m) { return is_label(m.name) && m.until <= kLatestDate; },
          [](const Removal& m) { return is_label(m.name); },
          [](const Door& m) { return m.mode <= DoorMode::locked && m.roll.in_range(); },
          [](const Sighting& m) { return m.time <= kLatestDate && m.listed.size() <= RollPage::kMostListed; },
          [](const OldLink& m) { return m.roll.in_range(); },
          [](const OldDismissal& m) { return m.roll.in_range(); },
          [](const CameraOrder& m) { return m.place <= Place::barred; },
          [](const Places& m) { return m.count >= 1 && m.count <= kMaxPlaces; },
          [](const Signal& m) { return static_cast<size_t>(m.kind) < Signal::kKinds; },
          [](const Chat& m) {
            return m.time <= kLatestDate && is_label(m.name) && m.text.size() <= kMaxChatBytes &&
                   is_plain_text(m.text, true);
          },
          [](const Visit& m) {
            const Visit::Ended ended = m.ended.value_or(Visit::Ended{});
            return is_label(m.name) &&
                   std::max({m.arrived, m.left, ended.arrived, ended.left}) <= kLatestDate;
          },
          [](const Acquaintance& m) { return m.listed.size() <= RollPage::kMostListed; },
          [](const Departure& m) { return m.time <= kLatestDate; },
          [](const Unknown& m) { return m.kind >= kFirstFramedKind && m.kind < kFirstMarker; },
          [](const Framed auto& m) { return m.in_range(); }, [](const auto&) { return true; }},
      body);
}

void write_term_and_body(Writer& out, const Entry& entry) {
  if (entry.term != 0) Packer{out}(kTermFollows, entry.term);
  if (entry.basis) Packer{out}(kBasisFollows, *entry.basis);
  const auto frame = [&](const Unknown& head, Bytes fields) {
    Writer{fields}.bytes(entry.unread);
    Packer{out}(head.kind, head.section, head.slot, uint64_t{fields.size()});
    out.bytes(fields);
  };
  std::visit(Overloaded{[&](const Unknown& m) { frame(m, {}); },
                        [&]<Framed T>(const T& m) {
                          frame({T::kKind, T::kSection, m.slot()}, packed(m));
                        },
                        [&](const auto& m) { Packer{out}(static_cast<uint8_t>(entry.body.index()), m); }},
             entry.body);
}

// Calls `read` with an empty body of that kind, which it has put in `body`, if this version knows the kind.
template <typename... Kinds>
void choose_kind(std::variant<Kinds...>& body, uint8_t kind, const auto& read) {
  const auto choose = [&]<typename T>(std::type_identity<T>, size_t place) {
    if constexpr (Framed<T>) place = T::kKind;
    if constexpr (!std::same_as<T, Unknown>) {
      if (place == kind) read(body.template emplace<T>());
    }
  };
  size_t place = 0;
  (choose(std::type_identity<Kinds>{}, place++), ...);
}

template <typename... Kinds>
constexpr bool are_distinct(std::type_identity<std::variant<Kinds...>>) {
  std::array<int, 256> uses{};
  const auto use = [&]<typename T>(std::type_identity<T>) {
    if constexpr (Framed<T>) ++uses[T::kKind];
  };
  (use(std::type_identity<Kinds>{}), ...);
  return std::ranges::max(uses) == 1;
}
static_assert(are_distinct(std::type_identity<Body>{}), "two kinds have one number");

void read_body(Reader& in, Entry& entry) {
  Unknown head{in.u8()};
  if (head.kind < kFirstFramedKind)
    return choose_kind(entry.body, head.kind, [&](auto& m) { Unpacker{in}(m); });
  uint64_t length = 0;
  Unpacker{in}(head.section, head.slot, length);
  if (length > kMostFramedBytes || static_cast<size_t>(head.section) >= kSections) return in.reject();
  Reader frame{in.bytes(length)};
  entry.body = head;
  choose_kind(entry.body, head.kind, [&]<typename T>(T& m) {
    if constexpr (Framed<T>) {
      Unpacker{frame}(m);
      if (!frame.ok() || head.section != T::kSection || head.slot != m.slot()) in.reject();
    }
  });
  entry.unread.assign(frame.rest().begin(), frame.rest().end());
}

Bytes signed_part(const Entry& entry, const Key& meeting) {
  Bytes bytes = packed(meeting, entry.author, entry.stamp);
  Writer out{bytes};
  write_term_and_body(out, entry);
  return bytes;
}

Bytes countersigned_part(const Entry& entry, const Key& meeting) {
  return signed_part(entry, derive_key(meeting, "tidemesh 1 witness"));
}

EntryId id_of(const Entry& entry) {
  const uint64_t name = start_of(entry.fingerprint());
  return entry.witness ? ~name : name;
}

}  // namespace

RollPage* roll_of(Body& body) {
  return std::visit(
      [](auto& m) -> RollPage* {
        if constexpr (requires { m.roll; }) return &m.roll;
        return nullptr;
      },
      body);
}

const RollPage* roll_of(const Body& body) { return roll_of(const_cast<Body&>(body)); }

void Visit::write(Writer& out) const {
  Packer{out}(run, name, ended ? arrived | kEndedFollows : arrived, left);
  if (ended) Packer{out}(ended->arrived, ended->left);
}

Visit Visit::read(Reader& in) {
  Visit visit;
  Unpacker{in}(visit.run, visit.name, visit.arrived, visit.left);
  if (visit.arrived & kEndedFollows) {
    visit.arrived &= ~kEndedFollows;
    Ended& ended = visit.ended.emplace(Ended{});
    Unpacker{in}(ended.arrived, ended.left);
  }
  return visit;
}

Bytes Pass::signed_part(const Key& meeting, const PeerId& host_id) const {
  return packed(std::string{"tidemesh 1 pass"}, meeting, host_id, who, run, host, since, name);
}

void Pass::write(Writer& out) const { Packer{out}(who, run, host, since, name, signature); }

Pass Pass::read(Reader& in) {
  Pass pass;
  Unpacker{in}(pass.who, pass.run, pass.host, pass.since, pass.name, pass.signature);
  return pass;
}

Entry Entry::compose(const PeerId& author, const Key& meeting, Stamp stamp, Body body,
                     std::optional<Basis> basis) {
  if (RollPage* roll = roll_of(body)) roll->veil(meeting);
  Entry entry{author, std::min(stamp, kLatestStamp), std::move(body)};
  entry.basis = std::move(basis);
  entry.id = id_of(entry);
  return entry;
}

Entry Entry::sign(const Identity& author, const Key& meeting, Stamp stamp, Body body,
                  std::optional<Basis> basis) {
  Entry entry = compose(author.id(), meeting, stamp, std::move(body), std::move(basis));
  entry.signature = author.sign(signed_part(entry, meeting));
  return entry;
}

void Entry::countersign(const Identity& member, const Key& meeting) {
  witness = {member.id(), member.sign(countersigned_part(*this, meeting))};
  id = id_of(*this);
}

Entry Entry::without_witness() const {
  Entry plain = *this;
  plain.id = name();
  plain.witness.reset();
  return plain;
}

// The signature is left out: whoever holds a key can sign the same words in many ways.
Fingerprint Entry::fingerprint() const { return mac_of({}, signed_part(*this, {})); }

bool Badges::in_range() const {
  const auto fits = [&](const Given& each) { return each.stay <= kLatestStamp && each.at_ms <= kLatestDate; };
  return place >= 1 && place <= kPlaces && started <= kLatestDate && under.size() <= kMostUnder &&
         given.size() <= kMostGiven && std::ranges::all_of(given, fits);
}

bool Entry::is_in_range() const {
  // What only old logs have, and what they could not.
  const bool is_old = term != 0 || as<OldLink>() || (as<Door>() && as<Door>()->mode != DoorMode::open);
  const bool is_new = is<Closing, Roll, Amendment, Redating, Question, VoteClosed, Rooms, Assignments,
                         Interpreter, Deadline>();
  if (basis ? is_old || section() != Section::orders || basis->replaces.size() > Basis::kMostReplaced ||
                  basis->names.size() > Basis::kMostNames || basis->after_old > kLatestStamp + 1
            : is_new)
    return false;
  return std::max(stamp, term) <= kLatestStamp && (term == 0 || section() == Section::orders) &&
         in_range(body) && (!witness || as<Removal>());
}

bool Entry::is_authentic(const Key& meeting) const {
  const Ticket* ticket = as<Ticket>();
  const auto is_true = [&](const Pass& pass) {
    return is_signed_by(pass.who, pass.signed_part(meeting, author), pass.signature);
  };
  const auto is_cast = [&](const Ballots::Cast& cast) {
    const Entry ballot{cast.voter, 0, Ballot{as<Ballots>()->question, cast.revision, cast.choice}};
    return is_signed_by(cast.voter, signed_part(ballot, meeting), cast.signature);
  };
  return is_signed_by(author, signed_part(*this, meeting), signature) &&
         (!as<Ballots>() || std::ranges::all_of(as<Ballots>()->cast, is_cast)) &&
         (!witness || is_signed_by(witness->by, countersigned_part(*this, meeting), witness->signature)) &&
         (!ticket || is_signed_by(ticket->key, author.key, ticket->proof)) &&
         (!as<Hosting>() || is_true(as<Hosting>()->pass)) &&
         (!as<GuestVisits>() ||
          std::ranges::all_of(as<GuestVisits>()->came, is_true, &GuestVisits::Came::pass));
}

void Entry::write(Writer& out) const {
  Packer{out}(author, witness ? stamp | kCountersigned : stamp);
  write_term_and_body(out, *this);
  Packer{out}(signature);
  if (witness) Packer{out}(witness->by, witness->signature);
}

Entry Entry::read(Reader& in) {
  Entry entry;
  Unpacker{in}(entry.author, entry.stamp);
  if (Unpacker{in}.marks(kTermFollows, true)) {
    entry.term = in.varint();
    if (entry.term == 0) in.reject();
  }
  if (Unpacker{in}.marks(kBasisFollows, true)) Unpacker{in}(entry.basis.emplace());
  read_body(in, entry);
  Unpacker{in}(entry.signature);
  if (entry.stamp & kCountersigned) {
    entry.stamp &= ~kCountersigned;
    Countersignature& witness = entry.witness.emplace();
    Unpacker{in}(witness.by, witness.signature);
  }
  if (!entry.is_in_range()) in.reject();
  entry.id = id_of(entry);
  return entry;
}

Section Entry::section() const {
  if (body.index() >= kFirstFramedKind) {
    return std::visit(
        Overloaded{[](const Unknown& m) { return m.section; }, []<Framed T>(const T&) { return T::kSection; },
                   [](const auto&) { return Section::orders; }},
        body);
  }
  if (is<Signal, Ticket, OldHosting, Tally, Dating, LostRemoval>()) return Section::signals;
  if (as<Sighting>() || as<Acquaintance>()) return Section::badges;
  if (as<Visit>() || as<Departure>()) return Section::visits;
  return as<Chat>() ? Section::chat : Section::orders;
}

Subject Entry::subject() const {
  const size_t topic = body.index();
  const auto subject_of = [&]<typename M>(const M& m) -> Subject {
    // clang-format off
    if constexpr (Is<M, Removal>)               return {kTopic<Certificate>, m.who};
    else if constexpr (Is<M, Closing>)          return {m.is_link() ? kTopic<OldLink> : kTopic<Door>};
    else if constexpr (Is<M, Roll, Amendment>)  return {topic, {}, m.closing};
    else if constexpr (Is<M, Redating>)         return {topic, {}, m.order};
    else if constexpr (Is<M, VoteClosed>)       return {topic, {}, m.question};
    else if constexpr (Is<M, Assignments>)      return {topic, {}, m.rooms};
    else if constexpr (Is<M, Signal>)           return {topic, author, static_cast<uint64_t>(m.kind)};
    else if constexpr (Is<M, Ticket>)           return {topic, author};
    else if constexpr (Is<M, LostRemoval>)      return {topic, author, Reader{m.who.key}.u64() / 2};
    else if constexpr (Is<M, Visit, Departure>) return {topic, author, static_cast<uint64_t>(m.run)};
    else if constexpr (Is<M, OldHosting>)       return {topic, author, static_cast<uint64_t>(m.pass.run)};
    else if constexpr (Is<M, Unknown>)          return {topic, author, m.slot == 0 ? id : m.slot << 8 ^ m.kind};
    else if constexpr (Is<M, Chat, Acquaintance, Sighting>)           return {topic, author, id};
    else if constexpr (Is<M, Spotlight, Captioner, Rooms, Deadline>)  return {topic};
    else if constexpr (Is<M, Reappointment, Dismissal, Interpreter>)  return {topic, m.who};
    else if constexpr (Framed<M>)               return {topic, author, m.slot() == 0 ? id : m.slot()};
    else if constexpr (requires { m.who; })     return {topic, m.who};
    else                                        return {topic};
    // clang-format on
  };
  return std::visit(subject_of, body);
}

Founding founding_of(const Seed& organiser_key) { return {derive_key(organiser_key, "tidemesh 1 founding")}; }

static Seed secret_of(const PeerId& organiser, const Founding& founding) {
  return derive_key(founding.salt, "tidemesh 1 meeting of " + organiser.to_string());
}

Seed secret_of(const Seed& organiser_key) {
  return secret_of(Identity{organiser_key}.id(), founding_of(organiser_key));
}

bool is_behind(const Seed& secret, const PeerId& organiser, const Founding& founding) {
  const Seed plain = secret_of(organiser, founding);
  return secret == plain || secret == marked_as_proving(plain);
}

bool is_behind(const Seed& secret, const Seed& organiser_key) {
  return is_behind(secret, Identity{organiser_key}.id(), founding_of(organiser_key));
}

Ticket make_ticket(const Seed& ticket_key, const PeerId& holder) {
  const Identity ticket{ticket_key};
  return {ticket.id(), ticket.sign(holder.key)};
}

bool is_label(const std::string& text) { return text.size() <= kMaxLabelBytes && is_plain_text(text); }

bool is_plain_text(std::string text, bool several_lines) {
  if (several_lines)
    std::ranges::replace_if(
        text, [](char c) { return c == '\n' || c == '\t'; }, ' ');
  return printable(text) == text;
}

}  // namespace tidemesh::meeting
