#include "meeting/warnings.h"

#include <fmt/format.h>

#include "base/algorithms.h"
#include "meeting/floor.h"

namespace tidemesh::meeting {
namespace {

// A dismissed chair can make up any number.
constexpr size_t kMostShown = 20;
// Long enough for a weekly meeting. A removal is shown until it is answered.
constexpr Date kVoidShownFor = 8 * kDay;

std::string describe(const Subject& subject) {
  const std::string who = subject.who.to_string().substr(0, 8);
  if (subject == Subject{kTopic<Mute>, kEverybody}) return "muting everybody";
  if (subject == kDoor) return "the door";
  if (subject == kLink) return "the link";
  if (subject.topic == kTopic<Title>) return "the title";
  if (subject.topic == kTopic<Spotlight>) return "the spotlight";
  if (subject.topic == kTopic<Question> || subject.topic == kTopic<VoteClosed>) return "a vote";
  if (subject.topic == kTopic<Captioner>) return "the captions";
  if (subject.topic == kTopic<Rooms>) return "the working groups";
  if (subject.topic == kTopic<Interpreter>) return "whether " + who + " interprets";
  if (subject.topic == kTopic<Deadline>) return "the deadline";
  if (subject.topic == kTopic<Places>) return "the camera places";
  if (subject.topic == kTopic<Certificate>) return "the admission of " + who;
  if (subject.topic == kTopic<CameraOrder>) return "the camera of " + who;
  return subject.topic == kTopic<Mute> ? "the microphone of " + who : "";
}

void add(std::vector<std::string>& all, std::string words) {
  if (!words.empty() && all.size() < kMostShown && !contains(all, words)) all.push_back(std::move(words));
}

std::string by_word_of(const PeerId& says, const PeerId& who, const std::string& name) {
  return fmt::format("{}{}({:.8}), says {:.8}", name, name.empty() ? "" : " ", who.to_string(),
                     says.to_string());
}

// No order that counts has replaced them, and the one in force says something else.
std::vector<const Entry*> unanswered_of(const Log& log, const PeerId& chair) {
  return filtered(log.orders().void_orders_of(chair), [&](const Entry* order) {
    const Subject subject = order->subject();
    const Entry* in_force = log.find(subject);
    return !log.is_removed(chair) && !log.orders().is_replaced(subject, *order) &&
           !(in_force && say_the_same(*in_force, *order));
  });
}

}  // namespace

std::vector<std::string> crossed_orders(const Log& log) {
  std::vector<std::string> subjects;
  for (const Subject& subject : log.orders().contested()) {
    if (log.orders().are_crossed(subject)) add(subjects, describe(subject));
  }
  for (const Entry& order : log.all<Mute>()) {
    const PeerId& who = order.as<Mute>()->who;
    if (who != kEverybody && have_mutings_crossed(log, who)) add(subjects, describe(order.subject()));
  }
  for (const PeerId& id : log.orders().chairs().all()) {
    if (log.orders().chairs().is_crossed(id))
      add(subjects, fmt::format("whether {:.8} chairs", id.to_string()));
    // It has crossed the appointment, and holds again once that member no longer chairs.
    const Entry* admission = log.find({kTopic<Certificate>, id});
    if (log.is_chair(id) && admission && admission->as<Removal>())
      add(subjects, describe(admission->subject()));
  }
  return subjects;
}

std::vector<std::string> void_orders(const Log& log, const PeerId& viewer, Date today) {
  std::vector<std::string> subjects;
  for (const PeerId& chair : log.is_chair(viewer) ? log.orders().chairs().all() : std::vector{viewer}) {
    for (const Entry* order : unanswered_of(log, chair)) {
      const bool is_pressing = order->as<Closing>() || order->stamp + kVoidShownFor > today;
      if (is_pressing && (chair == viewer || !order->as<Removal>()))
        add(subjects, describe(order->subject()));
    }
  }
  return subjects;
}

std::vector<std::string> lost_removals(const Log& log) {
  std::vector<std::string> people;
  const auto add_one = [&](const PeerId& who, const std::string& name, const PeerId& says) {
    if (!log.is_chair(who) && !log.is_removed(who)) add(people, by_word_of(says, who, name));
  };
  for (const PeerId& chair : log.orders().chairs().all()) {
    for (const Entry* order : unanswered_of(log, chair)) {
      if (const auto* removal = order->as<Removal>()) add_one(removal->who, removal->name, chair);
    }
  }
  for (const Entry& notice : log.all<LostRemoval>()) {
    const auto& [who, instead] = *notice.as<LostRemoval>();
    const Entry* order = log.find({kTopic<Certificate>, who});
    const bool is_answered =
        order && order->name() != instead && (order->basis || order->stamp >= notice.stamp);
    if (!is_answered && !log.is_removed(notice.author)) add_one(who, "", notice.author);
  }
  return people;
}

std::vector<std::string> witnessed_removals(const Log& log) {
  std::vector<std::string> people;
  for (const PeerId& id : log.removed()) {
    const Entry& order = *log.find({kTopic<Certificate>, id});
    if (!order.witness || log.is_chair(order.author)) continue;
    add(people, by_word_of(order.witness->by, id, order.as<Removal>()->name));
  }
  return people;
}

}  // namespace tidemesh::meeting
