#include "demo/demo.h"

#include <sys/resource.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "demo/score.h"
#include "demo/speaker.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kProgressGap = 10s;
constexpr Duration kPollGap = 100ms;

// A speaker whose node dies falls silent. The fleet reports the death.
Result<std::vector<std::jthread>> start_speakers(Stage& stage, const Conversation& conversation,
                                                 const Showing& showing) {
  std::vector<std::jthread> threads;
  const Instant start = api_now();
  for (const PeerIndex peer : stage.playing(Part::speaker)) {
    Result<Client> client = stage.connect(peer);
    if (!client) return tl::unexpected{client.error()};
    auto speaker =
        std::make_unique<Speaker>(std::move(*client), threads.size(), showing.height_px, conversation, start);
    threads.emplace_back([speaker = std::move(speaker), niceness = showing.niceness](std::stop_token stop) {
      // The emulated network runs ahead of other programs. Encoders that did so too would starve the browser.
      setpriority(PRIO_PROCESS, gettid(), niceness);
      speaker->run(stop);
    });
  }
  return threads;
}

Result<std::vector<std::string>> page_addresses(const Stage& stage) {
  std::vector<std::string> addresses;
  for (const PeerIndex guest : stage.playing(Part::guest)) {
    const Result<std::string> address = stage.page_address(guest);
    if (!address) return tl::unexpected{address.error()};
    addresses.push_back(*address);
  }
  return addresses;
}

void tell_program(Stage& stage, const std::vector<std::string>& pages) {
  nlohmann::json all{{"pages", pages}};
  for (const auto& [key, part] : {std::pair{"offices", Part::office}, {"guests", Part::guest}}) {
    for (const PeerIndex peer : stage.playing(part)) {
      all[key].push_back({{"pid", stage.fleet().pid(peer)}, {"socket", stage.fleet().socket(peer).string()}});
    }
  }
  fmt::print("{}\n", all.dump());
}

void tell_person(const DemoOptions& options, const Showing& showing, const std::vector<std::string>& pages) {
  fmt::print(
      "A meeting is running on this machine: {} synthetic speakers, each with a real tidemesh node, spread "
      "over\n"
      "three emulated cities. The network loses {:g}% of all datagrams, and the deadline is {} ms.\n\n"
      "Join it in Chrome, Edge or Firefox. You need no camera.\n\n",
      options.speakers, 100 * options.loss, options.deadline_ms);
  for (const std::string& page : pages) fmt::print("  {}\n\n", page);
  fmt::print("It ends at Ctrl-C, or after {:g} s (--seconds N for another time).\n\n",
             to_seconds(showing.length));
}

// Calls `step`, which takes about kPollGap, until the showing is over.
void hold(Fleet& fleet, const Showing& showing, const std::function<void()>& step) {
  for (const Instant end = api_now() + showing.length; api_now() < end && !showing.interrupted(); step()) {
    for (const std::string& death : fleet.poll_deaths()) fmt::print("{}\n", death);
  }
}

Result<> hold_and_score(Stage& stage, Client& listener, const Showing& showing) {
  Score score;
  const Instant start = api_now();
  Instant next_progress = start + kProgressGap;
  hold(stage.fleet(), showing, [&] {
    for (const Instant until = api_now() + kPollGap; api_now() < until;) {
      const auto notice = listener.wait(kPollGap);
      if (!notice) return std::this_thread::sleep_for(kPollGap);
      if (*notice) score.note(**notice);
      if (*notice && std::holds_alternative<MembersChanged>(**notice)) listener.send(api::GetMembers{});
    }
    if (api_now() < next_progress) return;
    next_progress += kProgressGap;
    fmt::print("{:4.0f} s  {}\n", to_seconds(api_now() - start), score.progress());
  });
  if (!score.anything_played()) return fail("no frame reached the listener");
  fmt::print("\nVideo and speech, as played by a listener behind a home router:\n\n{}", score.table());
  return {};
}

Result<> perform(Stage& stage, const Showing& showing) {
  const std::vector<PeerIndex> listeners = stage.playing(Part::listener);
  if (listeners.empty()) {
    hold(stage.fleet(), showing, [] { std::this_thread::sleep_for(kPollGap); });
    return {};
  }
  return stage.connect(listeners.front()).and_then([&](Client listener) {
    return listener.send(api::GetMembers{})
        .and_then([&] { return listener.send(Watch{.all_others = true}); })
        .and_then([&] { return hold_and_score(stage, listener, showing); });
  });
}

}  // namespace

Result<> run_demo(const DemoOptions& options, const Showing& showing) {
  const Result<Conversation> conversation = Conversation::synthesize(options.speakers);
  if (!conversation) return tl::unexpected{conversation.error()};
  const Result<std::unique_ptr<Stage>> built = Stage::build(options);
  if (!built) return tl::unexpected{built.error()};
  Stage& stage = **built;
  const auto speakers = start_speakers(stage, *conversation, showing);
  if (!speakers) return tl::unexpected{speakers.error()};
  return page_addresses(stage).and_then([&](const std::vector<std::string>& pages) {
    showing.json ? tell_program(stage, pages) : tell_person(options, showing, pages);
    return perform(stage, showing);
  });
}

}  // namespace tidemesh::lab
