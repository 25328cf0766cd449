import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { newerVerdict, openOverview, PAGE, tabTo, visit } from "./browser";

const panel = (page: Page) => page.locator(".preview");

/** With this place at the middle of the map. */
async function openMapAt(page: Page, lat: number, lon: number): Promise<void> {
  await page.goto(`${PAGE}#/?map=20_${lat}_${lon}`);
  await page.locator(".map > svg.zoomed").waitFor();
}

export async function testPreview(): Promise<void> {
  await test("a click on the map previews a relay there, and its link does the same", () =>
    visit({}, async (page) => {
      await openMapAt(page, 64.8, -19);
      await page.locator(".map > svg").click();
      for (let load = 0; load < 2; ++load) {
        await panel(page).getByText("No witness is near enough").waitFor();
        assert.match(await panel(page).innerText(), /Iceland, 64\.\d°N 1[89]\.\d°W.*IS would likely not offer/s);
        assert.equal(await page.locator(".map .prospect .mark").count(), 1);
        await page.reload();
      }
    }));

  await test("an answer goes with its verdict and with its place", () =>
    visit({}, async (page) => {
      await page.goto(`${PAGE}#/?epoch=1&preview=50.1_8.7_0.3`);
      await panel(page).getByText("had it joined in epoch 1.").waitFor();
      await newerVerdict(page).click();
      await panel(page)
        .getByText(/had it joined in epoch (?!1\.)/)
        .waitFor();
      await page.evaluate(() =>
        document.querySelector(".cluster")?.dispatchEvent(new MouseEvent("click", { bubbles: true })),
      );
      await page.waitForURL(/places=/);
      assert.doesNotMatch(await panel(page).innerText(), /Likely/);
      assert.doesNotMatch(page.url(), /preview/);
    }));

  await test("a double click only zooms, and a click at sea says so", () =>
    visit({}, async (page) => {
      let asked = 0;
      page.on("request", (request) => (asked += request.url().includes("/preview?") ? 1 : 0));
      await page.clock.install();
      await openMapAt(page, 30, -40);
      await page.locator(".map > svg").dblclick();
      await page.clock.runFor(1000);
      assert.doesNotMatch(page.url(), /preview/);
      await page.locator(".map > svg").click();
      await panel(page)
        .getByText(/^No preview: .* is at sea/)
        .waitFor();
      assert.equal(asked, 1);
    }));

  await test("a keyboard previews two lines on a phone, and the witnesses' ids stay text", () =>
    visit({ viewport: { width: 360, height: 740 } }, async (page) => {
      await openOverview(page);
      await tabTo(page, ".preview summary");
      await page.keyboard.press("Enter");
      for (const value of ["50.1", "8.7", "1"]) {
        await page.keyboard.press("Tab");
        await page.keyboard.type(value);
      }
      await page.keyboard.press("Enter");
      await panel(page).getByText("Likely verified:").waitFor();
      assert.match(await panel(page).innerText(), /DE would likely offer it.*4 within 100 km.*onerror/s);
      assert.match(await panel(page).locator("tbody").innerText(), /127\.\d+\.\d+\.\d+/);
      assert.equal(await page.locator("main img").count(), 0);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);

      await page.getByLabel("Line, in ms").fill("60");
      await page.keyboard.press("Enter");
      await panel(page).getByText("It needs a quicker line").waitFor();
    }));
}
