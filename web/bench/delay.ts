// Camera-to-screen delay and lip sync: web/run bench/delay.ts [SECONDS [CORES]]
// One browser in Miami and one in Washington, which can reach each other only through a relay, at 2% loss.
// Each browser is kept to so many cores of its own.

import { joinAs } from "../test/harness/browser";
import { startDemo } from "../test/harness/nodes";
import { confined, CORES } from "./cores";
import { owning, quantile, report } from "./script";
import { listenForBeeps, type Sighting, watchPictures } from "./studio";
import { delayOf, OTHERS_TILES, scorePictures, studioTab } from "./viewing";

const SECONDS = Number(process.argv[2] ?? 60);
const CORES_EACH = Number(process.argv[3] ?? 0);
const WARM_UP_MS = 8000;

/** How far each beep was heard ahead of the picture that was made with it. */
function soundLeads(beeps: Sighting[], pictures: Sighting[]): number[] {
  return beeps.flatMap((beep) => {
    const picture = pictures.find(({ made }) => Math.abs(made - beep.made) < 40);
    return picture ? [delayOf(picture) - delayOf(beep)] : [];
  });
}

await owning(async (owner) => {
  const demo = await startDemo(owner, "--speakers 0 --guests 2 --strict-nat");
  const chromium = (place: number) =>
    CORES_EACH ? confined("chromium", CORES.slice(place * CORES_EACH).slice(0, CORES_EACH)) : undefined;
  const [talker, listener] = await Promise.all([
    studioTab(owner, true, chromium(0)),
    studioTab(owner, false, chromium(1)),
  ]);
  await Promise.all([joinAs(talker, demo.pages[0], "Talker"), joinAs(listener, demo.pages[1]!, "Listener")]);
  await listener.waitForTimeout(WARM_UP_MS);
  await listener.evaluate(listenForBeeps);
  await Promise.all([talker, listener].map((page) => page.evaluate(watchPictures, OTHERS_TILES)));
  await listener.waitForTimeout(SECONDS * 1000);

  const [{ pictures, beeps }, silent] = await Promise.all([
    listener.evaluate(() => ({ pictures: window.pictures.flat(), beeps: window.beeps })),
    talker.evaluate(() => window.pictures.flat()),
  ]);
  const leads = soundLeads(beeps, pictures);
  report("picture, while silent", scorePictures([silent], SECONDS));
  report("picture, while talking", scorePictures([pictures], SECONDS));
  report("speech", {
    delay_p50_ms: quantile(beeps.map(delayOf), 0.5),
    delay_p95_ms: quantile(beeps.map(delayOf), 0.95),
    beeps: beeps.length,
    output_ms: 1000 * (await listener.evaluate(() => (window.ear!.context as AudioContext).outputLatency)),
  });
  await listener.keyboard.press("h");
  console.log("the page says".padEnd(24), await listener.getByText("in the network").textContent());
  report("sound ahead of picture", {
    least_ms: Math.min(...leads),
    median_ms: quantile(leads, 0.5),
    most_ms: Math.max(...leads),
  });
});
