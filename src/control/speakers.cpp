#include "control/speakers.h"

#include <algorithm>
#include <utility>

namespace tidemesh {
namespace {

constexpr Duration kLevelLasts = SpeechLevels::kRepeatEvery * 5 / 2;  // one may be lost
constexpr Duration kChooseEvery = 200ms;
// A new speaker is not heard until then.
constexpr Duration kSoonestChoice = 20ms;
// In dB below full scale. Whatever is held back behind something this quiet is no speech.
constexpr AudioLevel kBelowSpeech = 60;

}  // namespace

void Speakers::handle(const MeshEvent& event) {
  const bool is_on = event.kind == MeshEvent::Kind::announced && mesh_.member(event.peer).microphone;
  is_list_stale_ |= is_on ? members_.insert(event.peer).second : members_.erase(event.peer) > 0;
  is_list_stale_ |= is_on && missed_ > 0;  // it may be back
}

void Speakers::handle(Instant now, const SpeechLevels& levels) {
  for (auto& [speaker, microphone] : microphones_) {
    if (microphone.origin != levels.origin) continue;
    const auto stated = std::ranges::find(levels.voices, speaker, &SpeechLevel::speaker);
    microphone.level = stated == levels.voices.end() ? kSilentLevel : stated->level;
    if (stated == levels.voices.end()) continue;
    microphone.stated_at = microphone.active_at = now;
    has_new_speaker_ |= !is_fetched(speaker);
  }
}

void Speakers::note_frame(Instant now, RunTag speaker) {
  if (const auto found = microphones_.find(speaker); found != microphones_.end())
    found->second.active_at = now;
}

bool Speakers::refresh(Instant now) {
  const Instant due = chosen_at_ + (has_new_speaker_ ? kSoonestChoice : kChooseEvery);
  if (is_crowded() ? now < due : !is_list_stale_) return false;
  if (std::exchange(is_list_stale_, false)) relist(now);
  return choose(now);
}

void Speakers::relist(Instant now) {
  // A newcomer cannot tell in which order they came on. So all newcomers choose alike, by run.
  const Instant opened_at = mesh_.members_matched_at() == kLongAgo ? kLongAgo : now;
  std::vector<std::pair<RunTag, Microphone>> listed;
  const auto add = [&](const Member& member, RunTag origin) {
    const Role role = member.microphone ? role_of_(member) : Role::muted;
    if (role == Role::muted) return;
    Microphone microphone =
        is_open(member.run) ? microphones_.at(member.run) : Microphone{.active_at = opened_at};
    microphone.origin = origin;
    microphone.is_chair = role == Role::chair;
    microphone.audience = audience_of_(member.id);
    listed.emplace_back(member.run, microphone);
  };
  add(mesh_.self(), mesh_.self().run);
  for (const Peer peer : members_) add(mesh_.member(peer), mesh_.member(peer).run);
  for (const GuestMember& guest : mesh_.guests()) add(guest, guest.host);
  microphones_ = {listed.begin(), listed.end()};
}

// A microphone that has only just come on may not be listed yet.
AudienceId Speakers::audience_of(RunTag speaker) const {
  if (is_open(speaker)) return microphones_.at(speaker).audience;
  const Member* member = mesh_.participant(speaker);
  return member != nullptr ? audience_of_(member->id) : AudienceId::main_room;
}

size_t Speakers::open_beside(RunTag speaker) const {
  const auto found = open_.find(audience_of(speaker));
  return found == open_.end() ? 0 : found->second;
}

void Speakers::count_open() {
  open_.clear();
  for (const auto& [speaker, microphone] : microphones_) ++open_[microphone.audience];
  missed_ = 0;
  for (const Peer peer : members_) {
    if (!mesh_.is_suspected(peer) || mesh_.link(peer).up || !is_open(mesh_.member(peer).run)) continue;
    ++missed_;
    --open_[audience_of(mesh_.member(peer).run)];
  }
  is_crowded_ = std::ranges::any_of(open_, [](const auto& each) { return each.second > kMostFetched; });
}

bool Speakers::choose(Instant now) {
  chosen_at_ = now;
  has_new_speaker_ = false;
  count_open();
  std::vector<std::tuple<AudioLevel, Duration, RunTag>> ranked;
  for (auto& [speaker, microphone] : microphones_) {
    if (now > microphone.stated_at + kLevelLasts) microphone.level = kSilentLevel;
    const Duration idle = microphone.level == kSilentLevel ? now - microphone.active_at : Duration{};
    if (is_crowded(speaker)) ranked.emplace_back(microphone.level, idle, speaker);
  }
  std::ranges::sort(ranked);
  const RunTag self = mesh_.self().run;
  if (is_crowded(self) && count_louder({RunTag{}, kBelowSpeech}, audience_of(self)) >= kMostHeard)
    ++times_capped_;

  boost::container::flat_set<RunTag> chosen;
  boost::container::flat_map<AudienceId, std::pair<size_t, size_t>> counts;
  for (const auto& [level, idle, speaker] : ranked) {
    auto& [chairs, others] = counts[audience_of(speaker)];
    if (is_chair(speaker) ? chairs++ < kMostChairs : others++ < kMostFetched) chosen.insert(speaker);
  }
  return std::exchange(fetched_, chosen) != chosen;
}

size_t Speakers::count_louder(SpeechLevel voice, AudienceId audience) const {
  return static_cast<size_t>(std::ranges::count_if(microphones_, [&](const auto& each) {
    const auto& [speaker, microphone] = each;
    return speaker != voice.speaker && microphone.audience == audience && !microphone.is_chair &&
           microphone.level != kSilentLevel &&
           std::pair{microphone.level, speaker} < std::pair{voice.level, voice.speaker};
  }));
}

}  // namespace tidemesh
