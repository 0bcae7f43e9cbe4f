/** What a node warns a chair of, and what its recorder complains of. It sends them in English. */
export const warnings = {
  "muting everybody": "silenciar a todos",
  "the door": "la puerta",
  "the link": "el enlace",
  "the title": "el título",
  "the spotlight": "el primer plano",
  "the camera places": "los lugares para cámaras",
  "the admission of {who}": "la admisión de {who}",
  "the camera of {who}": "la cámara de {who}",
  "the microphone of {who}": "el micrófono de {who}",
  "whether {who} chairs": "si {who} modera",
  "{name}({id}), says {witness}": "{name}({id}), según {witness}",
  "cannot make {folder} ({error})": "no se puede crear {folder} ({error})",
  "cannot create {file} ({error}); choose another name":
    "no se puede crear {file} ({error}); elija otro nombre",
  "cannot write {file} ({error}); what was written so far still plays":
    "no se puede escribir en {file} ({error}); lo ya escrito se puede reproducir",
  "this machine's FFmpeg cannot encode H.264 and AAC; install one that has libx264":
    "el FFmpeg de este equipo no codifica H.264 y AAC; instale uno que tenga libx264",
  "some of what {name} sends is not being recorded: {why}":
    "parte de lo que envía {name} no se está grabando: {why}",
  "this machine cannot decode their video in time": "este equipo no puede decodificar su video a tiempo",
  "their camera's pictures are damaged, or need too much memory":
    "las imágenes de su cámara están dañadas o necesitan demasiada memoria",
  "their camera stands still or is blank, because frames are lost or it sends too few key frames":
    "su cámara está detenida o en blanco porque se pierden fotogramas o envía muy pocos fotogramas clave",
  "their camera stands still or is blank, because it has stopped, has no room or awaits a key frame":
    "su cámara está detenida o en blanco porque se apagó, no tiene lugar o espera un fotograma clave",
  "there are more cameras and screens than the picture has tiles":
    "hay más cámaras y pantallas que recuadros en la imagen",
  "more of their speech came at once than there is time for":
    "llegó de golpe más voz de la que cabe en ese tiempo",
  "their speech did not reach this program in time": "su voz no llegó a tiempo a este programa",
  "their video does not reach this node, or its line has no room for it":
    "su video no llega a este nodo o no cabe en la conexión",
  "the file lacks some of the meeting, at {times}": "al archivo le falta parte de la reunión, en {times}",
  "the node does not answer, and nothing is recorded meanwhile":
    "el nodo no responde, y entretanto no se graba nada",
  "six people sound at once among many microphones, and any quieter voice is not recorded":
    "suenan seis personas a la vez entre muchos micrófonos, y no se graba ninguna voz más baja",
  "the picture stands still, because this program was held up or the disk or the encoder has stalled":
    "la imagen está detenida porque este programa se demoró o el disco o el codificador se atascó",
  "no font here has the letters of the name {name}, so its id is shown too; install the Noto fonts":
    "ninguna fuente tiene las letras del nombre {name}, así que se muestra también su id; instale las fuentes Noto",
  "cannot write the subtitles to {file} ({error}); the transcript still has them":
    "no se pueden escribir los subtítulos en {file} ({error}); siguen en la transcripción",
  "the disk or the encoder has stalled": "el disco o el codificador se atascó",
  "nothing could be recorded for {count} min, and that time is left out of the file":
    "no se pudo grabar nada durante {count} min, y ese tiempo se omite del archivo",
  "the file has {count} s without a picture: this program was held up, or {why}":
    "el archivo tiene {count} s sin imagen: este programa se demoró, o {why}",
  "this node is cut off or out of the meeting, and nobody else is recorded meanwhile":
    "este nodo está desconectado o fuera de la reunión, y entretanto no se graba a nadie más",
  "this node has lost touch with some members, and does not know whether they have spoken":
    "este nodo perdió el contacto con algunos miembros y no sabe si han hablado",
  "this node has lost touch with their microphone, so what they say is unknown":
    "este nodo perdió el contacto con su micrófono, así que no se sabe qué dice",
  "the working groups": "los grupos de trabajo",
  "whether {who} interprets": "si {who} interpreta",
} as const;
