/** What a node answers when it will not do something. It sends them in English. */
export const refusals = {
  "Tidemesh refused: {why}": "Tidemesh no lo permitió: {why}",
  "you are doing that too fast; wait a moment": "lo está haciendo demasiado rápido; espere un momento",
  "you are sending too fast; wait a moment": "está enviando demasiado rápido; espere un momento",
  "you are giving orders too fast; wait a moment": "está dando órdenes demasiado rápido; espere un momento",
  "{why}; try again in a moment": "{why}; vuelva a intentarlo en un momento",
  "{why}; try again in a moment, or give a whole id":
    "{why}; vuelva a intentarlo en un momento o indique un identificador completo",
  "{why}, or use `tidemesh chair new-link --now` and admit any who then have to wait":
    "{why}, o use `tidemesh chair new-link --now` y admita a quienes queden esperando",
  "the meeting held no call on {day}": "la reunión no tuvo ninguna llamada el {day}",
  "those minutes are too long for one answer; use `tidemesh minutes`":
    "el acta es demasiado larga para esta página; use `tidemesh minutes`",
  "the meeting did not take that": "la reunión no lo aceptó",
  "this node is still catching up with the meeting": "este nodo aún se está poniendo al día con la reunión",
  "this node is still learning who has come": "este nodo aún está averiguando quién ha llegado",
  "this node is still catching up with who is here": "este nodo aún está averiguando quién está presente",
  "this node has not heard what happened while it was away; try again once another member has come, or use {what}":
    "este nodo no sabe qué pasó en su ausencia; vuelva a intentarlo cuando llegue otro miembro, o use {what}",
  "{command}, after which some who first came meanwhile may have to be admitted":
    "{command}; después quizá deba admitir a quienes llegaron entretanto",
  "{command}, which undoes that chair's orders of that time, but for removals":
    "{command}, que anula las órdenes de ese moderador en ese periodo, salvo las expulsiones",
  "this node is still catching up, and has long waited for orders from {who}; if they never come, remove that member or dismiss that chair, and use {command} if it returns":
    "este nodo aún se está poniendo al día y lleva mucho esperando órdenes de {who}; si no llegan, expulse a ese miembro o quítele la moderación, y use {command} si vuelve",
  "only the organiser can do that": "solo el organizador puede hacerlo",
  "only the organiser can do that, and this node has not its key":
    "solo el organizador puede hacerlo, y este nodo no tiene su clave",
  "only a chair can do that; ask the organiser": "solo un moderador puede hacerlo; consulte al organizador",
  "this meeting has had all of its {count} admissions; open the door, or start a new meeting":
    "esta reunión agotó sus {count} admisiones; abra la puerta o inicie otra reunión",
  "the meeting takes no more orders from this chair; have another give that one":
    "la reunión no acepta más órdenes de este moderador; pida a otro que la dé",
  "you are in the waiting room; a chair must admit you first":
    "está en la sala de espera; antes un moderador debe permitirle entrar",
  "the meeting is locked; ask a chair to admit you":
    "la reunión está cerrada; pida a un moderador que le permita entrar",
  "a chair has removed you from this meeting": "un moderador le retiró el acceso a esta reunión",
  "a chair has muted you": "un moderador silenció su micrófono",
  "a chair has turned your camera off": "un moderador apagó su cámara",
  "all camera places are taken; yours is in the line for one":
    "no quedan lugares para cámaras; la suya está en la fila",
  "you have not joined the meeting; join first": "no se ha unido a la reunión; únase primero",
  "that is no order": "eso no es una orden",
  "there is no such request": "esa solicitud no existe",
  "those signatures fit no drafts": "esas firmas no corresponden a ningún borrador",
  "that is not signed by its author": "eso no lleva la firma de su autor",
  "a guest cannot say that": "un invitado no puede enviar eso",
  "this node is leaving the meeting": "este nodo está saliendo de la reunión",
  "this node is leaving the meeting; join again to give that order":
    "este nodo está saliendo de la reunión; vuelva a unirse para dar esa orden",
  "nobody in this meeting is called '{name}'; `tidemesh chair show` lists everybody":
    "nadie se llama «{name}» en esta reunión; `tidemesh chair show` muestra a todos",
  "only one other member has confirmed the latest orders":
    "solo otro miembro ha confirmado las últimas órdenes",
  "no other member has confirmed the latest orders": "ningún otro miembro ha confirmado las últimas órdenes",
  "no member who stays has confirmed the latest orders":
    "ningún miembro de los que se quedan ha confirmado las últimas órdenes",
  "{what}, as none can be reached": "{what}, porque no hay conexión con ninguno",
  "a name": "un nombre",
  "a title": "un título",
  "{what} may have at most {count} bytes": "{what} puede tener como máximo {count} bytes",
  "{what} must be one line of plain text": "{what} debe ser una sola línea de texto simple",
  "give the name that you vouch for": "escriba el nombre que verifica",
  "nobody is waiting": "no hay nadie esperando",
  "{what} because of a doubt": "{what} a causa de una duda",
  "{name} is a chair; the organiser must dismiss them first":
    "{name} modera; antes el organizador debe quitarle la moderación",
  "{name} is already a chair": "{name} ya modera",
  "{name} has been removed; admit them first": "se expulsó a {name}; readmita primero a esa persona",
  "{name} is not a chair": "{name} no modera",
  "the organiser is always a chair; hand the key over, and have its new holder do this":
    "el organizador siempre modera; entregue la clave y pida a quien la reciba que lo haga",
  "there can be 1 to {count} camera places": "puede haber de 1 a {count} lugares para cámaras",
  "this node's disk takes no more messages; free some space":
    "en el disco de este nodo no caben más mensajes; libere espacio",
  "the chat takes {count} MB from {what}, and that is used up; {why}":
    "el chat acepta {count} MB de {what}, y ya se agotaron; {why}",
  "each member": "cada miembro",
  "all whom one member has let in": "todas las personas que entraron por un mismo miembro",
  "begin a new meeting": "inicie otra reunión",
  "ask a chair to admit you": "pida su admisión a un moderador",
  "the message is empty": "el mensaje está vacío",
  "a message may have {most} bytes, not {count}": "un mensaje puede tener {most} bytes, no {count}",
  "a message must be plain text, with no control characters":
    "un mensaje debe ser texto simple, sin caracteres de control",
  "your message is in the chat, but nobody has been able to save it yet":
    "su mensaje está en el chat, pero nadie ha podido guardarlo aún",
  "your last message was not taken, so neither is this; send them again":
    "su mensaje anterior no se aceptó, así que este tampoco; vuelva a enviarlos",
  "you have been dismissed as a chair, so that order may be void":
    "usted ya no modera, así que esa orden puede ser nula",
  "that order is in force at your host, but no other member has confirmed it yet":
    "esa orden rige en su anfitrión, pero ningún otro miembro la ha confirmado aún",
  "the order is in force, but is not saved": "la orden rige, pero no se guardó",
  "the link is replaced, and `tidemesh invite` prints the new one, but it is not saved":
    "el enlace se cambió y `tidemesh invite` muestra el nuevo, pero no se guardó",
  "a chair has replaced the link; ask them for the new one": "un moderador cambió el enlace; pídale el nuevo",
  "another application is using this node's {what}; stop it first":
    "otra aplicación usa su {what} en este nodo; deténgala primero",
  "a cap must be at least {count} kbit/s": "el límite debe ser de al menos {count} kbit/s",
  "the guests are among the people, so they cannot be more":
    "los invitados cuentan en el total de personas, así que no pueden ser más",
  "that title is too long; shorten it": "ese título es demasiado largo; acórtelo",
  "choose a meeting": "elija una reunión",
  "a node is running already; open the address that it printed, or stop it with `tidemesh leave`":
    "ya hay un nodo en marcha; abra la dirección que mostró o deténgalo con `tidemesh leave`",
  'that is not an invitation: one starts with "{prefix}", and any member can make one with `tidemesh invite`':
    "eso no es una invitación: empiezan por «{prefix}» y cualquier miembro puede crear una con `tidemesh invite`",
  "the invitation is cut short or mistyped: copy all of it again":
    "la invitación está incompleta o mal escrita: vuelva a copiarla entera",
  "the invitation makes no sense: ask a member for a fresh one":
    "la invitación no es válida: pida una nueva a un miembro",
  "that holds two different invitations: give only the one that you mean":
    "ahí hay dos invitaciones distintas: pegue solo la que quiere usar",
  "that is over 1 MB: paste only the invitation": "eso ocupa más de 1 MB: pegue solo la invitación",
  "Tidemesh has stopped, or is in a meeting already; start it again":
    "Tidemesh se detuvo o ya está en una reunión; inícielo de nuevo",
  "the computer that brings you the meeting did not answer; look whether it was done, and try again":
    "el equipo que le trae la reunión no respondió; compruebe si se hizo y vuelva a intentarlo",
  "the computer that brings you the meeting drew up another order than yours, so none was given":
    "el equipo que le trae la reunión redactó una orden distinta de la suya, así que no se dio ninguna",
  "the computer that brings you the meeting drew up an admission for over a year, so none was given; look at your computer’s date":
    "el equipo que le trae la reunión redactó una admisión de más de un año, así que no se dio ninguna; revise la fecha de su equipo",
  "{what}: {why}; the node keeps trying while it runs":
    "{what}: {why}; el nodo seguirá intentándolo mientras esté en marcha",
  "the disk is nearly full, or failing": "el disco está casi lleno o está fallando",
  "the disk does not answer": "el disco no responde",
  "{why}; they are in force here, and the node goes on passing them on, so keep it running":
    "{why}; aquí ya rigen y el nodo sigue difundiéndolas, así que déjelo en marcha",
  "you have been dismissed as a chair meanwhile, so the order may not stand; ask the organiser":
    "entretanto usted dejó de moderar, así que la orden puede quedar sin efecto; consulte al organizador",
  "no working groups are open": "no hay grupos de trabajo abiertos",
  "there can be 1 to {count} rooms": "puede haber de 1 a {count} salas",
  "nobody's node has been told its region; start the nodes with --place":
    "ningún nodo tiene indicada su región; inicie los nodos con --place",
  "that is not your room; ask a chair to assign you to it":
    "esa no es su sala; pida a un moderador que se la asigne",
  "only a chair can speak to all rooms": "solo un moderador puede hablar a todas las salas",
  "you are in another room now, so that was not sent; send it again if it is meant for this one":
    "ahora está en otra sala, así que no se envió; envíelo de nuevo si es para esta",
  "files go to the whole meeting, so they can be sent only from the main room":
    "los archivos van a toda la reunión, así que solo se pueden enviar desde la sala principal",
  "captions go to the whole meeting, so none can be written from a working group":
    "los subtítulos van a toda la reunión, así que no se pueden escribir desde un grupo de trabajo",
  "a message in a working group may have {most} bytes, not {count}":
    "un mensaje en un grupo de trabajo puede tener {most} bytes, no {count}",
  "this room has too many people for so long a message; send it in pieces":
    "esta sala tiene demasiadas personas para un mensaje tan largo; envíelo por partes",
  "there can be {count} interpreters": "puede haber {count} intérpretes",
  "no other chair is here": "no hay ningún otro moderador presente",
  "that person is not here": "esa persona no está presente",
} as const;
