#include "receive/assembly.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxHeaderBytes = 16 + kMaxGenerationSymbols;

// The symbol's header, followed by room for its payload.
Bytes blank_record(const Symbol& symbol, size_t symbol_bytes) {
  Bytes record;
  record.reserve(kMaxHeaderBytes + symbol_bytes);
  Writer out{record};
  write_symbol_header(out, symbol);
  record.resize(record.size() + symbol_bytes);
  return record;
}

}  // namespace

Assembly::Assembly(const FrameHeader& header)
    : header_(header), layout_(header.layout()), lacking_(layout_.symbols) {
  for (size_t at = 0; at < layout_.generations; ++at) {
    generations_.emplace_back(layout_.symbols_in(at), layout_.symbol_bytes);
  }
}

Assembly::Assembly(const FrameHeader& header, ByteView sealed)
    : header_(header), layout_(header.layout()), lacking_(0) {
  for (size_t at = 0; at < layout_.generations; ++at) {
    const ByteView rest = sealed.subspan(layout_.first_symbol_of(at) * layout_.symbol_bytes);
    const size_t size = layout_.symbols_in(at);
    generations_.emplace_back(size, layout_.symbol_bytes,
                              rest.first(std::min(rest.size(), size * layout_.symbol_bytes)));
  }
}

bool Assembly::absorb(Sender from, const Symbol& symbol) {
  const bool raised = generations_[symbol.generation].absorb(symbol.coefficients, symbol.payload);
  if (raised || witnesses_.empty()) witnesses_.push_back({from, symbol.generation, symbol.coefficients});
  lacking_ -= raised;
  return raised;
}

bool Assembly::is_padded_with_zeros() const {
  const size_t padding = layout_.symbols * layout_.symbol_bytes - header_.sealed_bytes;
  return std::ranges::all_of(generations_.back().data().last(padding),
                             [](uint8_t byte) { return byte == 0; });
}

ByteView Assembly::sealed(Bytes& scratch) const {
  if (generations_.size() == 1) return generations_.front().data().first(header_.sealed_bytes);
  scratch.clear();
  for (const Generation& generation : generations_) Writer{scratch}.bytes(generation.data());
  return ByteView{scratch}.first(header_.sealed_bytes);
}

SharedBytes Assembly::plain_symbol(size_t generation, uint8_t place) const {
  return seeded_symbol(generation, place, false);
}

SharedBytes Assembly::fresh_symbol(size_t generation, bool asked_for, Random& random) {
  if (generations_[generation].complete()) {
    // Distinct seeds are independent for certain. The random start keeps clear of other senders' seeds.
    constexpr size_t kSeeds = 256 - kMaxGenerationSymbols;
    last_seed_ = static_cast<uint8_t>((last_seed_ ? *last_seed_ + 1 : random()) % kSeeds);
    return seeded_symbol(generation, static_cast<uint8_t>(kMaxGenerationSymbols + *last_seed_), asked_for);
  }
  Bytes payload(layout_.symbol_bytes);
  const Symbol symbol{header_, static_cast<uint8_t>(generation), asked_for, std::nullopt,
                      generations_[generation].recode(random, payload)};
  Bytes record = blank_record(symbol, 0);
  Writer{record}.bytes(payload);
  return share(std::move(record));
}

SharedBytes Assembly::seeded_symbol(size_t generation, uint8_t seed, bool asked_for) const {
  Bytes record =
      blank_record({header_, static_cast<uint8_t>(generation), asked_for, seed}, layout_.symbol_bytes);
  const Generation& source = generations_[generation];
  source.encode(coefficients_from_seed(seed, source.size()), MutableBytes{record}.last(layout_.symbol_bytes));
  return share(std::move(record));
}

std::vector<Sender> Assembly::senders() const {
  std::vector<Sender> senders;
  for (const Witness& witness : witnesses_) senders.push_back(witness.sender);
  sort_unique(senders);
  return senders;
}

std::optional<Sender> Assembly::first_sender() const {
  return witnesses_.empty() ? std::nullopt : std::optional{witnesses_.front().sender};
}

std::optional<Sender> Assembly::sole_sender() const {
  return witnesses_.size() >= layout_.symbols && senders().size() == 1 ? first_sender() : std::nullopt;
}

void Assembly::forget(Peer peer) {
  const auto names = [&](const Witness& w) { return w.sender.peer == peer || w.sender.distributor == peer; };
  witnesses_.erase(std::remove_if(witnesses_.begin(), witnesses_.end(), names), witnesses_.end());
}

// A complete assembly agrees with every symbol that built it, so those need not have been kept.
std::vector<Sender> Assembly::liars(const Assembly& truth) const {
  std::vector<Sender> liars;
  Bytes sent(layout_.symbol_bytes), right(layout_.symbol_bytes);
  for (const Witness& witness : witnesses_) {
    bool lied = truth.header_ != header_;
    if (!lied && generations_[witness.generation].complete()) {
      generations_[witness.generation].encode(witness.coefficients, sent);
      truth.generations_[witness.generation].encode(witness.coefficients, right);
      lied = sent != right;
    }
    if (lied && !contains(liars, witness.sender)) liars.push_back(witness.sender);
  }
  return liars;
}

}  // namespace tidemesh
