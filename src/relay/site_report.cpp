#include "relay/site_report.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "control/shedder.h"

namespace tidemesh {
namespace {

constexpr double kLeastKbps = 1;
constexpr double kMostKbps = 1e8;
constexpr uint64_t kLongestQueueMs = 10'000;

// In whole kbit/s, and zero for none.
void write_rate(Writer& out, std::optional<Rate> rate) {
  out.varint(rate ? static_cast<uint64_t>(std::clamp(rate->kbps(), kLeastKbps, kMostKbps)) : 0);
}

std::optional<Rate> read_rate(Reader& in) {
  const auto kbps = static_cast<double>(in.varint());
  return kbps > 0 ? std::optional{Rate::from_kbps(std::clamp(kbps, kLeastKbps, kMostKbps))} : std::nullopt;
}

Rate read_needed_rate(Reader& in) {
  const std::optional<Rate> rate = read_rate(in);
  if (!rate) in.reject();
  return rate.value_or(Rate{});
}

}  // namespace

Bytes SiteReport::encode() const {
  Bytes payload;
  Writer out{payload};
  out.u8(kSiteReportRecord);
  out.u32(static_cast<uint32_t>(vote));
  out.u8(static_cast<uint8_t>(fit | stalls << 1));
  write_rate(out, cap);
  write_rate(out, reserved);
  write_rate(out, sending);
  write_rate(out, receiving);
  write_rate(out, line.estimate);
  write_rate(out, line.capacity);
  write_rate(out, line.pace);
  out.varint(static_cast<uint64_t>(std::ceil(to_ms(line.queue))));
  out.u8(line.busy);
  for (const Duration each : {handicap.on_lan, handicap.outside}) out.u8(static_cast<uint8_t>(each / 1ms));
  write_rate(out, shortage ? std::optional{shortage->capacity} : std::nullopt);
  if (shortage) write_rate(out, shortage->allowance);
  size_t count = 0, words = 0;
  while (count < wanted.size() && (words += words_of(wanted[count])) <= kMaxReportedCameras) ++count;
  out.varint(count);
  for (const StreamId camera : wanted | std::views::take(count)) write_stream(out, camera);
  words = 0;
  for (const auto& [camera, layers] : shed) {
    if ((words += words_of(camera)) > kMaxReportedCameras) break;
    write_stream(out, camera);
    out.u8(layers);
  }
  return payload;
}

std::optional<SiteReport> SiteReport::decode(ByteView payload) {
  Reader in{payload};
  in.u8();
  const RunTag vote{in.u32()};
  const uint8_t flags = in.u8();
  SiteReport report{
      .vote = vote,
      .fit = (flags & 1) != 0,
      .cap = read_rate(in),
      .reserved = read_needed_rate(in),
      .sending = read_needed_rate(in),
      .receiving = read_needed_rate(in),
      .line{.estimate = read_rate(in), .capacity = read_needed_rate(in), .pace = read_needed_rate(in)}};
  report.stalls = (flags & 2) != 0;
  report.line.queue = 1ms * std::min(in.varint(), kLongestQueueMs);
  report.line.busy = in.u8() != 0;
  report.handicap = {1ms * in.u8(), 1ms * in.u8()};
  if (const std::optional<Rate> capacity = read_rate(in)) report.shortage = {*capacity, read_needed_rate(in)};
  for (uint64_t left = in.varint(); left > 0 && in.ok(); --left) report.wanted.push_back(read_stream(in));
  while (!in.empty()) {
    const StreamId camera = read_stream(in);
    const uint8_t layers = std::min(in.u8(), kAllLayers);
    // Speech is never shed, whatever a gateway says.
    if (is_picture(camera)) report.shed[camera] = layers;
  }
  return in.ok() ? std::optional{report} : std::nullopt;
}

}  // namespace tidemesh
