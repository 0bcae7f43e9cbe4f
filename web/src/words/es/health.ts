/** How well the user receives the meeting. */
export const health = {
  "Received in the last 10 s": "Recibido en los últimos 10 s",
  "Not coming through": "No llega",
  "Breaking up": "Se entrecorta",
  "A few gaps": "Algunos cortes",
  Clear: "Llega bien",
  Silent: "En silencio",
  "Shown less sharp, to fit your download.": "Se muestra con menos nitidez para ajustarse a su bajada.",
  "This device was too busy to play {n} frame in time.|This device was too busy to play {n} frames in time.":
    "Este dispositivo estaba demasiado ocupado para reproducir {n} fragmento a tiempo.|Este dispositivo estaba demasiado ocupado para reproducir {n} fragmentos a tiempo.",
  "Their {what} takes {ms} ms, of which {networkMs} ms in the network.":
    "Su {what} tarda {ms} ms, de los cuales {networkMs} ms son de la red.",
  "Nothing.": "Nada.",
  "Nobody else has a microphone on, or a camera that is in sight.":
    "Nadie más tiene el micrófono activado ni una cámara a la vista.",
  "Whatever takes longer than {ms} ms to reach you is left out, so that the call never lags. {basis}":
    "Lo que tarda más de {ms} ms en llegarle se omite, para que la llamada nunca se retrase. {basis}",
  "All of their {what} could not be played in time.": "No se pudo reproducir a tiempo nada de su {what}.",
  "Under 1% of their {what} could not be played in time.":
    "Menos del 1\u00a0% de su {what} no se pudo reproducir a tiempo.",
  "{percent}% of their {what} could not be played in time.":
    "El {percent}\u00a0% de su {what} no se pudo reproducir a tiempo.",
  "Finding a route for their video.": "Buscando una ruta para su video.",
  "Shown with fewer frames a second, to fit your download.":
    "Se muestra con menos fotogramas por segundo para ajustarse a su bajada.",
  "Their {what} is off: your download, or the meeting's upload, cannot carry it now. Pinning them puts them first.":
    "No recibe su {what}: ahora no alcanza la bajada de usted o la subida de la reunión. Si fija a esta persona, tendrá prioridad.",
  "Too far away: their {what} does not surely come within the deadline of {deadlineMs} ms. A longer deadline from a chair, of about {neededMs} ms, would include them.":
    "Demasiado lejos: no es seguro que su {what} llegue en el plazo de {deadlineMs} ms. Un plazo mayor, fijado por quien modera, de unos {neededMs} ms, incluiría a esta persona.",
  "Too far away: their {what} takes {ms} ms and the deadline is {deadlineMs} ms. A longer deadline from a chair would include them.":
    "Demasiado lejos: su {what} tarda {ms} ms y el plazo es de {deadlineMs} ms. Un plazo mayor, fijado por quien modera, incluiría a esta persona.",
  "No route brings their {what} to you at present. Tidemesh keeps trying.":
    "Por ahora ninguna ruta le trae su {what}. Tidemesh sigue intentándolo.",
  "The computer that brings you the meeting does the timing.":
    "El equipo que le trae la reunión mide los tiempos.",
  "Your clock or a speaker’s is set wrongly, so the timing assumes that the way there and the way back are about as quick.":
    "Su reloj o el de quien habla está mal ajustado, así que se supone que la ida y la vuelta tardan más o menos lo mismo.",
  "The timing is checked against your clock and the speakers’.":
    "Los tiempos se comprueban con su reloj y con los de quienes hablan.",
  "The timing does not depend on any clock being right.":
    "Los tiempos no dependen de que ningún reloj esté en hora.",
  "Not connected": "Sin conexión",
  "You see and hear nobody, and nobody sees or hears you.":
    "No ve ni oye a nadie, y nadie recibe su imagen ni su voz.",
  "Nobody in it can be reached. Tidemesh keeps trying.":
    "No hay conexión con nadie de la reunión. Tidemesh sigue intentándolo.",
  "Too far away": "Demasiado lejos",
  "You cannot hear or see the others: your line takes {ms} ms there and back, and this meeting allows {deadlineMs} ms. Chat still works. Choose Far partner or Field line under Devices, or try another line.":
    "No puede oír ni ver a los demás: su conexión tarda {ms} ms de ida y vuelta, y esta reunión permite {deadlineMs} ms. El chat sigue funcionando. Elija Participante lejano o Línea de campo en Dispositivos o pruebe otra conexión.",
  "Cut off from part of the meeting": "Falta parte de la reunión",
  "This page is looking for a way to the rest.": "Esta página está buscando un camino hacia el resto.",
  "Sound is held back": "Sonido retenido",
  "Tap, click or press a key, and the browser lets it play.":
    "Toque, haga clic o pulse una tecla para que el navegador lo reproduzca.",
  "Some of it comes too late. A cable, or Audio only under Devices, may help.":
    "Una parte llega demasiado tarde. Puede ayudar usar un cable, o Solo audio en Dispositivos.",
  "Cannot hear {who}": "No se oye a {who}",
  "Their speech does not reach you in time.": "Su voz no le llega a tiempo.",
  "Sound is breaking up": "El sonido se entrecorta",
  "{n} camera not coming through|{n} cameras not coming through": "No llega {n} cámara|No llegan {n} cámaras",
  "The list below says why.": "La lista de abajo explica por qué.",
  "This device is too busy": "Dispositivo sobrecargado",
  "Close other programs, or choose Audio only under Devices.":
    "Cierre otros programas o elija Solo audio en Dispositivos.",
  "Video is breaking up": "El video se entrecorta",
  "Nobody has been heard in the last few seconds. If somebody is speaking, it is not reaching you.":
    "No se ha oído a nadie en los últimos segundos. Si alguien está hablando, no le llega.",
  "Connected · no sound": "En línea · sin sonido",
  "Long delay · {ms} ms": "Mucho retraso · {ms} ms",
  "Voices reach you late. Leave a pause before you answer.":
    "Las voces le llegan tarde. Haga una pausa antes de responder.",
  "Clear sound · {ms} ms": "Sonido claro · {ms} ms",
  "That is how long a voice takes from their mouth to your ear.":
    "Es lo que tarda una voz desde la boca de quien habla hasta su oído.",
} as const;
