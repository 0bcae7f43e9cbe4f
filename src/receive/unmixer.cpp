#include "receive/unmixer.h"

#include <ranges>
#include <utility>

#include "base/algorithms.h"
#include "receive/mix.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxHeldMixes = 32;
constexpr size_t kSeatingsKept = 8;
constexpr size_t kRowBytes = kLabelBytes + kWideSymbolBytes;

}  // namespace

// The symbols of all the missing frames, taken as one generation.
class Unmixer::System {
 public:
  // False, and no change, if there is no room for its frames.
  bool admit(const Held& mix) {
    size_t columns = columns_;
    for (const Part& part : mix.parts) columns += contains(frames_, part.name) ? 0 : part.name.symbols;
    if (columns > kMaxGenerationSymbols) return false;
    columns_ = columns;
    for (const Part& part : mix.parts) {
      if (!contains(frames_, part.name)) frames_.push_back(part.name);
    }
    return true;
  }
  const std::vector<Name>& frames() const { return frames_; }

  // Once all are admitted.
  void absorb(std::span<const Part> parts, Bytes sum) {
    Coefficients weights{};
    for (const Part& part : parts) {
      std::copy_n(part.weights.begin(), part.name.symbols, weights.begin() + first_column(part.name));
    }
    sum.resize(kRowBytes);
    if (!solver_) solver_.emplace(columns_, kRowBytes);
    solver_->absorb(weights, sum);
  }

  void absorb_what_came(const Name& name, const Assembly& frame) {
    for (size_t pivot = 0; pivot < name.symbols; ++pivot) {
      const auto row = frame.generation(0).row(pivot);
      if (!row) continue;
      Part part{name};
      std::ranges::copy(row->weights, part.weights.begin());
      Bytes sum;
      add_to_mix(sum, frame.header(), row->weights, row->payload);
      absorb({&part, 1}, std::move(sum));
    }
  }

  std::optional<Found> solution(const Name& name) const {
    Found found;
    for (size_t at = 0; at < name.symbols; ++at) {
      const auto row = solver_->row(first_column(name) + at);
      if (!row || !row->is_one_symbol()) return std::nullopt;
      const auto header = header_from(row->payload, name.stream, name.number, name.symbols);
      if (!header || (at > 0 && *header != found.header)) return std::nullopt;
      found.header = *header;
      Writer{found.symbols}.bytes(row->payload.subspan(kLabelBytes, header->layout().symbol_bytes));
    }
    return found;
  }

 private:
  size_t first_column(const Name& name) const {
    size_t column = 0;
    for (auto frame = frames_.begin(); *frame != name; ++frame) column += frame->symbols;
    return column;
  }

  std::vector<Name> frames_;
  size_t columns_ = 0;
  std::optional<Generation> solver_;
};

// Which mix it was that raised a rank cannot be told, and does not matter to the count.
void Unmixer::retire_if(const auto& spent) {
  std::erase_if(mixes_, [&](const Held& mix) {
    if (!spent(mix)) return false;
    counters_.media_bytes_received += mix.sum.size();
    if (ranks_raised_ == 0) counters_.useless_bytes_received += mix.sum.size();
    ranks_raised_ -= ranks_raised_ > 0;
    return true;
  });
}

// One in 65,536 that was made for an earlier seating has the hash of the present one too.
bool Unmixer::may_mean_others(const Mix& mix, std::span<const StreamId> seats) {
  if (seatings_.empty() || !std::ranges::equal(seatings_.back(), seats)) {
    if (seatings_.size() == kSeatingsKept) seatings_.erase(seatings_.begin());
    seatings_.emplace_back(seats.begin(), seats.end());
  }
  return std::ranges::any_of(seatings_, [&](const std::vector<StreamId>& earlier) {
    const auto has_changed_hands = [&](const Mix::Part& part) {
      return part.seat < std::min(earlier.size(), seats.size()) && earlier[part.seat] != StreamId{} &&
             earlier[part.seat] != seats[part.seat];
    };
    return std::ranges::any_of(mix.parts, has_changed_hands) && has_same_streams(mix, earlier);
  });
}

void Unmixer::add(Instant now, Peer from, const Mix& mix, std::span<const StreamId> seats) {
  if (mixes_.size() == kMaxHeldMixes) drop_older_than(mixes_.front().since + 1us);
  Held& held = mixes_.emplace_back(Held{from, now, {}, {mix.sum.begin(), mix.sum.end()}});
  const bool readable = !may_mean_others(mix, seats) && has_same_streams(mix, seats);
  for (const auto& [seat, symbols, low_byte] : mix.parts) {
    const StreamFrames* frames = readable ? streams_.find(seats[seat]) : nullptr;
    if (!frames || !frames->landmark) {
      held.parts.clear();
      break;
    }
    const Name name{frames->id, frames->landmark->near(low_byte), symbols};
    held.parts.push_back({name, weights_in_mix(mix.seed, held.parts.size(), symbols)});
  }
  news_ = true;
}

void Unmixer::notice(StreamId stream, FrameNumber number) {
  for (const Held& mix : mixes_) {
    for (const Part& part : mix.parts) news_ |= part.name.stream == stream && part.name.number == number;
  }
}

std::vector<Unmixer::Found> Unmixer::solve() {
  if (!std::exchange(news_, false)) return {};
  for (Held& mix : mixes_) take_out_known_parts(mix);
  retire_if([](const Held& mix) { return mix.parts.empty(); });

  System system;
  std::vector<const Held*> admitted;
  for (const Held& mix : mixes_ | std::views::reverse) {
    if (system.admit(mix)) admitted.push_back(&mix);
  }
  for (const Held* mix : admitted) system.absorb(mix->parts, mix->sum);
  const auto begun = [&](const Name& name) -> const Assembly* {
    const FrameSlot* slot = find_slot(streams_, name.stream, name.number);
    return slot && slot->assembly && slot->assembly->layout().symbols == name.symbols ? &*slot->assembly
                                                                                      : nullptr;
  };
  for (const Name& name : system.frames()) {
    if (const Assembly* frame = begun(name)) system.absorb_what_came(name, *frame);
  }

  std::vector<Found> found;
  for (const Name& name : system.frames()) {
    std::optional<Found> frame = system.solution(name);
    if (!frame) continue;
    ranks_raised_ += name.symbols - (begun(name) ? begun(name)->generation(0).rank() : 0);
    take_out(name, *frame);
    found.push_back(std::move(*frame));
  }
  retire_if([](const Held& mix) { return mix.parts.empty(); });
  return found;
}

// At once, since a frame that is found too late will never be among those that this node has.
void Unmixer::take_out(const Name& name, const Found& found) {
  const Generation frame{name.symbols, found.symbols.size() / name.symbols, found.symbols};
  for (Held& mix : mixes_) {
    std::erase_if(mix.parts, [&](const Part& part) {
      if (part.name == name) add_to_mix(mix.sum, found.header, frame, part.weights);
      return part.name == name;
    });
  }
}

void Unmixer::take_out_known_parts(Held& mix) const {
  const auto known = [&](const Part& part) {
    const Assembly* frame = done_frame(streams_, part.name.stream, part.name.number);
    return frame && frame->layout().symbols == part.name.symbols ? frame : nullptr;
  };
  // Most mixes are not needed, and then there is no sum to work out.
  if (std::ranges::all_of(mix.parts, known)) mix.parts.clear();
  std::erase_if(mix.parts, [&](const Part& part) {
    const Assembly* frame = known(part);
    if (frame) add_to_mix(mix.sum, frame->header(), frame->generation(0), part.weights);
    return frame;
  });
}

void Unmixer::drop_older_than(Instant time) {
  retire_if([&](const Held& mix) { return mix.since < time; });
}

void Unmixer::forget(Peer peer) {
  retire_if([&](const Held& mix) { return mix.from == peer; });
}

}  // namespace tidemesh
