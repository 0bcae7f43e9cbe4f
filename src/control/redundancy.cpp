#include "control/redundancy.h"

#include <algorithm>
#include <cmath>

#include "control/price.h"

namespace tidemesh {
namespace {

// Of a missed frame. At 2% loss it buys a repair symbol for a frame that cannot be asked for, up to 70% load.
constexpr Harm kMiss = 110;
// Of a wait as long as the deadline. It buys a gateway its first repair symbol, and a lone viewer none.
constexpr Harm kWait = 5;
// Arrivals scatter, so a frame that is expected this share of the deadline sooner is e times less often late.
constexpr double kScatter = 0.035;
// The picture hangs on a key frame, and nothing much on a frame of an upper layer.
constexpr double kKeyFrame = 3;
constexpr double kUpperLayer = 0.5;

// Bytes cost their sender something even on an idle uplink.
constexpr Harm kIdlePrice = 0.4;
// The price of a copy of a stream that adds 1 to that of a symbol.
constexpr Cost kUnitPrice = 0.1;
// A loss weight up to this may be one miss by chance.
constexpr double kWeightByChance = 3;
constexpr double kHeaderBytes = 62;
constexpr double kTypicalSymbolBytes = 950;

// Beyond this a path is out of order, and repair symbols would only add to whatever ails it.
constexpr double kMostLoss = 0.35;
// Beyond one for each symbol.
constexpr double kMostRepairSymbols = 8;

// In shares of the deadline, from when a symbol is due until it is asked for, and between two requests.
constexpr double kNotice = 0.03;
// An answer takes the path that has just lost something, and other datagrams have only partly used up the
// run.
constexpr double kRunLasts = 0.3;
// A gateway's viewers need longer than their typical hop, for queues and for repairs of their own.
constexpr double kOnwardStretch = 1.5;
constexpr int kMostRounds = 4;

// The share of frames that are only slow falls by e with each of these, in mean deviations of their age.
constexpr double kDeviationsPerE = 1.4;
// How often a frame falls short, as a multiple of one link's loss, over what asking for every frame would
// cost.
constexpr double kShortfallsPerNeedless = 7.5;
constexpr int kSoonestDeviations = 2;
constexpr int kLatestDeviations = 12;

Duration scaled(Duration time, double factor) { return from_ms(to_ms(time) * factor); }

}  // namespace

Harm symbol_price(double load, double usual_loss_weight) {
  return kIdlePrice + price_at(load) / kUnitPrice * std::max(usual_loss_weight / kWeightByChance, 1.0);
}

double size_in_symbols(size_t bytes) {
  return (static_cast<double>(bytes) + kHeaderBytes) / kTypicalSymbolBytes;
}

double importance_of(bool key_frame, int layer) {
  return key_frame ? kKeyFrame : layer > 0 ? kUpperLayer : 1;
}

// Runs of loss begin at random and have geometric lengths, so the number lost has the Polya-Aeppli
// distribution. Independent losses are the case in which a run goes on only by chance.
size_t repair_symbols(const Block& block, double worth) {
  if (worth * block.symbols * block.loss <= 1) return 0;
  const double loss = std::min(block.loss, kMostLoss);
  const double persistence = std::clamp((block.persistence - loss) / (1 - loss), 0.0, 1.0);
  // A path's first symbol may meet a run that is under way. Its others can only begin one.
  const double paths = std::clamp(block.paths, 1.0, std::max(block.symbols, 1.0));
  const double runs = -std::log1p(-loss) * (paths + (block.symbols - paths) * (1 - persistence));
  // A run takes no more than its path carries.
  const double in_reach = block.second_path ? 1 - paths / std::max(block.symbols, 1.0) : 1;
  const double goes_on = std::lerp(persistence * in_reach, 1, loss / 2);

  double before = 0, exactly = std::exp(-runs), more = 1 - exactly, least = worth * more;
  size_t best = 0;
  for (size_t count = 1; static_cast<double>(count) <= std::min(least, block.symbols + kMostRepairSymbols);
       ++count) {
    const auto r = static_cast<double>(count);
    const double next =
        ((2 * goes_on * (r - 1) + runs * (1 - goes_on)) * exactly - goes_on * goes_on * (r - 2) * before) / r;
    before = exactly;
    exactly = next;
    more -= exactly;
    if (r + worth * more >= least) continue;
    least = r + worth * more;
    best = count;
  }
  return best;
}

Harm Redundancy::harm_at(Duration age) const {
  const double share = to_ms(age) / to_ms(usable_);
  return kMiss * std::exp(std::min(share - 1, 0.0) / kScatter) + kWait * std::min(share, 1.0);
}

Harm Redundancy::harm_of_shortfall(const Recourse& recourse) const {
  const auto at = [&](Duration age) { return harm_at(age + recourse.clock_doubt); };
  const Duration notice = scaled(usable_, kNotice);
  const Duration answered_after = recourse.round_trip + scaled(recourse.onward, kOnwardStretch);
  const double fails = std::min(2 * recourse.loss + kRunLasts * recourse.persistence, 1.0);
  Harm harm = 0;
  double unrepaired = 1;
  Duration asked = std::max(recourse.first_ask, recourse.due + notice);
  for (int round = 0; round < kMostRounds && recourse.due <= recourse.last_ask; ++round) {
    // The last request goes to two peers.
    const bool last = asked >= recourse.last_ask;
    const double succeeds = 1 - (last ? fails * fails : fails);
    harm += unrepaired * succeeds * at(std::min(asked, recourse.last_ask) + answered_after);
    unrepaired *= 1 - succeeds;
    if (last) break;
    asked += recourse.round_trip + notice;
  }
  harm += unrepaired * harm_at(usable_);
  // Mixes fail about as often as one round of repair does.
  if (recourse.mixes_within > Duration{})
    harm = std::min(harm, std::lerp(at(recourse.due + recourse.mixes_within), harm, fails));
  return std::max(harm - at(recourse.due), 0.0);
}

double Redundancy::deviations_to_wait(Recourse recourse, Duration deviation, double worth) const {
  int best = 0;
  Harm least = HUGE_VAL;
  for (int deviations = kSoonestDeviations; deviations <= kLatestDeviations; ++deviations) {
    recourse.first_ask = recourse.due + deviation * deviations;
    const Harm needless = std::exp(-deviations / kDeviationsPerE);
    const Harm total =
        needless + worth * recourse.loss * kShortfallsPerNeedless * harm_of_shortfall(recourse);
    if (total >= least || (best > 0 && recourse.first_ask > recourse.last_ask)) break;
    least = total;
    best = deviations;
  }
  return best;
}

}  // namespace tidemesh
