import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after } from "node:test";
import { chromium, type Page } from "playwright-core";

/** Opens a page in the Chromium that CHROMIUM names, or the one on PATH, until the test file ends. */
export async function openPage(): Promise<Page> {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1200, height: 700 } });
  page.setDefaultTimeout(120_000);
  return page;
}

/** Collects script errors and violations of the security policy. */
export function collectErrors(page: Page): string[] {
  const errors: string[] = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security Policy") && errors.push(message.text()));
  return errors;
}

/** Checks that the page fits a desktop and a phone, and saves both screenshots in dist/screenshots. */
export async function checkLayout(page: Page, name: string): Promise<void> {
  for (const [width, colorScheme] of [
    [380, "dark"],
    [1200, "light"],
  ] as const) {
    await page.setViewportSize({ width, height: 700 });
    await page.emulateMedia({ colorScheme });
    await page.screenshot({ path: join(import.meta.dirname, `../dist/screenshots/${name}-${width}.png`), fullPage: true });
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), width);
  }
}
