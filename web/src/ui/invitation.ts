import type { Connection } from "../node/connection";
import { byId, setText } from "./dom";

/** Copies each invitation that the node sends, and shows it too in case the clipboard is refused. */
export function showInvitations(node: Connection): void {
  node.invitation.listen(async (invitation) => {
    const line = `tidemesh join ${invitation}`;
    const copied = await navigator.clipboard.writeText(line).then(
      () => true,
      () => false,
    );
    setText(
      byId("invitation-note"),
      `${copied ? "Copied." : "Copy this line."} They need Tidemesh installed, and run it in a terminal:`,
    );
    byId<HTMLTextAreaElement>("invitation-line").value = line;
    const dialog = byId<HTMLDialogElement>("invitation");
    if (!dialog.open) dialog.showModal();
  });
}
