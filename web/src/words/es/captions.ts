/** Captions, and their transcript. */
export const captions = {
  Captions: "Subtítulos",
  "Show captions": "Ver subtítulos",
  "Hide captions": "Ocultar subtítulos",
  "Nobody is writing captions.": "Nadie escribe subtítulos.",
  "You are writing the captions.": "Usted escribe los subtítulos.",
  "The captioner is not in the meeting.": "Quien escribe los subtítulos no está en la reunión.",
  "{name} is writing captions, which are saved.": "{name} escribe subtítulos, que quedan guardados.",
  "Name a captioner beside their name in People.": "Elija quién los escribe junto a su nombre, en Gente.",
  "Make the captioner": "Encargarle los subtítulos",
  "End the captions": "Terminar los subtítulos",
  "Download the transcript": "Descargar la transcripción",
  "transcript-{day}.txt": "transcripcion-{day}.txt",
  "There are no captions yet.": "Aún no hay subtítulos.",
  "Perhaps not by the captioner.": "Quizá no sea de quien escribe los subtítulos.",
  "Some lines are missing here.": "Aquí faltan algunas líneas.",
  "The transcript may be incomplete: some members cannot be reached.":
    "Puede que la transcripción esté incompleta: algunos miembros no responden.",
  "The transcript may be incomplete. Try again in a moment.":
    "Puede que la transcripción esté incompleta. Inténtelo de nuevo en un momento.",
  "Who is speaking": "Quién habla",
  "Whoever was last heard": "La última voz que se oyó",
  "{name} (last heard)": "{name} (última voz)",
  "No name": "Sin nombre",
  "Type what is said": "Escriba lo que oye",
  "Everybody sees it as you type. Enter ends a line.":
    "Todos lo ven mientras escribe. Intro termina la línea.",
  "the captions": "los subtítulos",
  "only the captioner can write captions; ask a chair to name you":
    "solo la persona designada puede escribir subtítulos; pida a un moderador que se los encargue",
  "cannot write the subtitles to {file} ({error}); the transcript still has them":
    "no se pueden escribir los subtítulos en {file} ({error}); siguen en la transcripción",
  "cannot read {file} ({error})": "no se puede leer {file} ({error})",
  "You are no longer writing the captions.": "Usted ya no escribe los subtítulos.",
  "These words may not be in the transcript: {words}":
    "Puede que estas palabras no estén en la transcripción: {words}",
  "Your last captions may not have arrived. Join again now to send them.":
    "Puede que sus últimos subtítulos no hayan llegado. Vuelva a unirse ahora para enviarlos.",
  "A further line was still being written.": "Aún se estaba escribiendo otra línea.",
} as const;
