#include "phone/echo.h"

#include <array>
#include <complex>
#include <numbers>
#include <numeric>
#include <utility>

namespace tidemesh::phone {
namespace {

constexpr size_t kPacketsKept = 75;  // there and back by satellite, with the buffers at both ends
// A line that gave back more than half of the power would howl.
constexpr double kLeastEchoLoss = 2;
// A tone is heard as a key only if it is most of the sound. These shares are laxer, but no voice has them.
constexpr double kLeastShareOfBoth = 0.5;
constexpr double kLeastShareOfEach = 0.05;

constexpr std::string_view kKeysByRow = "123A456B789C*0#D";
constexpr std::array kRowHertz{697, 770, 852, 941};
constexpr std::array kColumnHertz{1209, 1336, 1477, 1633};

double power_at(int hertz, std::span<const float> samples, int sample_rate) {
  const std::complex<double> step = std::polar(1.0, 2 * std::numbers::pi * hertz / sample_rate);
  std::complex<double> sum;
  for (const float sample : samples) sum = (sum * step) + double{sample};
  return 2 * std::norm(sum / static_cast<double>(samples.size()));
}

}  // namespace

void Echo::note_sent(LineCodec codec, ByteView packet) {
  if (std::exchange(codec_, codec) != codec) packets_.clear();
  if (packets_.size() == kPacketsKept) packets_.pop_front();
  packets_.emplace_back(packet.begin(), packet.end());
}

bool Echo::explains(char key, double power) const {
  const size_t place = kKeysByRow.find(key);
  if (place == std::string_view::npos) return false;
  LineDecoder decoder{codec_};
  for (const Bytes& packet : packets_) {
    const std::vector<float> samples = decoder.decode(packet);
    if (samples.empty()) continue;
    const double all = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) /
                       static_cast<double>(samples.size());
    if (all <= kLeastEchoLoss * power) continue;
    const double row = power_at(kRowHertz.at(place / kColumnHertz.size()), samples, sample_rate_of(codec_));
    const double column =
        power_at(kColumnHertz.at(place % kColumnHertz.size()), samples, sample_rate_of(codec_));
    if (row + column >= kLeastShareOfBoth * all && std::min(row, column) >= kLeastShareOfEach * all)
      return true;
  }
  return false;
}

}  // namespace tidemesh::phone
