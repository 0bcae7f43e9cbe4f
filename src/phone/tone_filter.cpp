#include "phone/tone_filter.h"

#include <algorithm>
#include <array>
#include <complex>
#include <numbers>
#include <numeric>
#include <utility>

namespace tidemesh::phone {
namespace {

constexpr int kStepsInASecond = 100;
// These shares of the power are laxer than a keypad's, so that no tone passes which it would take.
constexpr double kLeastShareOfBoth = 0.65;
constexpr double kLeastShareOfEach = 0.08;

using Group = std::array<int, 4>;
constexpr Group kRowHertz{697, 770, 852, 941};
constexpr Group kColumnHertz{1209, 1336, 1477, 1633};

struct Peak {
  int hertz = 0;
  double power = 0;
};

Peak strongest(const Group& group, std::span<const float> samples, int sample_rate) {
  Peak peak;
  for (const int hertz : group) {
    const std::complex<double> step = std::polar(1.0, 2 * std::numbers::pi * hertz / sample_rate);
    std::complex<double> sum;
    for (const float sample : samples) sum = (sum * step) + double{sample};
    const double power = 2 * std::norm(sum / static_cast<double>(samples.size()));
    if (power > peak.power) peak = {hertz, power};
  }
  return peak;
}

}  // namespace

ToneFilter::Key ToneFilter::key_in(std::span<const float> samples) const {
  const double all = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) /
                     static_cast<double>(samples.size());
  const Peak row = strongest(kRowHertz, samples, sample_rate_);
  if (row.power <= kLeastShareOfEach * all) return std::nullopt;
  const Peak column = strongest(kColumnHertz, samples, sample_rate_);
  if (column.power <= kLeastShareOfEach * all || row.power + column.power < kLeastShareOfBoth * all)
    return std::nullopt;
  return std::pair{row.hertz, column.hertz};
}

// Each voice is judged by itself, since one caller's tone hides another's in the sum.
sound::Mix ToneFilter::filter(sound::Mix mix) {
  const auto step = static_cast<size_t>(sample_rate_ / kStepsInASecond);
  std::erase_if(ended_on_, [&](const auto& each) { return !mix.parts.contains(each.first); });
  std::ranges::fill(mix.all, 0.F);
  for (auto& [id, part] : mix.parts) {
    Key& before = ended_on_[id];
    for (size_t at = 0; at + step <= part.size(); at += step) {
      const Key key = key_in(std::span{part}.subspan(at, step));
      // A voice can pass for a tone in one step, but seldom stays so for the next.
      if (std::exchange(before, key) != key || !key) continue;
      const size_t from = at == 0 ? 0 : at - step;
      std::ranges::fill(std::span{part}.subspan(from, at + step - from), 0.F);
    }
    std::ranges::transform(mix.all, part, mix.all.begin(), std::plus{});
  }
  return mix;
}

}  // namespace tidemesh::phone
