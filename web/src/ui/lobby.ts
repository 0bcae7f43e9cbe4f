import type { Input } from "../capture/input";
import type { Meeting } from "../meeting";
import { recall } from "../memory";
import { byId, setText, showTrack } from "./dom";
import { count } from "./words";

const METER_RANGE_DB = 60;

/** Lets the user choose among the devices of one kind. */
function offerDevices(select: HTMLSelectElement, input: Input, kind: MediaDeviceKind): void {
  const list = async () => {
    // Devices have no names until the user has allowed one.
    const devices = (await navigator.mediaDevices.enumerateDevices()).filter(
      (device) => device.kind === kind && device.label,
    );
    const inUse = input.track?.getSettings().deviceId ?? input.device;
    const options = devices.map(
      ({ label, deviceId }) => new Option(label, deviceId, false, deviceId === inUse),
    );
    select.replaceChildren(...(options.length > 0 ? options : [new Option("None available")]));
    select.disabled = options.length === 0;
  };
  select.addEventListener("change", () => input.choose(select.value));
  navigator.mediaDevices.addEventListener("devicechange", list);
  input.changed.listen(list);
  void list();
}

/** The preview, where the user checks name, camera and microphone before anything is sent. */
export class Lobby {
  private readonly name = byId<HTMLInputElement>("name");
  private named = false;

  constructor(private readonly meeting: Meeting) {
    offerDevices(byId("camera-device"), meeting.own.camera, "videoinput");
    offerDevices(byId("microphone-device"), meeting.own.microphone, "audioinput");
    this.name.addEventListener("input", () => (this.named = true));
    byId("join").addEventListener("submit", (event) => {
      event.preventDefault();
      meeting.join(this.name.value.trim());
    });
  }

  update(): void {
    const { own, members, status, joined } = this.meeting;
    showTrack(byId("preview"), joined ? null : own.camera.track);
    if (joined) return;
    if (!this.named && status) {
      this.named = true;
      this.name.value = recall("name") ?? status.name;
      this.name.select();
      this.name.focus();
    }
    const starting = own.camera.wanted && !own.camera.problem;
    setText(
      byId("preview-note"),
      own.camera.track ? "" : starting ? "Waiting for your camera…" : "Your camera is off",
    );
    byId("level").style.setProperty(
      "--share",
      String(Math.max(0, 1 + (own.speech?.level ?? -Infinity) / METER_RANGE_DB)),
    );

    const others = members.length - 1;
    const present =
      others > 0
        ? `${count(others, "other person is", "other people are")} here.`
        : "Nobody else is here yet.";
    setText(byId("lobby-count"), status?.joined ? present : "Looking for the meeting…");
  }
}
