// The views of the past while they stay open: new alarms, a node that fails or lags, and the way back.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { amend, drawn, PAGE, visit } from "./browser";

const DIED = Number(process.env.DIED);

export const alarm = (claimed_country: string, relays: number, epoch = DIED) => {
  return { epoch, closed_at: "2027-03-01T05:00:00Z", claimed_country, signs: "mass-join went-dark", relays };
};

async function openAlarms(page: Page): Promise<void> {
  let fields: object = { epochs_missing: 0, behind: false };
  await amend(page, "**/history/alarms.json*", () => fields);
  await page.goto(`${PAGE}#/?view=alarms`);
  await page.getByRole("heading", { name: "No alarm", exact: true }).waitFor();
  fields = { epochs_missing: 2, behind: true };
  await page.getByRole("heading", { name: "This node cannot tell" }).waitFor();
  await page.getByText("This node is behind").waitFor();
  fields = { rows: [alarm("IS", 30)] };
  await page.getByText("Iceland: 30 relays").waitFor();
  await page.getByText("Many relays began to claim").waitFor();
  await page.getByText("offline or gone").waitFor();
}

async function failure(page: Page, query: string): Promise<void> {
  let isFailing = true;
  await page.route("**/v1/history/**", (route) => (isFailing ? route.abort() : route.continue()));
  await page.goto(`${PAGE}#/?${query}`);
  const trouble = page.getByText("The node cannot be reached");
  await trouble.waitFor();
  isFailing = false;
  await page.locator("main").getByRole("link", { name: "CSV" }).waitFor();
  assert.equal(await trouble.count(), 0);
}

async function banner(page: Page): Promise<void> {
  const rows = [alarm("AT", 500, DIED - 1), alarm("CH", 90), ...["DE", "NL", "US"].map((code) => alarm(code, 9))];
  await amend(page, "**/history/alarms.json*", () => ({ rows }));
  await page.goto(`${PAGE}#/?epoch=${DIED}`);
  await page.getByRole("link", { name: /^5 alarms since epoch \d+: Switzerland,/ }).waitFor();
  await page.getByText("New in this epoch: 117 relays in Switzerland,").waitFor();
  await page.route("**/history/alarms.json*", (route) => route.abort());
  await page.reload();
  await page.getByRole("link", { name: "Alarms are unknown" }).waitFor();
}

async function back(page: Page): Promise<void> {
  const ids = [...Array.from({ length: 60 }, (_, at) => `a${at}`), "ben"];
  const rows = ["IS", "DE"].flatMap((claimed_country) =>
    ids.map((id) => ({ id, claimed_country, claimed_lat: 50.1, claimed_lon: 8.7, signs: "shifted" })),
  );
  await amend(page, "**/history/alarms.json*", () => ({ rows: [alarm("IS", 99), alarm("DE", 61)] }));
  await amend(page, "**/epochs/*/alarms.json*", () => ({ rows }));
  await page.goto(`${PAGE}#/?view=alarms&to=${DIED}`);
  const second = page.locator("details", { hasText: "Germany: 61 relays" });
  await second.locator("summary").click();
  await second.getByRole("button", { name: /^Show more/ }).click();
  await second.getByRole("link", { name: "ben" }).click();
  await drawn(page);
  await page.goBack();
  await second.getByRole("link", { name: "ben" }).waitFor();
  assert.equal(await page.locator(":focus").innerText(), "ben");
  assert.ok((await page.evaluate(() => scrollY)) > 1000);
}

async function focus(page: Page): Promise<void> {
  await page.goto(`${PAGE}#/?country=DE`);
  const link = page.getByRole("link", { name: "Each epoch" });
  await link.focus();
  await page.locator(`a[href="${await link.getAttribute("href")}"]`).waitFor({ state: "detached" });
  assert.equal(await page.locator(":focus").innerText(), "Each epoch");
}

async function words(page: Page): Promise<void> {
  await page.goto(`${PAGE}#/?view=changes&from=${DIED}&to=${DIED}`);
  await page.getByRole("link", { name: "Compare it with the one before" }).click();
  await page.getByText(`against that of epoch ${DIED}`).waitFor();
  await page.goto(`${PAGE}#/?view=groups&epoch=0`);
  await page.getByRole("heading", { name: "Epoch 0 has no verdict" }).waitFor();
  await page.goto(`${PAGE}#/?view=timeline&relay=ada&country=IS`);
  await page.getByText("Country does not count").waitFor();
  await page.goto(`${PAGE}#/?view=timeline&from=soon`);
  await page.getByText("“From” is wrong").waitFor();
  await page.goto(`${PAGE}#/?view=timeline&country=EU&from=${DIED}&to=${DIED}`);
  await page.getByRole("link", { name: String(DIED), exact: true }).click();
  await page.getByText(`In epoch ${DIED}, which closed`).waitFor();
  assert.equal(await page.getByText("is not understood").count(), 0);
}

async function slowJudging(page: Page): Promise<void> {
  await page.route("**/groups.json*", async (route) => {
    await new Promise((resume) => setTimeout(resume, 6000));
    await route.continue();
  });
  await page.goto(`${PAGE}#/?view=groups&epoch=0`);
  await page.getByRole("heading", { name: "Epoch 0 has no verdict" }).waitFor();
}

export async function testWatching(): Promise<void> {
  await test("an open list of alarms follows the node, and never calls a lagging one quiet", () =>
    visit({}, openAlarms));
  await test("a list that failed comes once the node is back", () => visit({}, (page) => failure(page, "view=alarms")));
  await test("so does a relay's timeline", () => visit({}, (page) => failure(page, "relay=ada")));
  await test("the overview names the new and largest alarm first, and says if it cannot tell", () => visit({}, banner));
  await test("Back returns to the same place in an alarm's list", () => visit({}, back));
  await test("a new epoch leaves the focus in a country's timeline", () => visit({}, focus));
  await test("each view says what it made of an odd question", () => visit({}, words));
  await test("it waits while a large network is judged again", () => visit({}, slowJudging));
}
