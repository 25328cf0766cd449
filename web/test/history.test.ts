// Run by tests/operator/history_test.py, against five relays in Frankfurt, of which "mortal" was offline by epoch DIED.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { browser, drawn, openOverview, PAGE, visit } from "./browser";
import { testQuestions } from "./questions";
import { testReading } from "./reading";
import { testWatching } from "./watching";

const HOSTILE_ID = process.env.HOSTILE_ID ?? assert.fail("HOSTILE_ID must be one relay's id");
const DIED = process.env.DIED ?? assert.fail("DIED must be an epoch");

const open = (page: Page, name: string) => page.getByRole("navigation").getByRole("link", { name }).click();

/** Five relays are too few to raise an alarm, so one is put into the node's answers. */
async function raiseAlarm(page: Page): Promise<void> {
  const answerWith = (pattern: string, row: object) =>
    page.route(pattern, async (route) => {
      await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), rows: [row] } });
    });
  const common = { epoch: Number(DIED), claimed_country: "IS", signs: "beats-light shifted" };
  await answerWith("**/history/alarms.json*", { ...common, closed_at: "2027-03-01T05:00:00Z", relays: 1 });
  await answerWith("**/epochs/*/alarms.json*", { ...common, id: HOSTILE_ID, claimed_lat: 64.1, claimed_lon: -21.9 });
}

await test("a relay's timeline shows when it lost its verdict, and leads to that evidence", () =>
  visit({}, async (page) => {
    await page.goto(`${PAGE}#/?relay=mortal`);
    const timeline = page.getByRole("region", { name: "Timeline" });
    const alive = await timeline.locator(".span:is(.verified, .vouched)").first().boundingBox();
    const dead = await timeline.locator(".span.unverified").last().boundingBox();
    assert.ok(alive && dead && alive.x < dead.x && alive.height > dead.height);
    await timeline
      .getByRole("row", { name: /\bverified/ })
      .first()
      .getByRole("link", { name: /^\d/ })
      .click();
    await page
      .locator(".answer")
      .getByText(/^Verified/)
      .waitFor();
  }));

await test("a relay whose evidence is gone still has its timeline", () =>
  visit({}, async (page) => {
    await page.goto(`${PAGE}#/?relay=mortal&epoch=1000000`);
    await page.getByRole("link", { name: "Its findings over time" }).click();
    await page.getByRole("region", { name: "mortal" }).locator(".span.unverified").last().waitFor();
    assert.equal(await page.getByRole("alert").filter({ hasText: /./ }).count(), 0);
  }));

await test("a chosen country gets a timeline, whose dates outlast a reload", () =>
  visit({}, async (page) => {
    await openOverview(page);
    await page.getByRole("button", { name: "Germany" }).click();
    await page.getByRole("region", { name: "Germany over time" }).getByText("5 relays").waitFor();
    await page.getByRole("link", { name: "Each epoch" }).click();
    await page.getByLabel("From").fill(DIED);
    await page.getByLabel("To", { exact: true }).fill(DIED);
    await page.keyboard.press("Enter");
    await page.getByText(`Epoch ${DIED} to ${DIED}.`).waitFor();
    await page.reload();
    assert.match(await page.locator(".look-back tbody tr").innerText(), /UTC\s+5\s+4\s+\d\s+1\s+0\s+0$/);
    const file = await page.locator(".look-back").getByRole("link", { name: "CSV" }).getAttribute("href");
    assert.match(await (await page.request.get(PAGE + file)).text(), new RegExp(`^epoch,.*\n${DIED},.*,complete,5,4,`));
  }));

await test("what changed names the relay, and its tiles filter", () =>
  visit({}, async (page) => {
    const answer = await page.request.get(`${PAGE}v1/history/relay.json?relay=mortal`);
    const { rows } = (await answer.json()) as { rows: { status: string; first_epoch: number }[] };
    await page.goto(`${PAGE}#/?view=changes&from=${rows.find(({ status }) => status === "verified")?.first_epoch}`);
    assert.match(await page.getByRole("row", { name: /^mortal/ }).innerText(), /No longer verified.*Germany.*offline/s);
    await page.getByRole("button", { name: /^Joined/ }).click();
    assert.equal(await page.getByRole("row", { name: /^mortal/ }).count(), 0);
  }));

await test("an alarm is announced on the overview, and lists its relays as text", () =>
  visit({}, async (page) => {
    await page.goto(`${PAGE}#/?view=alarms`);
    await page.getByRole("heading", { name: "No alarm" }).waitFor();
    await raiseAlarm(page);
    await open(page, "Verdict");
    await page.getByRole("link", { name: /^1 alarm since epoch \d+: Iceland$/ }).click();
    await page.getByText("faster than light").waitFor();
    await page.getByRole("link", { name: HOSTILE_ID }).click();
    await drawn(page);
    assert.equal(await page.locator("main img").count(), 0);
  }));

await test("a relay's page leads to its group", () =>
  visit({}, async (page) => {
    await page.goto(`${PAGE}#/?relay=ada&epoch=${DIED}`);
    await page.getByRole("link", { name: /^Its group/ }).click();
    await page.getByText("Group 1: 4 relays in Germany").waitFor();
    await page.getByRole("row", { name: /^ben member/ }).waitFor();
  }));

await test("a wrong date or country is explained, and can be mended in place", () =>
  visit({}, async (page) => {
    await page.goto(`${PAGE}#/?view=timeline&from=yesterday&country=Atlantis`);
    await page.getByRole("alert").getByText("Atlantis").waitFor();
    await page.getByRole("textbox", { name: "Country" }).fill("germany");
    await page.getByRole("button", { name: "Show", exact: true }).click();
    await page.getByRole("alert").getByText("not a date").waitFor();
  }));

await test("a list of countries may have names and groups", () =>
  visit({}, async (page) => {
    await page.goto(`${PAGE}#/?view=timeline&country=Iceland, EU`);
    await page.getByRole("heading", { name: "Iceland, @EU" }).waitFor();
  }));

await test("every view fits a phone", () =>
  visit({ viewport: { width: 360, height: 740 }, isMobile: true }, async (page) => {
    await raiseAlarm(page);
    for (const view of ["timeline", "timeline&relay=mortal", "changes&from=2100-01-01", "alarms", "groups"]) {
      await page.goto(`${PAGE}#/?view=${view}`);
      await page.locator(".look-back").getByRole("link", { name: "CSV" }).first().waitFor();
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, view);
    }
  }));

await testWatching();
await testQuestions();
await testReading();
await browser.close();
