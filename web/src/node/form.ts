import { type Label } from "../words";
import { sessionAddress } from "./keys";

/** Asks the program behind `tidemesh start`. Throws its refusal, in words for the user. */
export async function post(form: object): Promise<string> {
  const body = new TextEncoder().encode(JSON.stringify(form));
  if (body.length > 2 ** 20) throw new Error("that is over 1 MB: paste only the invitation" satisfies Label);
  // With no referrer, Firefox would also hide the origin, which the server checks.
  const request: RequestInit = { method: "POST", body, referrerPolicy: "origin" };
  const response = await fetch(sessionAddress("form"), request).catch(() => {
    throw new Error("Tidemesh has stopped, or is in a meeting already; start it again" satisfies Label);
  });
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}
