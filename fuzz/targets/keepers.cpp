// A member, who has been named a keeper, sends any of the keepers' messages and signs any block. The honest
// node must not crash, must be able to load what it saves, and must get a whole answer once it has carried
// on.

#include "meeting/meeting.h"
#include "meeting/saved.h"
#include "meeting_host.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

using namespace meeting;

const Seed kOrganiserKey{9};
constexpr Date kToday = 1'800'000'000'000;
constexpr Duration kStep = 20ms;

// In an input, these stand for the root and the tip of the honest node's chain.
constexpr keepers::Digest kPresentRoot = 1;
constexpr keepers::Digest kPresentTip = 1;

void place(keepers::Block& block, const keepers::Chain& chain) {
  if (block.previous != kPresentTip) return;
  block.previous = chain.tip()->digest;
  block.number = chain.length() + 1;
}

Message fit(Message message, const Host& attacker, const keepers::Chain& chain) {
  std::visit(
      [&](auto& m) {
        if constexpr (requires { m.root; }) {
          if (m.root == kPresentRoot) m.root = chain.root();
          for (keepers::Block& block : m.block) place(block, chain);
        }
      },
      message);
  const auto* pushed = std::get_if<Pushed>(&message);
  if (pushed == nullptr || pushed->entry.as<Decided>() == nullptr) return message;
  Decided decided = *pushed->entry.as<Decided>();
  place(decided.block, chain);
  return Pushed{Entry::sign(attacker.mesh.identity(), attacker.meeting.log().key(), kToday, decided)};
}

}  // namespace

void run(ByteView input) {
  Instant now{1000s};
  const Seed secret = secret_of(kOrganiserKey);
  Host honest{{1}, {secret}, {.date = kToday, .organiser_key = kOrganiserKey}, now};
  Host attacker{{2}, {.secret = secret, .doors = {honest.address}}, {kToday}, now};
  Bytes disk;  // the honest node's
  const auto step = [&] {
    now += kStep;
    attacker.take_turn(now, honest);
    honest.take_turn(now, attacker);
    const Meeting::Unsaved unsaved = honest.meeting.take_unsaved();
    Writer{disk}.bytes(unsaved.records);
    honest.meeting.confirm_saved(unsaved.version);
    attacker.meeting.confirm_saved(attacker.meeting.take_unsaved().version);
  };
  const keepers::Chain& chain = honest.meeting.history().holdings().chain();
  while (chain.keepers().size() < 2) step();
  const Peer target = attacker.mesh.linked().front();

  for (Reader in{input}; !in.empty(); step()) {
    Reader piece{read_piece(in)};
    if (const std::optional<Message> message = decode(piece)) {
      const Bytes letter = encode(fit(*message, attacker, chain));
      if (letter.size() <= kMaxLetterBytes) attacker.mesh.post(target, letter);
    }
  }
  step();
  honest.meeting.view(now);
  TM_CHECK(!has_lost_records(disk, honest.meeting.log().key()));

  TM_CHECK(honest.meeting.act(now, {Action::Verb::remove, attacker.mesh.self().id.to_string()}));
  TM_CHECK(honest.meeting.carry_on(now));
  std::optional<Verdict> verdict;
  for (const Instant asked_at = now; !verdict; step()) verdict = honest.meeting.ask_keepers(asked_at, now);
  TM_CHECK(verdict->is_whole());
}

std::vector<Bytes> seeds() {
  using keepers::Block;
  using Kind = keepers::Request::Kind;
  const keepers::ProposalNumber high{1000, RunTag{1}};
  const Block listing{.number = 2, .previous = kPresentTip, .ids = {1, 2}, .orders = {3}, .stops = {4}};
  const Block naming{
      .number = 2, .previous = kPresentTip, .keepers = {{Identity{Seed{2}}.id(), 1, 1, "name"}}};
  std::vector<Bytes> inputs;
  for (const Block& block : {listing, naming}) {
    for (const Message& message : std::vector<Message>{
             keepers::Request{Kind::prepare, kPresentRoot, high},
             keepers::Request{Kind::accept, kPresentRoot, high, 1, 9, {block}},
             keepers::Response{
                 .kind = Kind::prepare, .root = kPresentRoot, .promised = high, .block = {block}},
             Pushed{Entry{.body = Decided{block}}}, AskHead{1, true, {{1}}}, Head{{1, 2}, 1, 1}}) {
      Writer out{inputs.emplace_back()};
      write_piece(out, encode(message));
    }
  }
  return inputs;
}

}  // namespace tidemesh::fuzz
