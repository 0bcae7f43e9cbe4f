#include "receive/pod/words.h"

#include <algorithm>

#include "base/overloaded.h"
#include "receive/pod/siphash.h"

namespace tidemesh::pod {

uint32_t tag_of(const TagKey& key, CopyNumber number, ByteView record) {
  return static_cast<uint32_t>(siphash(key, number, record));
}

Bytes encode(const Word& word) {
  Bytes bytes{static_cast<uint8_t>(word.index())};
  Writer out{bytes};
  std::visit(Overloaded{[&](const Consent& m) {
                          out.u16(static_cast<uint16_t>(std::min<double>(m.upload.kbps(), UINT16_MAX)));
                        },
                        [](Withdrawal) {},
                        [&](const Signal& m) {
                          out.u16(m.link);
                          out.bytes(m.bytes);
                        },
                        [&](const OpenLinks& m) {
                          for (const auto& [id, rtt] : m.links) {
                            out.u16(id);
                            out.u8(static_cast<uint8_t>(std::min<int64_t>(rtt / 1ms, UINT8_MAX)));
                          }
                        },
                        [&](const Receipt& m) {
                          out.u16(m.newest);
                          out.u64(m.came);
                        },
                        [&](const Terms& m) {
                          out.bytes(m.key);
                          for (const LinkId id : m.links) out.u16(id);
                        }},
             word);
  return bytes;
}

std::optional<Word> decode_word(ByteView bytes) {
  Reader in{bytes};
  Word word;
  switch (in.u8()) {
    case 0:
      word = Consent{Rate::from_kbps(in.u16())};
      break;
    case 1:
      word = Withdrawal{};
      break;
    case 2: {
      Signal& signal = word.emplace<Signal>(Signal{in.u16(), {}});
      Writer{signal.bytes}.bytes(in.bytes(std::min(in.rest().size(), kMostSignalBytes)));
      break;
    }
    case 3: {
      auto& links = word.emplace<OpenLinks>().links;
      while (!in.empty() && links.size() < kMostMembers) links.push_back({in.u16(), 1ms * in.u8()});
      break;
    }
    case 4:
      word = Receipt{in.u16(), in.u64()};
      break;
    case 5: {
      Terms& terms = word.emplace<Terms>();
      in.fill(terms.key);
      while (!in.empty() && terms.links.size() < kMostMembers) terms.links.push_back(in.u16());
      break;
    }
    default:
      in.reject();
  }
  return in.ok() && in.empty() ? std::optional{std::move(word)} : std::nullopt;
}

}  // namespace tidemesh::pod
