// The page of `tidemesh start`, on which the user chooses a meeting before there is a node.
import { post } from "./node/form";
import { takeOverOrigin } from "./node/keys";
import { MAX_NAME_BYTES } from "./text";
import { button, byId, element, nameElement } from "./ui/dom";
import { offerLanguages } from "./ui/language_switch";
import { limit } from "./ui/text_box";
import { dateTime, fromNode, live, liveAttribute, t } from "./words";

takeOverOrigin();
offerLanguages();
const problem = byId("problem");

function complain({ message }: Error): void {
  problem.replaceChildren(live(() => `${fromNode(message).replace(/^./, (first) => first.toUpperCase())}.`));
  problem.hidden = false;
}

/** The answer is the address of the new node's own page. */
function choose(form: object): void {
  problem.hidden = true;
  post(form).then((page) => location.replace(page), complain);
}

const deadline = byId<HTMLSelectElement>("deadline");

// The settings may name another. Until that is known, the node goes by them and not by what the list shows.
let isDeadlineKnown = false;
deadline.addEventListener("change", () => (isDeadlineKnown = true));
post({ usual: true }).then((ms) => {
  if (![...deadline.options].some(({ value }) => value === ms)) deadline.add(new Option(`${ms} ms`, ms));
  if (!isDeadlineKnown) deadline.value = ms;
  isDeadlineKnown = true;
}, complain);

for (const [form, field] of Object.entries({ join: "link", host: "title" })) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    choose({
      [form]: byId<HTMLInputElement>(field).value,
      deadline_ms: form === "host" && isDeadlineKnown ? Number(deadline.value) : undefined,
    });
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
  const name = (): string => title || t("A meeting with no title");
  const time = Date.now() - 1000 * seconds_ago;
  const detail = (): string => `${t(hosted ? "You hosted it" : "You were invited")} · ${dateTime(time)}`;
  const made = button("", () => choose({ rejoin: place }));
  made.append(nameElement("span", live(name)), element("small", "", live(detail)));
  liveAttribute(made, "aria-label", name);
  liveAttribute(made, "aria-description", detail);
  return made;
}

post({}).then((json) => {
  const known = JSON.parse(json) as Known[];
  byId("known").append(...known.map(offer));
  byId("earlier").hidden = known.length === 0;
}, complain);
