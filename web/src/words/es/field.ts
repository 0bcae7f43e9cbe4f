export const field = {
  "Field line": "Línea de campo",
  "For a satellite or very slow line: speech and chat in 40 kbit/s, about a second behind.":
    "Para una conexión por satélite o muy lenta: voz y chat en 40 kbit/s, con cerca de un segundo de retraso.",
  "Field line · {seconds} s behind": "Línea de campo · {seconds} s de retraso",
  "Your line cannot keep up with this meeting. On a field line you can hear and be heard, about a second behind.":
    "Su conexión no alcanza para esta reunión. Con una línea de campo puede oír y hablar, con cerca de un segundo de retraso.",
  "Use a field line": "Usar una línea de campo",
  "You are on a field line, without cameras. Your line is short, so it may not need one.":
    "Está en una línea de campo, sin cámaras. Su conexión tiene poco retraso, así que quizá no la necesite.",
  "Leave the field line": "Dejar la línea de campo",
  "A member’s computer mixes the voices for you, and passes yours on. You hear and are heard late, so leave a pause before you answer. Cameras are off, and a shared screen comes slowly.":
    "El equipo de un miembro mezcla las voces para usted y transmite la suya. Las voces llegan con retraso en ambos sentidos, así que haga una pausa antes de responder. Las cámaras están apagadas y la pantalla compartida llega despacio.",
  "Your line loses more than a field line can repair. Stop whatever else uses it.":
    "Su conexión pierde más de lo que una línea de campo puede reparar. Detenga todo lo demás que la use.",
  "You are a guest. {whose}, {ms} ms away, is your bridge to the meeting.":
    "Participa como invitado. {whose}, a {ms} ms, es su puente con la reunión.",
  "The meeting, bridged": "La reunión, a través de un puente",
  "The deadline holds as far as the bridge. You take its word for who has said what.":
    "El plazo se cumple hasta el puente. Usted confía en él para saber quién ha dicho qué.",
  "Field line: hears and answers late": "Línea de campo: oye y responde con retraso",
} as const;
