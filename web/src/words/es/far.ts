export const far = {
  "Far partner": "Participante lejano",
  "For those an ocean away: sound and pictures come later, to you and from you. The others are told, and keep their own deadline.":
    "Para quien está a un océano de distancia: el sonido y la imagen le llegan y salen más tarde. Se avisa a los demás, que conservan su plazo.",
  "No extra time": "Sin tiempo extra",
  "{ms} ms more": "{ms} ms más",
  "Far · {ms} ms": "Lejos · {ms} ms",
  "Far partner · {ms} ms": "Participante lejano · {ms} ms",
  "Far partner: up to {ms} ms later each way":
    "Participante lejano: hasta {ms} ms más de retraso en cada sentido",
  "You hear and are heard later than the others, so leave a pause before you answer.":
    "Usted oye y se le oye más tarde que a los demás, así que haga una pausa antes de responder.",
  "You are too far away for this meeting’s deadline. As a far partner you can see, hear and be heard, up to {ms} ms later than the others.":
    "Está demasiado lejos para el plazo de esta reunión. Como participante lejano puede ver, oír y hablar, hasta {ms} ms más tarde que los demás.",
  "Be a far partner": "Ser participante lejano",
  "You are a far partner, and later than the others. Your line is short, so it may not need that.":
    "Usted es participante lejano y va con más retraso que los demás. Su conexión tiene poco retraso, así que quizá no lo necesite.",
  "Drop the extra time": "Quitar el tiempo extra",
  "Most of the meeting is too far from you for its deadline. You can join as a far partner: save this page, leave here, and open it.":
    "La mayor parte de la reunión está demasiado lejos de usted para su plazo. Puede entrar como participante lejano: guarde esta página, salga de aquí y ábrala.",
  "Save the far partner’s page": "Guardar la página de participante lejano",
  "Deadline, ms": "Plazo, ms",
  "Set the deadline": "Aplicar el plazo",
  "A longer one includes those who are further away, and can make everybody later. It outlasts this call.":
    "Un plazo mayor incluye a quienes están más lejos y puede retrasar a todos. Sigue vigente después de esta llamada.",
  "the deadline": "el plazo",
} as const;
