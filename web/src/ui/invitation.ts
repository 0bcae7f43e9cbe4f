import { parseInvitation } from "../guest/invitation";
import { urlOf } from "../guest/web_doors";
import type { Meeting } from "../meeting";
import { recall, remember } from "../memory";
import { runAddress } from "../node/run_address";
import { t } from "../words";
import { button, byId, element, setHidden, setText } from "./dom";
import { download } from "./download";
import { linkExtras } from "./link_extras";
import { phonePin } from "./phone_pin";

const USES = {
  link: "It opens in a browser, and in Tidemesh:",
  file: "They need this page’s file too, and paste the line into it:",
  command: "If they have Tidemesh installed, they run it in a terminal:",
} as const;
const PRIVATE_PAGE =
  "Nobody outside your own network can open this link: the name of its page is not a public one.";

const linkTo = (page: string, invitation: string) => `${page.split("#")[0]}#${invitation}`;

/** Safari allows it only straight after a click, and not once the node has answered. */
const copy = (text: string): Promise<boolean> =>
  navigator.clipboard.writeText(text).then(
    () => true,
    () => false,
  );

/** It is fetched while the node is known to be there: by the time of a click, another program may have its port. */
async function offerGuestFile(): Promise<void> {
  const link = byId<HTMLAnchorElement>("guest-file");
  const answer = await fetch(runAddress(link.download));
  if (!answer.ok) return;
  const file = await answer.blob();
  URL.revokeObjectURL(link.href);
  link.href = URL.createObjectURL(file);
}

/** Returns what shows the link for an invitation. */
function guestLinkOffer(offerExtras: (link: string) => void): (invitation: string) => void {
  const [page, link] = [byId<HTMLInputElement>("guest-page"), byId<HTMLTextAreaElement>("guest-link")];
  const complaint = element("p", "complaint");
  const copier = button("", () => void copy(link.value).then((done) => done && setText(copier, t("Copied"))));
  link.after(complaint, copier);
  return (invitation) => {
    // If the node has just stopped, the page says so.
    offerGuestFile().catch(() => {});
    page.value = recall("guestPage") ?? "";
    page.oninput = () => update(invitation);
    update(invitation);
  };

  function update(invitation: string): void {
    remember("guestPage", page.value);
    const typed = page.value.trim();
    const address = typed.includes("://") ? typed : `https://${typed}`;
    // A browser gives a page that came by plain HTTP neither decoders nor keys.
    const works = /^https:/i.test(address) && URL.canParse(address);
    link.value = linkTo(address, invitation);
    setText(
      complaint,
      works || !typed ? "" : t("For guests to get in, the address must begin with https://"),
    );
    setText(copier, t("Copy the guests’ link"));
    for (const each of [link, copier]) setHidden(each, !works);
    offerExtras(works ? link.value : "");
  }
}

const OF_THIS_MACHINE = /^(127\.|0\.0\.0\.0$|(0000:){7}000[01]$|fe[89ab][\da-f]:)/;
// RFC 1918, carrier-grade NAT and link-local, and RFC 4193. As in src/daemon/interfaces.cpp.
const OF_ONE_NETWORK =
  /^((10|172\.(1[6-9]|2\d|3[01])|192\.168|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7])|169\.254)(\.\d+)+$|f[cd][\da-f]{2}:)/;
// A name of one word, or one that is set aside for a network's own use.
const PRIVATE_NAME = /^[^.:]+$|\.(local|localhost|internal|lan|home|corp|home\.arpa)\.?$/;

/** Says who cannot use a link that leads to these hosts; nothing if anybody may be able to. */
export function describeReach(hosts: string[]): string {
  const beyond = hosts.filter((host) => !OF_THIS_MACHINE.test(host));
  const open = beyond.filter((host) => !OF_ONE_NETWORK.test(host) && !PRIVATE_NAME.test(host));
  const remedy = t(
    "Let somebody with a public address host the meeting, or run “tidemesh netcheck” to see how to open a port.",
  );
  if (beyond.length === 0)
    return t("Nobody can reach you with this link: it leads only to this computer. Connect to a network.");
  if (open.length === 0)
    return t("Nobody outside your own network can reach you with this link. {remedy}", { remedy });
  return open.every((host) => host.includes(":"))
    ? t("Outside your own network, only people with IPv6 can use this link. {remedy}", { remedy })
    : "";
}

/** The guests' page, while it waits for the invitation that is to go into it. */
let farPage: Promise<Blob> | null = null;

/** As `tidemesh join --far` writes it. */
export function saveFarPage({ node }: Meeting): void {
  farPage = fetch(runAddress("tidemesh-guest.html")).then((answer) => answer.blob());
  node.requestInvitation();
}

/** Copies each invitation that the node sends, and shows it too in case the clipboard is refused. */
export function showInvitations(meeting: Meeting): void {
  const { node } = meeting;
  const box = byId<HTMLTextAreaElement>("invitation-line");
  const offerExtras = linkExtras(meeting);
  const offerGuestLink = guestLinkOffer(offerExtras);
  let use = "";
  const copyAndTell = async () =>
    setText(
      byId("invitation-note"),
      `${(await copy(box.value)) ? t("Copied.") : t("Copy this line.")} ${use}`,
    );
  byId("invitation-copy").addEventListener("click", copyAndTell);
  node.invitation.listen(async (invitation) => {
    if (farPage) {
      const asked = farPage;
      farPage = null;
      const parts = [await asked, `<meta name="invitation" content="${invitation}">`];
      return download("tidemesh-far.html", new Blob(parts, { type: "text/html" }));
    }
    const parsed = parseInvitation(invitation);
    const { doors = [], webDoors = [] } = parsed ?? {};
    const pin = parsed ? phonePin(parsed) : "";
    setText(byId("phone-pin"), pin && t("If the meeting has a telephone number, its PIN is {pin}.", { pin }));
    const hosted = node.isGuest && location.protocol !== "file:";
    const page = hosted ? location.href : webDoors[0] && urlOf(webDoors[0]);
    box.value = page ? linkTo(page, invitation) : `tidemesh join ${invitation}`;
    use = t(page ? USES.link : node.isGuest ? USES.file : USES.command);
    await copyAndTell();
    const isPagePrivate = page && describeReach([new URL(page).hostname]) !== "";
    const reach = describeReach([...doors, ...webDoors].map(([host]) => host));
    setText(byId("invitation-reach"), reach || (isPagePrivate ? t(PRIVATE_PAGE) : ""));
    setHidden(byId("own-site"), !!page || node.isGuest);
    if (page || node.isGuest) offerExtras(page ? box.value : "");
    else offerGuestLink(invitation);
    const dialog = byId<HTMLDialogElement>("invitation");
    if (!dialog.open) dialog.showModal();
    dialog.scrollTop = 0;
  });
}
