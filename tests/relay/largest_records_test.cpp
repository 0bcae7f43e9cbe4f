// No record may be too long to send, whatever its lists and its numbers.

#include <gtest/gtest.h>

#include "mesh/mesh.h"
#include "mesh/messages.h"
#include "receive/mix.h"
#include "receive/records.h"
#include "relay/fragments.h"
#include "route/messages.h"

namespace tidemesh {
namespace {

constexpr size_t kTooMany = 600;
constexpr Duration kLong = 1h;
constexpr float kHuge = 1e6;
constexpr Rate kFast = Rate::from_kbps(1e9);
constexpr RunTag kRun{INT32_MAX};
const Quote kQuote{kRun, kLong, kHuge, kHuge, kHuge, kHuge, true};

template <typename T>
std::vector<T> many(const T& item) {
  return std::vector<T>(kTooMany, item);
}

std::vector<Message> largest_routing_records(StreamId stream) {
  std::vector<Message> records{
      Subscribe{stream,       true,  true,  true,  UINT16_MAX,
                kLong,        kLong, kLong, kLong, kLong,
                kLong,        kHuge, kFast, 255,   UINT32_MAX,
                kHuge,        kFast, kFast, kHuge, many(RateReport{kRun, kFast, 255, UINT32_MAX}),
                many(kQuote), kHuge},
      Cancel{stream},
      Feed{stream,
           true,
           true,
           true,
           true,
           Handover::required,
           kRun,
           {kLong, kLong, kLong, kLong, kLong, kLong},
           {kLong, kLong},
           kLong,
           UINT32_MAX,
           kLong,
           kLong,
           many(kRun),
           many(Sibling{kRun, kLong}),
           kFast,
           kFast,
           255,
           {kFast, kFast},
           kFast,
           kFast,
           kHuge,
           kQuote,
           kQuote,
           many(kQuote),
           kRun,
           kLong},
      Advert{kHuge,
             kHuge,
             kHuge,
             true,
             {kLong, kHuge, kHuge},
             true,
             many(Advert::Entry{stream, UINT16_MAX, kLong, kHuge, true})},
      Roster{255, many(kRun)},
      SeatDelays{255, many(uint8_t{255})},
      Offer{kFast, kHuge, kLong, kHuge, kHuge, kHuge, kFast, true, {kLong, kHuge, kHuge}},
      KeyRequest{stream},
      Guard{kLong, many(stream)},
      Cover{many(stream)},
      Refusal{kRun},
      Barred{kRun},
      Decline{kRun},
      Seek{many(stream)},
      Quiet{many(Quiet::Entry{stream, UINT32_MAX})},
      Flowing{many(stream)},
      Ways{kFast, kHuge, many(Ways::Entry{stream, kLong, UINT16_MAX, true})},
  };
  records.push_back(SubscribeByKey{std::get<Subscribe>(records.front())});
  return records;
}

TEST(LargestRecords, OfRoutingFitAndCanBeRead) {
  for (const Track track : kTracks) {
    const std::vector<Message> records = largest_routing_records(stream_of(kRun, track));
    ASSERT_EQ(records.size(), std::variant_size_v<Message>) << "add the new kind of record";
    for (const Message& record : records) {
      Bytes bytes;
      Writer out{bytes};
      write_message(out, record);
      EXPECT_LE(bytes.size(), kMaxPayloadBytes) << record.index();
      Reader in{bytes};
      EXPECT_TRUE(read_message(in) && in.empty()) << record.index();
    }
  }
}

// The length of the longest record for a group of that size.
size_t longest_symbol_record(size_t group_size, bool recoded_too, Cut cut = Cut::wide) {
  const Bytes seats(group_size);
  size_t longest = 0;
  for (uint32_t size = 1; size <= kMaxSealedFrameBytes; size += size < 20'000 ? 1 : 7) {
    FrameHeader frame{stream_of(kRun, Track::thumbnail), UINT32_MAX, size};
    frame.cut = cut;
    const Bytes payload(frame.layout().symbol_bytes);
    Bytes order, recoded;
    Writer to_relay{order}, to_viewer{recoded};
    // Only a symbol with a seed goes by way of a relay.
    write_forward_header(to_relay, {.time_left = kLong, .onward = kLong, .seats = seats, .following = kFast});
    write_symbol_header(to_relay, {.frame = frame, .seed = 255});
    write_symbol_header(to_viewer, {.frame = frame, .distributor = kRun});
    longest = std::max(longest, std::max(order.size(), recoded_too ? recoded.size() : 0) + payload.size());
  }
  return longest;
}

TEST(LargestRecords, OfUsualSymbolsFitAWideDatagram) {
  EXPECT_LE(longest_symbol_record(15, false), kWidePayloadBytes);
}

TEST(LargestRecords, OfNarrowSymbolsFitANarrowDatagram) {
  EXPECT_LE(longest_symbol_record(kMaxGroupSize, true, Cut::narrow), kMaxPayloadBytes);
}

Bytes fullest_mix(size_t symbol_bytes) {
  const Bytes sum(kLabelBytes + symbol_bytes);
  Mix mix{.sum = sum};
  mix.parts.resize(kMaxMixParts, {0, 1, 0});
  Bytes record;
  Writer out{record};
  write_mix(out, mix);
  return record;
}

TEST(LargestRecords, OfNarrowMixesFitANarrowDatagram) {
  EXPECT_LE(fullest_mix(kMaxSymbolBytes).size(), kMaxPayloadBytes);
}

TEST(LargestRecords, OfMediaFitTwoNarrowDatagrams) {
  for (const Bytes& longest :
       {fullest_mix(kWideSymbolBytes), Bytes(longest_symbol_record(kMaxGroupSize, true))}) {
    for (const Bytes& half : fragments_of(longest, 0, kMaxPayloadBytes))
      EXPECT_LE(half.size(), kMaxPayloadBytes);
  }
}

TEST(LargestRecords, OfTheMeshFit) {
  const Announcement announcement{
      .member = {.run = kRun,
                 .name = std::string(kMaxNameBytes, 'x'),
                 .anchors = std::vector(kMaxAnchors, kRun)},
      .version = kEarned | kMaxVersion,
      .addresses = std::vector(kMaxAddresses, Address::parse("[2001:db8::1]:1").value()),
      .earlier_runs = std::vector(kMaxEarlierRuns, kRun)};
  for (const MeshMessage& message : {MeshMessage{announcement},
                                     {Have{std::vector(kMaxListed, Rumour{kRun, kMaxVersion, true})}},
                                     {Want{std::vector(kMaxListed, kRun)}},
                                     {Digest{}},
                                     {MeetingLetter{Bytes(kMaxLetterBytes)}},
                                     {Load{.phase = Load::padding}}})
    EXPECT_LE(encode(message).size(), kMaxPayloadBytes) << message.index();
}

}  // namespace
}  // namespace tidemesh
