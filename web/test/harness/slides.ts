// A screen to share, and a way to tell whether it can be read at the other end.

import type { Page } from "playwright-core";
import { eventually } from "./patience";

declare global {
  interface Window {
    /** Slide 0 is a wall of small print. The others are tables. */
    drawSlide(number: number, canvas?: HTMLCanvasElement): HTMLCanvasElement;
    turnTo(number: number): void;
  }
}

/** Runs in the page, and stands in for getDisplayMedia. */
export function installSlides(): void {
  window.drawSlide = (number, canvas = document.createElement("canvas")) => {
    const pen = Object.assign(canvas, { width: 1920, height: 1080 }).getContext("2d", {
      willReadFrequently: true,
    })!;
    const write = (text: string, x: number, y: number, px: number, colour = "#1b2733") => {
      Object.assign(pen, { font: `${px}px Inter, sans-serif`, fillStyle: colour }).fillText(text, x, y);
    };
    const figure = (i: number) => String((Math.imul(i + 97 * number + 1, 0x9e3779b1) >>> 0) % 9000);
    pen.fillStyle = "#fff";
    pen.fillRect(0, 0, 1920, 1080);
    if (number === 0) {
      const words = "water shelter convoy bridge clinic north district fuel tonnes closed open".split(" ");
      for (let line = 0; line < 52; line++) {
        const word = (i: number) => words[Number(figure(line * 50 + i)) % 13] ?? figure(line + i);
        write(Array.from({ length: 40 }, (_, i) => word(i)).join(" "), 20, 30 + 20 * line, 14);
      }
      return canvas;
    }
    pen.fillStyle = "#14505c";
    pen.fillRect(0, 0, 1920, 170);
    write(`Situation report ${number}: shelters and supplies`, 100, 108, 60, "#fff");
    ["District", "People sheltered", "Water, litres", "Meals", "Road"].forEach((head, i) =>
      write(head, 100 + 360 * i, 270, 32, "#5b6b78"),
    );
    ["Riverside", "Old Town", "North Bank", "Harbour", "Hill Road", "Mill Lane", "Airport"].forEach(
      (name, row) => {
        const cells = [name, ...[1, 2, 3].map((i) => figure(5 * row + i)), row % 3 === 1 ? "closed" : "open"];
        cells.forEach((cell, i) =>
          write(cell, 100 + 360 * i, 365 + 90 * row, 38, cell === "closed" ? "#b3261e" : undefined),
        );
        pen.fillStyle = "#dde4e8";
        pen.fillRect(100, 305 + 90 * row, 1720, 2);
      },
    );
    write("Figures as of 06:00. Small print, to show that it can be read.", 100, 1010, 18);
    return canvas;
  };
  if (!isSecureContext) return; // a blank tab
  navigator.mediaDevices.getDisplayMedia = async () => {
    const canvas = window.drawSlide(1);
    const stream = canvas.captureStream();
    window.turnTo = (number) => window.drawSlide(number, canvas);
    // Like a real screen, it gives a picture to whoever starts to read it later.
    setInterval(() => canvas.getContext("2d")!.drawImage(canvas, 0, 0), 500);
    return stream;
  };
}

/** How many pixels of the screen that is shown large are far from those of a slide; all of them if none is shown. */
export function wrongPixels(page: Page, slide: number): Promise<number> {
  return page.evaluate((slide) => {
    const shown = document.querySelector<HTMLCanvasElement>("#large .screen canvas");
    if (shown?.width !== 1920 || !shown.checkVisibility()) return Infinity;
    const [seen, truth] = [shown, window.drawSlide(slide)].map(
      (canvas) => canvas.getContext("2d")!.getImageData(0, 0, 1920, 1080).data,
    );
    let wrong = 0;
    for (let green = 1; green < truth!.length; green += 4)
      wrong += Number(Math.abs(seen![green]! - truth![green]!) > 64);
    return wrong;
  }, slide);
}

/** Waits until not one pixel is far off, so every letter is as sharp as at the sharer's. */
export async function reads(page: Page, slide: number): Promise<void> {
  await eventually(`slide ${slide} can be read`, async () => {
    await page.locator('#large [data-picture="sharp"]').waitFor();
    return (await wrongPixels(page, slide)) === 0;
  });
}
