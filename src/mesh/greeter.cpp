#include "mesh/greeter.h"

#include <algorithm>

#include "wire/fields.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxWaiting = 256;
constexpr size_t kBacklog = 16;  // 13 ms at 1 Mbit/s
constexpr uint32_t kCookieLastsMs = 3000;
// A stranger who wins the race with a copy must not be able to spoil every greeting, so a few repeats from
// other addresses get through.
constexpr Duration kCopySpacing = 100ms;

// For so long one key is shown in all answers, so that a knock costs no public-key work.
using Epochs = std::chrono::duration<int64_t, std::ratio<10>>;

int64_t epoch_of(Instant at) { return std::chrono::floor<Epochs>(at.time_since_epoch()).count(); }

uint32_t wrapping_ms(Instant at) {
  return static_cast<uint32_t>(std::chrono::floor<std::chrono::milliseconds>(at.time_since_epoch()).count());
}

uint64_t hash_of(const Address& address) {
  Reader in{address.ip};
  const uint64_t first = scramble(in.u64() + address.port);
  return scramble(first + in.u64());
}

// A hello or a welcome follows only an answer that gave a cookie.
uint8_t version_of(const Greeting& greeting) {
  if (const auto* knock = std::get_if<Knock>(&greeting)) return knock->version;
  if (const auto* answer = std::get_if<Answer>(&greeting)) return answer->version;
  return kWireVersion;
}

}  // namespace

bool Greeter::Seen::insert(uint64_t fingerprint) {
  auto& set = sets_[scramble(fingerprint ^ seed_) % sets_.size()];
  const auto mark = static_cast<uint32_t>(fingerprint >> 32);
  const auto found = std::ranges::find(set, mark);
  const bool is_new = found == set.end();
  const auto last = is_new ? set.end() - 1 : found;
  std::copy_backward(set.begin(), last, last + 1);
  set.front() = mark;
  return is_new;
}

Greeter::Greeter(const Seed& meeting_secret, RunTag run, const Key& entropy, Counters& counters)
    : seal_(meeting_secret),
      run_(run),
      secrets_(entropy),
      cookie_key_(secrets_.next()),
      counters_(counters) {}

std::optional<Greeter::Arrival> Greeter::open(Instant now, const Address& from, ByteView datagram) {
  std::optional<GreetingSeal::Opened> opened = seal_.open(datagram);
  std::optional<Arrival> arrival = opened ? admit(now, from, std::move(*opened)) : std::nullopt;
  counters_.bad_datagrams += !arrival;
  const uint8_t version = arrival ? version_of(arrival->greeting) : kWireVersion;
  counters_.older_version_greetings += version < kWireVersion;
  counters_.newer_version_greetings += version > kWireVersion;
  if (version != kWireVersion && std::holds_alternative<Answer>(arrival->greeting)) return std::nullopt;
  return arrival;
}

std::optional<Greeter::Arrival> Greeter::admit(Instant now, const Address& from,
                                               GreetingSeal::Opened opened) {
  if (const auto* hello = std::get_if<Hello>(&opened.greeting)) {
    if (!is_fresh(now, from, *hello) || !seen_.insert(opened.fingerprint)) return std::nullopt;
    return Arrival{std::move(opened.greeting), false};
  }
  const bool is_copy = !seen_.insert(opened.fingerprint);
  if ((is_copy && !copies_.has(now)) || !seen_.insert(opened.fingerprint ^ hash_of(from)))
    return std::nullopt;
  if (is_copy) copies_.spend(now, kCopySpacing);
  return Arrival{std::move(opened.greeting), is_copy};
}

void Greeter::seal(const Greeting& greeting, const Address& to, Datagram& out) {
  seal_.seal(greeting, ++salt_, out);
  out.to = to;
}

Cookie Greeter::cookie_for(uint32_t issued_ms, RunTag run, const Address& address) const {
  Bytes subject;
  Writer out{subject};
  out.u32(issued_ms);
  out.u32(static_cast<uint32_t>(run));
  write_address(out, address);
  Cookie cookie = mac_of(cookie_key_, subject);
  std::memcpy(cookie.data(), &issued_ms, sizeof issued_ms);
  return cookie;
}

bool Greeter::is_fresh(Instant now, const Address& from, const Hello& hello) const {
  const uint32_t issued_ms = Reader{hello.cookie}.u32();
  return wrapping_ms(now) - issued_ms < kCookieLastsMs &&
         same_secret(hello.cookie, cookie_for(issued_ms, hello.from, from));
}

const ExchangeKeys& Greeter::door_keys_at(Instant at) {
  const auto [found, is_new] = door_keys_.try_emplace(epoch_of(at));
  if (is_new) found->second = ExchangeKeys::from_secret(secrets_.next());
  return found->second;
}

const ExchangeKeys& Greeter::door_keys_for(Instant now, const Hello& hello) {
  return door_keys_at(now - 1ms * (wrapping_ms(now) - Reader{hello.cookie}.u32()));
}

void Greeter::forget_old_keys(Instant now) {
  while (!door_keys_.empty() && door_keys_.begin()->first < epoch_of(now - 1ms * kCookieLastsMs)) {
    explicit_bzero(door_keys_.begin()->second.secret.data(), sizeof(Key));
    door_keys_.erase(door_keys_.begin());
  }
}

void Greeter::knock(RunTag run, const Address& address) { enqueue({Knock{run_, run}, address}); }

void Greeter::dial_back(RunTag run, const Address& address, Instant token) {
  enqueue({Knock{run, run, token}, address, true});
}

void Greeter::answer(Instant now, const Knock& knock, const Address& seen, bool passed_on) {
  const Cookie cookie =
      knock.version == kWireVersion ? cookie_for(wrapping_ms(now), knock.from, seen) : Cookie{};
  enqueue({Answer{run_, knock.from, knock.sent_at, passed_on, seen, cookie, door_keys_at(now).shown}, seen});
}

bool Greeter::is_backed_up() const { return waiting_.size() >= kBacklog; }

void Greeter::enqueue(Waiting waiting) {
  if (waiting_.size() < kMaxWaiting) waiting_.push_back(std::move(waiting));
}

bool Greeter::poll_transmit(Instant now, Datagram& out) {
  if (waiting_.empty()) return false;
  Waiting& next = waiting_.front();
  if (auto* knock = std::get_if<Knock>(&next.greeting); knock && !next.from_fresh_port) knock->sent_at = now;
  seal(next.greeting, next.to, out);
  out.from_fresh_port = next.from_fresh_port;
  waiting_.pop_front();
  return true;
}

}  // namespace tidemesh
