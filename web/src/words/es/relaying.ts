/** Guests who pass the meeting on to each other. */
export const relaying = {
  "Pass the meeting on to others": "Retransmitir la reunión a otros",
  "Receive through other guests": "Recibir a través de otros invitados",
  "Other guests can then learn your IP address, which shows roughly where you are.":
    "Otros invitados podrán conocer su dirección IP, que indica aproximadamente dónde está.",
  "This device passes nothing on.": "Este dispositivo no retransmite nada.",
  "Uploads up to {rate} Mbit/s, or {size} GB an hour, so not for a metered line.":
    "Envía hasta {rate} Mbit/s, o {size} GB por hora: no lo active si tiene datos limitados.",
  "You can stop at any time, under Devices.": "Puede desactivarlo cuando quiera, en Dispositivos.",
  "You are linked to {n} other guest.|You are linked to {n} other guests.":
    "Tiene conexión con {n} invitado más.|Tiene conexión con {n} invitados más.",
  "You are linked to no other guest just now.": "Ahora no tiene conexión con ningún otro invitado.",
  "You have passed on {size} MB to other guests.": "Ha retransmitido {size} MB a otros invitados.",
} as const;
