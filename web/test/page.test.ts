// Run by tests/operator/page_test.py, against five relays in Frankfurt, of which "absent" is down.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { browser, drawn, newerVerdict, openOverview, PAGE, relays, tabTo, visit } from "./browser";
import { testChanges } from "./changes";
import { testFinding } from "./finding";
import { testPreview } from "./preview";

const HOSTILE_ID = process.env.HOSTILE_ID ?? assert.fail("HOSTILE_ID must be one relay's id");
const PUBLIC_PAGE = process.env.PUBLIC_PAGE ?? assert.fail("PUBLIC_PAGE must be a node's public address");
const PHONE = { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true };

const overflow = (page: Page) =>
  page.evaluate(() => document.documentElement.scrollWidth - document.documentElement.clientWidth);

await test("the overview has the figures, and each status has its own shape", () =>
  visit({}, async (page) => {
    await openOverview(page);
    assert.equal(await page.locator("h1").innerText(), "4 of 5 relays verified");
    assert.match(await page.locator("#pulse").innerText(), /Newest verdict: epoch \d+, \d+ s old.*of 5 reports/s);
    assert.match(await page.getByRole("row", { name: /^Germany/ }).innerText(), /Germany\s+5\s+80%\s+\d\s+1\s+0/);
    const outlines = await page
      .locator(".tile .mark")
      .evaluateAll((marks) => marks.map((mark) => mark.getAttribute("d")));
    assert.equal(new Set(outlines).size, 3);
    await page.getByRole("button", { name: /^unverified/ }).click();
    await page.reload();
    await relays(page).first().waitFor();
    assert.deepEqual(await relays(page).allInnerTexts(), ["absent"]);
  }));

await test("an answer that comes just as the reader moves on leaves the new address alone", () =>
  visit({}, async (page) => {
    await page.addInitScript(() => {
      const parse = JSON.parse;
      JSON.parse = (text: string): unknown => {
        if (text.includes('"ada"') && location.hash.includes("relay")) location.hash = "#/?epoch=999999";
        return parse(text);
      };
    });
    await page.goto(`${PAGE}#/?relay=ada`);
    await page.waitForFunction(() => document.title === "Driftway Audit" && !location.hash.includes("relay"));
    assert.equal(await page.evaluate(() => location.hash), "#/?epoch=999999");
  }));

await test("a hostile id stays text", () =>
  visit({}, async (page) => {
    await openOverview(page);
    await page.getByRole("searchbox").fill(HOSTILE_ID);
    await relays(page).click();
    await drawn(page);
    assert.equal(await page.locator("h1:visible").textContent(), HOSTILE_ID);
    await page.getByRole("link", { name: "ada" }).click();
    await page.getByRole("region", { name: "Witnesses" }).getByRole("link", { name: HOSTILE_ID }).waitFor();
    assert.equal(await page.locator("main img").count(), 0);
  }));

await test("the policy refuses markup from a string", async () => {
  const page = await browser.newPage();
  await page.goto(PAGE);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b>'"), /TrustedHTML/);
  await page.close();
});

await test("a keyboard is enough", () =>
  visit({}, async (page) => {
    await openOverview(page);
    await tabTo(page, ".map > svg");
    await page.keyboard.press("+");
    const zoomed = await page.locator(".land").getAttribute("transform");
    assert.match(zoomed ?? "", /scale\(2\)/);
    await page.keyboard.press("ArrowRight");
    assert.notEqual(await page.locator(".land").getAttribute("transform"), zoomed);

    await tabTo(page, "input");
    await page.keyboard.type("BEN");
    await page.keyboard.press("Enter");
    await page.keyboard.press("Enter");
    await drawn(page);
    assert.equal(await page.locator(":focus").innerText(), "ben");
    await tabTo(page, ".history a");
    await page.keyboard.press("Enter");
    await newerVerdict(page).waitFor();
    await drawn(page);
    await page.keyboard.press("Shift+Tab");
    await page.keyboard.press("Enter");
    await page.getByRole("searchbox").waitFor();
    assert.deepEqual(await relays(page).allInnerTexts(), ["ben"]);
  }));

await test("it fits a phone", () =>
  visit(PHONE, async (page) => {
    await openOverview(page);
    assert.equal(await overflow(page), 0);
    await page.locator(".cluster").tap();
    await page.getByRole("button", { name: /filter: 50.1°N 8.7°E$/ }).waitFor();
    await relays(page).filter({ hasText: "onerror" }).tap();
    await drawn(page);
    assert.equal(await page.locator(".plot .mark").count(), 3);
    assert.equal(await overflow(page), 0);
  }));

await test("two fingers zoom the map, and a table's controls are tall enough for one", () =>
  visit(PHONE, async (page) => {
    await openOverview(page);
    for (const control of await page.locator("table :is(a, button):visible").all()) {
      assert.ok(((await control.boundingBox())?.height ?? 0) >= 36, await control.innerText());
    }
    const map = (await page.locator(".map > svg").boundingBox()) ?? assert.fail("there is no map");
    const fingers = (apart: number) =>
      [-apart, apart].map((dx, id) => ({ id, x: map.x + map.width / 2 + dx, y: map.y + map.height / 3 }));
    const screen = await page.context().newCDPSession(page);
    await screen.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: fingers(30) });
    await screen.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: fingers(90) });
    await screen.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await page.locator(".map > svg.zoomed").waitFor();
  }));

await test("a relay that is down, an unknown id, and an epoch or a network that the node lacks are each explained", () =>
  visit({}, async (page) => {
    await page.goto(`${PAGE}#/?relay=absent`);
    await page.getByText("The log holds no report from it").waitFor();
    await page.goto(`${PAGE}#/?relay=nobody`);
    await page.getByText("Not enrolled").waitFor();
    await page.goto(`${PAGE}#/?relay=ada&epoch=1000000`);
    await page.getByRole("alert").getByText("not final").waitFor();
    await page.goto(`${PAGE}#/?relay=ada&epoch=1&network=other`);
    await page.getByRole("alert").getByText("another network").waitFor();
  }));

await test("the public page works, and says that an epoch has been dropped", async () => {
  const page = await browser.newPage();
  await page.goto(`${PUBLIC_PAGE}#/?relay=ada`);
  await drawn(page);
  const error = { field: "epoch", cause: "this node does not keep the state of epoch 1" };
  await page.route("**/epochs/1/explanation?*", (route) => route.fulfill({ status: 404, json: { error } }));
  await page.goto(`${PUBLIC_PAGE}#/?relay=ada&epoch=1`);
  await page.getByRole("alert").getByText("does not keep").waitFor();
  await page.close();
});

await test("all text has a contrast of 4.5, in both schemes", async () => {
  const luminance = (colour: string): number => {
    const [red, green, blue] = colour.match(/[\d.]+/g)!.map((part) => ((Number(part) / 255 + 0.055) / 1.055) ** 2.4);
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
  };
  for (const colorScheme of ["light", "dark"] as const) {
    await visit({ colorScheme }, async (page) => {
      await openOverview(page);
      const paper = luminance(await page.evaluate(() => getComputedStyle(document.body).backgroundColor));
      // In one step, since the page redraws its clock, and an element that it has dropped has no colour.
      const inks = await page.evaluate(() =>
        Array.from(document.querySelectorAll("body *"), (each) => getComputedStyle(each).color),
      );
      for (const ink of new Set(inks)) {
        const ratio = (luminance(ink) + 0.05) / (paper + 0.05);
        assert.ok(Math.max(ratio, 1 / ratio) >= 4.5, ink);
      }
    });
  }
});

await testFinding();
await testChanges();
await testPreview();
await browser.close();
