/** The chair's controls. */
export const chair = {
  "Your latest orders: {saved}": "Sus últimas órdenes: {saved}",
  "Who may speak": "Quién puede hablar",
  "Mute all": "Silenciar a todos",
  "Allow all": "Permitir a todos",
  "Lower hands": "Bajar las manos",
  "The door": "La puerta",
  Open: "Abierta",
  "Anybody with the link comes in.": "Entra cualquiera que tenga el enlace.",
  "A chair admits each newcomer.": "Un moderador admite a cada persona que llega.",
  "No newcomers. Those who are here now can come back; those who left earlier may have to be admitted.":
    "No entra nadie nuevo. Quienes están ahora pueden volver; quienes salieron antes quizá deban ser admitidos.",
  Cameras: "Cámaras",
  "Camera places": "Lugares para cámaras",
  "Set the camera places": "Aplicar los lugares para cámaras",
  "The meeting": "La reunión",
  "Its name": "Nombre",
  "The meeting's name": "Nombre de la reunión",
  "Set the name": "Aplicar el nombre",
  "Replace the link": "Cambiar el enlace",
  "Download attendance": "Descargar asistencia",
  "The attendance is still being fetched, so some people may be missing.":
    "La asistencia aún se está cargando, así que pueden faltar personas.",
  "A member has visits that this node could not get, so some may be missing.":
    "Un miembro tiene visitas que este nodo no pudo obtener, así que pueden faltar algunas.",
  "A member fell silent and has not been back. Guests who came only to them may be missing.":
    "Un miembro dejó de responder y no ha vuelto. Pueden faltar invitados que solo se conectaron a su nodo.",
  "Messages and votes are pending until the organiser has met another member.":
    "Los mensajes y los votos quedan pendientes hasta que el organizador coincida con otro miembro.",
  "New messages and votes are pending until {n} of these is here: {names}.|New messages and votes are pending until {n} of these are here: {names}.":
    "Los nuevos mensajes y votos quedan pendientes hasta que esté {n} de estas personas: {names}.|Los nuevos mensajes y votos quedan pendientes hasta que estén {n} de estas personas: {names}.",
  "Carry on without them": "Seguir sin esas personas",
  "Carry on without them?": "¿Seguir sin esas personas?",
  "Carry on": "Seguir",
  "Do this only if they will not come again. What only they have saved may be missing, and the record says so for good.":
    "Hágalo solo si no van a volver. Puede faltar lo que solo ellas guardaron, y el registro lo indicará siempre.",
  "On {date} the organiser carried on without those who kept the record.":
    "El {date} el organizador siguió sin quienes guardaban el registro.",
  "Removed or refused": "Personas expulsadas o rechazadas",
  "A member cannot be reached, so the counts may be short.":
    "Un miembro no responde, así que pueden faltar votos.",
  "attendance-{day}.csv": "asistencia-{day}.csv",
  "attendance-{day}-incomplete.csv": "asistencia-{day}-incompleta.csv",
  "That attendance is incomplete. Try again in a moment.":
    "Esa lista de asistencia está incompleta. Inténtelo de nuevo en un momento.",
  "That attendance may be incomplete: some members cannot be reached.":
    "Puede que esa lista de asistencia esté incompleta: algunos miembros no responden.",
  "Everybody who has been here can still come back. For anybody else, the old link leads only to the waiting room.":
    "Quienes ya estuvieron aquí podrán volver. Para los demás, el enlace anterior solo llevará a la sala de espera.",
  "Replace the link?": "¿Cambiar el enlace?",
  Replace: "Cambiar",
  "{n} person is muted by a chair.|{n} people are muted by a chair.":
    "Hay {n} persona silenciada por un moderador.|Hay {n} personas silenciadas por un moderador.",
  "Anybody may speak.": "Cualquiera puede hablar.",
  "Everybody is muted, but for chairs and those whom you let speak.":
    "Todos están silenciados, salvo los moderadores y quienes reciban la palabra.",
  "{n} camera is on|{n} cameras are on": "Hay {n} cámara activada|Hay {n} cámaras activadas",
  "{cameras}, and {n} is in the line|{cameras}, and {n} are in the line":
    "{cameras} y {n} espera en la fila|{cameras} y {n} esperan en la fila",
  "The spotlight is still on somebody who is not here.":
    "El primer plano sigue asignado a alguien que no está.",
  "Nobody is in the spotlight.": "No hay nadie en primer plano.",
  "Let back in": "Readmitir",
  "This computer may not know of everybody who has come. Some of them may then have to be admitted.":
    "Puede que este equipo no sepa de todos los que han venido. Quizá haya que admitir después a algunos.",
  "This computer has not heard what happened while it was away. That chair's orders of that time are then undone, but for removals.":
    "Este equipo no sabe qué pasó mientras no estaba. Se anularán las órdenes que ese moderador dio entonces, salvo las expulsiones.",
  "Do it without waiting?": "¿Hacerlo sin esperar?",
  "Do it now": "Hacerlo ahora",
  "Leave while people wait?": "¿Salir mientras hay gente esperando?",
  "No other chair is here to let them in.": "No hay otro moderador presente que pueda dejarlos entrar.",
  "The attendance was not fetched": "No se obtuvo la asistencia",
} as const;
