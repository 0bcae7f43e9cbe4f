/** What the page says has happened, or is wrong. */
export const notices = {
  "This page was away from the meeting, so it has turned your camera, microphone and screen off.":
    "Esta página estuvo desconectada de la reunión, así que apagó su cámara, su micrófono y su pantalla.",
  "The others have left, or cannot be reached, so this page has turned your camera, microphone and screen off.":
    "Los demás se fueron o no responden, así que esta página apagó su cámara, su micrófono y su pantalla.",
  "Try again": "Reintentar",
  "In this browser you can watch and listen. To be seen and heard, use a newer one.":
    "En este navegador puede ver y escuchar. Para enviar su imagen y su voz, use uno más reciente.",
  "A chair says that you may speak.": "Un moderador le da la palabra.",
  "The browser is holding back the sound. Tap, click or press a key to hear the meeting.":
    "El navegador está reteniendo el sonido. Toque, haga clic o pulse una tecla para oír la reunión.",
  "A chair has muted you. Raise your hand to ask to speak.":
    "Un moderador silenció su micrófono. Alce la mano para pedir la palabra.",
  "A chair has stopped your camera and screen.": "Un moderador bloqueó su cámara y su pantalla.",
  "Your microphone is not on yet.": "Su micrófono aún no está activado.",
  "Turn my microphone on": "Activar mi micrófono",
  "Audio only spares your download. Speaking and relaying can still upload 1 Mbit/s or more.":
    "Solo audio ahorra datos de bajada. Hablar y retransmitir aún pueden subir 1 Mbit/s o más.",
  "Limit it": "Limitar",
  "{name} is sharing a screen, and you have chosen audio only.":
    "{name} está compartiendo su pantalla, y usted eligió solo audio.",
  "Show video": "Ver video",
  "Show it": "Verla",
  "{name} (says {witness})": "{name} (según {witness})",
  "Only {n} people who run Tidemesh can be listed, so lists and head counts may fall short. Ask any more to join from a browser.":
    "Solo pueden figurar {n} personas que usen Tidemesh, así que las listas y los recuentos pueden quedarse cortos. Pida a las demás que entren desde un navegador.",
  "{n} guest cannot get in: {why}|{n} guests cannot get in: {why}":
    "{n} invitado no puede entrar: {why}|{n} invitados no pueden entrar: {why}",
  "no member that browsers can reach has upload to spare. Raise an upload cap, or start Tidemesh on a well-connected computer.":
    "a ningún miembro accesible desde un navegador le sobra subida. Aumente un límite de subida o inicie Tidemesh en un equipo con buena conexión.",
  "Two chairs' orders on {what} have crossed. The stricter holds, or else the later. Give the right one again.":
    "Se cruzaron las órdenes de dos moderadores sobre {what}. Rige la más estricta o, si no, la más reciente. Vuelva a dar la correcta.",
  "Before its dismissal a chair had removed {who}. If that is false, the organiser must dismiss that chair again.":
    "Antes de perder la moderación, alguien había expulsado a {who}. Si eso es falso, el organizador debe volver a quitarle la moderación.",
  "A dismissed chair had removed {who}. That has lapsed: remove them again if it should stand.":
    "Alguien que ya no modera había expulsado a {who}. Eso quedó sin efecto: repita la expulsión si debe mantenerse.",
  "A chair had been dismissed, so orders on these are void: {what}. A chair can give them again.":
    "Alguien ya había perdido la moderación, así que se anulan sus órdenes sobre: {what}. Un moderador puede volver a darlas.",
  "{names} and {n} more": "{names} y {n} más",
  "Not on the chair's list when the door or the link changed, but here before: {names}.":
    "No estaban en la lista del moderador cuando cambió la puerta o el enlace, pero llegaron antes: {names}.",
  "This computer may lack orders that another member claims to have.":
    "A este equipo pueden faltarle órdenes que otro miembro dice tener.",
  "No chair has confirmed today's date, by which admissions expire. Check this computer's clock.":
    "Ningún moderador ha confirmado la fecha de hoy, de la que depende el vencimiento de las admisiones. Revise el reloj de este equipo.",
  "{n} person may have been in before the door or the link changed.|{n} people may have been in before the door or the link changed.":
    "Puede que {n} persona estuviera dentro antes de que cambiara la puerta o el enlace.|Puede que {n} personas estuvieran dentro antes de que cambiara la puerta o el enlace.",
  "Let them back in": "Readmitir",
  "{n} person is waiting to be let in.|{n} people are waiting to be let in.":
    "{n} persona espera para entrar.|{n} personas esperan para entrar.",
  "See who": "Ver quién",
  Dismiss: "Descartar",
  "Your hand was not lowered": "No se bajó su mano",
  "Your hand was not raised": "No se alzó su mano",
  "Your hand was lowered while this page was away.":
    "Su mano se bajó mientras esta página estaba desconectada.",
  "That may not have been done": "Puede que eso no se haya hecho",
  "{what}: this page is not connected.": "{what}: esta página no está conectada.",
  "You are now a chair. Your orders are under Chair, and beside each name in People.":
    "Ahora usted modera. Sus controles están en Moderar y junto a cada nombre en Gente.",
  "You are no longer a chair.": "Usted ya no modera.",
  "Your screen could not be shared.": "No se pudo compartir su pantalla.",
  "The browser is blocking your {device}. Allow it with the icon in the address bar, and it goes on.":
    "El navegador bloquea su {device}. Dé permiso con el icono de la barra de direcciones y se activará.",
  "No {device} was found. It goes on when you plug one in.":
    "No se encontró su {device}. Se activará en cuanto conecte el dispositivo.",
  "Your {device} would not start. Another program may be using it. Close that, or choose another under Devices.":
    "No se pudo activar su {device}. Puede que otro programa use el dispositivo. Ciérrelo o elija otro en Dispositivos.",
  "Recording to {file}. Everybody can see that you do.":
    "Grabando en {file}. Todos pueden ver que usted graba.",
  "Recording to {file}. Some of the call may be missing from it.":
    "Grabando en {file}. Puede que le falte parte de la llamada.",
  "The recording is saved as {file}.": "La grabación se guardó como {file}.",
  "The recording has broken off{reason}. Anything that it had is in {file}.":
    "La grabación se interrumpió{reason}. Lo grabado está en {file}.",
  "It has nothing from members while they were out of touch.":
    "No tiene nada de los miembros mientras estuvieron sin contacto.",
  "The recording: {why}.": "La grabación: {why}.",
  "Tidemesh cannot record: {why}.": "Tidemesh no puede grabar: {why}.",
  "This computer is very busy, so the page shows little video and sends your camera small. Close other programs.":
    "Este equipo está muy ocupado: la página muestra poco video y envía su cámara en pequeño. Cierre otros programas.",
  "This computer is busy, so the page shows fewer cameras at a time. They come back when there is room.":
    "Este equipo está ocupado: la página muestra menos cámaras a la vez. Volverán cuando haya margen.",
  "This computer is busy, so pictures are less smooth or less sharp until there is room.":
    "Este equipo está ocupado: las imágenes serán menos fluidas o menos nítidas hasta que haya margen.",
} as const;
