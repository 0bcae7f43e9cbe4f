import type { Tone } from "../news";
import { element } from "../ui/dom";
import { live, t } from "../words";
import type { Balance, Expected, Forecast } from "./model";
import { meter, redraw, section, toned, verdictBox } from "./parts";
import { words } from "./words";

const MOST: Expected = { people: 20_000, guests: 20_000, cameras: 256 };
const TONES: Record<Forecast["verdict"], Tone> = { yes: "good", tight: "warn", no: "bad" };

function balanceRow(
  label: string,
  { has, needs }: Balance,
  write: (n: number) => string,
  tone: Tone,
): HTMLElement {
  const head = element(
    "p",
    "spread",
    label,
    element("span", "quiet", words.balance(write(has), write(needs))),
  );
  return toned(has >= needs ? "good" : tone, element("div", "figure", head, meter(needs ? has / needs : 1)));
}

function drawForecast(forecast: Forecast): HTMLElement[] {
  const tone = TONES[forecast.verdict];
  const { title, detail } = words.verdicts[forecast.verdict];
  const relays = forecast.relays.map((each) => element("li", "remedy", words.addRelays(each.count, each)));
  const advice = [
    element("ul", "", ...relays),
    ...(forecast.fewerCameras ? [element("p", "", words.fewerCameras(forecast.fewerCameras))] : []),
    element(
      "p",
      "quiet",
      t("A relay is a computer that runs Tidemesh, with an open port and 100\u00a0Mbit/s of upload."),
    ),
  ];
  return [
    verdictBox(tone, t(title), t(detail)),
    balanceRow(t("Upload, Mbit/s"), forecast.uploadKbps, words.megabits, tone),
    balanceRow(t("Members with an open port"), forecast.openNodes, words.number, tone),
    balanceRow(t("Places for guests"), forecast.guestPlaces, words.number, tone),
    ...(relays.length > 0 ? [section(t("What to do"), ...advice)] : []),
    element(
      "p",
      "small-print",
      t(
        "This goes by the members and relays who are connected now. Those yet to come are taken to be near them.",
      ),
    ),
  ];
}

/** Whether the call that the chair expects will work. A box that is left empty shows what is taken for it. */
export class ForecastView {
  private readonly answer = element("div", "parts");
  private readonly boxes = (Object.keys(MOST) as (keyof Expected)[]).map((name) => {
    const input = Object.assign(element("input"), { type: "number", min: "0", max: String(MOST[name]) });
    return { name, input };
  });
  readonly root: HTMLElement;

  constructor() {
    const fields = this.boxes.map(({ name, input }) =>
      element("label", "field", element("span", "", live(words.expected[name])), input),
    );
    const question = section(live("The call that you expect"), element("div", "expected", ...fields));
    this.root = element("div", "scrolls", question, this.answer);
  }

  /** Null if it cannot be so. */
  get expected(): Partial<Expected> | null {
    if (!this.boxes.every(({ input }) => input.validity.valid)) return null;
    const typed: Partial<Expected> = {};
    for (const { name, input } of this.boxes) if (input.value) typed[name] = input.valueAsNumber;
    return (typed.guests ?? 0) > (typed.people ?? Infinity) ? null : typed;
  }

  update(forecast: Forecast | undefined): void {
    for (const { name, input } of this.boxes) input.placeholder = String(forecast?.expected[name] ?? "");
    if (!this.expected)
      return redraw(this.answer, [
        verdictBox("plain", t("Check those numbers"), words.possibleNumbers(MOST)),
      ]);
    redraw(
      this.answer,
      forecast && !forecast.countsTooMany ? drawForecast(forecast) : [verdictBox("plain", t("Waiting for news…"), "")],
    );
  }
}
