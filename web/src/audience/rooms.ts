import type { News } from "../news";
import type { Connection } from "../node/connection";
import type { MeetingState, PeerId, Standing } from "../node/model";
import { isolated } from "../text";
import { t } from "../words";
import { ALL_ROOMS, type Audiences, companyOf, isGroup, MAIN_ROOM } from "./model";

// About 14 dB down: the floor's tone and turns can still be followed.
const FLOOR_GAIN = 0.2;

/** Where the user is, and whom they hear. The page sends only to the audience that this shows. */
export class Rooms {
  /** As in the last state that the page was sure of. */
  known: Audiences = {};
  private self: PeerId = "";

  /** `onMove` is called before anything can be sent to another audience. */
  constructor(
    private readonly node: Connection,
    private readonly news: News,
    private readonly onMove: () => void,
  ) {}

  /** The number of the room in which the user listens and writes. */
  get own(): number {
    return this.company % 256;
  }

  get company(): number {
    return companyOf(this.node.audience);
  }

  /** The language into which the user is interpreting now. */
  get ownLanguage(): string | undefined {
    return (this.known.rooms?.own ?? MAIN_ROOM) === MAIN_ROOM ? this.languageOf(this.self) : undefined;
  }

  get languages(): string[] {
    return [...new Set(this.known.interpreters?.map(({ language }) => language))].sort();
  }

  /** Who hears the user, in a few words. Empty in a plain call. */
  get summary(): string {
    const { rooms, language = "" } = this.known;
    if (rooms?.own === ALL_ROOMS) return t("Speaking to all rooms");
    if (this.ownLanguage) return t("Interpreting: {language}", { language: isolated(this.ownLanguage) });
    if (rooms) return this.nameOf(rooms.own);
    return this.languages.includes(language)
      ? isolated(language)
      : this.languages.length > 0
        ? t("Interpretation")
        : "";
  }

  nameOf(room: number): string {
    if (!isGroup(room)) return room === ALL_ROOMS ? t("Speaking to all rooms") : t("Main room");
    const name = this.known.rooms?.list[room]?.name;
    return name ? isolated(name) : t("Room {room}", { room });
  }

  languageOf(id: PeerId): string | undefined {
    return this.known.interpreters?.find((each) => each.id === id)?.language;
  }

  /** Whether the user sees and hears them. */
  isWith({ id, room = MAIN_ROOM }: Pick<Standing, "id" | "room">): boolean {
    if (id === this.self || room === ALL_ROOMS) return true;
    const language = room === MAIN_ROOM ? this.languageOf(id) : undefined;
    return room === this.own && (!language || language === this.known.language);
  }

  /** The floor is turned down while the chosen interpreter's microphone is on. */
  gainOf(source: PeerId, isOnAir: (id: PeerId) => boolean): number {
    const { interpreters = [], language } = this.known;
    const chosen = this.own === MAIN_ROOM ? interpreters.filter((each) => each.language === language) : [];
    const isFloor = !chosen.some(({ id }) => id === source);
    return isFloor && chosen.some(({ id }) => id !== this.self && isOnAir(id)) ? FLOOR_GAIN : 1;
  }

  /** A node that is catching up may hold old orders. */
  follow({ standing, people, audience = MAIN_ROOM, rooms, interpreters, language }: MeetingState): void {
    if (standing !== "admitted") return;
    const [hadRooms, languages] = [!!this.known.rooms, this.languages];
    [this.self, this.known] = [people[0]!.id, { audience, rooms, interpreters, language }];
    if (rooms?.free && !hadRooms)
      this.news.tell("room", "good", "Working groups are open. Choose one under Rooms.");
    if (this.languages.some((each) => !languages.includes(each)))
      this.news.tell("language", "good", "There is an interpreter. Choose a language under Rooms.");
    if (audience === this.node.audience) return;
    this.onMove();
    this.node.speakTo(audience);
    this.news.tell("room", "warn", () => this.newsOfMove());
  }

  private newsOfMove(): string {
    if (this.known.rooms?.own === ALL_ROOMS) return t("Every room hears you once you unmute.");
    const language = this.ownLanguage;
    return language
      ? t("You interpret into {language}. Once you unmute, only those who choose it hear you.", {
          language: isolated(language),
        })
      : t("You are now in: {room}. A move turns your microphone off.", { room: this.nameOf(this.own) });
  }
}
