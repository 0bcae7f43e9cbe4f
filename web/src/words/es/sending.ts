/** The user's own line, and what goes out on it. */
export const sending = {
  "What you send": "Lo que usted envía",
  "Upload cap, Mbit/s": "Límite de subida, Mbit/s",
  none: "ninguno",
  "Leave it empty unless your line is metered or shared.":
    "Déjelo vacío salvo que su conexión sea compartida o tenga datos limitados.",
  "{rate} Mbit/s": "{rate} Mbit/s",
  "Tidemesh has not reached anybody in the meeting yet. It keeps trying.":
    "Tidemesh aún no ha conectado con nadie de la reunión. Sigue intentándolo.",
  "Nobody else is connected yet.": "Todavía no se ha conectado nadie más.",
  "Others can reach you directly.": "Los demás pueden conectarse directamente con usted.",
  "You are behind a router, which most others can get through.":
    "Está detrás de un enrutador que casi todos pueden atravesar.",
  "You are behind a strict router, so some people reach you through a relay.":
    "Está detrás de un enrutador estricto, así que algunas personas se conectan con usted mediante un repetidor.",
  "Linked to {n} other computer.|Linked to {n} other computers.":
    "En conexión con {n} equipo más.|En conexión con {n} equipos más.",
  "Your line carries {rate} upward.": "Su conexión permite {rate} de subida.",
  "Only {rate} comes down, so some video may be left out.":
    "Solo tiene {rate} de bajada, así que puede omitirse parte del video.",
  "Another upload is filling it, so you pass on less.":
    "Otra subida la está ocupando, así que usted retransmite menos.",
  "Another download is filling it, so you pass on less.":
    "Otra descarga la está ocupando, así que usted retransmite menos.",
  "You share a line with {names}.": "Comparte la conexión con {names}.",
  "Your computer brings the meeting in for all of you.": "Su equipo trae la reunión para todos ustedes.",
  "{name}’s computer brings the meeting in for all of you.":
    "El equipo de {name} trae la reunión para todos ustedes.",
  "You are a guest, and no member's computer has taken you in yet.":
    "Participa como invitado y todavía no le atiende el equipo de ningún miembro.",
  "{name}’s computer": "El equipo de {name}",
  "A member’s computer": "El equipo de un miembro",
  "{n} frame failed, and none of those was played|{n} frames failed, and none of those was played":
    "falló {n} fragmento, que no se reprodujo|fallaron {n} fragmentos, que no se reprodujeron",
  "none has failed": "ninguno ha fallado",
  "You are a guest. {whose}, {ms} ms away, brings you the meeting. Every frame’s signature is checked here; {checks}.":
    "Participa como invitado. {whose}, a {ms} ms, le trae la reunión. Aquí se comprueba la firma de cada fragmento; {checks}.",
  "with no cap": "sin límite",
  "of your {rate} cap": "de su límite de {rate}",
  "That includes {n} stream that you bring in for people near you.|That includes {n} streams that you bring in for people near you.":
    "Eso incluye {n} transmisión que trae para personas cercanas.|Eso incluye {n} transmisiones que trae para personas cercanas.",
  "That includes whatever you pass on for others.": "Eso incluye lo que retransmite para los demás.",
  "Your line seems to carry only {rate}.": "Su conexión parece permitir solo {rate}.",
  "You upload {rate} {cap}.": "Está subiendo {rate} {cap}.",
  "All {places} camera places are taken. You are number {place} in the line.":
    "No quedan lugares para cámaras (hay {places}). Tiene el número {place} en la fila.",
  "Your screen is not getting through: this browser cannot encode it.":
    "Su pantalla no llega a los demás: este navegador no puede codificarla.",
  "Your {what} is not getting through: Tidemesh has not reached the meeting.":
    "Su {what} no llega a los demás: Tidemesh no ha conectado con la reunión.",
  "Your camera is on, but gives no picture. Choose another under Devices.":
    "Su cámara está activada, pero no da imagen. Elija otra en Dispositivos.",
  "the meeting is short of upload. Fewer cameras would help":
    "a la reunión le falta subida. Ayudaría tener menos cámaras",
  "your upload cap of {rate} leaves too little room. Raise it in Health":
    "su límite de subida de {rate} deja muy poco margen. Auméntelo en Estado",
  "your line carries only {rate} upward": "su conexión solo permite {rate} de subida",
  "Your {what} is not getting through: {why}.": "Su {what} no llega a los demás: {why}.",
  "Your screen gets through slowly, so text stays blurred for a while: {why}.":
    "Su pantalla llega despacio, así que el texto se ve borroso un rato: {why}.",
  "Another tab or program on this computer is sending your {what} to the meeting. Close it to stop that.":
    "Otra pestaña u otro programa de este equipo está enviando su {what} a la reunión. Ciérrelo para detener el envío.",
  "Your video is starting.": "Su video se está iniciando.",
  "Your {what} goes out at {rate}.": "Su {what} se envía a {rate}.",
  "Your camera is not getting through: this browser cannot encode it.":
    "Su cámara no llega: este navegador no puede codificarla.",
  "Your {device} is switched off outside this page, by the system or on the device itself.":
    "El sistema, o un interruptor del dispositivo, ha desactivado su {device} fuera de esta página.",
  "Nobody can hear you: this browser cannot encode your microphone. Choose another under Devices.":
    "Nadie puede oírle: este navegador no puede codificar su micrófono. Elija otro en Dispositivos.",
  "Your screen is sent as a clip, in place of your camera: smooth, but less sharp.":
    "Su pantalla se envía como video, en lugar de su cámara: fluida, pero menos nítida.",
  "Your screen is sent as a clip: smooth, but less sharp.":
    "Su pantalla se envía como video: fluida, pero menos nítida.",
  "Everybody hears the tab that you share, even while you are muted.":
    "Todos oyen la pestaña que comparte, aunque su micrófono esté apagado.",
  "Your screen keeps moving. Is it a clip?": "Su pantalla no deja de moverse. ¿Es un video?",
  "Send it smoothly": "Enviar con fluidez",
  "Send it sharply": "Enviar con nitidez",
  "The blur is fetched once you have joined. Until then your camera shows nothing.":
    "El desenfoque se descarga al entrar. Hasta entonces su cámara no muestra nada.",
  "Fetching the blur. Your camera starts when that is here.":
    "Descargando el desenfoque. Su cámara empezará cuando llegue.",
  "Your background could not be blurred, so your camera is off. Try again, or turn the blur off under Devices.":
    "No se pudo desenfocar su fondo, así que su cámara está apagada. Inténtelo de nuevo o quite el desenfoque en Dispositivos.",
  "Noise suppression is not working, so your microphone is sent without it.":
    "La supresión de ruido no funciona, así que su micrófono se envía sin ella.",
} as const;
