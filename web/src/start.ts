// The page of `tidemesh start`, on which the user chooses a meeting before there is a node.
import { button, byId } from "./ui/dom";

const MOST_SHOWN = 5;
const problem = byId("problem");

async function post(form: object): Promise<string> {
  // With no referrer, Firefox would also hide the origin, which the server checks.
  const request: RequestInit = { method: "POST", body: JSON.stringify(form), referrerPolicy: "same-origin" };
  const response = await fetch("form", request).catch(() => {
    throw new Error("Tidemesh has stopped, or is in a meeting already; start it again");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

function complain({ message }: Error): void {
  problem.textContent = `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
  problem.hidden = false;
}

/** The answer is the address of the new node's own page. */
function choose(form: object): void {
  problem.hidden = true;
  post(form).then((page) => location.replace(page), complain);
}

for (const [form, field] of Object.entries({ join: "link", host: "title" })) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    choose({ [form]: byId<HTMLInputElement>(field).value });
  });
}

post({}).then((json) => {
  const titles = (JSON.parse(json) as string[]).slice(0, MOST_SHOWN);
  const rejoin = (title: string, place: number) =>
    button(title || "A meeting with no title", () => choose({ rejoin: place }));
  byId("known").append(...titles.map(rejoin));
  byId("earlier").hidden = titles.length === 0;
}, complain);
