/** Why the page is not in touch with its node, or a guest with a host. */
export const connection = {
  "Tidemesh is not running on this computer. Run “tidemesh join” to start it again, and this page will carry on by itself.":
    "Tidemesh no está en marcha en este equipo. Ejecute «tidemesh join» para iniciarlo de nuevo y esta página continuará sola.",
  "Tidemesh on this computer is not answering. This page will carry on when it does.":
    "Tidemesh no responde en este equipo. Esta página continuará cuando responda.",
  "This address no longer opens the meeting. Use the one that Tidemesh printed when it last started.":
    "Esta dirección ya no abre la reunión. Use la que mostró Tidemesh la última vez que se inició.",
  "The computer that brought you the meeting has gone. This page is looking for another.":
    "El equipo que le traía la reunión se desconectó. Esta página está buscando otro.",
  "The meeting has no room for another guest: no member has upload to spare. The chair has been told, and this page goes on by itself when there is room.":
    "En la reunión no cabe otro invitado: a ningún miembro le sobra subida. Ya se avisó al moderador, y esta página continuará sola cuando haya lugar.",
  "The meeting has no room for another guest: no member has upload to spare. Join, and the chair will be told.":
    "En la reunión no cabe otro invitado: a ningún miembro le sobra subida. Entre, y se avisará al moderador.",
  "You have opened this meeting somewhere else. Reload this page to go on here.":
    "Abrió esta reunión en otro lugar. Recargue esta página para seguir aquí.",
  "This page keeps trying.": "Esta página sigue intentándolo.",
  "A computer of the meeting answers, but the handshakes with it keep failing. Something on the way, such as a VPN or a firewall, drops or alters packets. Try without the VPN, or on another network.":
    "Un equipo de la reunión responde, pero la conexión con él falla una y otra vez. Algo en el camino, como una VPN o un cortafuegos, descarta o altera paquetes. Pruebe sin la VPN o en otra red.",
  "The computers that answer run an older Tidemesh than this page. Ask the organiser to update them, or for the guests' page that came with their version.":
    "Los equipos que responden usan un Tidemesh más antiguo que esta página. Pida al organizador que los actualice o que le envíe la página de invitados de esa versión.",
  "This page is older than the meeting's Tidemesh. Reload it, or ask the organiser for the new guests' page.":
    "Esta página es más antigua que el Tidemesh de la reunión. Recárguela o pida al organizador la nueva página de invitados.",
  "Nobody in the meeting answers, because this device is offline.":
    "Nadie responde en la reunión porque este dispositivo no tiene conexión.",
  "Nobody in the meeting answers at the addresses in this link, and Firefox cannot try the names in it. If the meeting has begun, open the link in Chrome or Edge, or ask for a fresh one.":
    "Nadie responde en las direcciones de este enlace, y Firefox no puede probar los nombres que contiene. Si la reunión ya empezó, abra el enlace en Chrome o Edge, o pida uno nuevo.",
  "Nobody in the meeting answers. This link leads only into a private network, so you must be on that network or its VPN.":
    "Nadie responde en la reunión. Este enlace solo lleva a una red privada, así que debe estar en esa red o en su VPN.",
  "Nobody in the meeting answers. It may not have begun, the link may be out of date, or this network may block it.":
    "Nadie responde en la reunión. Puede que no haya empezado, que el enlace esté desactualizado o que esta red la bloquee.",
  "This browser also holds back direct connections (WebRTC), by a setting, an extension or a policy: try another.":
    "Además, este navegador impide las conexiones directas (WebRTC) por un ajuste, una extensión o una política: pruebe con otro.",
  "If you are on the host's own network, allow this site access to the local network in your browser's settings.":
    "Si está en la misma red que el anfitrión, permita a este sitio acceder a la red local en los ajustes del navegador.",
  "Somebody with a newer version of Tidemesh could not get in. The members must upgrade.":
    "Alguien con una versión más reciente de Tidemesh no pudo entrar. Los miembros deben actualizarlo.",
  "This meeting runs a newer version of Tidemesh. Upgrade yours to get in.":
    "Esta reunión usa una versión más reciente de Tidemesh. Actualice la suya para entrar.",
  "Somebody with an older version of Tidemesh was refused. Tell them to upgrade.":
    "Se rechazó a alguien con una versión anterior de Tidemesh. Pídale que la actualice.",
  "This meeting runs an older version of Tidemesh. Ask its members to upgrade.":
    "Esta reunión usa una versión anterior de Tidemesh. Pida a sus miembros que la actualicen.",
} as const;
