#include "rivals/push_delivery.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr Duration kTendInterval = 100ms;
constexpr Duration kReviewInterval = 2s;
constexpr Duration kKeptUnwanted = 3s;
constexpr double kRateBlend = 0.02;  // for each tending: it spans a few key frames
constexpr size_t kHeaderBytesPerSymbol = 64;
constexpr int kAgeMemory = 16;

void follow(Duration& mean, Duration sample) { mean += (sample - mean) / (mean == 0us ? 1 : kAgeMemory); }

size_t wire_bytes(const Layout& layout) {
  return layout.symbols * (layout.symbol_bytes + kHeaderBytesPerSymbol);
}

}  // namespace

PushDelivery::PushDelivery(const DeliveryContext& context, Rules rules, Instant now)
    : context_(context),
      rules_(std::move(rules)),
      random_(context.seed),
      tending_(kTendInterval, now),
      reviewing_(kReviewInterval, now) {}

// None if its source is not known.
Stream* PushDelivery::obtain(StreamId id) {
  if (Stream* known = streams_.find(id)) return known;
  const Mesh& mesh = context_.mesh;
  const bool own = run_of(id) == mesh.self().run;
  const std::optional<Peer> source = own ? std::nullopt : mesh.find(run_of(id));
  if (!own && !source) return nullptr;
  const PeerId& identity = own ? mesh.self().id : mesh.member(*source).id;
  return &streams_.obtain(id, id, source, FrameSeal{context_.secret, identity, id});
}

void PushDelivery::set_watched(Instant, std::span<const StreamId> streams) {
  for (Stream& stream : streams_) stream.watched = false;
  for (const StreamId id : streams) obtain(id)->watched = true;
}

void PushDelivery::publish(Instant now, StreamId id, FrameNumber number, const PlainFrame& plain) {
  Stream& stream = *obtain(id);
  const Bytes sealed = stream.seal.seal(context_.mesh.identity(), number, plain);
  FrameHeader header = header_of(id, number, plain, sealed.size());
  header.cut = Cut::narrow;
  Frame& frame = stream.frames[number] = {plain.sent_at, Assembly{header, sealed}};
  const Layout& layout = frame.assembly->layout();
  stream.recent_bytes += wire_bytes(layout);
  for (size_t generation = 0; generation < layout.generations; ++generation) {
    children_.push(now, stream, frame, generation, 0, {});
  }
}

void PushDelivery::handle_payload(Instant now, Instant, Peer from, ByteView payload) {
  Reader in{payload};
  while (!in.empty() && handle_record(now, from, in)) {
  }
  context_.counters.bad_messages += !in.ok();
}

bool PushDelivery::handle_record(Instant now, Peer from, Reader& in) {
  if (starts_note(in)) {
    const std::optional<Note> note = read_note(in);
    if (note) handle_note(now, from, *note);
    return note.has_value();
  }
  const ByteView start = in.rest();
  const std::optional<MediaRecord> record = read_media_record(in);
  if (!record) return false;
  if (const auto* symbol = std::get_if<Symbol>(&*record)) {
    const bool useful = absorb(now, from, *symbol, start.first(start.size() - in.rest().size()));
    context_.counters.media_bytes_received += symbol->payload.size();
    if (!useful) context_.counters.useless_bytes_received += symbol->payload.size();
  } else if (const auto* ask = std::get_if<Ask>(&*record)) {
    Stream* stream = streams_.find(ask->stream);
    if (stream && stream->frames.contains(ask->number))
      children_.handle_ask(now, from, stream->frames[ask->number], *ask);
  }
  return true;
}

void PushDelivery::handle_note(Instant now, Peer from, const Note& note) {
  Stream* stream = obtain(std::visit([](const auto& any) { return any.stream; }, note));
  if (!stream) return;
  if (const auto* adopt = std::get_if<Adopt>(&note)) {
    stream->wanted_at = now;
    children_.handle_adopt(now, from, *stream, *adopt, promised());
  }
  if (const auto* answer = std::get_if<Answer>(&note)) parents_.handle_answer(now, from, *stream, *answer);
  if (const auto* release = std::get_if<Release>(&note)) children_.handle_release(from, *stream, *release);
}

// Returns whether it raised a rank.
bool PushDelivery::absorb(Instant now, Peer from, const Symbol& symbol, ByteView record) {
  Stream* stream = streams_.find(symbol.frame.stream);
  const std::optional<ClockInterval> clock = stream ? stream->clock.at(now) : std::nullopt;
  if (!clock) return false;
  const Instant sent_at = symbol.frame.stamp.near(now - clock->offset) + clock->offset;
  const auto note_age = [&](Duration age) {
    for (Parent& parent : stream->parents) {
      if (parent.peer != from || symbol.asked_for) continue;
      parent.symbol_at = now;
      follow(parent.age, age);
    }
  };
  note_age(now - sent_at);
  if (now - sent_at > context_.deadline) return false;

  Frame& frame = stream->frames[symbol.frame.number];
  if (!frame.assembly) frame = {sent_at, Assembly{symbol.frame}};
  const size_t rank_before = frame.assembly->generation(symbol.generation).rank();
  if (!frame.assembly->absorb({from, from}, symbol)) {
    if (!frame.complete()) note_age(2 * context_.deadline);  // a repeat of what is known is worse than late
    return false;
  }
  children_.push(now, *stream, frame, symbol.generation, rank_before, record);
  if (!frame.complete()) {
    asking_.expect_rest(now, *stream, symbol.frame.number, frame);
    return true;
  }
  if (!symbol.asked_for) follow(stream->age, now - sent_at);
  deliver(now, *stream, frame, *clock);
  return true;
}

void PushDelivery::deliver(Instant now, Stream& stream, const Frame& frame, const ClockInterval& clock) {
  const FrameNumber number = frame.assembly->header().number;
  std::optional<PlainFrame> plain = stream.seal.open(number, frame.assembly->sealed(scratch_));
  if (!plain) {
    ++context_.counters.corrupt_frames;
    return;
  }
  stream.recent_bytes += wire_bytes(frame.assembly->layout());
  stream.recent_frames += now - frame.sent_at < usable(context_.deadline) - clock.uncertainty;
  asking_.expect_neighbours(stream, number, frame.sent_at, plain->since_previous);
  if (stream.watched)
    context_.delivered.push_back({*stream.source, stream.id, number, std::move(*plain), clock,
                                  context_.mesh.member(*stream.source).id});
}

void PushDelivery::handle_gone(Peer peer) {
  streams_.erase_if([&](const Stream& stream) { return stream.source == peer; });
  for (Stream& stream : streams_) {
    std::erase_if(stream.children, [&](const Child& child) { return child.peer == peer; });
    std::ranges::replace(stream.parents, peer, Parent{}, &Parent::peer);
  }
}

void PushDelivery::handle_timeout(Instant now) {
  asking_.handle_timeout(now, streams_);
  if (tending_.due(now)) tend(now);
  if (!reviewing_.due(now)) return;
  for (Stream& stream : streams_) parents_.review(now, stream);
}

void PushDelivery::tend(Instant now) {
  if (!rules_.believes_cap) context_.uplink.measure(now);
  for (Stream& stream : streams_) {
    std::erase_if(stream.frames,
                  [&](const auto& entry) { return now - entry.second.sent_at > context_.deadline; });
    children_.drop_silent(now, stream);
    if (const size_t bytes = std::exchange(stream.recent_bytes, 0)) {
      stream.rate =
          stream.rate + (Rate::of(static_cast<double>(bytes), kTendInterval) - stream.rate) * kRateBlend;
    }
    if (stream.source && (stream.watched || now - stream.wanted_at < kKeptUnwanted)) {
      parents_.tend(now, stream);
    } else {
      parents_.release_all(now, stream);
    }
  }
}

Rate PushDelivery::promised() const {
  Rate total;
  for (const Stream& stream : streams_) {
    total = total + children_.cost_per_child(stream) * static_cast<double>(stream.children.size());
  }
  return total;
}

}  // namespace tidemesh::lab
