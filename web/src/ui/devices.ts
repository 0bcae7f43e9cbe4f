import type { Input } from "../capture/input";
import type { Effect } from "../effects/effect";
import { EXTENSIONS_MS } from "../far/deadline";
import type { Meeting } from "../meeting";
import { live, t } from "../words";
import { byId, element, setText } from "./dom";

const METER_RANGE_DB = 60;

/** Lets the user choose among the devices of one kind. Returns what lists them afresh. */
function offer(id: string, kind: MediaDeviceKind, inUse: () => string, choose: (device: string) => void) {
  const select = byId<HTMLSelectElement>(id);
  select.addEventListener("change", () => choose(select.value));
  return (all: MediaDeviceInfo[]) => {
    // Devices have no names until the user has allowed one.
    const options = all
      .filter((device) => device.kind === kind && device.label)
      .map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === inUse()));
    select.replaceChildren(
      ...(options.length > 0 ? options : [element("option", "", live("The default one"))]),
    );
    select.disabled = options.length === 0;
  };
}

/** The choice of camera, microphone and speaker. It is in the lobby, and moves to a panel in the meeting. */
export class Devices {
  private readonly form = byId("device-choices");
  private readonly audioOnly = byId<HTMLInputElement>("audio-only");
  private readonly fieldLine = byId<HTMLInputElement>("field-line");
  private readonly extension = byId<HTMLSelectElement>("extension");
  private readonly fitsComputer = byId<HTMLInputElement>("fits-computer");
  private readonly effects: [HTMLInputElement, Effect<unknown>][];

  constructor(private readonly meeting: Meeting) {
    const { camera, microphone, quiet, blur } = meeting.own;
    this.effects = [
      [byId("suppress-noise"), quiet],
      [byId("blur-background"), blur],
    ];
    const { loudspeaker } = meeting.players;
    const offerInput = (input: Input, kind: MediaDeviceKind) =>
      offer(
        `${input.kind}-device`,
        kind,
        () => input.track?.getSettings().deviceId ?? input.device,
        (device) => input.choose(device),
      );
    const lists = [
      offerInput(camera, "videoinput"),
      offerInput(microphone, "audioinput"),
      offer(
        "speaker-device",
        "audiooutput",
        () => loudspeaker.device,
        (device) => loudspeaker.choose(device),
      ),
    ];
    const list = async () => {
      const all = await navigator.mediaDevices.enumerateDevices();
      for (const each of lists) each(all);
    };
    navigator.mediaDevices.addEventListener("devicechange", list);
    for (const input of [camera, microphone]) input.changed.listen(list);
    void list();
    byId("chime").addEventListener("click", () => void loudspeaker.chime());
    this.audioOnly.addEventListener("change", () => meeting.setAudioOnly(this.audioOnly.checked));
    this.fitsComputer.addEventListener("change", () => meeting.setFitsComputer(this.fitsComputer.checked));
    for (const [box, effect] of this.effects) box.addEventListener("change", () => effect.turn(box.checked));
    this.extension.append(...EXTENSIONS_MS.map((ms) => new Option("", String(ms))));
    this.extension.addEventListener("change", () =>
      meeting.node.deadline?.extend(Number(this.extension.value)),
    );
    this.fieldLine.addEventListener("change", () => meeting.node.field?.turn(this.fieldLine.checked));
  }

  update(): void {
    const { own, joined, audioOnly } = this.meeting;
    const home = byId(joined ? "devices-in-meeting" : "devices-in-lobby");
    if (this.form.parentElement !== home) home.prepend(this.form);
    this.audioOnly.checked = audioOnly;
    this.fitsComputer.checked = this.meeting.fitsComputer;
    for (const [box, effect] of this.effects) box.checked = effect.on;
    this.fieldLine.checked = this.meeting.node.isBridged;
    for (const [place, ms] of EXTENSIONS_MS.entries())
      setText(this.extension.options[place]!, ms > 0 ? t("{ms} ms more", { ms }) : t("No extra time"));
    const chosen = String(this.meeting.node.deadline?.extensionMs ?? 0);
    if (this.extension.value !== chosen) this.extension.value = chosen;
    const share = Math.max(0, 1 + (own.speech?.level ?? -Infinity) / METER_RANGE_DB);
    byId("level").style.setProperty("--share", String(share));
  }
}
