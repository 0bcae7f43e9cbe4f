#include "captions/captioner.h"

#include <atomic>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "captions/lines.h"
#include "captions/pending_lines.h"
#include "captions/transcriber.h"
#include "captions/transcript.h"
#include "client/client.h"
#include "client/copies.h"
#include "platform/filter.h"

namespace tidemesh::captions {
namespace {

constexpr Duration kEnginePatience = 60s;
constexpr size_t kMostPrinted = 16 << 10;
constexpr Duration kRefusalPassesWithin = 60s;
// For the engine's last utterance, and then for the node.
constexpr Duration kEndsWithin = kEnginePatience + 30s;

std::atomic<int> stop_requests = 0;

// The third ends the program.
void note_stop_request(int signal) {
  std::ignore = std::signal(signal, ++stop_requests < 2 ? note_stop_request : SIG_DFL);
}

Result<api::Done> send_typed(const std::filesystem::path& api_socket, const std::string& speaker,
                             const std::string& text, Instant since) {
  for (const Instant began = api_now();;) {
    const auto next_at = std::chrono::steady_clock::now() + kLineSpacing;
    Result<api::Done> sent = Client::connect(api_socket).and_then([&](Client client) {
      return client.ask_while_alive<api::Done>(caption_act(speaker, text, api_now() - began, since));
    });
    std::this_thread::sleep_until(next_at);
    if (sent || !will_pass(sent.error().message) || api_now() > began + kRefusalPassesWithin) return sent;
  }
}

void print_now(const std::string& news) {
  fmt::print("{}\n", news);
  std::ignore = std::fflush(stdout);
}

Result<> transcribe(const std::filesystem::path& api_socket, Client& client, Engine::Recognise recognise) {
  if (const Result<> sent = client.send(api::Act{R"({"do":"transcribe"})"}); !sent) return sent;
  Transcriber transcriber{
      api_now(),
      std::move(recognise),
      {.tell_node = [&](const api::Request& request) { std::ignore = client.send(request); },
       .report = print_now,
       .warn = [](const std::string& news) { fmt::print(stderr, "tidemesh: {}\n", news); }}};
  for (const int signal : {SIGINT, SIGTERM}) std::ignore = std::signal(signal, note_stop_request);
  for (Instant until = kNever; !transcriber.is_done();) {
    const Result<std::optional<api::Notice>> notice = client.wait(UtteranceCutter::kStep);
    if (!notice) return tl::unexpected{notice.error()};
    transcriber.take_turn(api_now(), *notice);
    if (stop_requests > 0 && until == kNever) {
      until = api_now() + kEndsWithin;
      transcriber.stop_listening();
      print_now("Finishing what has been said. Another Ctrl-C marks it as missing instead.");
    }
    if (stop_requests > 1) transcriber.hurry();
    if (api_now() > until) return fail("the node has not taken the last captions; see whether it is paused");
  }
  std::ignore = client.ask<api::Done>(api::Act{R"({"do":"transcribe","on":false})"});
  if (!transcriber.is_whole()) return fail("some speech was not captioned, for the reasons above");
  return transcriber.is_in_doubt() ? fail_for_doubts() : transcriber.pending().check(api_socket);
}

}  // namespace

Result<> caption_from_input(const std::filesystem::path& api_socket) {
  // A connection that waited with this for its input would be closed for not reading.
  if (const Result<Client> client = Client::connect(api_socket); !client)
    return tl::unexpected{client.error()};
  // A line may wait in a pipe for any time.
  const Instant since = api_now();
  PendingLines pending;
  size_t number = 1;
  std::string told;
  for (std::string input; std::getline(std::cin, input); ++number) {
    const TypedLine line = parse_typed_line(input);
    for (const std::string& text : line.captions) {
      const Result<api::Done> sent = send_typed(api_socket, line.speaker, text, since);
      if (!sent) return fail("stopped at line {}: {}", number, sent.error().message);
      const auto done = nlohmann::json::parse(sent->json);
      pending.note(done);
      const std::string saving = api::describe_saving(done);
      if (std::exchange(told, saving) != saving && !saving.empty())
        print_now(fmt::format("From line {}: {}", number, saving));
    }
  }
  return pending.check(api_socket);
}

Result<> caption_with_engine(const std::filesystem::path& api_socket, const std::string& command) {
  const auto recognise = [&](ByteView wav) {
    return run_filter(command, wav, kEnginePatience, kMostPrinted);
  };
  if (const Result<std::string> trial = recognise(to_wav(std::vector<float>(kSampleRate))); !trial)
    return fail("the engine fails on a second of silence: {}; see docs/captions.md", trial.error().message);
  Result<Client> client = Client::connect(api_socket);
  if (!client) return tl::unexpected{client.error()};
  client->keep_late_speech();
  return client->send(api::Act{R"({"do":"present"})"})
      .and_then([&] { return client->send(api::Browse{R"({"messages":0})"}); })
      .and_then([&] { return client->send(api::FollowMeeting{}); })
      .and_then([&] { return transcribe(api_socket, *client, recognise); });
}

}  // namespace tidemesh::captions
