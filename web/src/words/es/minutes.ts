/** The form for the minutes. Their own words are in src/minutes/document.cpp. */
export const minutes = {
  Minutes: "Acta",
  "Attendance, votes, chat and transcript in one file. With no day, of the latest call.":
    "Asistencia, votaciones, chat y transcripción en un archivo. Sin fecha, de la última llamada.",
  "The day of the minutes": "Fecha del acta",
  Download: "Descargar",
  "Download the minutes": "Descargar el acta",
  "minutes-{day}.html": "acta-{day}.html",
  "minutes-{day}-incomplete.html": "acta-{day}-incompleta.html",
  "The minutes are being made.": "Se está preparando el acta.",
  "Those minutes may be incomplete. The file says why.":
    "El acta puede estar incompleta. El archivo dice por qué.",
  "The minutes were not fetched": "No se obtuvo el acta",
} as const;
