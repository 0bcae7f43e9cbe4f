#include "phone/prompts.h"

#include <espeak-ng/speak_lib.h>
#include <soxr.h>

#include "phone/line_codec.h"

namespace tidemesh::phone {
namespace {

struct Wording {
  Prompt prompt;
  std::string_view english;
  std::string_view spanish;  // translated by a model
};

constexpr Wording kWordings[] = {
    {Prompt::ask_pin, "Welcome. Please key in the meeting's nine digit pin.",
     "Bienvenido. Marque el pin de nueve cifras de la reunión."},
    {Prompt::wrong_pin, "That pin is wrong. Please key it in again.",
     "Ese pin no es correcto. Márquelo de nuevo."},
    {Prompt::no_entry, "Please ask a chair for the pin, and call again. Goodbye.",
     "Pida el pin a un moderador y vuelva a llamar. Adiós."},
    {Prompt::please_hold, "One moment, please.", "Un momento, por favor."},
    {Prompt::waiting, "Please hold until a chair lets you in.", "Espere a que un moderador le deje entrar."},
    {Prompt::locked, "The meeting is locked. Please hold, or call again later.",
     "La reunión está cerrada. Espere o llame más tarde."},
    {Prompt::full, "There is no room for another caller. Please hold.",
     "No hay sitio para otra llamada. Espere, por favor."},
    {Prompt::admitted, "You are in the meeting.", "Está en la reunión."},
    {Prompt::back, "You are back in the meeting.", "Está de nuevo en la reunión."},
    {Prompt::removed, "A chair has removed you from the meeting. Goodbye.",
     "Un moderador le ha retirado de la reunión. Adiós."},
    {Prompt::interrupted, "The meeting is out of reach. Please hold.",
     "No hay conexión con la reunión. Espere, por favor."},
    {Prompt::cut_off, "Part of the meeting is out of reach, and may not hear you.",
     "No hay conexión con parte de la reunión, que puede no oírle."},
    {Prompt::was_interrupted, "The line was interrupted, and nobody heard you meanwhile.",
     "La línea se ha interrumpido y nadie le ha oído mientras tanto."},
    {Prompt::not_now, "That cannot be done until you are in the meeting.",
     "Eso no se puede hacer hasta que esté en la reunión."},
    {Prompt::unavailable, "The meeting is over, or cannot be reached. Goodbye.",
     "La reunión ha terminado o no está disponible. Adiós."},
    {Prompt::microphone_on, "Everybody can hear you.", "Todos le oyen."},
    {Prompt::microphone_off, "You are muted.", "Su micrófono está silenciado."},
    {Prompt::muted, "A chair has muted you. To raise your hand, press star nine.",
     "Un moderador le ha silenciado. Para levantar la mano, marque asterisco nueve."},
    {Prompt::unmuted, "You may speak. To unmute, press star six.",
     "Puede hablar. Para activar el micrófono, marque asterisco seis."},
    {Prompt::hand_up, "Your hand is raised.", "Ha levantado la mano."},
    {Prompt::hand_down, "Your hand is lowered.", "Su mano está bajada."},
    {Prompt::recorded, "This meeting is being recorded.", "Esta reunión se está grabando."},
    {Prompt::captioned, "What is said in this meeting is written down as captions, and saved.",
     "Lo que se dice en esta reunión se escribe en subtítulos y se guarda."},
    {Prompt::in_group, "A chair has put you into a working group. Only its people hear you.",
     "Un moderador le ha puesto en un grupo de trabajo. Solo le oyen sus integrantes."},
    {Prompt::in_main_room, "You are in the main room.", "Está en la sala principal."},
    {Prompt::interpreting, "You are an interpreter. Only those who choose your language hear you.",
     "Es intérprete. Solo le oyen quienes elijan su idioma."},
    {Prompt::vote_closed, "The vote is closed.", "La votación se ha cerrado."},
    {Prompt::vote_changed,
     "That vote is closed. Your keys now vote on another question, which is still open.",
     "Esa votación se ha cerrado. Sus teclas votan ahora en otra pregunta, que sigue abierta."},
    {Prompt::keys, "To mute or unmute, press star six. To raise or lower your hand, press star nine.",
     "Para silenciar o activar el micrófono, marque asterisco seis. Para levantar o bajar la mano, asterisco "
     "nueve."},
    {Prompt::vote_open, "A vote is open. Press star seven, and then the number of your choice.",
     "Hay una votación abierta. Marque asterisco siete y después el número de su opción."},
    {Prompt::vote_choose, "Press the number of your choice.", "Marque el número de su opción."},
    {Prompt::no_such_choice, "That was not taken as a vote. To try again, press star seven.",
     "Eso no se ha tomado como voto. Para intentarlo de nuevo, marque asterisco siete."},
    {Prompt::vote_has_no_keys, "A vote is open that cannot be answered with keys. Please tell a chair.",
     "Hay una votación abierta que no admite respuesta con las teclas. Avise a un moderador."},
    {Prompt::no_vote, "No vote is open.", "No hay ninguna votación abierta."},
    {Prompt::vote_failed, "Your vote may not have been counted.", "Puede que su voto no se haya contado."},
    {Prompt::vote_uncounted, "The vote was closed without your latest answer, so that was not counted.",
     "La votación se ha cerrado sin su última respuesta, que no se ha contado."},
    {Prompt::vote_has_few_copies, "Few computers have saved it so far.",
     "De momento lo han guardado pocos equipos."},
    {Prompt::vote_pending, "Your vote is pending, and does not count yet. You will be told once it is saved.",
     "Su voto está pendiente y todavía no cuenta. Se le avisará cuando se haya guardado."},
    {Prompt::voted, "You have voted for number", "Ha votado por la opción número"},
    {digit_prompt(1), "1", "1"},
    {digit_prompt(2), "2", "2"},
    {digit_prompt(3), "3", "3"},
    {digit_prompt(4), "4", "4"},
    {digit_prompt(5), "5", "5"},
    {digit_prompt(6), "6", "6"},
    {digit_prompt(7), "7", "7"},
    {digit_prompt(8), "8", "8"},
};

constexpr int kWordsAMinute = 150;  // slower than usual, for poor lines and second languages
constexpr float kPromptGain = 0.7f;

// NOLINTNEXTLINE(readability-non-const-parameter): the library's own type
int collect(int16_t* samples, int count, espeak_EVENT* events) {
  auto& spoken = *static_cast<std::vector<float>*>(events->user_data);
  for (const int16_t sample : std::span{samples, static_cast<size_t>(count)})
    spoken.push_back(kPromptGain * static_cast<float>(sample) / INT16_MAX);
  return 0;
}

std::vector<float> resampled(const std::vector<float>& samples, int from, int to) {
  std::vector<float> out(samples.size() * static_cast<size_t>(to) / static_cast<size_t>(from));
  soxr_oneshot(from, to, 1, samples.data(), samples.size(), nullptr, out.data(), out.size(), nullptr, nullptr,
               nullptr, nullptr);
  return out;
}

}  // namespace

Result<Prompts> speak_prompts(const std::vector<std::string>& languages) {
  // It is never shut down, since it hangs if it is then started again.
  static const int rate = espeak_Initialize(AUDIO_OUTPUT_SYNCHRONOUS, 0, nullptr, espeakINITIALIZE_DONT_EXIT);
  espeak_SetSynthCallback(collect);
  Prompts prompts;
  for (const auto& [prompt, english, spanish] : kWordings) {
    std::vector<float> spoken;
    for (const std::string& language : languages) {
      const std::string words{language == "es" ? spanish : english};
      if (rate <= 0 || espeak_SetVoiceByName(language.c_str()) != EE_OK)
        return fail("espeak-ng has no voice for '{}'; install the package espeak-ng-data", language);
      espeak_SetParameter(espeakRATE, kWordsAMinute, 0);
      espeak_Synth(words.c_str(), words.size() + 1, 0, POS_CHARACTER, 0, espeakCHARS_UTF8 | espeakENDPAUSE,
                   nullptr, &spoken);
    }
    for (const int wanted : {kNarrowband, kWideband})
      prompts[{prompt, wanted}] = resampled(spoken, rate, wanted);
  }
  return prompts;
}

}  // namespace tidemesh::phone
