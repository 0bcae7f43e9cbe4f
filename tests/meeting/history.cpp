#include "meeting/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace tidemesh::history {
namespace {

// Time for two nodes to find each other again after a long cut, and for news to reach all.
constexpr size_t kGlancesToHear = 15'000 / kGlanceMs;
// Time for a node that knows better to say so.
constexpr size_t kGlancesToTell = 4'000 / kGlanceMs;
// Time for an admission to be undone by what came with it.
constexpr size_t kGlancesToUndo = 1'000 / kGlanceMs;

class Checker {
 public:
  explicit Checker(const History& history) : history_(history), items_(history.items) {}

  std::vector<std::string> check() && {
    check_alike(history_.at_the_end);
    check_alike(history_.with_all_in);
    if (!history_.with_all_in[0].admits.all()) report("the organiser cannot let everybody in");
    check_copies();
    check_orders();
    check_chairs_care();
    check_kept(history_.at_the_end[0]);
    check_kept(history_.with_all_in[0]);
    for (size_t server = 0; server < kMembers; ++server) check_serving(server);
    return std::move(broken_);
  }

 private:
  template <typename... Args>
  void report(fmt::format_string<Args...> text, Args&&... args) {
    broken_.push_back(fmt::format(text, std::forward<Args>(args)...));
  }
  static std::string describe(const Item& item) {
    return fmt::format("'{} {}' by {} at {} ms", item.subject, item.value, item.by, item.at_ms);
  }

  void check_alike(const std::array<Answers, kMembers>& all) {
    const Answers& first = all[0];
    for (size_t member = 0; member < kMembers; ++member) {
      const Answers& own = all[member];
      if (own.admits[member] != first.admits[member]) report("{} is wrong about being admitted", member);
      if (!first.admits[member]) continue;
      if (!own.complete) report("{} never catches up", member);
      if (own.admits != first.admits || own.chairs != first.chairs || own.orders != first.orders)
        report("{} ends with other orders", member);
      if (own.chat != first.chat) report("{} ends with another chat", member);
      if (own.attendance != first.attendance) report("{} ends with another attendance", member);
    }
  }

  void check_copies() {
    for (const Item& item : items_) {
      if (item.copies_then < item.copies_promised)
        report("{} was called safe with {} copies", describe(item), item.copies_then);
    }
  }

  bool has_been_cut_off(size_t member, size_t at) const {
    for (size_t then = at - kGlancesToTell; then < at; ++then) {
      const auto& all = history_.glances[then];
      if (std::ranges::count_if(all, [&](const Glance& each) {
            return each.awake && each.side == all[member].side;
          }) > all[member].awake)
        return false;
    }
    return true;
  }

  void check_chairs_care() {
    for (const Item& item : items_) {
      if (item.let_in.any()) report("{} let in {}", describe(item), item.let_in.to_string());
      if (item.needs_news && !item.has_just_heard &&
          has_been_cut_off(item.by, static_cast<size_t>(item.at_ms / kGlanceMs)))
        report("{} was taken from a chair who was cut off", describe(item));
    }
  }

  // Nothing is taken from somebody who is shut out.
  static bool survives(const Item& item, const Answers& end) { return (item.on & end.admits).any(); }

  void check_kept(const Answers& end) {
    for (const Item& item : items_) {
      if (item.kind == Item::Kind::order || !survives(item, end)) continue;
      if (std::ranges::count(item.kind == Item::Kind::message ? end.chat : end.visits, item.value) != 1)
        report("{} is lost", describe(item));
    }
  }

  // Those of its author that it was not given in knowledge of, nor under an appointment that followed them.
  std::vector<const Item*> dismissals_over(const Item& order) const {
    std::vector<const Item*> dismissals;
    for (size_t number = 0; number < items_.size() && !order.needs_no_chair; ++number) {
      const auto follows_it = [&](size_t known) {
        return known == number || (items_[known].appoints == order.by && items_[known].knew.contains(number));
      };
      if (items_[number].dismisses == order.by && std::ranges::none_of(order.knew, follows_it))
        dismissals.push_back(&items_[number]);
    }
    return dismissals;
  }

  // A dismissal undoes what the organiser had not heard of, but no removal that a member had obeyed.
  bool must_count(size_t number) const {
    const Item& order = items_[number];
    const Answers& end = history_.at_the_end[0];
    Members witnesses = order.is_removal() ? order.obeyed_by & order.on & end.admits : Members{};
    bool heard_of = true;
    for (const Item* dismissal : dismissals_over(order)) {
      heard_of &= dismissal->knew.contains(number);
      if (!dismissal->knew.contains(number)) witnesses &= dismissal->knew_of;
    }
    // No member upholds a removal that its own chair has taken back.
    const bool was_taken_back =
        std::ranges::any_of(items_ | std::views::drop(number + 1), [&](const Item& later) {
          return later.by == order.by && later.subject == order.subject && later.lets_in &&
                 later.knew.contains(number);
        });
    return order.confirmed && survives(order, end) && (heard_of || (witnesses.any() && !was_taken_back));
  }

  bool must_not_count(size_t number) const {
    const Item& order = items_[number];
    const Answers& end = history_.at_the_end[0];
    if (order.is_removal() || order.needs_no_chair || (end.chairs[order.by] && !order.lets_in)) return false;
    const std::vector<const Item*> dismissals = dismissals_over(order);
    return !dismissals.empty() && std::ranges::all_of(dismissals, [&](const Item* dismissal) {
      return dismissal->confirmed && survives(*dismissal, end) && !dismissal->knew.contains(number);
    });
  }

  bool overrules(size_t later, size_t earlier, bool by_time) const {
    if (later <= earlier) return false;
    if (by_time && items_[later].at_ms > items_[earlier].at_ms + kGlanceMs) return true;
    return std::ranges::any_of(items_[later].knew, [&](size_t known) {
      return items_[known].subject == items_[earlier].subject &&
             (known == earlier || overrules(known, earlier, false));
    });
  }

  // What is in force must be an order that no order which counts has overruled.
  void check_orders() {
    std::map<std::string, std::vector<size_t>> subjects;
    for (size_t number = 0; number < items_.size(); ++number) {
      if (items_[number].kind == Item::Kind::order) subjects[items_[number].subject].push_back(number);
    }
    const std::map<std::string, std::string>& in_force = history_.at_the_end[0].orders;
    for (const auto& [subject, orders] : subjects) {
      const bool by_time = (subject == "title" || subject == "link") &&
                           std::ranges::all_of(orders, [&](size_t each) { return items_[each].dated_right; });
      std::vector<size_t> counting;
      std::ranges::copy_if(orders, std::back_inserter(counting),
                           [&](size_t each) { return must_count(each); });
      const std::string value = in_force.contains(subject) ? in_force.at(subject) : "";
      // Of two that have crossed, the stricter holds.
      int strictest = 0;
      for (const size_t order : counting) {
        const auto may_replace = [&](size_t other) {
          return !must_not_count(other) && overrules(other, order, false);
        };
        if (std::ranges::none_of(orders, may_replace))
          strictest = std::max(strictest, items_[order].strictness);
      }
      const auto explains = [&](size_t order) {
        return items_[order].value == value && items_[order].strictness >= strictest &&
               !must_not_count(order) &&
               std::ranges::none_of(counting, [&](size_t other) { return overrules(other, order, by_time); });
      };
      if (value.empty() ? counting.empty() : std::ranges::any_of(orders, explains)) continue;
      report("'{} {}' is in force, and the last that counts is {}", subject, value,
             counting.empty() ? "none" : describe(items_[counting.back()]));
    }
  }

  // A chair has just admitted it, and the knower's grounds are as new: a removal that has followed or crossed
  // that, or news of that chair's dismissal.
  bool has_new_grounds(size_t server, size_t served, size_t at, size_t knower) const {
    const auto& glances = history_.glances;
    bool is_admitted = false;
    bool is_removed_again = false;
    for (const Item& order : items_) {
      const auto given = static_cast<size_t>(order.at_ms / kGlanceMs);
      if (order.subject != fmt::format("member {}", served) || given + kGlancesToUndo <= at) continue;
      is_removed_again |= order.is_removal() && given <= at + kGlancesToTell;
      if (order.is_removal() || given > at || !glances[at - 1][server].chairs[order.by]) continue;
      is_admitted = true;
      if (glances[given - 1][knower].chairs[order.by] &&
          !glances[at + kGlancesToTell][knower].chairs[order.by])
        return true;
    }
    return is_admitted && is_removed_again;
  }

  // A member within its reach has known for long enough, and is not about to learn better from it.
  bool could_have_known(size_t server, size_t served, size_t at, size_t knower) const {
    const auto& glances = history_.glances;
    if (at < kGlancesToHear || at + kGlancesToTell >= glances.size()) return false;
    for (size_t then = at - kGlancesToHear; then <= at + kGlancesToTell; ++then) {
      const Glance& other = glances[then][knower];
      if (!other.awake || !other.admitted || !other.shuts_out[served] || other.has_admitted[served] ||
          other.shuts_out[server] || other.run != glances[at][knower].run)
        return false;
      // The server itself may have come only now. Those whom it asks have had time to hear.
      for (size_t member = 0; member < kMembers; ++member) {
        const bool is_beside = glances[then][member].side == other.side;
        if (member != server && is_beside != (glances[at][member].side == glances[at][knower].side))
          return false;
      }
      const Glance& own = glances[then][server];
      if (own.awake && own.side != other.side) return false;
      if (then >= at && (!own.awake || own.run != glances[at][server].run)) return false;
    }
    return !has_new_grounds(server, served, at, knower);
  }

  void check_serving(size_t server) {
    const auto& glances = history_.glances;
    for (size_t at = 2; at < glances.size(); ++at) {
      const Glance& own = glances[at][server];
      for (size_t served = 0; served < kMembers; ++served) {
        if (!own.served[served]) continue;
        // What it sent just before it heard may be seen just after.
        const bool knew =
            (own.shuts_out & glances[at - 1][server].shuts_out & glances[at - 2][server].shuts_out)[served];
        if (knew || std::ranges::any_of(std::views::iota(size_t{0}, kMembers), [&](size_t knower) {
              return knower != server && could_have_known(server, served, at, knower);
            }))
          return report("{} served {} at {} ms, and {}", server, served, (at + 1) * kGlanceMs,
                        knew ? "knew better" : "could have known");
      }
    }
  }

  const History& history_;
  const std::vector<Item>& items_;
  std::vector<std::string> broken_;
};

}  // namespace

std::vector<std::string> broken_promises(const History& history) { return Checker{history}.check(); }

}  // namespace tidemesh::history
