// What tsc cannot see of the catalogue.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import ts from "typescript";
import { fromNode, list, t } from "../src/words";
import { spanish } from "../src/words/es";
import { refusals } from "../src/words/es/refusals";
import { warnings } from "../src/words/es/warnings";
import { chooseLanguage } from "../src/words/language";

const filesIn = (folder: string): string[] =>
  readdirSync(folder, { withFileTypes: true }).flatMap((entry) =>
    entry.isDirectory() ? filesIn(join(folder, entry.name)) : join(folder, entry.name),
  );
const read = (file: string): string => readFileSync(file, "utf8");
const holesOf = (text: string): string[] => [...(text.match(/\{\w+\}/g) ?? [])].sort();

test("a translation has the holes and the plural forms of its phrase", () => {
  for (const [phrase, translation] of Object.entries(spanish))
    assert.deepEqual(translation.split("|").map(holesOf), phrase.split("|").map(holesOf), phrase);
});

test("every text in the HTML is in the catalogue", () => {
  const html = read("static/index.html") + read("static/start.html");
  const texts = [...html.matchAll(/>([^<]+)|(?:title|placeholder|aria-label)="([^"]+)"/g)]
    .map(([, text, attribute]) => (text ?? attribute)!.replace(/\s+/g, " ").trim())
    .filter((text) => /[a-z]{2}/.test(text) && !/^(Tidemesh$|tidemesh1_|https:|Esta página)/.test(text));
  assert.ok(texts.length > 100);
  assert.deepEqual(
    texts.filter((text) => !(text in spanish)),
    [],
  );
});

test("every sentence in the code is in the catalogue", () => {
  const sentences: string[] = [];
  const visit = (node: ts.Node): void => {
    if (ts.isThrowStatement(node)) return;
    const isText = ts.isStringLiteral(node) || ts.isTemplateLiteralToken(node);
    if (isText && /^[A-Z][a-z]* [a-z]| [a-z]+ [a-z]+\.$/.test(node.text)) sentences.push(node.text);
    ts.forEachChild(node, visit);
  };
  for (const file of filesIn("src").filter((name) => name.endsWith(".ts") && !name.includes("words/es")))
    visit(ts.createSourceFile(file, read(file), ts.ScriptTarget.Latest));
  assert.ok(sentences.length > 200);
  assert.deepEqual(
    sentences.filter((text) => !(text in spanish)),
    [],
  );
});

test("the node still words its messages as the catalogue has them", () => {
  const sources = [...filesIn("../src"), ...filesIn("src/guest"), ...filesIn("src/node")]
    .map((file) =>
      read(file)
        .replace(/"\s*\n\s*"/g, "")
        .replaceAll('\\"', '"'),
    )
    .join("");
  const isGone = (phrase: string): boolean => phrase.split(/\{\w+\}/).some((part) => !sources.includes(part));
  assert.deepEqual(Object.keys({ ...refusals, ...warnings }).filter(isGone), []);
});

test("counts, measures and lists are written as each language does", () => {
  const samples = (): string[] => [
    ...[0, 1, 12_500].map((n) => t("{n} person|{n} people", { n })),
    t("{rate} Mbit/s", { rate: 1200.5 }),
    list(["Ana", "Inés"]),
    t("Chair#role"),
  ];
  chooseLanguage("en");
  assert.deepEqual(samples(), [
    "0 people",
    "1 person",
    "12,500 people",
    "1200.5 Mbit/s",
    "Ana and Inés",
    "Chair",
  ]);
  chooseLanguage("es");
  assert.deepEqual(samples(), [
    "0 personas",
    "1 persona",
    "12.500 personas",
    "1200,5 Mbit/s",
    "Ana e Inés",
    "Modera",
  ]);
});

test("a node's message is translated part by part, and what a user wrote stays as it is", () => {
  chooseLanguage("es");
  assert.equal(fromNode("a title may have at most 64 bytes"), "un título puede tener como máximo 64 bytes");
  assert.equal(fromNode("the door is already a chair"), "the door ya modera");
  assert.equal(t("Remove {name}?", { name: "{n}|$& #a" }), "¿Expulsar a {n}|$& #a?");
  for (const unknown of ["constructor", "something that a later node says"])
    assert.equal(fromNode(unknown), unknown);
  chooseLanguage("en");
  assert.equal(fromNode("Ben is already a chair"), "Ben is already a chair");
});
