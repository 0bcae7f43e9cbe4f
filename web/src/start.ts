// The page of `tidemesh start`, on which the user chooses a meeting before there is a node.
import { post } from "./node/form";
import { MAX_NAME_BYTES } from "./text";
import { button, byId } from "./ui/dom";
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

post({}).then((json) => {
  const titles = JSON.parse(json) as string[];
  const rejoin = (title: string, place: number) =>
    button(title || "A meeting with no title", () => choose({ rejoin: place }));
  byId("known").append(...titles.map(rejoin));
  byId("earlier").hidden = titles.length === 0;
}, complain);
