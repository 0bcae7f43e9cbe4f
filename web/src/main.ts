import { Meeting } from "./meeting";
import { Connection } from "./node/connection";
import { byId } from "./ui/dom";
import { showMeeting } from "./ui/page";

if ("VideoDecoder" in window && "AudioDecoder" in window) {
  showMeeting(new Meeting(new Connection(new URL("api", location.href))));
} else {
  byId("unsupported").hidden = false;
}
