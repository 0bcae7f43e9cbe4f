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
  "Your line takes over 2 s there and back, which is too long even for a field line. Stop whatever else uses it, or try another.":
    "Su conexión tarda más de 2 s en ir y volver, demasiado incluso para una línea de campo. Detenga todo lo demás que la use, o pruebe otra.",
  "The meeting answers, but your line is slow, so coming in takes a while.":
    "La reunión responde, pero su conexión es lenta, así que tardará un poco en entrar.",
  "A field line has no room for your camera or screen. You can turn it off under Devices.":
    "En una línea de campo no caben su cámara ni su pantalla. Puede desactivarla en Dispositivos.",
  "{size}: {n} minute or more on a field line|{size}: {n} minutes or more on a field line":
    "{size}: {n} minuto o más en una línea de campo|{size}: {n} minutos o más en una línea de campo",
} as const;
