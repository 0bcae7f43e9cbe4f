import { canCapture } from "./capture/read_track";
import { Meeting } from "./meeting";
import { Connection } from "./node/connection";
import { byId } from "./ui/dom";
import { showMeeting } from "./ui/page";

if ("VideoDecoder" in window && "AudioDecoder" in window) {
  const meeting = new Meeting(new Connection(new URL("api", location.href)));
  showMeeting(meeting);
  if (canCapture()) meeting.own.start();
} else {
  byId("unsupported").hidden = false;
}
