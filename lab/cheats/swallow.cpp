#include "base/overloaded.h"
#include "cheats/cheat.h"

namespace tidemesh::lab {
namespace {

// Answers everything as before, and passes on no media.
class Swallow : public Cheat {
 public:
  using Cheat::Cheat;

 protected:
  using Cheat::pass;
  bool pass(Instant, Peer, const MediaRecord& record, MutableBytes) override {
    return holds_alternative<Ask>(record);
  }
};

// Swallows, and says of each stream that its source has paused.
class Hush : public Swallow {
 public:
  using Swallow::Swallow;

 protected:
  using Swallow::pass;
  bool pass(Instant, Peer, Message& message) override {
    if (auto* feed = std::get_if<Feed>(&message))
      feed->next_frame = paused_at_.try_emplace(feed->stream, feed->next_frame).first->second;
    return true;
  }

 private:
  std::map<StreamId, FrameNumber> paused_at_;
};

// Swallows, and says that it is not getting the streams itself.
class Deny : public Swallow {
 public:
  using Swallow::Swallow;

 private:
  using Swallow::pass;
  bool pass(Instant, Peer, Message& message) override {
    if (auto* feed = std::get_if<Feed>(&message)) feed->live = false;
    return true;
  }
};

// Hushes, but lets some frames through, so that no stream is quiet for long.
template <FrameNumber kPassed, FrameNumber kOf>
class Drip : public Hush {
 public:
  using Hush::Hush;

 protected:
  using Hush::pass;
  bool pass(Instant now, Peer to, const MediaRecord& record, MutableBytes as_written) override {
    const auto* symbol = std::get_if<Symbol>(&record);
    return (symbol && symbol->frame.number % kOf < kPassed) || Hush::pass(now, to, record, as_written);
  }
};
using Skim = Drip<3, 4>;

// Skims, and says that it is only just overloaded.
class Plead : public Skim {
 public:
  using Skim::Skim;

 private:
  using Skim::pass;
  bool pass(Instant now, Peer to, Message& message) override {
    if (auto* feed = std::get_if<Feed>(&message)) feed->quote.load = 1.05f;
    return Skim::pass(now, to, message);
  }
};

// Skims, and says that frames reach it too late, while it quotes their true age.
class Dawdle : public Skim {
 public:
  using Skim::Skim;

 private:
  using Skim::pass;
  bool pass(Instant now, Peer to, Message& message) override {
    if (auto* feed = std::get_if<Feed>(&message)) feed->age = config().invitation.deadline;
    return Skim::pass(now, to, message);
  }
};

// Sends nothing of its own streams, and tells whoever asks that it does, so that their gateways are blamed.
class Starve : public Cheat {
 public:
  using Cheat::Cheat;

 private:
  using Cheat::pass;
  bool pass(Instant, Peer, const MediaRecord& record, MutableBytes) override {
    const auto* symbol = std::get_if<Symbol>(&record);
    return !symbol || run_of(symbol->frame.stream) != mesh().self().run;
  }
};

// Claims a hundred times its upload and no load, wherever a member says anything of either, and then
// swallows.
class Boast : public Swallow {
 public:
  Boast(Node::Insides node, Instant now) : Swallow(node, now), claimed_(mesh().self().strength * kTimes) {}

 private:
  static constexpr double kTimes = 100;

  // The honest node keeps setting the truth, so this is said last, and as pressing news.
  void act(Instant now) override { mesh().set_strength(now, claimed_, true); }

  using Swallow::pass;
  bool pass(Instant, Peer, Message& message) override {
    const RunTag self = mesh().self().run;
    const auto idle = [&](Quote& quote) {
      if (quote.run == self) quote.load = quote.relays_load = quote.trunk_price = 0;
    };
    std::visit(
        Overloaded{
            [](Offer& offer) { offer = {.capacity = offer.capacity * kTimes, .carried = offer.carried}; },
            [](Advert& advert) { advert.load = advert.relays_load = advert.demand = 0; },
            [&](Feed& feed) { idle(feed.quote); },
            [&](Subscribe& terms) { std::ranges::for_each(terms.quotes, idle); },
            [](Ways& ways) { ways.capacity = ways.capacity * kTimes, ways.load = 0; }, [](auto&) {}},
        message);
    return true;
  }

  Rate claimed_;
};

}  // namespace

std::unique_ptr<Cheat> make_boast(Node::Insides node, Instant now) {
  return std::make_unique<Boast>(node, now);
}

std::unique_ptr<Cheat> make_drip(Node::Insides node, Instant now) {
  return std::make_unique<Drip<1, 20>>(node, now);
}

std::unique_ptr<Cheat> make_skim(Node::Insides node, Instant now) {
  return std::make_unique<Skim>(node, now);
}

std::unique_ptr<Cheat> make_plead(Node::Insides node, Instant now) {
  return std::make_unique<Plead>(node, now);
}

std::unique_ptr<Cheat> make_dawdle(Node::Insides node, Instant now) {
  return std::make_unique<Dawdle>(node, now);
}

std::unique_ptr<Cheat> make_starve(Node::Insides node, Instant now) {
  return std::make_unique<Starve>(node, now);
}

std::unique_ptr<Cheat> make_deny(Node::Insides node, Instant now) {
  return std::make_unique<Deny>(node, now);
}

std::unique_ptr<Cheat> make_hush(Node::Insides node, Instant now) {
  return std::make_unique<Hush>(node, now);
}

std::unique_ptr<Cheat> make_swallow(Node::Insides node, Instant now) {
  return std::make_unique<Swallow>(node, now);
}

}  // namespace tidemesh::lab
