// Run by tests/packages/restarted_test.py. The log stalled in epoch STALLED, and a restart went on at FIRST.
import assert from "node:assert/strict";
import { test } from "node:test";
import { browser, PAGE } from "./browser";

const [STALLED, FIRST] = [Number(process.env.STALLED), Number(process.env.FIRST)];
const page = await browser.newPage();
const faults: string[] = [];
page.on("pageerror", (error) => faults.push(error.message));

await test("seals are checked on both sides of the gap, in either order", async () => {
  for (const epoch of [FIRST + 1, STALLED - 1, FIRST]) {
    for (const relay of ["", "n1r0"]) {
      await page.goto(`${PAGE}#/?epoch=${epoch}${relay && `&relay=${relay}`}`);
      await page.getByText(`Seal checked. For epoch ${epoch},`).waitFor();
      await page.reload();
    }
  }
});

await test("the gap is named, and leads nowhere", async () => {
  await page.goto(`${PAGE}#/?epoch=${STALLED}`);
  await page.getByRole("alert").getByText(`skipped epoch ${STALLED}`).waitFor();
  await page.goto(`${PAGE}#/?epoch=${FIRST + 1}&relay=n1r0`);
  await page
    .locator(".history")
    .getByText(/no finding/i)
    .last()
    .waitFor();
  await page.goto(`${PAGE}#/?view=timeline&relay=n1r0`);
  await page.getByRole("cell", { name: "skipped by a restart" }).first().waitFor();
  await page.goto(`${PAGE}#/?view=changes&to=${FIRST + 1}`);
  await page.getByRole("region", { name: "Changes" }).waitFor();
  await page.goto(`${PAGE}#/?view=alarms`);
  await page.getByRole("heading", { name: /^(No alarm|\d+ alarms?)$/ }).waitFor();
  assert.deepEqual(faults, []);
});

await browser.close();
