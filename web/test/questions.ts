// An answer stands only under its own question, and a newer one leaves the reader where they were.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { amend, openOverview, PAGE, visit } from "./browser";
import { alarm } from "./watching";

const DIED = Number(process.env.DIED);
const MARK = { claimed_country: "DE", claimed_lat: 50.1, claimed_lon: 8.7, status: "verified", reason: "supported" };
const ids = (prefix: string, count: number): string[] => Array.from({ length: count }, (_, at) => `${prefix}${at}`);

async function endedStall(page: Page): Promise<void> {
  let behind = true;
  await amend(page, "**/history/relay.json*", () => ({ behind }));
  await page.goto(`${PAGE}#/?relay=ada`);
  await page.getByText("This node is behind").waitFor();
  behind = false;
  await page.getByText("This node is behind").waitFor({ state: "detached" });
}

async function failedPreview(page: Page): Promise<void> {
  await page.route("**/preview?*", (route) => route.abort());
  await page.goto(`${PAGE}#/?preview=50.1_8.7_0.3`);
  await page.getByText("No preview: The node cannot be reached").waitFor();
  await page.getByLabel("Latitude").fill("64.1");
  await page.unrouteAll();
  await page.getByText("Germany, 50.1°N 8.7°E").waitFor();
}

async function back(page: Page): Promise<void> {
  const country = page.getByRole("textbox", { name: "Country" });
  for (const view of ["alarms", "changes", "timeline", "groups"]) {
    await page.goto(`${PAGE}#/?view=${view}&country=DE`);
    await country.fill("Australia");
    await page.getByText("For Germany:").waitFor();
    await page.keyboard.press("Enter");
    await page.getByText("For Australia:").waitFor();
    await page.goBack();
    await page.getByText("For Germany:").waitFor();
    assert.equal(await country.inputValue(), "DE", view);
  }
}

/** Lengthens the list, waits for `grow` to show there, and checks that the reader has not been moved. */
async function outlasts(page: Page, grow: () => void): Promise<void> {
  await page
    .getByRole("button", { name: /^Show more/ })
    .last()
    .click();
  await page.getByRole("link", { name: "old7", exact: true }).focus();
  const top = await page.evaluate(() => scrollY);
  assert.ok(top > 500);
  grow();
  await page.getByRole("link", { name: "very-new" }).waitFor();
  assert.equal(await page.locator(":focus").innerText(), "old7");
  assert.equal(await page.evaluate(() => scrollY), top);
}

async function changes(page: Page): Promise<void> {
  const relays = ids("old", 80);
  const rowOf = (id: string) => ({ ...MARK, id, change: "new-claim", old_country: "IS", old_status: "verified" });
  await amend(page, "**/history/changes.json*", () => ({ rows: relays.map(rowOf) }));
  await page.goto(`${PAGE}#/?view=changes&changes-by=Relay`);
  await outlasts(page, () => relays.push("very-new"));
}

async function groups(page: Page): Promise<void> {
  const members = [ids("first", 3), ids("old", 80)];
  const rowsOf = (group: string[], at: number) =>
    group.map((id) => ({ ...MARK, id, group: members[1].length - at, size: 3, outcome: "stands", role: "member" }));
  await amend(page, "**/groups.json*", () => ({ complete: true, pages: 1, rows: members.flatMap(rowsOf) }));
  await page.goto(`${PAGE}#/?view=groups&members-by=Relay`);
  await page.locator(".look-back summary").first().click();
  await page.locator(".look-back summary").last().click();
  await outlasts(page, () => members[1].push("very-new"));
  assert.equal(await page.getByRole("link", { name: "first0" }).count(), 0);
}

async function oldAlarm(page: Page): Promise<void> {
  await amend(page, "**/history/alarms.json*", () => ({ rows: [alarm("IS", 30, DIED - 1)] }));
  let epoch = DIED - 1;
  await amend(page, "**/progress", () => ({ verdict: { epoch, closed_at_ms: 0, valid_until_ms: 0 } }));
  await page.goto(PAGE);
  await page.getByText("New in this epoch").waitFor();
  await page.route("**/history/alarms.json*", () => undefined);
  epoch = DIED;
  await page.getByText(`In epoch ${DIED}, which closed`).waitFor();
  assert.match(await page.locator(".notice.raised").innerText(), /1 alarm since epoch \d+: Iceland\.$/);
}

async function others(page: Page): Promise<void> {
  await page.goto(`${PAGE}#/?view=timeline&relay=mortal`);
  await page
    .getByRole("row", { name: /offline/ })
    .getByRole("link", { name: /^Changes/ })
    .click();
  await page.getByRole("row", { name: /^mortal.*offline/ }).waitFor();
}

async function oddities(page: Page): Promise<void> {
  await page.goto(`${PAGE}#/?view=timeline&relay=adda`);
  assert.match(await page.getByRole("alert").getByText("No relay has").innerText(), /period\.$/);
  await page.goto(`${PAGE}#/?view=timeline&country=AQ`);
  await page.locator(".counts").getByText("No relays").waitFor();
}

async function offTheGlobe(page: Page): Promise<void> {
  await page.clock.install();
  await openOverview(page);
  const map = page.locator(".map > svg");
  const { width } = (await map.boundingBox())!;
  for (const x of [12, width - 12]) {
    await map.click({ position: { x, y: 30 } });
    await page.clock.runFor(1000);
    assert.doesNotMatch(page.url(), /preview/);
  }
}

async function narrow(page: Page): Promise<void> {
  await openOverview(page);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
}

export async function testQuestions(): Promise<void> {
  await test("answers follow the node", { concurrency: true }, async (parent) => {
    await Promise.all([
      parent.test("a relay's timeline stops telling of a stall that has ended", () => visit({}, endedStall)),
      parent.test("a failed preview is asked again, as it was asked", () => visit({}, failedPreview)),
      parent.test("new changes leave the list's length, the scroll and the focus", () => visit({}, changes)),
      parent.test("a group stays open under another number, and with a new member", () => visit({}, groups)),
      parent.test("the last epoch's alarm is not new in the next", () => visit({}, oldAlarm)),
    ]);
  });
  await test("Back brings the question back with its answer", () => visit({}, back));
  await test("a relay's timeline leads to what else changed", () => visit({}, others));
  await test("a mistyped relay and an empty country are called so", () => visit({}, oddities));
  await test("a click off the globe previews nothing", () => visit({}, offTheGlobe));
  await test("the overview fits the narrowest phone", () => visit({ viewport: { width: 320, height: 640 } }, narrow));
}
