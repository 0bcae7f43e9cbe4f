/** The chat. */
export const chat = {
  Messages: "Mensajes",
  "Still fetching the chat. Some messages may be missing.":
    "El chat aún se está cargando. Pueden faltar mensajes.",
  "The chat is longer than this page holds, so these are only the latest messages.":
    "El chat no cabe entero en esta página: estos son solo los últimos mensajes.",
  "You see the calls that you were in. Those whom a chair has admitted see the others too.":
    "Ve las llamadas en las que estuvo. Las personas admitidas por un moderador ven también las demás.",
  "Some messages were written that have not reached you.": "Hay mensajes que no le han llegado.",
  "No messages yet. Everybody in the meeting can read them, and so can those who come later.":
    "Aún no hay mensajes. Podrán leerlos todas las personas de la reunión, incluso las que lleguen después.",
  "Show earlier messages": "Ver mensajes anteriores",
  "Write to everybody": "Escriba a todos",
  "Sending…": "Enviando…",
  Send: "Enviar",
  "Tidemesh keeps trying, even after a restart.": "Tidemesh sigue intentándolo, incluso tras un reinicio.",
  Delivered: "Entregado",
  "It is saved, by fewer than three others.": "Está guardado, pero por menos de otras tres personas.",
  Pending: "Pendiente",
  "Pending: it is saved once enough members are here.":
    "Pendiente: se guardará cuando haya suficientes miembros.",
  Sent: "Enviado",
  "At least three others have saved it.": "Al menos otras tres personas lo han guardado.",
  "Removed by a chair": "Persona expulsada por un moderador",
  "Your message was not sent": "Su mensaje no se envió",
  "Your message may not have been sent": "Puede que su mensaje no se haya enviado",
  "Somebody else has the same name": "Otra persona tiene el mismo nombre",
} as const;
