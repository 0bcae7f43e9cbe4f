#pragma once

#include <cstring>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"

// libre does SIP, SDP, RTP and the event loop, and librem G.711 and dial tones. Their headers must be told
// how they were built.
#define HAVE_INET6
#define HAVE_INTTYPES_H
#define HAVE_STDBOOL_H
#define USE_OPENSSL
#define DEBUG_MODULE "tidemesh"
#define DEBUG_LEVEL 0
#include <re.h>
#include <re_dbg.h>
#include <rem.h>

namespace tidemesh::phone {

inline constexpr const char* kAllowHeader = "Allow: INVITE, ACK, BYE, CANCEL, INFO, OPTIONS\r\n";
// The end of a message's headers.
inline constexpr const char* kNoBody = "Content-Length: 0\r\n\r\n";

struct Release {
  void operator()(void* object) const { mem_deref(object); }
};
template <typename T>
using Owned = std::unique_ptr<T, Release>;

inline Result<> outcome_of(int error) { return error == 0 ? Result<>{} : fail("{}", std::strerror(error)); }

// Calls one of the library's functions that give a new object through their first argument.
template <typename T>
Result<> make(Owned<T>& owner, auto function, auto... arguments) {
  T* made = nullptr;
  const int error = function(&made, arguments...);
  if (error == 0) owner.reset(made);
  return outcome_of(error);
}

// A member function as one of the library's handlers, which are given their object last.
template <auto kMethod>
inline constexpr auto kHandler =
    []<typename R, typename Object, typename... Arguments>(R (Object::*)(Arguments...)) {
      return +[](Arguments... arguments, void* object) {
        return (static_cast<Object*>(object)->*kMethod)(arguments...);
      };
    }(kMethod);

inline std::string_view text_of(const pl& text) { return {text.p, text.l}; }
inline ByteView rest_of(const mbuf* buffer) { return {mbuf_buf(buffer), mbuf_get_left(buffer)}; }

// A request that is under way. The library clears it when that is over.
struct Pending {
  struct sip_request* request = nullptr;

  ~Pending() { give_up(); }
  void give_up() { mem_deref(std::exchange(request, nullptr)); }
};

class Timer {
 public:
  explicit Timer(std::function<void()> on_time) : on_time_(std::move(on_time)) { tmr_init(&timer_); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { stop(); }

  void start(Duration wait) {
    const int64_t ms = std::chrono::ceil<std::chrono::milliseconds>(wait).count();
    // With no wait at all it would run again before any socket is read.
    tmr_start(&timer_, static_cast<uint64_t>(std::max<int64_t>(ms, 1)), kHandler<&Timer::ring>, this);
  }
  void stop() { tmr_cancel(&timer_); }

 private:
  void ring() { on_time_(); }

  tmr timer_{};
  std::function<void()> on_time_;
};

}  // namespace tidemesh::phone
