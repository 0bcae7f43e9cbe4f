#include "meeting/saved.h"

#include "base/datagram.h"
#include "meeting/fields.h"

namespace tidemesh::meeting {

template <typename Coder, Is<WasSent> M>
void fields(Coder& code, M& m) {
  code(Fixed{m.id});
}

namespace {

using Record = std::variant<Entry, WasSent>;

uint64_t checksum_of(const Key& meeting, ByteView body) {
  const Mac mac = mac_of(meeting, body);
  return Reader{mac}.u64();
}

// Moves past it only if it is whole.
std::optional<Record> take_record(ByteView& file, const Key& meeting) {
  Reader in{file};
  const ByteView body = in.bytes(in.u16());
  const uint64_t checksum = in.u64();
  if (!in.ok() || body.empty() || body.size() > kMaxDatagramBytes || checksum != checksum_of(meeting, body))
    return std::nullopt;
  Reader fields_in{body};
  Record record;
  Unpacker{fields_in}(record);
  if (!fields_in.ok()) return std::nullopt;
  file = in.rest();
  return record;
}

}  // namespace

void append_record(Bytes& file, const Key& meeting, const Record& record) {
  Bytes body;
  Writer body_out{body};
  Packer{body_out}(record);
  Writer out{file};
  out.u16(static_cast<uint16_t>(body.size()));
  out.bytes(body);
  out.u64(checksum_of(meeting, body));
}

std::set<EntryId> load_records(ByteView file, Log& log) {
  std::set<EntryId> sent;
  while (!file.empty()) {
    std::optional<Record> record = take_record(file, log.key());
    if (!record) {
      file = file.subspan(1);
    } else if (Entry* entry = std::get_if<Entry>(&*record)) {
      // Its date passed once, and today's clock may be the one that is wrong.
      if (log.weigh(*entry, entry->stamp) == Log::Verdict::wanted) log.add(std::move(*entry));
    } else {
      sent.insert(std::get<WasSent>(*record).id);
    }
  }
  log.take_unsaved();
  log.confirm_saved(log.version());
  return sent;
}

}  // namespace tidemesh::meeting
