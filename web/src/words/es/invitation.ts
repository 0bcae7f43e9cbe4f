/** The dialog that invites somebody. */
export const invitation = {
  "Invite someone": "Invitar a alguien",
  "What joins this meeting": "Invitación a esta reunión",
  "In a browser, with nothing installed": "En un navegador, sin instalar nada",
  "No member serves the guests’ page, so there is no link yet. Send them":
    "Ningún miembro publica la página de invitados, así que aún no hay enlace. Envíeles",
  "the guests’ page": "la página de invitados",
  ", into which they paste that line. For phones, put that file on any HTTPS site, and give its address here.":
    ", donde pegarán esa línea. Para teléfonos, suba ese archivo a cualquier sitio HTTPS y escriba aquí su dirección.",
  "Where the guests’ page is": "Dirección de la página de invitados",
  "The link for guests": "Enlace para invitados",
  "The link as a QR code": "El enlace como código QR",
  "For a phone’s camera": "Para la cámara de un teléfono",
  "Starts, in your time zone": "Inicio, en su zona horaria",
  Minutes: "Minutos",
  Repeats: "Se repite",
  Never: "Nunca",
  "Every day": "Cada día",
  "On weekdays": "De lunes a viernes",
  "Every week": "Cada semana",
  "Download a calendar file": "Descargar para el calendario",
  "Anyone who has this can join, so send it privately.":
    "Cualquiera que tenga esto puede entrar, así que envíelo en privado.",
  Done: "Listo",
  Copy: "Copiar",
  "It opens in a browser, and in Tidemesh:": "Se abre en un navegador y en Tidemesh:",
  "They need this page’s file too, and paste the line into it:":
    "También necesitarán el archivo de esta página, para pegar en él la línea:",
  "If they have Tidemesh installed, they run it in a terminal:":
    "Si tienen Tidemesh instalado, deben ejecutarla en una terminal:",
  "Nobody outside your own network can open this link: the name of its page is not a public one.":
    "Nadie puede abrir este enlace desde fuera de su red: el nombre de la página no es público.",
  Copied: "Copiado",
  "For guests to get in, the address must begin with https://":
    "Para que los invitados puedan entrar, la dirección debe empezar por https://",
  "Copy the guests’ link": "Copiar el enlace para invitados",
  "Let somebody with a public address host the meeting, or run “tidemesh netcheck” to see how to open a port.":
    "Pida que aloje la reunión alguien con una dirección pública, o ejecute «tidemesh netcheck» para ver cómo abrir un puerto.",
  "Nobody can reach you with this link: it leads only to this computer. Connect to a network.":
    "Nadie puede conectarse con este enlace: solo lleva a este equipo. Conéctese a una red.",
  "Nobody outside your own network can reach you with this link. {remedy}":
    "Nadie puede conectarse con este enlace desde fuera de su red. {remedy}",
  "Outside your own network, only people with IPv6 can use this link. {remedy}":
    "Fuera de su red, solo quienes tengan IPv6 pueden usar este enlace. {remedy}",
  "Copied.": "Copiado.",
  "Copy this line.": "Copie esta línea.",
  "Tidemesh meeting": "Reunión de Tidemesh",
  "meeting.ics": "reunion.ics",
  "Join in a browser:\n{link}\n\nIf you have Tidemesh installed, paste the same link into it. Anyone who has the link can join, so keep it to yourself.":
    "Únase desde un navegador:\n{link}\n\nSi tiene Tidemesh instalado, pegue allí el mismo enlace. Cualquiera que tenga el enlace puede entrar, así que no lo comparta.",
  "If the meeting has a telephone number, its PIN is {pin}.":
    "Si la reunión tiene número de teléfono, su PIN es {pin}.",
} as const;
