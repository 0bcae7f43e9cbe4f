/** Before the meeting, and outside it. */
export const lobby = {
  "Join a meeting": "Unirse a una reunión",
  "Paste the link that you were sent": "Pegue el enlace que recibió",
  "Or go back to": "O vuelva a",
  "Or start a new meeting": "O inicie una reunión nueva",
  "Its title": "Título",
  Start: "Iniciar",
  "How far apart are its people?": "¿A qué distancia están sus participantes?",
  "One continent (150 ms)": "Un continente (150 ms)",
  "Several continents (250 ms)": "Varios continentes (250 ms)",
  "The whole world (350 ms)": "Todo el mundo (350 ms)",
  "Sound and pictures that take longer are dropped. A chair can change this later.":
    "El sonido y las imágenes que tardan más se descartan. Un moderador puede cambiarlo después.",
  "Keep the Tidemesh window open during the call. Closing it leaves the meeting, and stops your computer from relaying for others.":
    "Mantenga abierta la ventana de Tidemesh durante la llamada. Si la cierra, saldrá de la reunión y su equipo dejará de retransmitir para los demás.",
  "A meeting with no title": "Una reunión sin título",
  "You hosted it": "Usted la organizó",
  "You were invited": "Recibió una invitación",
  "This page needs JavaScript.": "Esta página necesita JavaScript.",
  "This browser cannot play the meeting": "Este navegador no puede reproducir la reunión",
  "It is too old, or this page did not come by HTTPS. Open the link in one of these:":
    "Es demasiado antiguo, o esta página no llegó por HTTPS. Abra el enlace en uno de estos:",
  "iPhone or iPad:": "iPhone o iPad:",
  "update it to iOS 26 or later. Another browser will not help.":
    "actualícelo a iOS 26 o posterior. Cambiar de navegador no servirá.",
  "Android:": "Android:",
  "Chrome 137 or later. Firefox cannot play it there.":
    "Chrome 137 o posterior. Allí Firefox no puede reproducirla.",
  "A computer:": "Una computadora:",
  "Chrome or Edge 137, Firefox 130, Safari 26, or later.":
    "Chrome o Edge 137, Firefox 130, Safari 26 o posteriores.",
  "It lacks WebCodecs, which Tidemesh needs for video and sound. Open this same address in a recent Chrome, Edge or Firefox, or in Safari 26 or later.":
    "Le falta WebCodecs, que Tidemesh necesita para el video y el sonido. Abra esta misma dirección en una versión reciente de Chrome, Edge o Firefox, o en Safari 26 o posterior.",
  "Tidemesh is still running, and still relays for others.":
    "Tidemesh sigue en marcha y sigue retransmitiendo para los demás.",
  "Join a meeting as a guest": "Unirse a una reunión como invitado",
  "Paste the invitation": "Pegue la invitación",
  "That invitation is cut short or mistyped, or there are two. Copy one, and all of it.":
    "Esa invitación está incompleta o mal escrita, o hay dos. Copie una sola, entera.",
  "Nobody has answered yet. You can join and wait, or check that this is today’s link.":
    "Nadie ha respondido aún. Puede unirse y esperar, o comprobar que este sea el enlace de hoy.",
  "Use another link": "Usar otro enlace",
  "Your name": "Su nombre",
  Camera: "Cámara",
  Microphone: "Micrófono",
  "How loud your microphone is": "Volumen de su micrófono",
  Speaker: "Altavoz",
  "Play a sound": "Probar sonido",
  "Audio only": "Solo audio",
  "Fetch no video, for a slow or metered line.":
    "No recibe video: para conexiones lentas o con datos limitados.",
  "Join meeting": "Unirse a la reunión",
  "You join with your camera and microphone off.": "Entrará con la cámara y el micrófono apagados.",
  "Your computer relays for others for as long as Tidemesh runs.":
    "Su equipo retransmite para los demás mientras Tidemesh esté en marcha.",
  "Back to the device check": "Volver a la prueba de dispositivos",
  "The default one": "Opción predeterminada",
  "A chair has closed the meeting, and the list of who was in has not arrived.":
    "Un moderador cerró la reunión y no ha llegado la lista de quienes estaban dentro.",
  "A chair has closed the meeting, and by the clocks you came just after.":
    "Un moderador cerró la reunión y, según los relojes, usted llegó justo después.",
  "You left before you had heard that a chair had closed the meeting.":
    "Usted salió antes de saber que un moderador había cerrado la reunión.",
  "A chair has closed the meeting, and nobody whom they knew had seen you in it.":
    "Un moderador cerró la reunión y nadie a quien conociera había visto que usted estaba dentro.",
  "A chair has closed the meeting, and heard too late that you were in it.":
    "Un moderador cerró la reunión y supo demasiado tarde que usted estaba dentro.",
  "A chair closed the meeting while you were away for a moment.":
    "Un moderador cerró la reunión mientras usted se ausentó un momento.",
  "Waiting for a chair to let you in": "Esperando a que un moderador le permita entrar",
  "This page goes on by itself when one does. Until then, nobody sees or hears you.":
    "Esta página continuará sola cuando eso ocurra. Hasta entonces, nadie recibe su imagen ni su voz.",
  "This meeting is locked": "Esta reunión está cerrada",
  "A chair has closed it to newcomers. This page goes on by itself if it is opened again.":
    "Un moderador la cerró a nuevos participantes. Esta página continuará sola si se vuelve a abrir.",
  "A chair has removed you": "Un moderador le retiró el acceso",
  "You can no longer see, hear or speak in this meeting. Only a chair can let you back in.":
    "Ya no puede ver, oír ni hablar en esta reunión. Solo un moderador puede permitirle volver.",
  "A chair did not let you in": "Un moderador no le permitió entrar",
  "Nobody has seen or heard you while you waited. This page goes on by itself if they change their mind.":
    "Nadie recibió su imagen ni su voz mientras esperaba. Esta página continuará sola si el moderador cambia de opinión.",
  "A chair has removed you, or did not let you in":
    "Un moderador le retiró el acceso o no le permitió entrar",
  "Only a chair can let you in now.": "Ahora solo un moderador puede permitirle entrar.",
  "Waiting for your camera…": "Esperando a su cámara…",
  "Your camera is off": "Su cámara está apagada",
  "Stop the check": "Detener la prueba",
  "Check camera and microphone": "Probar cámara y micrófono",
  "Ready to join?": "¿Todo listo para entrar?",
  "A chair will let you in.": "Un moderador le permitirá entrar.",
  "Looking for the meeting…": "Buscando la reunión…",
  "This meeting is locked to newcomers.": "Esta reunión está cerrada para quienes llegan ahora.",
  "A chair may have to let you in.": "Puede que un moderador tenga que permitirle entrar.",
  "{n} other person is here.|{n} other people are here.": "Hay {n} persona más.|Hay {n} personas más.",
  "Nobody else is here yet.": "Todavía no hay nadie más.",
  "A chair has vouched for you as {name}, so the others see that name.":
    "Un moderador verificó que usted es {name}, así que los demás ven ese nombre.",
  "Spare this computer": "No sobrecargar este equipo",
  "Show less video while it is busy, so that no speech is lost.":
    "Muestra menos video mientras está ocupado, para no perder la voz.",
  "Suppress noise": "Suprimir el ruido",
  "Takes out typing and clatter, and music too.": "Quita el tecleo y los golpes, y también la música.",
  "Blur my background": "Desenfocar mi fondo",
  "Fetches 3 MB from the meeting.": "Descarga 3 MB de la reunión.",
} as const;
