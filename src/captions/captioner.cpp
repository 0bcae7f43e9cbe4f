#include "captions/captioner.h"

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "captions/engine.h"
#include "captions/lines.h"
#include "client/client.h"
#include "platform/filter.h"

namespace tidemesh::captions {
namespace {

using Json = nlohmann::json;

constexpr Duration kLineSpacing = 250ms;  // a little more than a node asks
constexpr Duration kEnginePatience = 60s;
constexpr size_t kMostPrinted = 16 << 10;
// Beyond the meeting's deadline: by then the speech for a moment has come.
constexpr Duration kSpeechSlack = 100ms;
// This program was paused, or its machine slept.
constexpr Duration kLongestCatchUp = 10s;
constexpr const char* kGapMark = "[…]";

api::Act caption_act(const std::string& speaker, const std::string& text, Duration ago) {
  const Json act{{"do", "caption"}, {"speaker", speaker}, {"text", text}, {"ago_ms", ago / 1ms}};
  return {act.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

class Transcriber {
 public:
  Transcriber(Client& client, Engine::Recognise recognise) : client_(client), engine_(std::move(recognise)) {}

  // Fails when the node stops.
  Result<> take_turn() {
    return client_.wait(UtteranceCutter::kStep).map([this](const std::optional<api::Notice>& notice) {
      const Instant now = api_now();
      cut_speech(now);
      if (notice) std::visit([this](const auto& which) { handle(which); }, *notice);
      while (const std::optional<Engine::Heard> heard = engine_.poll(now)) take(*heard);
      if (unsent_.empty() || now < sent_at_ + kLineSpacing) return;
      const Unsent& line = unsent_.front();
      std::ignore = client_.send(caption_act(names_[line.speaker], line.text, now - line.began));
      unsent_.pop_front();
      sent_at_ = now;
    });
  }

 private:
  struct Unsent {
    PeerId speaker;
    Instant began;
    std::string text;
  };

  void handle(const api::Welcome& welcome) {
    self_ = welcome.id;
    lag_ = welcome.deadline + kSpeechSlack;
    // Watching its own node brings what this user says.
    std::ignore = client_.send(Watch{{self_}});
  }
  void handle(const api::Frame& frame) {
    if (is_named_ != true || frame.info.codec != Codec::opus || track_of(frame.stream) != Track::speech)
      return;
    const Duration sent = std::min(frame.sent_at, frame.read_at) - start_;
    mixer_.add(frame.source, mixer_.samples_in(sent - frame.info.capture_lead), frame.data, sent);
  }
  void handle(const api::MeetingState& notice) {
    const Json state = Json::parse(notice.json);
    for (const Json& person : state["people"])
      names_[PeerId::parse(person["id"].get<std::string>()).value_or(PeerId{})] = person["name"];
    const bool is_named = state.value("captioner", "") == self_.to_string();
    if (state["standing"] == "catching_up" || std::exchange(is_named_, is_named) == is_named) return;
    if (is_named) {
      fmt::print("Writing captions. Ctrl-C ends it.\n");
    } else {
      fmt::print("Waiting for a chair to name this node: tidemesh chair captioner {:.8}\n",
                 self_.to_string());
    }
    std::ignore = std::fflush(stdout);
  }
  static void handle(const api::Refused& refused) {
    fmt::print(stderr, "tidemesh: a caption was refused: {}\n", refused.reason);
  }
  void handle(const auto& /*notice*/) {}

  void cut_speech(Instant now) {
    const auto next = [this] { return start_ + mixer_.time_of(mixer_.taken()); };
    if (now > next() + lag_ + kLongestCatchUp) start_ += now - lag_ - next();
    for (Instant at = next(); at + lag_ <= now; at = next()) {
      for (Utterance& each : cutter_.add(at, mixer_.take(UtteranceCutter::kStepSamples)))
        engine_.add(std::move(each));
    }
  }

  void take(const Engine::Heard& heard) {
    if (!heard.words)
      fmt::print(stderr, "tidemesh: the engine has missed some speech: {}\n", heard.words.error().message);
    std::vector<std::string> lines = cut_into_lines(heard.words.value_or(kGapMark));
    // Nobody says more in one breath, but an engine that has lost its way repeats itself.
    constexpr size_t kMostLines = 4;
    if (lines.size() > kMostLines) lines.resize(kMostLines);
    Instant began = heard.began;
    for (std::string& text : lines) {
      unsent_.push_back({heard.speaker, began, std::move(text)});
      began += kLineSpacing;
    }
  }

  Client& client_;
  Engine engine_;
  sound::Mixer mixer_{kSampleRate};
  UtteranceCutter cutter_;
  Instant start_ = api_now();
  Duration lag_{};
  PeerId self_;
  std::optional<bool> is_named_;
  std::map<PeerId, std::string> names_;
  std::deque<Unsent> unsent_;
  Instant sent_at_ = kLongAgo;
};

}  // namespace

Result<> caption_from_input(const std::filesystem::path& api_socket) {
  // A connection that waited with this for its input would be closed for not reading.
  if (const Result<Client> client = Client::connect(api_socket); !client)
    return tl::unexpected{client.error()};
  for (std::string input; std::getline(std::cin, input);) {
    const TypedLine line = parse_typed_line(input);
    for (const std::string& text : line.captions) {
      const Result<api::Done> sent = Client::connect(api_socket).and_then([&](Client client) {
        return client.ask<api::Done>(caption_act(line.speaker, text, 0s));
      });
      if (!sent) return tl::unexpected{sent.error()};
      std::this_thread::sleep_for(kLineSpacing);
    }
  }
  return {};
}

Result<> caption_with_engine(const std::filesystem::path& api_socket, const std::string& command) {
  const auto recognise = [&](ByteView wav) {
    return run_filter(command, wav, kEnginePatience, kMostPrinted);
  };
  if (const Result<std::string> trial = recognise(to_wav(std::vector<float>(kSampleRate))); !trial)
    return fail("the engine fails on a second of silence: {}; see docs/captions.md", trial.error().message);
  Result<Client> client = Client::connect(api_socket);
  if (!client) return tl::unexpected{client.error()};
  Result<> running = client->send(api::Act{R"({"do":"present"})"})
                         .and_then([&] { return client->send(api::Browse{R"({"messages":0})"}); })
                         .and_then([&] { return client->send(api::FollowMeeting{}); });
  Transcriber transcriber{*client, recognise};
  while (running) running = transcriber.take_turn();
  return running;
}

}  // namespace tidemesh::captions
