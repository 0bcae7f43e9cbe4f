#include "chaos/draw.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "chaos/draw_map.h"
#include "scenario/cast.h"

namespace tidemesh::lab {
namespace {

constexpr double kWarmupS = 10;
constexpr double kMaxPeers = 120;
constexpr uint64_t kLineDice = 1ull << 60;  // even, so both dice are harsh or neither

struct LinkClass {
  const char* name;
  Range up_kbps;
  Range down_kbps;
  Range access_ms;
};
constexpr LinkClass kFibre{"fibre", {50'000, 100'000}, {300'000, 300'000}, {1, 3}};
constexpr LinkClass kCable{"cable", {15'000, 35'000}, {100'000, 200'000}, {4, 8}};
constexpr LinkClass kDsl{"dsl", {4'000, 10'000}, {16'000, 50'000}, {8, 15}};
constexpr LinkClass kMobile{"mobile", {1'000, 3'000}, {30'000, 50'000}, {15, 25}};
constexpr LinkClass kPoor{"poor", {200, 1'000}, {1'000, 8'000}, {10, 60}};

class Author {
 public:
  Author(Dice& dice, uint64_t seed, bool real_lines)
      : dice_(dice),
        line_dice_(real_lines ? std::optional{Dice{seed + kLineDice}} : std::nullopt),
        peers_(static_cast<size_t>(dice_.scale(2, kMaxPeers + 1))),
        duration_s_(static_cast<double>(dice_.count(25, 45))) {
    line("name = \"chaos-{0}\"\nseed = {0}", seed);
    line("duration_s = {}\nwarmup_s = {}", duration_s_, kWarmupS);
    if (dice_.chance(0.2)) line("deadline_ms = {}", dice_.one_of({100, 200, 300, 400}));
    write_network();
    write_groups();
    write_cameras();
    for (size_t events = dice_.count(0, dice_.harsh() ? 10 : 3); events > 0; --events) write_event();
    if (line_dice_) write_transfers(*line_dice_);
  }

  const std::string& text() const { return text_; }

 private:
  template <typename... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    text_ += fmt::format(format, std::forward<Args>(args)...) + '\n';
  }
  void range(std::string_view key, Range value) { line("{} = [{}, {}]", key, value.low, value.high); }

  void write_network() {
    const auto rtt = draw_map(dice_, peers_);
    regions_ = rtt.size();
    std::vector<std::string> names;
    for (size_t region = 0; region < regions_; ++region) names.push_back(fmt::format("\"r{}\"", region));
    line("\n[network]\nregions = [{}]\nrtt_ms = [", fmt::join(names, ", "));
    for (const auto& row : rtt) line("  [{}],", fmt::join(row, ", "));
    line("]\nloss = {}",
         dice_.harsh() ? dice_.one_of({0.0, 0.02, 0.04, 0.05, 0.1}) : dice_.one_of({0.0, 0.01, 0.02, 0.03}));
    if (dice_.chance(0.3)) line("loss_burst = {}", dice_.count(2, dice_.harsh() ? 8 : 3));
    line("jitter_ms = {}", dice_.one_of({0, 2, 2, dice_.harsh() ? 20 : 5}));
    if (dice_.chance(0.3)) line("duplicate = {}", dice_.harsh() ? 0.05 : 0.001);
    if (dice_.chance(0.3)) line("corrupt = {}", dice_.harsh() ? 0.01 : 0.001);
  }

  void write_groups() {
    size_t left = peers_;
    for (size_t more = dice_.count(0, 4); left > 0; --more) {
      const bool first = groups_.empty();
      const size_t count = more == 0 ? left : dice_.count(first ? std::min<size_t>(left, 3) : 1, left);
      const LinkClass strong = dice_.one_of({kFibre, kCable});
      const LinkClass weak = dice_.one_of({kDsl, kMobile, dice_.harsh() ? kPoor : kDsl});
      write_group((first ? dice_.harsh_chance(0.2) : dice_.chance(0.5)) ? weak : strong, count);
      left -= count;
    }
  }

  void write_group(const LinkClass& link, size_t count) {
    const bool first = groups_.empty();
    groups_.push_back(fmt::format("{}{}", link.name, groups_.size()));
    line("\n[[group]]\nname = \"{}\"\ncount = {}", groups_.back(), count);
    if (regions_ > 1 && dice_.chance(0.25))
      line("regions = {{ r0 = {}, r{} = 1 }}", dice_.count(0, 8), regions_ - 1);
    range("up_kbps", link.up_kbps);
    range("down_kbps", link.down_kbps);
    range("access_ms", link.access_ms);
    if (dice_.chance(0.4))
      range("asymmetry_ms", dice_.harsh() ? Range{dice_.one_of({0.0, 10.0}), 10} : Range{0, 5});
    if (dice_.chance(0.4)) line("buffer_ms = {}", dice_.one_of({dice_.harsh() ? 10 : 50, 250, 500}));
    if (dice_.harsh_chance(0.2)) range("loss", {0, 0.05});
    line("nat = \"{}\"",
         dice_.one_of({"none", "cone", "cone", first && !dice_.harsh() ? "none" : "symmetric"}));
    const double offset_ms = dice_.one_of({2'000, 3'600'000});
    range("clock_offset_ms", {-offset_ms, offset_ms});
    const double drift_ppm = dice_.harsh_chance(0.5) ? 200 : 50;
    range("clock_drift_ppm", {-drift_ppm, drift_ppm});
    if (dice_.chance(0.3)) {
      line("watch = {}", dice_.count(1, 9));
      if (dice_.chance(0.6)) line("rewatch_s = {}", dice_.one_of({dice_.harsh() ? 0.5 : 3.0, 5.0, 10.0}));
    }
    if (!first && dice_.chance(0.15)) range("start_s", {kWarmupS, kWarmupS + dice_.one_of({0.1, 8.0})});
    if (line_dice_) write_real_line(*line_dice_);
  }

  void write_real_line(Dice& dice) {
    if (dice.chance(0.7)) line("cap = {}", dice.chance(0.8) ? "\"none\"" : "[1000, 10000]");
    if (dice.chance(0.3)) range("site", {2, dice.harsh() ? 20.0 : 8.0});
    if (dice.chance(0.4)) range("burst_kb", {0, dice.harsh() ? 256.0 : 64.0});
    if (dice.chance(0.3)) range("mtu", {1280, dice.one_of({1280.0, 1500.0})});
    if (dice.chance(0.3)) line("loss_burst = {}", dice.count(2, 6));
    if (dice.chance(0.3)) {
      range("stall_ms", {0, dice.harsh() ? 150.0 : 70.0});
      line("stall_every_s = {}", dice.harsh() ? 1 : 5);
    }
    if (dice.chance(0.4)) range("hiccup_ms", {0, dice.harsh() ? 100.0 : 15.0});
  }

  void write_transfers(Dice& dice) {
    for (size_t left = dice.count(0, 2); left > 0; --left) {
      line("\n[[event]]\nat_s = {:.2f}\ndo = \"bulk\"",
           dice.chance(0.3) ? 0 : dice.between(5, duration_s_ - 5));
      line("direction = \"{}\"", dice.one_of({"up", "down"}));
      line("who = {{ count = {} }}", dice.count(1, std::max<size_t>(1, peers_ / (dice.harsh() ? 4 : 15))));
      if (dice.chance(0.6)) line("for_s = {:.2f}", dice.scale(1, 20));
    }
  }

  void write_cameras() {
    size_t left = std::min(peers_, static_cast<size_t>(dice_.scale(1, 21)));
    for (bool first = true; left > 0; first = false) {
      const size_t count = first ? dice_.count(1, left) : left;
      left -= count;
      line("\n[[camera]]\nwho = {{ count = {} }}", count);
      line("max_kbps = {}", dice_.one_of({200, 400, 400, 400, count > 4 ? 600 : 1'500}));
      line("min_kbps = {}", dice_.one_of({50, 100, 100}));
      line("fps = {}", dice_.one_of({15, 30, 30, 30, dice_.harsh() ? 60 : 24}));
      line("trace = \"{}\"", dice_.one_of({"mixed", "mixed", "constant"}));
      line("talking = {}", dice_.count(0, std::min<size_t>(count, 3)));
      if (!first && dice_.chance(0.4)) range("start_s", {5, 18});
      if (!first && dice_.chance(0.3)) range("stop_s", {20, duration_s_});
      if (line_dice_ && line_dice_->chance(0.5)) range("lag_ms", {0, 1'000});
      if (line_dice_ && line_dice_->harsh_chance(0.3)) range("overshoot", {1, 1.2});
    }
  }

  void write_event() {
    const double at_s = dice_.between(dice_.harsh() ? 2 : kWarmupS, duration_s_ - 5);
    const std::string_view action = dice_.one_of(
        {"crash", "crash", "leave", "pause", "cut", "cut", "set", "set", "move", "step_clock", "flood"});
    line("\n[[event]]\nat_s = {:.2f}\ndo = \"{}\"", at_s, action);
    line("who = {{ {} }}", draw_selector());
    if (dice_.chance(0.8)) line("for_s = {:.2f}", dice_.scale(dice_.harsh() ? 0.05 : 1, 15));
    if (dice_.harsh_chance(0.15)) line("every_s = {:.1f}\nuntil_s = {:.2f}", dice_.scale(0.5, 4), at_s + 10);

    if (action == "crash") line("disk = \"{}\"", dice_.one_of({"keep", "empty", "old"}));
    if (action == "cut" && dice_.chance(0.3)) line("one_way = true");
    if (action == "cut" && dice_.chance(0.3)) line("from = {{ {} }}", draw_selector());
    if (action == "set") write_set();
    if (action == "step_clock") line("by_ms = {}", dice_.one_of({-3'600'000, -100, 100, 3'600'000}));
    if (action == "flood") line("pps = {}", dice_.one_of({100, 1'000, dice_.harsh() ? 5'000 : 500}));
  }

  void write_set() {
    const size_t what = dice_.count(0, 4);
    if (what <= 1) line("up_kbps = {:.0f}", dice_.scale(dice_.harsh() ? 300 : 2'000, 30'000));
    if (what == 1) line("told = false");
    if (what == 2) line("down_kbps = {:.0f}", dice_.scale(dice_.harsh() ? 300 : 3'000, 30'000));
    if (what == 3) line("access_ms = {:.0f}", dice_.scale(1, dice_.harsh() ? 150 : 30));
    if (what == 4) line("loss = {}", dice_.one_of({0.02, 0.1, dice_.harsh() ? 0.5 : 0.05}));
  }

  std::string draw_selector() {
    const size_t count = dice_.count(1, std::max<size_t>(1, peers_ / (dice_.harsh() ? 2 : 8)));
    const std::string choices[] = {
        fmt::format("count = {}", count),
        fmt::format("pick = \"busiest\", count = {}", count),
        fmt::format("role = \"relay\", pick = \"busiest\", count = {}", count),
        fmt::format("role = \"source\", count = {}", dice_.count(1, 2)),
        "role = \"invite\"",
        fmt::format("region = \"r{}\"", dice_.count(0, regions_ - 1)),
        fmt::format("group = \"{}\", count = {}", groups_[dice_.count(0, groups_.size() - 1)], count),
    };
    return choices[dice_.count(0, std::size(choices) - 1)];
  }

  Dice& dice_;
  std::optional<Dice> line_dice_;
  size_t peers_;
  double duration_s_;
  size_t regions_ = 0;
  std::vector<std::string> groups_;
  std::string text_;
};

}  // namespace

std::string draw_scenario(uint64_t seed, bool real_lines) {
  // A selector may turn out to match nobody. Then the story is told again, with the same dice thrown on.
  for (Dice dice{seed};;) {
    const std::string text = Author{dice, seed, real_lines}.text();
    const Result<Scenario> scenario = parse_scenario(text);
    TM_CHECK(scenario.has_value());
    if (draw_cast(*scenario)) return text;
  }
}

}  // namespace tidemesh::lab
