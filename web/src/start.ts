// The page of `tidemesh start`, on which the user chooses a meeting before there is a node.
import { post } from "./node/form";
import { MAX_NAME_BYTES } from "./text";
import { button, byId, element, nameElement } from "./ui/dom";
import { limit } from "./ui/text_box";

const problem = byId("problem");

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

limit(byId<HTMLInputElement>("title"), MAX_NAME_BYTES);

interface Known {
  title: string;
  hosted: boolean;
  seconds_ago: number;
}

/** Two meetings may have one title. */
function offer({ title, hosted, seconds_ago }: Known, place: number): HTMLButtonElement {
  const name = title || "A meeting with no title";
  const when = new Date(Date.now() - 1000 * seconds_ago).toLocaleString(undefined, {
    dateStyle: "medium",
    timeStyle: "short",
  });
  const detail = `${hosted ? "You hosted it" : "You were invited"} · ${when}`;
  const made = button("", () => choose({ rejoin: place }));
  made.append(nameElement("span", name), element("small", "", detail));
  return Object.assign(made, { ariaLabel: name, ariaDescription: detail });
}

post({}).then((json) => {
  const known = JSON.parse(json) as Known[];
  byId("known").append(...known.map(offer));
  byId("earlier").hidden = known.length === 0;
}, complain);
