#include "daemon/meeting_choice.h"

#include <spdlog/spdlog.h>

#include "base/algorithms.h"
#include "daemon/store/meeting_keeper.h"
#include "meeting/entry.h"
#include "platform/udp_socket.h"

namespace tidemesh {
namespace {

using Known = StateFolder::KnownMeeting;

// Nothing if this folder has never hosted one.
Result<std::optional<Known>> hosted_before(const NodeOptions& options, std::vector<Known> known) {
  // A title may also name a meeting whose key is elsewhere, but those that were hosted here come first.
  std::ranges::stable_partition(known, &Known::hosted);
  const auto is_named = [&](const Known& each) {
    return !options.title.empty() &&
           (each.title == options.title ||
            (options.title_is_a_setting && contains(each.earlier_titles, options.title)));
  };
  std::erase_if(known, [&](const Known& each) {
    return !(each.hosted || is_named(each)) ||
           (options.invitation && each.invitation.secret != options.invitation->secret);
  });
  if (options.new_meeting || known.empty()) return std::nullopt;
  auto found = std::ranges::find_if(known, is_named);
  if (options.title.empty() || (found == known.end() && known.front().title.empty())) found = known.begin();
  if (found == known.end()) {
    return fail(
        "this node has hosted no meeting called '{}'; add --new to start one, or see `tidemesh meetings`",
        options.title);
  }
  if (options.deadline && *options.deadline != found->invitation.deadline) {
    return fail(
        "the meeting that this node hosts began with a deadline of {:.0f} ms; leave that flag out and "
        "use `tidemesh chair deadline`, or add --new for another",
        to_ms(found->invitation.deadline));
  }
  if (options.proves_deadline && !found->invitation.proves_deadline) {
    return fail(
        "the meeting that this node hosts began without --prove-deadline, which cannot change; add --new for "
        "another");
  }
  return *found;
}

Result<Invitation> to_join(const NodeOptions& options, const StateFolder& folder) {
  const std::vector<Known> all = StateFolder::known_meetings(options.state);
  // If its own file is damaged, the latest meeting is still the one whose .link was written last.
  if (!options.invitation && options.title.empty())
    return folder.has_meeting() && !all.empty() ? all.front().invitation : folder.load_meeting();
  for (const Known& known : all) {
    if (!options.invitation && known.title == options.title) return known.invitation;
    if (options.invitation && known.invitation.secret == options.invitation->secret)
      return with_doors_of(*options.invitation, known.invitation);
  }
  if (options.invitation) return *options.invitation;
  return fail("this node has been in no meeting called '{}'; see `tidemesh meetings`", options.title);
}

ChosenMeeting recall(Invitation invitation, StateFolder& folder) {
  meeting::Config config{wall_clock(), folder.load_log(invitation), folder.load_organiser_key(invitation)};
  config.earlier_tickets = folder.load_tickets(invitation);
  config.is_history_short = !StateFolder::check_history(folder.path(), invitation);
  return {std::move(invitation), std::move(config)};
}

ChosenMeeting found(const NodeOptions& options) {
  const Seed key = fresh_seed();
  const Seed secret = meeting::secret_of(key);
  return {{.secret = options.proves_deadline ? marked_as_proving(secret) : secret,
           .deadline = options.deadline.value_or(Invitation{}.deadline),
           .proves_deadline = options.proves_deadline},
          {.date = wall_clock(), .organiser_key = key},
          true};
}

Result<ChosenMeeting> find_or_found(const NodeOptions& options, StateFolder& folder) {
  if (!options.hosts)
    return to_join(options, folder).map([&](Invitation invitation) {
      return recall(std::move(invitation), folder);
    });
  return hosted_before(options, StateFolder::known_meetings(options.state))
      .and_then([&](std::optional<Known> earlier) {
        // The meeting that it has hosted must not be taken for none.
        Result<> is_sure = options.new_meeting ? Result<>{} : folder.check_links_readable();
        if (!is_sure && earlier) spdlog::warn("{}", std::exchange(is_sure, {}).error().message);
        return is_sure.map([&] { return std::move(earlier); });
      })
      .map([&](std::optional<Known> earlier) {
        ChosenMeeting chosen = earlier ? recall(std::move(earlier->invitation), folder) : found(options);
        // A title that chose the meeting is no order to rename it.
        if (!earlier || earlier->title.empty()) chosen.config.title = options.title;
        Invitation& old = chosen.invitation;
        // Whoever gets a name that has lapsed would be given the link by every browser.
        if (!options.web_doors.empty() || options.drops_earlier_doors) old.web_doors.clear();
        if (options.drops_earlier_doors) old.names.clear();
        chosen.invitation = with_doors_of({.secret = old.secret,
                                           .deadline = old.deadline,
                                           .names = options.doors,
                                           .proves_deadline = old.proves_deadline,
                                           .web_doors = options.web_doors},
                                          old);
        return chosen;
      });
}

}  // namespace

Result<ChosenMeeting> choose_meeting(const NodeOptions& options, StateFolder& folder) {
  Result<ChosenMeeting> chosen = find_or_found(options, folder);
  if (chosen) chosen->config.home = folder.find_home(chosen->invitation, chosen->config.saved);
  if (chosen && options.https) {
    // After those of the link: a browser keeps its guest's key for each site, so the first should stay first.
    Invitation own{.secret = chosen->invitation.secret, .web_doors = {*options.https}};
    if (const uint16_t port = options.listen ? options.listen->port : kUsualPort; port != 0)
      own.names = {{options.https->host, port}};
    chosen->invitation = with_doors_of(chosen->invitation, own);
  }
  return chosen;
}

uint64_t wall_clock() {
  return static_cast<uint64_t>(
      std::max<int64_t>(std::chrono::system_clock::now().time_since_epoch() / 1ms, 1));
}

}  // namespace tidemesh
