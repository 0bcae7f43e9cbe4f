import type { Tone } from "../news";
import { element, nameElement, setAvatar } from "../ui/dom";
import { t } from "../words";
import type { Overview, Troubled } from "./model";
import { meter, section, toned, verdictBox } from "./parts";
import { words } from "./words";

// Of the people. Above this it is the call that is in trouble, and not a few of them.
const MANY = 0.1;
// With more, a chair wants the sums before the names.
const FEW_NAMES = 6;

const toneOf = (bad: number, of: number): Tone => (bad === 0 ? "good" : bad > MANY * of ? "bad" : "warn");

function verdictOf(all: Overview): HTMLElement {
  const unreported = all.unreported > 0 ? ` ${words.unreported(all.unreported)}` : "";
  const detail = words.summary(all) + unreported;
  if (all.troubled > 0)
    return verdictBox(toneOf(all.troubled, all.people), words.inTrouble(all.troubled), detail);
  if (all.worst.length > 0) return verdictBox("warn", words.poorSpeakers(all.worst.length), detail);
  if (all.receiving === 0)
    return verdictBox("plain", t("Nothing to hear or see yet"), words.quietDetail(all.people) + unreported);
  return verdictBox(
    "good",
    unreported ? t("No trouble reported") : t("Everybody hears and sees well"),
    detail,
  );
}

function figure(label: string, bad: number, of: number): HTMLElement {
  const amount = element("p", "amount", element("b", "", words.number(of - bad)), ` ${words.outOf(of)}`);
  const parts = [element("p", "quiet", label), amount, meter(1 - bad / of)];
  return toned(toneOf(bad, of), element("div", "figure", ...parts));
}

function personRow(person: Troubled): HTMLElement {
  const avatar = element("div", "avatar");
  setAvatar(avatar, person);
  const who = element(
    "div",
    "who",
    element("p", "named", nameElement("span", person.name)),
    element("p", "cause", t(words.causes[person.cause].what)),
    element("p", "quiet", words.harm(person)),
  );
  const isGrave = person.viewers > 0 || person.speechLost > 0 || person.videoLost > 50;
  return toned(isGrave ? "bad" : "warn", element("li", "troubled", avatar, who));
}

function worstOf({ worst, troubled }: Overview): HTMLElement[] {
  if (worst.length === 0) return [];
  const unlisted = worst.reduce((left, { viewers }) => left - (viewers || 1), troubled);
  const more = unlisted > 0 ? [element("p", "quiet", words.andMore(unlisted))] : [];
  return [section(t("Who, worst first"), element("ul", "", ...worst.map(personRow)), ...more)];
}

function remediesOf({ causes }: Overview): HTMLElement[] {
  const rows = causes
    .filter(({ people }) => people > 0)
    .sort((a, b) => b.people - a.people)
    .map(({ cause, people }) => {
      const { what, remedy } = words.causes[cause];
      const head = element("p", "spread", t(what), element("b", "", words.number(people)));
      return element("li", "remedy", head, element("p", "quiet", t(remedy)));
    });
  return rows.length > 0 ? [section(t("What to do"), element("ul", "", ...rows))] : [];
}

function regionsOf({ regions }: Overview): HTMLElement {
  const heads = [t("Region"), t("Hear well"), t("See well"), t("Delay")];
  const rows = regions
    .filter(({ people }) => people > 0)
    .map((region) => {
      const { people } = region;
      const well = (bad: number): HTMLElement => {
        const amount = element("b", "", words.number(people - bad));
        return element(
          "td",
          "",
          bad > 0 ? toned(toneOf(bad, people), amount) : amount,
          ` ${words.outOf(people)}`,
        );
      };
      const name = Object.assign(element("th", "", words.regionName(region)), { scope: "row" });
      const delay = element("td", "", words.milliseconds(region.delayMs));
      return element("tr", "", name, well(region.hearBadly), well(region.seeBadly), delay);
    });
  const head = element("thead", "", element("tr", "", ...heads.map((text) => element("th", "", text))));
  return element("table", "regions", head, element("tbody", "", ...rows));
}

/** Who hears and sees well, and who does not. */
export function drawReception(all: Overview | null): HTMLElement[] {
  if (!all?.people)
    return [
      verdictBox(
        "plain",
        t("Waiting for news…"),
        all ? "" : t("Nothing is known while this page is not connected."),
      ),
    ];
  if (all.receiving === 0 && all.troubled === 0) return [verdictOf(all)];
  const isLong = all.worst.length > FEW_NAMES;
  const figures = [
    figure(t("Hear well"), all.hearBadly, all.people),
    figure(t("See well"), all.seeBadly, all.people),
  ];
  return [
    verdictOf(all),
    element("div", "figures", ...figures),
    ...(isLong ? [] : worstOf(all)),
    ...remediesOf(all),
    regionsOf(all),
    ...(isLong ? worstOf(all) : []),
    element("p", "small-print", t("This is what each person’s computer says of itself.")),
  ];
}
