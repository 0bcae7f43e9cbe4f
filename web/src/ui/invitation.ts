import { parseInvitation } from "../guest/invitation";
import { recall, remember } from "../memory";
import type { Connection } from "../node/connection";
import { byId, setHidden, setText } from "./dom";

const linkTo = (page: string, invitation: string) => `${page.split("#")[0]}#${invitation}`;

function offerGuestLink(invitation: string): void {
  const [page, link] = [byId<HTMLInputElement>("guest-page"), byId<HTMLTextAreaElement>("guest-link")];
  const update = () => {
    remember("guestPage", page.value);
    link.value = linkTo(page.value.trim(), invitation);
    setHidden(link, page.value === "" || !page.validity.valid);
  };
  page.value = recall("guestPage") ?? "";
  page.oninput = update;
  update();
}

const OF_THIS_MACHINE = /^(127\.|0\.0\.0\.0$|(0000:){7}000[01]$|fe[89ab][\da-f]:)/;
// RFC 1918, carrier-grade NAT and link-local, and RFC 4193. As in src/daemon/interfaces.cpp.
const OF_ONE_NETWORK =
  /^((10|172\.(1[6-9]|2\d|3[01])|192\.168|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7])|169\.254)(\.\d+)+$|f[cd][\da-f]{2}:)/;

/** Says who cannot use a link that leads to these hosts; nothing if anybody may be able to. */
export function describeReach(hosts: string[]): string {
  const beyond = hosts.filter((host) => !OF_THIS_MACHINE.test(host));
  const open = beyond.filter((host) => !OF_ONE_NETWORK.test(host));
  const remedy =
    "Let somebody with a public address host the meeting, or run “tidemesh netcheck” to see how to open a port.";
  if (beyond.length === 0)
    return "Nobody can reach you with this link: it leads only to this computer. Connect to a network.";
  if (open.length === 0) return `Nobody outside your own network can reach you with this link. ${remedy}`;
  return open.every((host) => host.includes(":"))
    ? `Outside your own network, only people with IPv6 can use this link. ${remedy}`
    : "";
}

/** Safari allows it only straight after a click, and not once the node has answered. */
const copy = (text: string): Promise<boolean> =>
  navigator.clipboard.writeText(text).then(
    () => true,
    () => false,
  );

/** Copies each invitation that the node sends, and shows it too in case the clipboard is refused. */
export function showInvitations(node: Connection): void {
  const box = byId<HTMLTextAreaElement>("invitation-line");
  let use = "";
  const copyAndTell = async () =>
    setText(byId("invitation-note"), `${(await copy(box.value)) ? "Copied." : "Copy this line."} ${use}`);
  byId("invitation-copy").addEventListener("click", copyAndTell);
  node.invitation.listen(async (invitation) => {
    const hosted = node.isGuest && location.protocol !== "file:";
    box.value = hosted ? linkTo(location.href, invitation) : `tidemesh join ${invitation}`;
    use = hosted
      ? "They open it in a browser:"
      : node.isGuest
        ? "They need this page’s file too, and paste the line into it:"
        : "If they have Tidemesh installed, they run it in a terminal:";
    await copyAndTell();
    const hosts = parseInvitation(invitation)?.doors.map(([host]) => host);
    setText(byId("invitation-reach"), hosts ? describeReach(hosts) : "");
    offerGuestLink(invitation);
    const dialog = byId<HTMLDialogElement>("invitation");
    if (!dialog.open) dialog.showModal();
  });
}
