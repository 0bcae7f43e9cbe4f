// A member, or a chair, who sends any letters and signs any entries; and any bytes or records in a saved log.
// The honest node must not crash, must take no order from one who does not chair, and must be able to load
// what it saves.

#include "meeting/meeting.h"

#include "meeting/saved.h"
#include "meeting_host.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

using namespace meeting;

const Seed kOrganiserKey{9};
const Seed kAttacker{2};
constexpr Date kToday = 1'800'000'000'000;
constexpr Duration kStep = 5ms;

enum Step : uint8_t { letter, signed_entry, saved_log, saved_record, fetched_entry, kSteps };

// In an input, these stand for the attacker's appointment, and for the order on the door that is in force.
constexpr EntryId kPresentTerm = 1;
constexpr EntryId kPresentDoor = 1;

// In an input's first byte. It gives badges and rolls a closing to be about, though the attacker is no chair.
constexpr uint8_t kLocks = 2;

Bytes bytes_of(const Entry& entry) {
  Bytes bytes;
  Writer out{bytes};
  entry.write(out);
  return bytes;
}

// `words` are a stamp and a body, as in an entry.
std::optional<Entry> sign(ByteView words, const Log& log) {
  Bytes padded(sizeof(PeerId));
  Writer{padded}.bytes(words);
  padded.resize(kMaxLetterBytes);
  Reader in{padded};
  Entry entry = Entry::read(in);
  if (!in.ok()) return std::nullopt;
  const Entry* term = log.orders().chairs().term_of(Identity{kAttacker}.id());
  if (term && entry.basis && entry.basis->term == kPresentTerm) entry.basis->term = term->id;
  std::visit(
      [&](auto& body) {
        if constexpr (requires { body.closing; }) {
          if (body.closing == kPresentDoor && log.find(kDoor)) body.closing = log.find(kDoor)->id;
        }
      },
      entry.body);
  return Entry::sign(Identity{kAttacker}, log.key(), entry.stamp, entry.body, entry.basis);
}

void write_signed(Writer& out, Step step, Stamp stamp, const Body& body, const std::optional<Basis>& basis) {
  const Bytes whole = bytes_of({.stamp = stamp, .body = body, .basis = basis});
  out.u8(step);
  write_piece(out,
              ByteView{whole}.subspan(sizeof(PeerId), whole.size() - sizeof(PeerId) - sizeof(Signature)));
}

// With a good checksum, which blind changes to a file never have.
void append_body(Bytes& file, const Key& meeting, ByteView body) {
  Writer out{file};
  out.u16(static_cast<uint16_t>(body.size()));
  out.bytes(body);
  out.bytes(ByteView{mac_of(meeting, body)}.first(sizeof(uint64_t)));
}

void restart_with(Bytes file, const Seed& secret, Instant now, Host& other) {
  Host host{{1}, {secret}, {.date = kToday, .saved = std::move(file), .organiser_key = kOrganiserKey}, now};
  for (const Duration pause : {5ms, 2000ms, 60'000ms}) host.take_turn(now += pause, other);
  host.meeting.view(now);
  host.meeting.attendance();
  host.meeting.take_unsaved();
}

}  // namespace

void run(ByteView input) {
  Instant now{1000s};
  const Seed secret = secret_of(kOrganiserKey);
  Host honest{{1}, {secret}, {.date = kToday, .organiser_key = kOrganiserKey}, now};
  Host attacker{kAttacker, {.secret = secret, .doors = {honest.address}}, {kToday}, now};
  const auto step = [&] {
    now += kStep;
    attacker.take_turn(now, honest);
    honest.take_turn(now, attacker);
  };
  while (attacker.mesh.linked().empty() || honest.mesh.linked().empty()) step();
  const Peer target = attacker.mesh.linked().front();
  const std::string attacker_id = attacker.mesh.self().id.to_string();

  Reader in{input};
  const uint8_t role = in.u8();
  const bool chairs = role % 2;
  if (role & kLocks)
    TM_CHECK(
        honest.meeting.act(now, {.verb = Action::Verb::door, .door = DoorMode::locked, .at_once = true}));
  if (chairs) TM_CHECK(honest.meeting.act(now, {Action::Verb::appoint, attacker_id}));
  const Log& log = honest.meeting.log();
  const uint64_t orders = log.hash(Section::orders);
  Bytes odd_records;
  for (; !in.empty(); step()) {
    const uint8_t what = in.u8() % kSteps;
    const ByteView piece = read_piece(in);
    if (what == letter) attacker.mesh.post(target, {piece.begin(), piece.end()});
    const bool signs = what == signed_entry || what == fetched_entry;
    if (const auto entry = signs ? sign(piece, log) : std::nullopt) {
      attacker.mesh.post(target,
                         encode(what == signed_entry ? Message{Pushed{*entry}} : Message{Fetched{*entry}}));
    }
    if (Log scratch{secret}; what == saved_log) {
      load_records(piece, scratch);
      TM_CHECK(damaged_bytes(piece, log.key()) > 0 || !has_lost_records(piece, log.key()));
    }
    if (what == saved_record) append_body(odd_records, log.key(), piece);
  }
  TM_CHECK(chairs || log.hash(Section::orders) == orders);
  TM_CHECK(honest.meeting.view(now).people.front().chair);
  honest.meeting.attendance();

  // Whatever a chair has done, the organiser can end it and is obeyed again.
  if (chairs) TM_CHECK(honest.meeting.act(now, {Action::Verb::dismiss, attacker_id}));
  TM_CHECK(honest.meeting.act(now, {.verb = Action::Verb::mute, .all = true}) && all_muted(log));
  Log loaded{secret};
  Bytes file = honest.meeting.take_unsaved().records;
  load_records(file, loaded);
  TM_CHECK(!has_lost_records(file, log.key()));
  for (const Section section : kLogSections) TM_CHECK(loaded.hash(section) == log.hash(section));
  if (odd_records.empty()) return;
  Writer{file}.bytes(odd_records);
  restart_with(std::move(file), secret, now, attacker);
}

std::vector<Bytes> seeds() {
  const PeerId victim = Identity{Seed{1}}.id();
  const RollPage roll{2, 1, {fingerprint_of(victim)}};
  const Key key = Log{secret_of(kOrganiserKey)}.key();
  const Fingerprint name = veil_of(key, Identity{Seed{4}}.id());
  const audience::Sealed sealed = audience::seal(key, Identity{kAttacker}.id(), {&victim, 1}, Bytes{'a'});
  std::vector<Bytes> inputs;
  for (const uint8_t chairs : {0, 1, 2, 3}) {
    for (const auto& [stamp, basis] : {std::pair<Stamp, std::optional<Basis>>{kToday + 5000, std::nullopt},
                                       {kToday + 5000, Basis{kPresentTerm, {1, 2}, 5, {3}}},
                                       {kLatestStamp, std::nullopt}}) {
      Writer out{inputs.emplace_back(Bytes{chairs})};
      for (const Body& body : std::vector<Body>{Founding{},
                                                Appointment{victim, false},
                                                OldDismissal{victim, roll},
                                                Dismissal{{}, victim, 1, {2}, false, true, roll},
                                                Reappointment{{}, victim, {1}},
                                                Door{},
                                                Closing{{}, DoorMode::locked, {}, {1}, true, 1},
                                                Closing{{}, DoorMode::locked, victim},
                                                Roll{{}, kPresentDoor, {}, name, {{name, 1}}},
                                                Amendment{{}, kPresentDoor, {{{name, 1}, victim}}, {1}},
                                                Redating{{}, 1, kToday},
                                                Badges{1, {}, kToday - 1000, {1}, {{name, 1}}},
                                                Register{{}, {name}},
                                                Withdrawal{kPresentDoor},
                                                Goodbye{kToday, {1}},
                                                Unknown{200},
                                                Sighting{kToday, roll.listed},
                                                Title{"title"},
                                                Certificate{victim, "name", kToday + kDay},
                                                Removal{victim, "name"},
                                                Door{DoorMode::locked, roll},
                                                OldLink{victim, roll},
                                                Mute{kEverybody, false},
                                                LowerHand{},
                                                Spotlight{victim},
                                                CameraOrder{victim, Place::barred},
                                                Places{1},
                                                Signal{},
                                                Rooms{{}, {"a", ""}, true},
                                                Assignments{{}, 1, 1, {{audience::name_of(victim), 1}}},
                                                Interpreter{{}, victim, "es"},
                                                Deadline{{}, 300},
                                                RoomChoice{{}, 1, 1, 2},
                                                LanguageChoice{{}, "es"},
                                                OwnRegion{{}, "Lima"},
                                                PrivateWord{{}, true, sealed},
                                                WordReceipt{{}, victim, 1},
                                                Post{.enclosed = {Enclosure::Part{257, 0, 1, sealed}}},
                                                make_ticket({3}, Identity{kAttacker}.id()),
                                                Chat{kToday, "name", "text"},
                                                Visit{{}, "name", kToday},
                                                Departure{victim, {}, kToday},
                                                Hosting{},
                                                Acquaintance{roll.listed},
                                                Tally{},
                                                Dating{},
                                                LostRemoval{victim}}) {
        write_signed(out, signed_entry, stamp, body, basis);
      }
    }
  }
  Writer out{inputs.emplace_back(Bytes{kLocks})};
  for (const Message& message :
       std::vector<Message>{Summary{}, Branches{}, Listing{Range{}.branch(3), {1, 2}}, Listing{},
                            AskReceipts{{1}}, Receipts{{1}}, TurnedAway{}, PassedOn{.ids = {1}},
                            Summary{.is_out = true}, Fetched{}, Aged{1, 1}, Doubted{}}) {
    out.u8(letter);
    write_piece(out, encode(message));
  }
  const Stamp locked_at = kToday + 5000;
  for (const Record& record :
       std::vector<Record>{Entry::sign(Identity{Seed{1}}, key, locked_at, Door{DoorMode::locked, RollPage{}}),
                           WasSent{1}, Mark::keeps_sightings, Retired<3>{},
                           Entry::sign(Identity{Seed{1}}, key, locked_at, Mute{victim, false}),
                           Entry::sign(Identity{Seed{1}}, key, locked_at, Closing{}, Basis{})}) {
    Bytes file;
    append_record(file, key, record);
    out.u8(saved_log);
    write_piece(out, file);
    out.u8(saved_record);
    write_piece(out, ByteView{file}.subspan(2, file.size() - 2 - sizeof(uint64_t)));
  }
  return inputs;
}

}  // namespace tidemesh::fuzz
