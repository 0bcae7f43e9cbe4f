// What `tidemesh publish` reads (IVF, and RTP with VP8, H.264 or Opus), and the frames, which any member may
// have written, that `tidemesh watch` turns back into those.

#include "media/ivf.h"
#include "media/references.h"
#include "media/rtp.h"
#include "media/rtp_reader.h"
#include "media/screen.h"
#include "media/stream_address.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

using namespace media;

const std::array kFormats{&kVp8, &kH264, &kOpus};

void as_ivf(ByteView input) {
  IvfReader reader;
  Labeller labeller{Codec::vp8};
  reader.append(input);
  while (true) {
    const Result<std::optional<FeedFrame>> frame = reader.next();
    if (!frame) return;
    if (!*frame) return void(reader.finish());
    labeller.label(**frame, Instant{1000s});
  }
}

void as_rtp(const Format& format, ByteView input) {
  RtpReader reader{format};
  Labeller labeller{format.codec};
  for (Reader in{input}; !in.empty();) {
    const auto piece = read_piece(in);
    (void)goodbyes_in(piece);
    const Result<RtpReader::Frames> frames = reader.read(piece);
    if (!frames) return;
    for (const FeedFrame& frame : *frames) labeller.label(frame, Instant{1000s});
  }
  (void)reader.flush();
}

void as_frame(const Format& format, ByteView frame) {
  if (frame.empty()) return;
  if (format.inspect) (void)format.inspect(frame);
  for (const Bytes& payload : format.pack(frame))
    TM_CHECK(payload.size() <= kMaxRtpPayloadBytes || &format == &kOpus);
  (void)IvfWriter{}.write(format, frame, Instant{});
}

void as_screen(ByteView input) {
  const std::optional<ScreenFrame> frame = read_screen_frame(input);
  if (!frame) return;
  TM_CHECK(std::ssize(frame->versions) == frame->columns() * frame->rows());
  for (const ScreenPatch& patch : frame->patches)
    TM_CHECK(patch.column + patch.columns <= frame->columns() && patch.row + patch.rows <= frame->rows());
}

void as_address(ByteView input) {
  const Result<StreamAddress> address = StreamAddress::parse(as_text(input), kSourceSchemes);
  if (address)
    TM_CHECK(address->shown().find_first_of("/?#@=&", address->scheme().size() + 3) == std::string::npos);
}

}  // namespace

void run(ByteView input) {
  as_address(input);
  as_ivf(input);
  as_screen(input);
  as_frame(kVp9, input);
  for (const Format* format : kFormats) {
    as_rtp(*format, input);
    as_frame(*format, input);
  }
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs{{0x10, 0x02, 0, 0x9d, 0x01, 0x2a, 16, 0,  16, 0,  1,  2,  3, 4,
                             5,    6,    7, 8,    9,    10,   11, 12, 13, 14, 15, 16, 17},
                            {0, 0, 0, 1, 0x67, 0x42, 0, 0x1e, 0, 0, 1, 0x68, 0xce, 0, 0, 1, 0x65, 0x88, 0x84},
                            {0x78, 1, 2, 3}};
  for (size_t i = 0; i < kFormats.size(); ++i) {
    Bytes packets;
    Writer out{packets};
    uint16_t sequence = 0;
    const std::vector<Bytes> payloads = kFormats[i]->pack(inputs[i]);
    for (const Bytes& payload : payloads) {
      write_piece(out, write_rtp({++sequence == payloads.size(), 96, sequence, 0, 1, payload}));
    }
    inputs.push_back(packets);
  }
  inputs.push_back(IvfWriter{}.write(kVp8, inputs[0], Instant{}).value());
  inputs.push_back({0x82, 0x49, 0x83, 0x42, 0x00, 0x27, 0xf0, 0x16, 0x76, 1, 2, 3});
  inputs.push_back({'T', 'M', 'S', '1', 0, 0, 0, 1, 128, 0, 1, 1, 1, 1, 0, 1, 1, 2, 0, 'R', 'I'});
  inputs.push_back(as_bytes("rtsp://ada:word@[::1]:554/live/key?a=b"));
  return inputs;
}

}  // namespace tidemesh::fuzz
