#include "demo/conversation.h"

#include <espeak-ng/speak_lib.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "demo/encoders.h"

namespace tidemesh::lab {
namespace {

// Given names, looks and voices take turns in step, so that they suit each other.
constexpr std::array kGivenNames{"Amara", "Mateo", "Mei",    "Yusuf",  "Samira", "Kofi",   "Lucía",  "Jonas",
                                 "Priya", "Omar",  "Noor",   "Thabo",  "Elena",  "Kenji",  "Ingrid", "Ravi",
                                 "Leila", "Andre", "Chloé",  "Minh",   "Zofia",  "Diego",  "Farah",  "Emeka",
                                 "Hana",  "Pavel", "Rosa",   "Tariq",  "Amina",  "Joel",   "Sofia",  "Arjun",
                                 "Nia",   "Luca",  "Maryam", "Daniel", "Keiko",  "Marcos", "Alice",  "Idris"};
constexpr std::array kFamilyNames{"Okafor", "Reyes",  "Chen",   "Demir",    "Haddad", "Mensah", "Vargas",
                                  "Berg",   "Nair",   "Saleh",  "Rahman",   "Dube",   "Popa",   "Mori",
                                  "Lund",   "Patel",  "Karimi", "Baptiste", "Martin", "Tran",   "Nowak",
                                  "Rojas",  "Aziz",   "Obi",    "Kim",      "Novak",  "Santos", "Malik",
                                  "Diallo", "Pierre", "Costa",  "Rao",      "Kamau",  "Ricci",  "Hosseini",
                                  "Cohen",  "Sato",   "Silva",  "Moreau",   "Bello",  "Walker"};
constexpr std::array kVoices{"en-us+f3", "en-us+m3", "en+f4", "en+m1", "en-us+f2", "en+m7"};
constexpr std::array kScript{
    "Good morning, everyone. This is the daily call. Let us start with the river.",
    "The water at the north bridge fell by half a metre overnight. Trucks can cross again.",
    "The school shelter has three hundred people. We need blankets and drinking water by noon.",
    "Two boats are free. I can send them to the school within the hour.",
    "The clinic has power again, but the road to the east is still closed.",
    "Our crew will have that road open this afternoon.",
    "Thank you. Nothing in this call goes through a server. Open Health to see how it is doing.",
};
constexpr size_t kPauseSamples = 30 * kSamplesPerPacket;
constexpr double kLoudSample = 5000;

int collect(short* samples, int count, espeak_EVENT* events) {
  auto& spoken = *static_cast<std::vector<int16_t>*>(events->user_data);
  if (samples != nullptr) spoken.insert(spoken.end(), samples, samples + count);
  return 0;
}

// To the encoder's rate, and to whole packets.
std::vector<int16_t> resample(const std::vector<int16_t>& in, int rate) {
  std::vector<int16_t> out;
  for (double at = 0; at + 1 < in.size(); at += static_cast<double>(rate) / kSamplesPerSecond) {
    const auto before = static_cast<size_t>(at);
    out.push_back(static_cast<int16_t>(std::lerp(in[before], in[before + 1], at - before)));
  }
  out.resize((out.size() / kSamplesPerPacket + 1) * kSamplesPerPacket);
  return out;
}

}  // namespace

Persona persona_of(size_t index) {
  const size_t given = index % kGivenNames.size();
  const size_t family = (given + index / kGivenNames.size()) % kFamilyNames.size();
  return {fmt::format("{} {}", kGivenNames[given], kFamilyNames[family]),
          static_cast<Hair>(given % kVoices.size())};
}

Result<Conversation> Conversation::synthesize(size_t speakers) {
  Conversation conversation;
  if (speakers == 0) return conversation;
  const int rate = espeak_Initialize(AUDIO_OUTPUT_SYNCHRONOUS, 0, nullptr, espeakINITIALIZE_DONT_EXIT);
  if (rate <= 0) return fail("espeak-ng would not start. Is the package espeak-ng-data installed?");
  espeak_SetSynthCallback(collect);
  for (size_t line = 0; line < kScript.size(); ++line) {
    const size_t speaker = line % std::min(speakers, kVoices.size());
    std::vector<int16_t> spoken;
    espeak_SetVoiceByName(kVoices[speaker]);
    espeak_Synth(kScript[line], std::strlen(kScript[line]) + 1, 0, POS_CHARACTER, 0, espeakCHARS_UTF8,
                 nullptr, &spoken);
    conversation.lines_.push_back({speaker, conversation.length_samples_, resample(spoken, rate)});
    conversation.length_samples_ += conversation.lines_.back().samples.size() + kPauseSamples;
  }
  espeak_Terminate();
  return conversation;
}

bool Conversation::has_part(size_t speaker) const {
  return std::ranges::any_of(lines_, [&](const Line& line) { return line.speaker == speaker; });
}

std::span<const int16_t> Conversation::sound(size_t speaker, Duration at) const {
  const size_t sample = at.count() * kSamplesPerSecond / Duration{1s}.count() % length_samples_;
  for (const Line& line : lines_) {
    if (line.speaker != speaker || sample < line.first_sample) continue;
    const size_t offset = sample - line.first_sample;
    if (offset + kSamplesPerPacket <= line.samples.size()) return {&line.samples[offset], kSamplesPerPacket};
  }
  return {};
}

double Conversation::loudness(size_t speaker, Duration at) const {
  double energy = 0;
  for (const double sample : sound(speaker, at)) energy += sample * sample;
  return std::min(1.0, std::sqrt(energy / kSamplesPerPacket) / kLoudSample);
}

}  // namespace tidemesh::lab
