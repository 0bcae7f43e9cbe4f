#include "guest/guests.h"
#include "mesh/guest_run.h"

// Taking guests in, and seeing them off.
namespace tidemesh::guest {
namespace {

using meeting::Hosting;

// A move stops a guest's pictures for a moment, so nobody can make it move more often than this.
constexpr Duration kShortestContestedStay = 10s;
// A claim that is heard of later than this after a guest has come second at every node.
constexpr Duration kNewsSpreadsWithin = 1500ms;
// With the most connections, well over a third of a host's runs are still free.
constexpr size_t kMostSpentRuns = kRunsOfAHost / 2;
constexpr int kMostDraws = 64;

std::vector<RunTag> sorted_runs(const Mesh& mesh) {
  std::vector<RunTag> runs;
  for (const Peer peer : mesh.members()) runs.push_back(mesh.member(peer).run);
  std::ranges::sort(runs);
  return runs;
}

}  // namespace

// A guest that came back under a run that it has had would number its frames afresh, and not be played.
RunTag Guests::draw_run() {
  const Mesh& mesh = context_.mesh;
  const RunTag own = mesh.self().run;
  for (int tries = 0; tries < kMostDraws && mesh.is_earned(own); ++tries) {
    const RunTag run = run_under(own, static_cast<uint32_t>(runs_.next_u64()));
    const auto has_it = [&](const auto& each) { return each.second.run == run; };
    if (run != RunTag{} && !mesh.is_earned(run) && !contains(spent_runs_, run) &&
        std::ranges::none_of(guests_, has_it))
      return run;
  }
  return RunTag{static_cast<uint32_t>(1 + runs_.next_u64() % INT32_MAX)};
}

void Guests::take_in(Instant now, GuestId id, Guest& guest, const Arrive& arrival) {
  if (guest.is_outdated) return;
  const meeting::Pass& pass = arrival.pass;
  const Member& self = context_.mesh.self();
  const bool sound =
      guest.afford(now) && pass.run == guest.run && pass.host == self.run &&
      (!guest.hosting || guest.hosting->pass.who == pass.who) &&
      meeting::Entry{.body = Hosting{pass}}.is_in_range() &&
      is_signed_by(pass.who, pass.signed_part(meeting_.log().key(), self.id), pass.signature) &&
      is_signed_by(pass.who, proof_of_arrival(guest.connection, guest.run), arrival.proof);
  if (!sound) {
    ++context_.counters.bad_messages;
    return;
  }
  // A page that is reloaded need not wait for its last connection to fall silent.
  for (auto& [other_id, other] : guests_) {
    if (other_id != id && other.is_here() && other.hosting->pass.who == pass.who)
      dismiss(now, other_id, other, Answer::Verdict::no_room);
  }
  const meeting::Standing standing = meeting_.standing(pass.who);
  const bool fits = guest.is_here() || price_for(guest, standing);
  if (const auto other = fits && is_full_for(guest) ? giving_way_to(guest, standing) : std::nullopt)
    dismiss(now, *other, guests_.at(*other), Answer::Verdict::no_room);
  guest.outrun.reset();
  // It has only lost a race for the last seat. In a rush hundreds do, so the meeting is not told.
  if (!fits && !guest.hosting && now < guest.offer_lasts_until) {
    guest.outrun = arrival;
    return tell(id, Answer{Answer::Verdict::no_room});
  }
  if (!guest.hosting) {
    if (spent_runs_.size() == kMostSpentRuns) spent_runs_.pop_front();
    spent_runs_.push_back(guest.run);
  }
  if (!guest.is_here()) {
    guest.arrived_at = now;
    guest.present_at_arrival = sorted_runs(context_.mesh);
  }
  Hosting hosting = guest.hosting.value_or(Hosting{});
  hosting.pass = pass;
  if (guest.is_far()) hosting.set_extension(guest.extension);
  hosting.stage = fits ? Hosting::Stage::here : Hosting::Stage::no_room;
  meeting_.host(now, *(guest.hosting = hosting));
  demand_.reset();
  ask_for_key(now, id, guest);
  tell(id, Answer{fits ? Answer::Verdict::taken_in : Answer::Verdict::no_room});
}

// Between two claims that are as good, each node goes by the first that it heard of. An early rival may
// have won that race anywhere, and a node that joins later cannot tell. So the guest is sent on, and comes
// back under a run that this node will hear of before any copy.
bool Guests::needs_another_run(Instant now, Guest& guest) const {
  if (!guest.is_here()) return false;
  if (meeting_.has_lost_run(guest.hosting->pass)) return true;
  const bool contested =
      meeting_.is_contested(guest.hosting->pass) || context_.mesh.is_claimed_by_a_node(guest.run);
  if (contested) guest.contested_at = std::min(guest.contested_at, now);
  if (!contested || now < guest.arrived_at + kShortestContestedStay) return false;
  if (guest.announced_at != kNever && guest.contested_at < guest.announced_at + kNewsSpreadsWithin)
    return true;
  for (const Peer peer : context_.mesh.members()) {
    const RunTag run = context_.mesh.member(peer).run;
    if (std::ranges::binary_search(guest.present_at_arrival, run)) continue;
    // Whoever makes the claim has not been misled by it.
    if (!meeting_.is_claimed_by(guest.hosting->pass, run)) return true;
  }
  return false;
}

void Guests::see_off(Instant now, Guest& guest, meeting::End end) {
  if (!guest.hosting || guest.hosting->stage == Hosting::Stage::gone) return;
  // A caller is not the one who closes, and goes on speaking.
  const bool may_speak_on = guest.is_local ? end != meeting::End::goodbye : end == meeting::End::unheard;
  guest.hosting = Hosting{.pass = guest.hosting->pass,
                          .stage = Hosting::Stage::gone,
                          .microphone = guest.hosting->microphone && may_speak_on,
                          .speech_frames = guest.intake.next_number(Track::speech)};
  guest.intake.camera.reset();
  guest.intake.rate.reset();
  guest.intake.microphone = false;
  guest.seat.reset();
  guest.receipts = {};  // it repeats those messages wherever it comes next
  meeting_.host(now, *guest.hosting, end);
  stale_ = true;
}

void Guests::dismiss(Instant now, GuestId id, Guest& guest, Answer::Verdict why) {
  if (!guest.is_here()) return;
  guest.hosting->microphone &= guest.is_local;  // a page is told, and goes on elsewhere at once
  see_off(now, guest, meeting::End::unheard);
  tell(id, Answer{why});
}

void Guests::leave(Instant now) {
  most_ = most_with_local_ = 0;
  for (auto& [id, guest] : guests_) dismiss(now, id, guest, Answer::Verdict::no_room);
}

}  // namespace tidemesh::guest
