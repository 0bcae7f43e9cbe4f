export const files = {
  "Attach a file": "Adjuntar un archivo",
  "Download#file": "Descargar",
  "Cancel#transfer": "Cancelar",
  "Dismiss#failure": "Descartar",
  "{size} kB": "{size} kB",
  "{size} MB": "{size} MB",
  "{size}. It may not have been sent.": "{size}. Puede que no se haya enviado.",
  "Not sent: {why}.": "No se ha enviado: {why}.",
  "Not downloaded: {why}.": "No se ha descargado: {why}.",

  "a file may have up to 25 MB; send a link to a larger one":
    "un archivo puede tener hasta 25 MB; si es mayor, envíe un enlace",
  "the file is empty": "el archivo está vacío",
  "it cannot be read; if it is a folder, pack it into one file first":
    "no se puede leer; si es una carpeta, comprímala antes en un solo archivo",
  "its message was not confirmed; look in the chat before you send it again":
    "su mensaje no se ha confirmado; mire el chat antes de volver a enviarlo",
  "you left the meeting": "usted salió de la reunión",
  "the file was changed on the way; try again": "el archivo se alteró por el camino; inténtelo de nuevo",
  "the chat has no such file": "el chat no tiene ese archivo",
  "nobody who is here has that file now; try again later, or ask for it to be sent again":
    "ninguno de los presentes tiene ahora ese archivo; inténtelo más tarde o pida que lo envíen de nuevo",
  "files are only for those who are in the meeting": "los archivos son solo para quienes están en la reunión",
  "too many files are being sent at once; try again in a moment":
    "se están enviando demasiados archivos a la vez; inténtelo de nuevo en un momento",
  "that file is still being saved": "ese archivo aún se está guardando",
  "the node does not have that file; hand it in first": "el nodo no tiene ese archivo; envíelo primero",
  "a file's name must be one line of plain text, of up to {count} bytes":
    "el nombre de un archivo debe ser una sola línea de texto simple, de hasta {count} bytes",
  "the rest of the file did not come": "el resto del archivo no llegó",
  "the node's disk does not answer": "el disco del nodo no responde",
  "the node cannot save files ({error})": "el nodo no puede guardar archivos ({error})",
  "the node's disk is too full for that file; free some space":
    "el disco del nodo está demasiado lleno para ese archivo; libere espacio",
  "the node keeps 4 GB of a meeting's files, and that is used up; move some away":
    "el nodo guarda 4 GB de archivos por reunión y ya están ocupados; traslade algunos a otro lugar",
  "the node keeps 2 GB of one person's files, and that is used up; move some away":
    "el nodo guarda 2 GB de archivos por persona y ya están ocupados; traslade algunos a otro lugar",
} as const;
