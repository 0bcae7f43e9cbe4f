// A meeting as an iCalendar file (RFC 5545), in this device's time zone.

import { utf8 } from "./node/bytes";

const MINUTE_MS = 60_000;
const DAY_MS = 24 * 60 * MINUTE_MS;
// A call that repeats keeps its hour through the changes of the clocks, for this long.
const DAYS_OF_ZONE = 10 * 366;
const LINE_BYTES = 75;
const DAYS = ["SU", "MO", "TU", "WE", "TH", "FR", "SA"];

export interface Appointment {
  /** Of the meeting. It outlasts a link. */
  id: string;
  title: string;
  description: string;
  link: string;
  start: Date;
  minutes: number;
  /** A recurrence rule, or nothing. */
  repeats: string;
}

const asText = (text: string): string =>
  text
    .replace(/[\\;,]/g, "\\$&")
    .replace(/\r\n?|\n/g, "\\n")
    .replace(/\p{Cc}/gu, " ");

function folded(line: string): string {
  const pieces = [""];
  for (const letter of line) {
    if (utf8(pieces.at(-1) + letter).length > LINE_BYTES) pieces.push(" ");
    pieces[pieces.length - 1] += letter;
  }
  return pieces.join("\r\n");
}

/** In minutes ahead of UTC. */
const offsetAt = (time: number): number => -new Date(time).getTimezoneOffset();

const asTime = (time: number, offset: number): string =>
  new Date(time + offset * MINUTE_MS).toISOString().replace(/[-:]|\..*/g, "");

const asOffset = (offset: number): string =>
  (offset < 0 ? "-" : "+") + asTime(0, Math.abs(offset)).slice(9, 13);

function observance(time: number, before: number): string[] {
  const after = offsetAt(time);
  const kind = after > before ? "DAYLIGHT" : "STANDARD";
  const offsets = [`TZOFFSETFROM:${asOffset(before)}`, `TZOFFSETTO:${asOffset(after)}`];
  return [`BEGIN:${kind}`, `DTSTART:${asTime(time, before)}`, ...offsets, `END:${kind}`];
}

function describeZone(name: string, from: number): string[] {
  const lines = observance(from, offsetAt(from));
  for (let day = from; day < from + DAYS_OF_ZONE * DAY_MS; day += DAY_MS) {
    const before = offsetAt(day);
    if (offsetAt(day + DAY_MS) === before) continue;
    let change = day;
    while (offsetAt(change) === before) change += MINUTE_MS;
    lines.push(...observance(change, before));
  }
  return ["BEGIN:VTIMEZONE", `TZID:${name}`, ...lines, "END:VTIMEZONE"];
}

/** Calendars show the start as one of the calls, even on a day that the rule leaves out. */
function firstCall(start: Date, repeats: string): number {
  const days = /BYDAY=([^;]+)/.exec(repeats)?.[1]!.split(",") ?? DAYS;
  const wait = Math.min(...days.map((day) => (DAYS.indexOf(day) - start.getDay() + 7) % 7));
  return new Date(start).setDate(start.getDate() + wait);
}

/** A calendar replaces the event that has the same. A series is known by its rule and its hour, whenever it starts. */
function uidOf(meeting: string, begins: number, repeats: string): string {
  const [day, hour] = asTime(begins, offsetAt(begins)).split("T");
  const rule = repeats === "FREQ=WEEKLY" ? DAYS[new Date(begins).getDay()] : repeats.replace(/\W/g, "");
  return [meeting, rule || day, hour].join("-");
}

export function calendarFile({ id, title, description, link, start, minutes, repeats }: Appointment): string {
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const begins = firstCall(start, repeats);
  const lines = [
    "BEGIN:VCALENDAR",
    "VERSION:2.0",
    "PRODID:-//Tidemesh//Invitation//EN",
    ...describeZone(zone, begins - DAY_MS),
    "BEGIN:VEVENT",
    `UID:${uidOf(id, begins, repeats)}`,
    // The later file wins. In seconds since 2020, since it must fit 31 bits.
    `SEQUENCE:${Math.max(0, Math.floor((Date.now() - Date.UTC(2020, 0)) / 1000))}`,
    `DTSTAMP:${asTime(Date.now(), 0)}Z`,
    `DTSTART;TZID=${zone}:${asTime(begins, offsetAt(begins))}`,
    `DURATION:PT${minutes}M`,
    ...(repeats ? [`RRULE:${repeats}`] : []),
    `SUMMARY:${asText(title)}`,
    `DESCRIPTION:${asText(description)}`,
    `LOCATION:${asText(link)}`,
    `URL:${new URL(link).href}`,
    // The link is the key to the meeting.
    "CLASS:PRIVATE",
    "END:VEVENT",
    "END:VCALENDAR",
  ];
  return lines.map((line) => `${folded(line)}\r\n`).join("");
}
