import { Meeting } from "./meeting";
import { LocalConnection } from "./node/local";
import { byId } from "./ui/dom";
import { offerLanguages } from "./ui/language_switch";
import { showMeeting } from "./ui/page";

offerLanguages();
if ("VideoDecoder" in window && "AudioDecoder" in window) {
  showMeeting(new Meeting(new LocalConnection(new URL(location.href))));
} else {
  byId("unsupported").hidden = false;
}
