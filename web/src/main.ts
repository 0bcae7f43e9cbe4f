import { Meeting } from "./meeting";
import { takeOverOrigin } from "./node/keys";
import { LocalConnection } from "./node/local";
import { byId } from "./ui/dom";
import { offerLanguages } from "./ui/language_switch";
import { showMeeting } from "./ui/page";

const isOwn = takeOverOrigin();
offerLanguages();
if ("VideoDecoder" in window && "AudioDecoder" in window) {
  if (isOwn) showMeeting(new Meeting(new LocalConnection(new URL(location.href))));
} else {
  byId("unsupported").hidden = false;
}
