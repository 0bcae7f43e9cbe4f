export const votes = {
  Votes: "Votaciones",
  "Votes#short": "Votos",
  Vote: "Votar",
  "Ask a question": "Hacer una pregunta",
  Question: "Pregunta",
  "Choices, one to a line": "Opciones, una por línea",
  "Put it to the vote": "Someterla a votación",
  Yes: "Sí",
  No: "No",
  Abstain: "Abstención",
  "Close the vote": "Cerrar la votación",
  "Close the vote?": "¿Cerrar la votación?",
  "Nobody can vote any more, and it cannot be opened again.":
    "Nadie más podrá votar, y no se puede volver a abrir.",
  "A chair asks: {question}": "Un moderador pregunta: {question}",
  "The vote is closed: {question}": "Se cerró la votación: {question}",
  "See the result": "Ver el resultado",
  "{n} vote|{n} votes": "{n} voto|{n} votos",
  "Closed. {n} person voted.|Closed. {n} people voted.":
    "Cerrada. Votó {n} persona.|Cerrada. Votaron {n} personas.",
  "Nobody has voted yet.": "Aún no ha votado nadie.",
  "{n} person has voted so far.|{n} people have voted so far.":
    "Hasta ahora ha votado {n} persona.|Hasta ahora han votado {n} personas.",
  "{n} vote was still on its way at the close.|{n} votes were still on their way at the close.":
    "{n} voto seguía en camino al cierre.|{n} votos seguían en camino al cierre.",
  "{n} vote is left out because of a removal.|{n} votes are left out because of a removal.":
    "{n} voto no cuenta por una expulsión.|{n} votos no cuentan por una expulsión.",
  "Your vote is counted.": "Su voto ya se contó.",
  "Saved. Your vote will be counted.": "Guardado. Su voto se contará.",
  "You have changed it as often as one can.": "Ya lo cambió tantas veces como se permite.",
  "You can change it until the close.": "Puede cambiarlo hasta el cierre.",
  "Your vote came too late. It is not counted.": "Su voto llegó demasiado tarde. No se contó.",
  "Your vote is not counted, because of a removal.": "Su voto no cuenta por una expulsión.",
  "Your change came too late, so your earlier vote stands.":
    "Su cambio llegó demasiado tarde, así que vale su voto anterior.",
  "{n} vote came too late.|{n} votes came too late.":
    "{n} voto llegó demasiado tarde.|{n} votos llegaron demasiado tarde.",
  "{n} member was out of reach: {names}.|{n} members were out of reach: {names}.":
    "{n} miembro estaba sin conexión: {names}.|{n} miembros estaban sin conexión: {names}.",
  "Disputed: it was also closed at {counts}.": "En disputa: también se cerró con {counts}.",
  "Disputed: the chair who closed it has been dismissed.": "En disputa: quien la cerró ya no es moderador.",
  "This is the chair's count. Some of its ballots are not here.":
    "Este es el recuento del moderador. Aquí faltan algunos de sus votos.",
  "Waiting for the votes that are on their way…": "Esperando los votos que están en camino…",
  "Close it all the same?": "¿Cerrarla de todos modos?",
  "Votes that have not come will not count.": "Los votos que no hayan llegado no contarán.",
  "It is not known here yet whether your vote is counted.": "Aquí aún no se sabe si su voto se ha contado.",
  "Your vote was not taken.": "Su voto no se aceptó.",
  "Your change was not taken, so your earlier vote stands.":
    "Su cambio no se aceptó, así que vale su voto anterior.",
  "Still fetching the votes, so the counts may be short.":
    "Aún se están recibiendo los votos, así que pueden faltar algunos.",
  "Votes are not secret. Chairs can list who voted how, and every member's computer keeps that.":
    "El voto no es secreto. Los moderadores pueden ver quién votó qué, y el equipo de cada miembro lo guarda.",
  // A node's words.
  "a vote": "una votación",
  "a question": "una pregunta",
  "a choice": "una opción",
  "{what} cannot be empty": "{what} no puede estar vacía",
  "a question needs 2 to {most} choices, not {count}":
    "una pregunta necesita de 2 a {most} opciones, no {count}",
  "the choice '{choice}' is there twice": "la opción «{choice}» está repetida",
  "that question is open already": "esa pregunta ya está abierta",
  "{count} votes are open; close one first": "hay {count} votaciones abiertas; cierre una primero",
  "this node may lack ballots, so the vote is still open; try again later, or use `tidemesh chair close-vote --now`":
    "a este nodo le pueden faltar votos, así que la votación sigue abierta; inténtelo más tarde o use `tidemesh chair close-vote --now`",
  "that vote is closed": "esa votación está cerrada",
  "Only the last three closed votes are shown here. On a member's computer, “tidemesh vote” lists them all, and “tidemesh chair ballots” who voted how.":
    "Aquí solo se muestran las tres últimas votaciones cerradas. En el equipo de un miembro, «tidemesh vote» las enumera todas, y «tidemesh chair ballots» dice quién votó qué.",
} as const;
