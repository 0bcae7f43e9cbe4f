import assert from "node:assert/strict";
import { test } from "node:test";
import { calendarFile } from "../src/calendar";

const LINK = `https://call.example.org/#tidemesh1_${"x".repeat(200)}`;

function fileOf(title: string, start: string, repeats = "FREQ=DAILY"): string {
  const when = { start: new Date(start), minutes: 45, repeats };
  return calendarFile({ id: "1", title, description: LINK, link: LINK, ...when });
}

const linesOf = (file: string): string[] => file.replaceAll("\r\n ", "").split("\r\n");

void test("a title stays text, in lines of at most 75 bytes that split no letter", () => {
  const file = fileOf(`${"🌊".repeat(30)};a,b\\\r\nATTENDEE:x\rEND:VEVENT`, "2027-01-11T09:00");
  for (const line of file.split("\r\n"))
    assert(Buffer.byteLength(line) <= 75 && Buffer.from(line).toString() === line && !/[\r\n]/.test(line));
  assert(linesOf(file).includes(`SUMMARY:${"🌊".repeat(30)}\\;a\\,b\\\\\\nATTENDEE:x\\nEND:VEVENT`));
  assert(linesOf(file).includes(`URL:${LINK}`));
});

void test("a series that is downloaded again replaces itself, and no other call", () => {
  const uidOf = (start: string, repeats?: string): string =>
    /^UID:.*/m.exec(fileOf("Call", start, repeats))![0];
  assert.equal(uidOf("2027-01-11T09:00"), uidOf("2027-02-03T09:00"));
  assert.notEqual(uidOf("2027-01-11T09:00"), uidOf("2027-01-11T17:00"));
  assert.notEqual(uidOf("2027-01-11T09:00", ""), uidOf("2027-01-12T09:00", ""));
});

void test("a daily call keeps its hour when the clocks change", () => {
  process.env.TZ = "America/New_York";
  const text = linesOf(fileOf("Daily call", "2027-01-11T09:00")).join(" ");
  for (const part of [
    "DTSTART;TZID=America/New_York:20270111T090000 DURATION:PT45M",
    "BEGIN:DAYLIGHT DTSTART:20270314T020000 TZOFFSETFROM:-0500 TZOFFSETTO:-0400",
    "BEGIN:STANDARD DTSTART:20271107T020000 TZOFFSETFROM:-0400 TZOFFSETTO:-0500",
  ])
    assert(text.includes(part), part);
});

void test("a call on weekdays that is set up for a weekend begins on the Monday", () => {
  process.env.TZ = "America/New_York";
  const weekdays = "FREQ=WEEKLY;BYDAY=MO,TU,WE,TH,FR";
  for (const [chosen, repeats, first] of [
    ["12", weekdays, "12"],
    ["13", weekdays, "15"],
    ["14", weekdays, "15"],
    ["13", "FREQ=WEEKLY", "13"],
    ["13", "", "13"],
  ]) {
    const lines = linesOf(fileOf("Daily call", `2027-03-${chosen}T09:00`, repeats));
    assert(lines.includes(`DTSTART;TZID=America/New_York:202703${first}T090000`), `${chosen} ${repeats}`);
  }
});

void test("a call keeps its length if the clocks change during it", () => {
  process.env.TZ = "Europe/Zurich";
  const ends = linesOf(fileOf("Night", "2027-10-31T02:30")).filter((line) => /^(DTEND|DURATION)/.test(line));
  assert.deepEqual(ends, ["DURATION:PT45M"]);
});
