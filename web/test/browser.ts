// Chromium for the tests. Any script error or breach of the content policy fails the test.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, type TestContext } from "node:test";
import { chromium, type BrowserContextOptions, type Page } from "playwright-core";
import { PATIENCE_MS } from "./cluster.ts";

export const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
export const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
after(() => browser.close());

export const PHONE = { viewport: { width: 320, height: 700 }, isMobile: true, hasTouch: true };

export async function visit(
  t: TestContext,
  url: string,
  options: BrowserContextOptions = {},
  siblings: string[] = [],
) {
  const context = await browser.newContext({ locale: "en-US", ...options });
  const page = await context.newPage();
  context.setDefaultTimeout(PATIENCE_MS);
  const faults: string[] = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => {
    if (/Content.Security.Policy|Trusted/i.test(line.text())) faults.push(line.text());
  });
  page.on("request", (request) => {
    const { origin, search } = new URL(request.url());
    if (![new URL(url).origin, ...siblings].includes(origin) || search)
      faults.push(`requested ${request.url()}`);
  });
  t.after(async () => {
    await context.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  return page;
}

export async function assertFitsWidth(page: Page): Promise<void> {
  const widths = await page
    .locator("html, .scroller")
    .evaluateAll((all) => all.map((it) => it.scrollWidth));
  assert(Math.max(...widths) <= (page.viewportSize()?.width ?? 0), `widths: ${widths.join()}`);
}
