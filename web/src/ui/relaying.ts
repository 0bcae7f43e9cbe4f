import { OFFER_KBPS, type RelayingChoice } from "../guest/pod/choice";
import type { Meeting } from "../meeting";
import { t } from "../words";
import { byId, setHidden, setText } from "./dom";

function describeTerms({ isPhone }: RelayingChoice): string {
  const address = t("Other guests can then learn your IP address, which shows roughly where you are.");
  const rate = OFFER_KBPS / 1000;
  const cost = isPhone
    ? t("This device passes nothing on.")
    : t("Uploads up to {rate} Mbit/s, or {size} GB an hour, so not for a metered line.", {
        rate,
        size: Math.round((rate * 3600) / 8000),
      });
  return `${address} ${cost} ${t("You can stop at any time, under Devices.")}`;
}

function describeUse({ consents, openLinks, relayedBytes }: RelayingChoice): string {
  const links =
    openLinks > 0
      ? t("You are linked to {n} other guest.|You are linked to {n} other guests.", { n: openLinks })
      : t("You are linked to no other guest just now.");
  const size = Math.ceil(relayedBytes / 1e5) / 10;
  return [consents && links, size > 0 && t("You have passed on {size} MB to other guests.", { size })]
    .filter(Boolean)
    .join(" ");
}

/** Asks a guest whether it may be linked to others, and shows what that has taken. */
export class RelayingView {
  private readonly choice = byId("relaying-choice");
  private readonly box = byId<HTMLInputElement>("relaying");

  constructor(private readonly meeting: Meeting) {
    this.box.addEventListener("change", () => meeting.node.relaying?.choose(this.box.checked));
  }

  update(): void {
    const { relaying, isBridged } = this.meeting.node;
    if (!relaying) return;
    relaying.isThrifty = this.meeting.audioOnly;
    this.box.checked = relaying.consents;
    // It is asked before the way in, and is among the devices from then on.
    const devices = byId(this.meeting.joined ? "device-choices" : "devices-in-lobby");
    if (this.meeting.joined && this.choice.parentElement !== devices) devices.append(this.choice);
    if (!this.meeting.joined && this.choice.nextElementSibling !== devices) devices.before(this.choice);
    setHidden(this.choice, isBridged || !relaying.isOffered);
    const title = relaying.isPhone ? t("Receive through other guests") : t("Pass the meeting on to others");
    setText(byId("relaying-title"), title);
    setText(byId("relaying-terms"), describeTerms(relaying));
    const use = describeUse(relaying);
    setText(byId("health-relaying"), use);
    setHidden(byId("health-relaying"), use === "");
  }
}
