// Prints the records that made-up calls would have left on a node's disk, for bench/cost/interfaces.py.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "daemon/store/state_folder.h"
#include "meeting/saved.h"

namespace tidemesh::meeting {
namespace {

constexpr Date kHour = 3'600'000;
constexpr size_t kPeopleAtANode = 1 + GuestVisits::kMostCame;

struct Plan {
  size_t calls = 1;
  size_t people = kPeopleAtANode;
  size_t messages = 0;
  bool old = false;
};

class PastCalls {
 public:
  PastCalls(const Seed& secret, const Plan& plan) : key_(Log{secret}.key()), plan_(plan) {
    while (people_.size() < plan.people) people_.emplace_back(fresh_seed());
  }

  Bytes records(Date today) {
    for (call_ = 0; call_ < plan_.calls; ++call_) {
      start_ = today - ((plan_.calls - call_) * 24 * kHour);
      for (size_t person = 0; person < people_.size(); ++person) {
        if (plan_.old) add(person, Visit{run_of(person), name_of(person), start_, start_ + kHour});
        if (!plan_.old && person % kPeopleAtANode == 0) attend_with_guests(person);
      }
      talk();
    }
    return std::move(records_);
  }

 private:
  static std::string name_of(size_t person) { return fmt::format("Volunteer {}", person); }
  RunTag run_of(size_t person) const { return static_cast<RunTag>(1 + (call_ * people_.size()) + person); }

  EntryId add(size_t author, Body body) {
    stamp_ = std::max(stamp_ + 1, start_);
    const Entry entry = Entry::sign(people_[author], key_, stamp_, std::move(body));
    append_record(records_, key_, entry);
    return entry.id;
  }

  void attend_with_guests(size_t host) {
    const RunTag run = run_of(host);
    GuestVisits came{.host = run, .number = 1};
    GuestVisits went{.host = run, .number = 2};
    for (size_t guest = host + 1; guest < std::min(host + kPeopleAtANode, people_.size()); ++guest) {
      Pass pass{people_[guest].id(), run_of(guest), run, start_, name_of(guest)};
      pass.signature = people_[guest].sign(pass.signed_part(key_, people_[host].id()));
      came.came.push_back({++came.count, pass, start_});
      went.went.push_back({came.count, start_ + kHour, End::goodbye});
    }
    add(host, Attended{run, 0, 0, name_of(host), start_, start_});
    add(host, came);
    add(host, went);
    add(host, Attended{run, 0, 1, name_of(host), start_, start_ + kHour, End::goodbye});
  }

  void talk() {
    std::vector<uint64_t> said(people_.size());
    EntryId last = 0;
    for (size_t number = call_; number < plan_.messages; number += plan_.calls) {
      const size_t author = random_.below(1 + random_.below(people_.size()));  // a few talk most
      const std::string text = fmt::format("Report {}: the road is open, and we need more water.", number);
      last = add(author, plan_.old ? Body{Chat{stamp_, name_of(author), text}}
                                   : Body{Post{run_of(author), said[author]++, last, name_of(author), text}});
    }
  }

  Key key_;
  Plan plan_;
  Random random_{1};
  std::deque<Identity> people_;
  size_t call_ = 0;
  Date start_ = 0;
  Stamp stamp_ = 0;
  Bytes records_;
};

int run(int argc, char** argv) {
  Plan plan;
  std::string link;
  CLI::App app{"Prints the history of daily calls that never took place"};
  app.add_option("invitation", link)->required();
  app.add_option("--calls", plan.calls)->check(CLI::Range(1, 1000));
  app.add_option("--people", plan.people, "In each; four in five are guests")->check(CLI::Range(1, 100'000));
  app.add_option("--messages", plan.messages, "In all");
  app.add_flag("--old", plan.old, "As 0.2.0 wrote it in its log");
  CLI11_PARSE(app, argc, argv);
  const Result<Invitation> invitation = Invitation::parse(link);
  if (!invitation) {
    fmt::print(stderr, "{}\n", invitation.error().message);
    return 1;
  }
  const auto today = static_cast<Date>(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  const Bytes records = PastCalls{invitation->secret, plan}.records(today);
  return std::fwrite(records.data(), 1, records.size(), stdout) == records.size() ? 0 : 1;
}

}  // namespace
}  // namespace tidemesh::meeting

int main(int argc, char** argv) { return tidemesh::meeting::run(argc, argv); }
