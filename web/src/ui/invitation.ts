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

/** Copies each invitation that the node sends, and shows it too in case the clipboard is refused. */
export function showInvitations(node: Connection): void {
  node.invitation.listen(async (invitation) => {
    const hosted = node.isGuest && location.protocol !== "file:";
    const line = hosted ? linkTo(location.href, invitation) : `tidemesh join ${invitation}`;
    const copied = await navigator.clipboard.writeText(line).then(
      () => true,
      () => false,
    );
    const use = hosted
      ? "They open it in a browser:"
      : node.isGuest
        ? "They need this page’s file too, and paste the line into it:"
        : "If they have Tidemesh installed, they run it in a terminal:";
    setText(byId("invitation-note"), `${copied ? "Copied." : "Copy this line."} ${use}`);
    byId<HTMLTextAreaElement>("invitation-line").value = line;
    offerGuestLink(invitation);
    const dialog = byId<HTMLDialogElement>("invitation");
    if (!dialog.open) dialog.showModal();
  });
}
