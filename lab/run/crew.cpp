#include "run/crew.h"

#include <csignal>
#include <fstream>

#include "client/json.h"

namespace tidemesh::lab {
namespace {

// The inviter may be on a host that has been lost.
constexpr Duration kInvitationPatience = 500ms;
// Hosts act on the same cue at slightly different true times.
constexpr Duration kStillFresh = 100ms;
constexpr Duration kSampleEvery = 1s;
constexpr Duration kLastAnswers = 100ms;

void append_notes(const PeerLog& notes, PeerLog& log) {
  const auto append = [](const auto& from, auto& to) { to.insert(to.end(), from.begin(), from.end()); };
  append(notes.targets, log.targets);
  append(notes.sent, log.sent);
  append(notes.played, log.played);
  append(notes.missed, log.missed);
  append(notes.counters, log.counters);
}

}  // namespace

Crew::Crew(Record& record, std::vector<PeerIndex> peers, const TrueClock& clock, Switch& network,
           Fleet& fleet, const std::vector<std::string>& node_flags)
    : record_(record),
      peers_(std::move(peers)),
      clock_(clock),
      network_(network),
      fleet_(fleet),
      node_flags_(node_flags),
      users_(record.scenario, record.cast, peers_, fleet, network, clock),
      hiccups_(record.scenario, record.cast, peers_) {}

void Crew::perform(const Cue& cue, Duration at) {
  const auto* start = get_if<cue::Start>(&cue.what);
  if (start && start->entry == cue::Entry::fresh_invitation) ask_for_invitation(start->inviter);
  if (start && start->entry == cue::Entry::founds) ask_for_invitation(cue.peer);
  if (!is_here(cue.peer)) return;

  log_cue(cue, at, record_.peers[cue.peer]);
  if (start) waiting_[cue.peer] = {*start, at};
  if (const auto* wall = get_if<cue::WallClock>(&cue.what))
    fleet_.clock(cue.peer).step_wall(wall->stepped_by);
  signal(cue.peer, cue.what);
  network_.apply(cue);
  users_.with_either(cue.peer, [&](auto& user) { user.apply(cue.what); });
}

void Crew::signal(PeerIndex peer, const Cue::What& what) {
  if (holds_alternative<cue::Kill>(what) || holds_alternative<cue::Quit>(what)) {
    sample(peer);
    fleet_.signal(peer, holds_alternative<cue::Kill>(what) ? SIGKILL : SIGTERM);
    if (awake_.contains(peer)) fleet_.signal(peer, SIGCONT);  // it may be in a hiccup
    waiting_.erase(peer);
    awake_.erase(peer);
  } else if (holds_alternative<cue::Freeze>(what)) {
    set_frozen(peer, true);
    awake_.erase(peer);
  } else if (holds_alternative<cue::Thaw>(what)) {
    set_frozen(peer, false);
    awake_.insert(peer);
  }
}

void Crew::set_frozen(PeerIndex peer, bool frozen) {
  if (!record_.cast.peers[peer].guest) return fleet_.signal(peer, frozen ? SIGSTOP : SIGCONT);
  users_.with<GuestUser>(peer, [&](GuestUser& guest) { guest.set_frozen(frozen); });
}

void Crew::hiccup() {
  hiccups_.tend(clock_.now(), [this](PeerIndex peer, bool frozen) {
    if (awake_.contains(peer)) set_frozen(peer, frozen);
  });
}

void Crew::ask_for_invitation(PeerIndex inviter) {
  if (is_here(inviter)) users_.with(inviter, [](User& user) { user.ask_for_invitation(); });
}

void Crew::learn(const Fact& fact) {
  if (const auto* identity = get_if<fact::Identity>(&fact)) {
    if (record_.cast.peers[identity->peer].camera) users_.introduce(identity->peer, identity->id);
    if (is_here(identity->peer) && ever_ran_.insert(identity->peer).second)
      fleet_.keep_old_disk(identity->peer);
  } else if (const auto* invitation = get_if<fact::Invitation>(&fact)) {
    if (!first_invitation_) {
      if (const auto first = fleet_.with_first_doors(invitation->text)) first_invitation_ = *first;
      lone_founders_invitation_ = invitation->text;
    }
    fact::Invitation& latest = invitations_[invitation->inviter] = *invitation;
    if (first_invitation_ && latest.text == lone_founders_invitation_) latest.text = *first_invitation_;
  }
}

Result<> Crew::launch_waiting() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const PeerIndex peer = next->first;
    const cue::Start start = next->second.start;
    const std::optional<std::string> invitation = invitation_for(peer, next->second);
    next = invitation ? waiting_.erase(next) : std::next(next);
    if (!invitation) continue;

    if (const Result<> started = launch(peer, start, *invitation); !started) return started;
    awake_.insert(peer);
  }
  return {};
}

Result<> Crew::launch(PeerIndex peer, const cue::Start& start, const std::string& invitation) {
  if (record_.cast.peers[peer].guest) {
    users_.with<GuestUser>(peer, [&](GuestUser& guest) { guest.open_page(start.disk, invitation); });
    return {};
  }
  Launch launch{start.entry == cue::Entry::founds, invitation, start.disk, start.cap};
  launch.flags.insert(launch.flags.end(), node_flags_.begin(), node_flags_.end());
  return fleet_.start(peer, launch).map([&] { users_.with(peer, [](User& user) { user.dial(); }); });
}

// Nothing while it must wait, and an empty one if it needs none.
std::optional<std::string> Crew::invitation_for(PeerIndex newcomer, Waiting& waiting) {
  if (waiting.start.entry == cue::Entry::first_invitation) return first_invitation_;
  if (waiting.start.entry != cue::Entry::fresh_invitation) return "";

  const auto latest = invitations_.find(waiting.start.inviter);
  if (latest != invitations_.end() && latest->second.at >= waiting.at - kStillFresh)
    return latest->second.text;
  if (clock_.now() < waiting.at + kInvitationPatience) return std::nullopt;

  const auto neighbour = std::ranges::find_if(awake_, [&](PeerIndex peer) {
    const PeerSpec& spec = record_.cast.peers[peer];
    return !spec.guest && spec.region == record_.cast.peers[newcomer].region;
  });
  if (waiting.asked_a_neighbour || neighbour == awake_.end()) return first_invitation_;
  waiting.start.inviter = *neighbour;
  waiting.at = clock_.now();
  waiting.asked_a_neighbour = true;
  ask_for_invitation(*neighbour);
  return std::nullopt;
}

void Crew::collect() {
  const Duration now = clock_.now();
  const Duration before = std::exchange(collected_at_, now);
  for (const PeerIndex peer : peers_) {
    PeerLog& log = record_.peers[peer];
    PeerLog notes;
    users_.with_either(peer, [&](auto& user) { notes = user.take_notes(); });
    append_notes(notes, log);  // while the user goes on, since fresh memory can take milliseconds
    network_.copy_offered(peer, before - kOfferedSettlesIn, log);
    if (const auto [turns, waited] = fleet_.take_waits(peer); turns > 0)
      nodes_lag_.add(waited / static_cast<int64_t>(turns), turns);
    // Each has its own turn, so that the asking is no burst of load.
    const Duration turn = kSampleEvery * peer / static_cast<int64_t>(record_.peers.size());
    if ((before + turn) / kSampleEvery != (now + turn) / kSampleEvery) sample(peer);
  }
}

void Crew::sample(PeerIndex peer) {
  const std::optional<ProcessUsage> usage = fleet_.usage(peer);
  if (!usage) return;
  record_.peers[peer].process.push_back(
      {clock_.now(), usage->cpu, usage->peak_rss_bytes, usage->kernel, usage->core_wait, usage->disk_wait});
  if (awake_.contains(peer)) users_.with(peer, [](User& user) { user.ask_for_counters(); });
}

std::vector<uint64_t> Crew::bytes_sent(Span span) {
  collect();
  std::vector<uint64_t> bytes(record_.peers.size());
  for (const PeerIndex peer : peers_) bytes[peer] = record_.peers[peer].offered.total(span);
  return bytes;
}

void Crew::close() {
  for (const PeerIndex peer : peers_) sample(peer);
  std::this_thread::sleep_for(kLastAnswers);
  for (const PeerIndex peer : peers_) fleet_.signal(peer, SIGKILL);
  for (const PeerIndex peer : peers_) users_.with_either(peer, [](auto& user) { user.hang_up(); });
  network_.stop();
  collect();
}

Result<> Crew::keep_logs(const std::filesystem::path& folder) {
  std::error_code ignored;
  std::filesystem::create_directories(folder, ignored);
  for (const PeerIndex peer : peers_) {
    if (record_.cast.peers[peer].guest) continue;
    std::ofstream out{folder / fmt::format("peer-{:05}.log", peer)};
    for (std::ifstream in{fleet_.log(peer)}; in.peek() != EOF;) out << in.rdbuf();
    users_.with(peer, [&](User& user) { out << api::status_to_json(user.last_status()) << std::endl; });
    if (!out) return fail("cannot write in {}: choose another folder for --logs", folder.string());
  }
  return {};
}

}  // namespace tidemesh::lab
