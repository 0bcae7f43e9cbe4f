import type { MeetingState, Member, PeerId, Standing, Status } from "../node/model";
import type { SavedCompany } from "../remembered";
import { Absences } from "./absences";

/** A node that is linked to no member still has a meeting while guests are in it. */
export const hasReachedMeeting = ({ joined, guest }: Status, people: Standing[]) =>
  joined || (!guest && people.some((person) => person.guest));

/** Who the user is in the meeting with. A host may wait alone, but nobody can tell a cut from the others' leaving. */
export class Company {
  private people: Standing[] = [];
  private listedUpTo: PeerId | undefined;
  private recording: PeerId[] = [];
  private senders: PeerId[] = [];
  private hadAnybody = false;
  private hadPersons = false;
  /** Those still listed who have taken part. A node that only relays may be on this side of a cut. */
  private persons = new Set<PeerId>();
  private absences = new Absences();

  get saved(): SavedCompany {
    const { hadAnybody, hadPersons } = this;
    return { hadAnybody, hadPersons, persons: [...this.persons], stays: [...this.absences.latest] };
  }

  restore({ hadAnybody, hadPersons, persons, stays }: SavedCompany): void {
    [this.hadAnybody, this.hadPersons, this.persons] = [hadAnybody, hadPersons, new Set(persons)];
    this.absences = new Absences(new Map(stays));
  }

  follow({ people, recording, listedUpTo }: MeetingState): void {
    [this.people, this.recording, this.listedUpTo] = [people, recording, listedUpTo];
  }

  noteSenders(members: Member[]): void {
    this.senders = members.filter(({ camera, microphone }) => camera || microphone).map(({ id }) => id);
  }

  /** Those who have gone are no longer missed. */
  forget(): void {
    this.hadAnybody = this.hadPersons = false;
    this.absences.forget();
  }

  /** The rest of the meeting has just come back, after a long time in which the user was with a part of it. */
  isBackFromCut({ id: self, streams }: Status, now: number): boolean {
    // Others come onto a large meeting's list, and go off it, without coming or going.
    const isSampled = (id: PeerId): boolean => id === self || id <= (this.listedUpTo ?? id);
    this.absences.keepFollowing(isSampled);
    // A sender stays listed long after it is lost.
    const listed = new Set([self, ...this.people.map(({ id }) => id).filter(isSampled)]);
    const reached = new Set(listed);
    const coming = new Set(
      streams.filter(({ state }) => state !== "unreachable").map(({ source }) => source),
    );
    for (const { source } of streams) if (source !== self && !coming.has(source)) reached.delete(source);
    return this.absences.follow(now, listed, reached, new Set([self, ...this.persons]));
  }

  isLost(status: Status): boolean {
    const others = this.people.filter(({ id }) => id !== status.id);
    const takesPart = ({ id, present, guest }: Standing) =>
      present || guest || this.recording.includes(id) || this.senders.includes(id) || this.persons.has(id);
    if (this.people.length > 0) this.persons = new Set(others.filter(takesPart).map(({ id }) => id));
    const [anybody, persons] = [status.links > 0 || others.some(({ guest }) => guest), this.persons.size > 0];
    this.hadAnybody ||= anybody;
    this.hadPersons ||= persons;
    return (
      !hasReachedMeeting(status, others) || (this.hadAnybody && !anybody) || (this.hadPersons && !persons)
    );
  }
}
