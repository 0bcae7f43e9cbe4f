import { Meeting } from "./meeting";
import { LocalConnection } from "./node/local";
import { byId } from "./ui/dom";
import { showMeeting } from "./ui/page";

if ("VideoDecoder" in window && "AudioDecoder" in window) {
  // The lasting token is only ever in this tab's memory.
  const key = await (await fetch("key")).text();
  showMeeting(new Meeting(new LocalConnection(new URL(`/${key}/api`, location.href))));
} else {
  byId("unsupported").hidden = false;
}
