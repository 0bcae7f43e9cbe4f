// A real node on loopback whose guests are made up. They have keys, passes and seats, and they chat, but no
// browser is behind them. web/test/harness/crowd.ts fills a meeting with these.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "daemon/node_loop.h"
#include "daemon/store/state_folder.h"

namespace tidemesh {
namespace {

struct Plan {
  std::string invitation;
  size_t first = 0;
  size_t guests = 0;
  size_t messages = 0;
};

class MadeUpGuests {
 public:
  MadeUpGuests(meeting::Meeting& meeting, Plan plan) : meeting_(meeting), plan_(std::move(plan)) {}

  void take_turn(Instant now) {
    if (meeting_.has_unsaved()) meeting_.confirm_saved(meeting_.take_unsaved().version);
    if (!meeting_.serves_guests() || meeting_.is_counting_heads() || !meeting_.log().organiser() ||
        now < next_at_)
      return;
    next_at_ = now + 2ms;
    if (guests_.size() < plan_.guests) {
      seat(now);
    } else if (said_ < plan_.messages && !guests_.empty()) {
      say(now);
    }
  }

 private:
  void seat(Instant now) {
    const std::string name = fmt::format("Guest {}", plan_.first + guests_.size());
    const Identity& guest = guests_.emplace_back(fresh_seed());
    const RunTag run{(Reader{guest.id().key}.u32() / 4) + 1};
    meeting::Pass pass{guest.id(), run, meeting_.self().run, meeting_.next_stamp(now), name};
    pass.signature = guest.sign(pass.signed_part(meeting_.log().key(), meeting_.self().id));
    meeting_.host(now, {pass});
  }

  void say(Instant now) {
    const size_t author = said_ % guests_.size();
    const meeting::Post post{
        .run = meeting_.self().run,
        .number = said_ / guests_.size(),
        .name = fmt::format("Guest {}", plan_.first + author),
        .text = fmt::format("Report {}: the road to the shelter is open, and we need more water.", said_)};
    const meeting::Stamp date = meeting_.next_stamp(now);
    if (meeting_.submit(now, meeting::Entry::sign(guests_[author], meeting_.log().key(), date, post)))
      ++said_;
  }

  meeting::Meeting& meeting_;
  Plan plan_;
  std::deque<Identity> guests_;
  size_t said_ = 0;
  Instant next_at_ = kLongAgo;
};

int run(int argc, char** argv) {
  Plan plan;
  CLI::App app{"Joins a meeting on this computer, and brings made-up guests"};
  app.add_option("invitation", plan.invitation)->required();
  app.add_option("--first", plan.first, "The number in the first guest's name");
  app.add_option("--guests", plan.guests)->check(CLI::Range(size_t{0}, meeting::kMostGuestsOfOneHost));
  app.add_option("--messages", plan.messages, "By all of them together");
  CLI11_PARSE(app, argc, argv);
  const Result<Invitation> invitation = Invitation::parse(plan.invitation);
  Result<UdpSocket> socket = UdpSocket::open(Address::parse("127.0.0.1:0"));
  if (!invitation || !socket) {
    fmt::print(stderr, "{}\n", (invitation ? socket.error() : invitation.error()).message);
    return 1;
  }
  const auto today = static_cast<meeting::Date>(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  NodeConfig config{.identity = fresh_seed(),
                    .entropy = fresh_seed(),
                    .invitation = *invitation,
                    .name = fmt::format("Host {}", plan.first),
                    .cap = Rate::from_kbps(25'000),
                    .local_addresses = {socket->bound()},
                    .meeting = {.date = today},
                    .most_guests = 0};
  asio::io_context io;
  NodeLoop loop{io, std::move(*socket), std::move(config), 5ms};
  MadeUpGuests guests{loop.node().meeting(), plan};
  std::cout << "ready\n" << std::flush;
  loop.run([&](Instant now) { guests.take_turn(now); });
  return 0;
}

}  // namespace
}  // namespace tidemesh

int main(int argc, char** argv) { return tidemesh::run(argc, argv); }
