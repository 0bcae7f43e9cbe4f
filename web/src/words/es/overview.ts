/** The chair's overview. */
export const overview = {
  "Their download is too slow": "Su bajada es demasiado lenta",
  "Ask them to stop other downloads, or to choose Audio only under Devices.":
    "Pídales que detengan otras descargas o que elijan Solo audio en Dispositivos.",
  "Their computer cannot keep up": "Su equipo no da abasto",
  "Ask them to close other programs, or to choose Audio only under Devices.":
    "Pídales que cierren otros programas o que elijan Solo audio en Dispositivos.",
  "They are too far away": "Está demasiado lejos",
  "They can join as a far partner, or you can lengthen the deadline. Chat still reaches them.":
    "Pueden entrar como participantes lejanos, o usted puede alargar el plazo. El chat sí les llega.",
  "No host has room for them": "Ningún anfitrión tiene lugar",
  "Start another relay near them, or allow fewer cameras.":
    "Inicie otro repetidor cerca de esas personas o permita menos cámaras.",
  "The speaker’s own line is poor": "Quien habla tiene mala conexión",
  "Ask the speaker to stop their camera, or to use a cable.":
    "Pida a quien habla que apague su cámara o que use un cable.",
  "The meeting is short of upload": "A la reunión le falta subida",
  "Allow fewer cameras, or start another relay.": "Permita menos cámaras o inicie otro repetidor.",
  "Much is lost on the way there": "Se pierde mucho por el camino",
  "Ask them to move closer to their Wi-Fi, or to use a cable.":
    "Pídales que se acerquen a su wifi o que usen un cable.",
  "Their connection has dropped": "Se cortó su conexión",
  "They come back by themselves when it does.": "Volverán automáticamente cuando se restablezca.",
  "The chair’s views": "Vistas de moderación",
  Controls: "Controles",
  Reception: "Recepción",
  "Will it work?": "¿Funcionará?",
  "People in all": "En total",
  "In a browser": "En navegador",
  "On camera": "Con cámara",
  "Yes, it should work": "Sí, debería funcionar",
  "There is room for everybody, at full quality.": "Hay lugar para todos, con la máxima calidad.",
  "It is tight": "Queda muy justo",
  "Pictures may be softer, and some people may miss some.":
    "Las imágenes pueden perder nitidez, y a algunas personas puede faltarles alguna.",
  "Not as it is": "Así, no",
  "Many would miss pictures, or not get in.": "A muchas personas les faltarían imágenes o no podrían entrar.",
  "Breaking up for {people}": "Llega con cortes a {people}",
  "Gets no sound or video": "No recibe sonido ni video",
  "Misses {speechLost}% of sound, {videoLost}% of video":
    "Pierde el {speechLost}\u00a0% del sonido y el {videoLost}\u00a0% del video",
  "Misses {speechLost}% of the sound": "Pierde el {speechLost}\u00a0% del sonido",
  "Misses {videoLost}% of the video": "Pierde el {videoLost}\u00a0% del video",
  "{people} connected. Nobody is speaking or on camera.":
    "Hay {people} en línea. Nadie habla ni tiene la cámara activada.",
  "{n} person is in trouble|{n} people are in trouble":
    "{n} persona tiene problemas|{n} personas tienen problemas",
  "{n} speaker is breaking up|{n} speakers are breaking up":
    "A {n} persona se le entrecorta la señal|A {n} personas se les entrecorta la señal",
  "{people}, {guests} in a browser.": "{people}, {guests} en un navegador.",
  "Typical delay: {ms}\u00a0ms.": "Retraso habitual: {ms}\u00a0ms.",
  "No word yet from {count} more.": "Aún sin noticias de {count} más.",
  "of {whole}": "de {whole}",
  "And {count} more.": "Y {count} más.",
  "Near {place}": "Cerca de {place}",
  Elsewhere: "Otros lugares",
  "report-{day}.html": "informe-{day}.html",
  "Up to {people} and {cameras} cameras. Those in a browser count among the people.":
    "Hasta {people} y {cameras} cámaras. Quienes usan un navegador cuentan en el total.",
  "has {has}, needs {needs}": "tiene {has}, necesita {needs}",
  "Start {n} more relay {where}|Start {n} more relays {where}":
    "Inicie {n} repetidor más {where}|Inicie {n} repetidores más {where}",
  "near {place}": "cerca de {place}",
  elsewhere: "en otro lugar",
  "Or allow only {n} camera, under Controls.|Or allow only {n} cameras, under Controls.":
    "O permita solo {n} cámara, en Controles.|O permita solo {n} cámaras, en Controles.",
  "in trouble": "con problemas",
  "Download a report": "Descargar un informe (en inglés)",
  "There is no report yet: nobody has had anything to hear or see.":
    "Aún no hay informe: nadie ha tenido nada que oír ni ver.",
  "Waiting for news…": "Esperando noticias…",
  "Nothing is known while this page is not connected.":
    "No hay datos mientras esta página no esté conectada.",
  "Nothing to hear or see yet": "Aún no hay nada que oír ni ver",
  "Everybody hears and sees well": "Todos oyen y ven bien",
  "No trouble reported": "Nadie informa de problemas",
  "Hear well": "Oyen bien",
  "See well": "Ven bien",
  "Who, worst first": "Quiénes, de peor a mejor",
  "What to do": "Qué hacer",
  Region: "Región",
  Delay: "Retraso",
  "This is what each person’s computer says of itself.": "Esto es lo que informa el equipo de cada persona.",
  "The call that you expect": "La llamada que prevé",
  "Check those numbers": "Revise esas cifras",
  "Upload, Mbit/s": "Subida, Mbit/s",
  "Members with an open port": "Miembros con un puerto abierto",
  "Places for guests": "Lugares para invitados",
  "A relay is a computer that runs Tidemesh, with an open port and 100\u00a0Mbit/s of upload.":
    "Un repetidor es un equipo que ejecuta Tidemesh, con un puerto abierto y 100\u00a0Mbit/s de subida.",
  "This goes by the members and relays who are connected now. Those yet to come are taken to be near them.":
    "Se calcula con los miembros y repetidores conectados ahora. Se supone que quienes faltan estarán cerca de ellos.",
} as const;
