#pragma once

#include <fmt/format.h>

#include "meeting/assembly.h"
#include "meeting/history_rig.h"
#include "meeting/votes/close_wait.h"

namespace tidemesh::meeting {

// Holds the record to its guarantees, by what users are told and nothing else:
//   what is confirmed as saved has been on the disks of a majority of the keepers;
//   a whole answer holds everything that was confirmed as saved before the moment that it names;
//   a closed vote counts every ballot that was confirmed.
// It does not ask what a node could have known.
class Oracle {
 public:
  using Seat = Assembly::Seat;
  struct Counts {
    size_t confirmed = 0;
    size_t whole = 0;
    size_t as_of_now = 0;  // of those
    size_t not_whole = 0;
    size_t closes = 0;
  };

  explicit Oracle(Assembly& assembly) : assembly_(assembly) {}

  void note_message(const Seat& seat, EntryId id) { awaited_.push_back({Matter::chat, seat.number, id}); }
  // No interface confirms a visit, so the node's own word is taken.
  void note_visit(const Seat& seat, EntryId id) { awaited_.push_back({Matter::attendance, seat.number, id}); }
  // The organiser has carried on, which every answer then shows. It gives up what that node lacks.
  void note_carried_on(const Seat& seat) {
    std::erase_if(confirmed_, [&](const Write& write) {
      return !seat->archive().has_body(write.id) ||
             (write.question != 0 && !poll_on(seat->log(), write.question));
    });
    for (Write& write : awaited_)
      write.is_given_up |= write.question != 0 && !poll_on(seat->log(), write.question);
  }
  void note_ballot(const Seat& seat, EntryId question, EntryId batch) {
    const uint64_t revision = seat->history().ballots().papers_of(question, seat.id()).front().revision;
    awaited_.push_back({Matter::votes, seat.number, batch, question, seat.id(), revision});
  }

  // Call after each step.
  void look() {
    for (const Write& write : awaited_) {
      for (const Seat& seat : assembly_.seats) {
        if (seat.run && seat->archive().is_saved(write.id)) had_on_disk_.emplace(write.id, seat->self().id);
      }
    }
    std::erase_if(awaited_, [&](Write& write) {
      if (!is_confirmed(write)) return false;
      write.confirmed_at = assembly_.now;
      check_disks(write);
      confirmed_.push_back(write);
      ++counts.confirmed;
      return true;
    });
    for (const Seat& seat : assembly_.seats) {
      if (seat.run && !seat.is_paused) check_closes(seat);
    }
  }

  void check_answer(const Seat& seat, Matter matter, Instant asked_at, const Verdict& verdict) {
    ++(verdict.is_whole() ? counts.whole : counts.not_whole);
    if (!verdict.is_whole()) return;
    // A date is only as right as the clocks.
    const Instant named =
        verdict.as_of
            ? Assembly::kStart + (static_cast<int64_t>(*verdict.as_of - kToday) - fastest_clock_ms) * 1ms
            : asked_at;
    counts.as_of_now += verdict.as_of ? 0 : 1;
    for (const Write& write : confirmed_) {
      const bool is_left_out = verdict.covers_own_calls && seat->archive().is_withheld(write.id);
      if (write.matter != matter || is_left_out || write.confirmed_at >= named || shows(seat, write))
        continue;
      return fail(fmt::format(
          "N{} asked for matter {} at {}, and is whole up to {} {} what N{} was told at {} is saved",
          seat.number, static_cast<int>(matter), time_of(asked_at), time_of(named),
          seat->archive().is_withheld(write.id) ? "with only a stub of" : "without", write.seat,
          time_of(write.confirmed_at)));
    }
  }

  std::string time_of(Instant at) const {
    const int64_t ms = (at - Assembly::kStart) / 1ms;
    return fmt::format("day {} {:.2f} s", ms / kDay, static_cast<double>(ms % kDay) / 1000);
  }

  int64_t fastest_clock_ms = 0;  // by how much any has been ahead
  Counts counts;
  std::string failure;  // the first

 private:
  struct Write {
    Matter matter;
    uint32_t seat;
    EntryId id;
    EntryId question = 0;
    PeerId voter{};
    uint64_t revision = 0;
    Instant confirmed_at = kNever;
    bool is_given_up = false;  // its question, which another disk may yet bring back
  };

  void fail(const std::string& why) {
    if (failure.empty()) failure = why;
  }

  bool is_confirmed(const Write& write) const {
    const Seat& seat = assembly_.seats[write.seat];
    if (!seat.run || seat.is_paused || !holds(seat.run->meeting, write.id)) return false;
    if (write.matter == Matter::chat) return seat->state_of(write.id) >= ChatState::delivered;
    if (write.matter == Matter::attendance) return seat->history().holdings().is_saved(write.id);
    if (write.is_given_up && !poll_on(seat->log(), write.question)) return false;
    // A command is answered by the first, and a page or a caller by the second.
    return seat->history().copies(write.id) ||
           std::ranges::any_of(seat->teller().shown_to(write.voter), [&](const Vote& vote) {
             return vote.id == write.question && !vote.closed && vote.own &&
                    vote.own->revision == write.revision && vote.own->state == Vote::Own::State::counted;
           });
  }

  // A visit is noted only after it has spread, when its first holders may be gone.
  void check_disks(const Write& write) {
    if (write.matter == Matter::attendance) return;
    const keepers::Chain& chain = assembly_.seats[write.seat]->history().holdings().chain();
    // A close that counts a ballot can come before the block that lists it.
    const std::optional<uint64_t> number = chain.saved_in(write.id);
    if (!number && write.question != 0 && poll_on(assembly_.seats[write.seat]->log(), write.question)->closed)
      return;
    const keepers::Keepers& all = *chain.line()[number.value() - 1]->parent->keepers;
    const auto has_had = [&](const keepers::Keeper& each) {
      bool is_there = had_on_disk_.contains({write.id, each.id});
      // It may have stopped since the last look.
      for (const Seat& seat : assembly_.seats) {
        if (is_there || seat.id() != each.id) continue;
        for_each_record(seat.folder.history, assembly_.seats[write.seat]->log().key(),
                        [&](const Record& record, size_t, size_t) {
                          is_there |=
                              std::holds_alternative<Entry>(record) && std::get<Entry>(record).id == write.id;
                        });
      }
      return is_there;
    };
    if (!is_majority(all, mask_of(all, has_had)))
      fail(fmt::format("N{} was told at {} that something is saved which no majority has had", write.seat,
                       time_of(write.confirmed_at)));
  }

  static bool shows(const Seat& seat, const Write& write) {
    return holds(seat.run->meeting, write.id) &&
           (write.question == 0 || poll_on(seat->log(), write.question));
  }

  // Each close is judged where all that it names is, whenever a ballot was confirmed.
  void check_closes(const Seat& seat) {
    for (const Write& write : confirmed_) {
      const std::optional<Poll> poll = write.matter == Matter::votes && !judged_.contains(write.id)
                                           ? poll_on(seat->log(), write.question)
                                           : std::nullopt;
      if (!poll || !poll->closed) continue;
      const Count count{seat->log(), seat->history().ballots(), *poll};
      if (count.result().is_unchecked) continue;
      judged_.insert(write.id);
      const std::optional<Voter> voter = count.voter(write.voter);
      if (voter && voter->fate == Voter::Fate::counted && voter->paper.revision >= write.revision) continue;
      fail(fmt::format("at N{} a closed vote does not count the ballot that N{} was told at {} is saved",
                       seat.number, write.seat, time_of(write.confirmed_at)));
    }
  }

  Assembly& assembly_;
  std::vector<Write> awaited_;
  std::vector<Write> confirmed_;
  std::set<EntryId> judged_;
  std::set<std::pair<EntryId, PeerId>> had_on_disk_;
};

}  // namespace tidemesh::meeting
