#include "scenario/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/frame.h"
#include "scenario/csv.h"

namespace tidemesh::lab {
namespace {

constexpr Rate kRecordedAt = Rate::from_kbps(400);

struct BuiltIn {
  std::string_view name;
  std::string_view csv;
};
constexpr BuiltIn kBuiltIn[] = {
#include "built_in_traces.inc"  // made from lab/traces by lab/CMakeLists.txt
};

uint32_t scaled(uint32_t bytes, Rate target) {
  return static_cast<uint32_t>(
      std::clamp(std::round(bytes * (target / kRecordedAt)), 1.0, static_cast<double>(kMaxFrameBytes)));
}

Result<TracePtr> parse_trace(std::string name, std::string_view csv) {
  Trace trace{.name = std::move(name)};
  for (const CsvRow& row : split_csv(csv)) {
    if (trace.frames.empty() && row.front() == "bytes") continue;
    const double bytes = to_number(row.front()).value_or(0);
    if (row.size() != 2 || !(bytes >= 1 && bytes <= kMaxFrameBytes) || (row[1] != "0" && row[1] != "1")) {
      return fail("{}: frame {} must be `bytes,key`, with 1 to {} bytes and a key of 0 or 1", trace.name,
                  trace.frames.size() + 1, kMaxFrameBytes);
    }
    trace.frames.push_back({static_cast<uint32_t>(bytes), row[1] == "1"});
  }
  if (std::ranges::none_of(trace.frames, &TraceFrame::key)) return fail("{}: has no key frame", trace.name);
  return std::make_shared<const Trace>(std::move(trace));
}

TracePtr constant_trace(double fps) {
  const auto bytes = static_cast<uint32_t>(std::round(kRecordedAt.bytes_in(1s) / fps));
  Trace trace{"constant", std::vector<TraceFrame>(static_cast<size_t>(std::ceil(2 * fps)), {bytes, false})};
  trace.frames.front().key = true;
  return std::make_shared<const Trace>(std::move(trace));
}

}  // namespace

TraceFrame Trace::at(size_t position, Rate target) const {
  const TraceFrame frame = frames[position % frames.size()];
  return {scaled(frame.bytes, target), frame.key};
}

uint32_t Trace::largest_frame_bytes(Rate target) const {
  return scaled(std::ranges::max(frames, {}, &TraceFrame::bytes).bytes, target);
}

Result<std::vector<TracePtr>> find_traces(const std::string& name, const std::filesystem::path& folder,
                                          double fps) {
  if (name == "constant") return std::vector{constant_trace(fps)};
  std::vector<TracePtr> traces;
  std::vector<std::string_view> known;
  for (const BuiltIn& built_in : kBuiltIn) {
    known.push_back(built_in.name);
    if (name != "mixed" && name != built_in.name) continue;
    traces.push_back(parse_trace(std::string{built_in.name}, built_in.csv).value());
  }
  if (!traces.empty()) return traces;

  const auto csv = read_text(folder / name);
  if (!csv)
    return fail("\"{}\" is neither a CSV file nor one of: mixed, constant, {}", name, fmt::join(known, ", "));
  return parse_trace(name, *csv).map([](TracePtr trace) { return std::vector{std::move(trace)}; });
}

}  // namespace tidemesh::lab
