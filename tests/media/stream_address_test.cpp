#include "media/stream_address.h"

#include <gmock/gmock.h>

namespace tidemesh::media {
namespace {

Result<StreamAddress> source(std::string_view text) { return StreamAddress::parse(text, kSourceSchemes); }

TEST(AStreamsAddress, IsShownWithItsHostAndNothingElse) {
  for (const auto& [address, shown] : std::initializer_list<std::pair<const char*, const char*>>{
           {"rtmp://live.example.org/app/SECRET", "rtmp://live.example.org"},
           {"rtsp://admin:SECRET@camera.example:554/1", "rtsp://camera.example:554"},
           {"rtsp://admin:SE@CRET@camera.example/1", "rtsp://camera.example"},
           {"srt://[::1]:9000?passphrase=SECRET", "srt://[::1]:9000"},
           {"rtsp://admin:12/34@camera.example/1", "rtsp://..."},
           {"rtmp://live.example.org/app/SE@CRET", "rtmp://..."},
           {"rtmp://live.example.org:SECRET", "rtmp://..."},
           {"srt://127.0.0.1:9000&passphrase=SECRET", "srt://..."}})
    EXPECT_EQ(source(address).value().shown(), shown);
}

TEST(AStreamsAddress, IsTakenAsItWasPasted) {
  for (const char* text :
       {"\xef\xbb\xbfrtmp://a.example/Key\r\n", " <RTMP://a.example/Key>", "\"rtmp://a.example/Key\""})
    EXPECT_EQ(source(text).value().secret(), "rtmp://a.example/Key");
}

TEST(AStreamsAddress, IsRefusedWithoutBeingQuoted) {
  for (const std::string& text : std::initializer_list<std::string>{
           "rtpm://a.example/SECRET", "file:///SECRET", "rtmp:/a.example/SECRET", "rtmp:///SECRET", "SECRET",
           "", "rtmp://a.example/app SECRET", "rtmp://a.example/SECRET" + std::string(1000, 'x')})
    EXPECT_THAT(source(text).error().message, testing::Not(testing::HasSubstr("SECRET")));
  EXPECT_FALSE(StreamAddress::parse("srt://a.example:9000", kSinkSchemes));
}

}  // namespace
}  // namespace tidemesh::media
