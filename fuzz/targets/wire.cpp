// Every parser in src/wire, from outside each seal and from inside it, where a member can write.

#include "target.h"
#include "wire/frame_seal.h"
#include "wire/greeting.h"
#include "wire/pasted_invitation.h"

namespace tidemesh::fuzz {
namespace {

constexpr Seed kSecret{1};
constexpr StreamId kStream{2};
enum Parser : uint8_t { kInvitation, kGreeting, kNoise, kSession, kFrame, kParsers };

Bytes followed_by(ByteView first, ByteView second) {
  Bytes bytes(first.begin(), first.end());
  Writer{bytes}.bytes(second);
  return bytes;
}

void invitation(ByteView input) {
  if (const Result<Invitation> parsed = Invitation::parse(as_text(input))) {
    TM_CHECK(Invitation::parse(parsed->to_string())->doors == parsed->doors);
  }
  (void)find_invitation(as_text(input));
  if (const std::optional<Address> address = Address::parse(as_text(input))) {
    TM_CHECK(Address::parse(address->to_string()) == address);
  }
  PeerId::parse(as_text(input));
}

void greeting(ByteView input) {
  const GreetingSeal seal{kSecret};
  seal.open(input);
  seal.open(followed_by(input, mac_of(derive_key(kSecret, "tidemesh 1 greeting"), input)));
}

void noise_messages(ByteView input) {
  static const ExchangeKeys keys = ExchangeKeys::from_secret(Key{0, 3});
  static const Noise initiator = [] {
    Noise noise{kSecret, {}, keys};
    noise.write_hello(Key{0, 4}, {});
    return noise;
  }();
  TM_CHECK(!Noise(kSecret, {}, keys).read_hello(input));
  TM_CHECK(!Noise{initiator}.read_welcome(input));
}

void session(ByteView input) {
  Session receiver{{Key{1}, Key{2}}, {}};
  Aead sender{Key{2}};
  for (Reader in{input}; !in.empty();) {
    const uint32_t counter = in.u32();
    Bytes datagram = followed_by(read_piece(in), Mac{});
    if (datagram.size() >= Session::kOverheadBytes) {
      const MutableBytes all{datagram};
      sender.seal(counter, all.first(Session::kHeaderBytes), all.subspan(Session::kHeaderBytes));
    }
    Bytes replayed = datagram;
    receiver.open(datagram);
    const auto again = receiver.open(replayed);
    TM_CHECK(!again || again->order == Session::Order::repeated);
  }
}

// A source can sign what it likes.
void frame(ByteView input) {
  static const Identity source{kSecret};
  static FrameSeal seal{kSecret, source.id(), kStream};
  TM_CHECK(!seal.open(0, input));
  const Bytes sealed = seal.seal_text(source, 0, {input.begin(), input.end()});
  if (const std::optional<PlainFrame> opened = seal.open(0, sealed)) {
    TM_CHECK(seal.open(1, seal.seal(source, 1, *opened))->data == opened->data);
  }
}

}  // namespace

void run(ByteView input) {
  constexpr std::array<void (*)(ByteView), kParsers> kParse{invitation, greeting, noise_messages, session,
                                                            frame};
  if (!input.empty()) kParse[input[0] % kParsers](input.subspan(1));
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  const auto add = [&](Parser parser, ByteView bytes) {
    inputs.push_back(followed_by(Bytes{parser}, bytes));
  };
  const Address door = *Address::parse("[2001:db8::1]:7400");
  for (const std::string& text : {Invitation{kSecret, 150ms, {door, Address::v4(1, 2)}}.to_string(),
                                  door.to_string(), PeerId{}.to_string()}) {
    add(kInvitation, as_bytes(text));
  }
  for (const Greeting& each : {Greeting{Knock{}}, {Answer{.seen = door}}, {Hello{}}, {Welcome{}}}) {
    Datagram datagram;
    GreetingSeal{kSecret}.seal(each, 0, datagram);
    add(kGreeting, datagram.view().first(datagram.size - sizeof(Mac)));
  }
  add(kNoise, Bytes(120, 9));
  add(kSession, Bytes{5, 0, 0, 0, 17, 9, 0, 5, 0, 0, 0x80, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11});
  add(kFrame, Bytes{0xe1, 5, 33, 4, 100, 'a', 'b'});
  return inputs;
}

}  // namespace tidemesh::fuzz
