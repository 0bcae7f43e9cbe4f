// The page as one static file, for somebody who has no node. The invitation is in the address's fragment, which a
// browser sends to nobody.

import { Deadline } from "../far/deadline";
import { Meeting } from "../meeting";
import { recall, remember } from "../memory";
import { fromHex, toHex } from "../node/bytes";
import { byId, setHidden } from "../ui/dom";
import { offerLanguages } from "../ui/language_switch";
import { showMeeting } from "../ui/page";
import { fingerprintsOf } from "./certificate";
import { GuestConnection } from "./connection";
import { recoverGoodbyes } from "./goodbyes";
import { type Invitation, parseInvitation } from "./invitation";
import { Identity } from "./keys";
import { loadRoaming } from "./roaming";

/** This browser's, for good: a chair's word about a guest holds the next day too. */
function ownIdentity(): Promise<Identity> {
  const seed = recall("guestKey") ?? toHex(crypto.getRandomValues(new Uint8Array(32)));
  remember("guestKey", seed);
  return Identity.of(fromHex(seed));
}

function askForLink(): void {
  const box = byId<HTMLTextAreaElement>("link");
  setHidden(byId("link-form"), false);
  setHidden(byId("link-wrong"), location.hash === "");
  box.focus();
  byId("link-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const invitation = parseInvitation(box.value);
    if (invitation) location.hash = invitation.text;
    setHidden(byId("link-wrong"), invitation !== null);
  });
}

async function enter(invitation: Invitation): Promise<void> {
  const able = ["VideoDecoder", "AudioDecoder", "RTCPeerConnection"].every((name) => name in window);
  const identity = able && (await ownIdentity().catch(() => null));
  if (!identity) return setHidden(byId("unsupported"), false);
  const fingerprints = await fingerprintsOf(invitation.secret);
  const [roaming] = await Promise.all([loadRoaming(), recoverGoodbyes()]);
  const deadline = new Deadline(invitation.deadlineMs);
  showMeeting(new Meeting(new GuestConnection({ invitation, fingerprints, roaming, deadline }, identity)));
}

offerLanguages();
document.body.classList.add("guest");
addEventListener("hashchange", () => {
  remember("joined", false);
  location.reload();
});
// The page that a member saves for joining as a far partner has its own.
const own = document.querySelector<HTMLMetaElement>("meta[name=invitation]")?.content;
const invitation = parseInvitation(location.hash || (own ?? ""));
if (invitation) void enter(invitation);
else askForLink();
