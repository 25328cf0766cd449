// What a reader sees, finds and has in focus, on a narrow screen and while new epochs come.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { amend, PAGE, relays, visit } from "./browser";
import { openWith, row } from "./world";

const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true };
const CLOSE = "2027-03-01T05:00:00Z";

function stretch(first_epoch: number, last_epoch: number, status: string, reason: string | null = null): object {
  const claim = { claimed_country: reason && "DE", claimed_lat: reason && 50.1, claimed_lon: reason && 8.7 };
  const closes = { first_closed_at: reason && CLOSE, last_closed_at: reason && CLOSE };
  return { first_epoch, last_epoch, ...closes, ...claim, status, reason, basis: null };
}

const STRETCHES = [
  stretch(11_000, 11_900, "unverified", "too-few-witnesses"),
  stretch(11_901, 11_950, "verified", "carried-over"),
  stretch(11_951, 11_960, "unverified", "too-few-witnesses"),
];

/** The result changes what the node says from then on. */
async function openTimeline(page: Page, list: "relay" | "epochs", rows: object[], more = {}) {
  const period = { first_epoch: 11_000, last_epoch: 11_999, epochs_missing: 0, missing: [], behind: false };
  await amend(page, `**/history/${list}.json*`, () => ({ ...period, rows, ...more }));
  await page.goto(`${PAGE}#/?view=timeline${list === "relay" ? "&relay=ada" : ""}`);
  await page.locator(".look-back tbody tr").first().waitFor();
  return (next: object[]): void => void (rows = next);
}

async function keepsFocus(page: Page, link: Locator, redraw: () => Promise<void>): Promise<void> {
  await link.focus();
  const target = await link.getAttribute("href");
  await redraw();
  assert.equal(await page.locator(":focus").getAttribute("href"), target);
}

async function focusInStretches(page: Page): Promise<void> {
  const answerWith = await openTimeline(page, "relay", STRETCHES);
  const until = (last: number) => async () => {
    answerWith([...STRETCHES, stretch(11_961, last, "unverified", "offline")]);
    await page.getByRole("link", { name: `11961 to ${last}` }).waitFor();
  };
  await keepsFocus(page, page.getByRole("link", { name: "Changes in epoch 11901" }), until(11_962));
  await keepsFocus(page, page.getByRole("link", { name: "11961 to 11962" }), until(11_963));
}

async function focusInCounts(page: Page): Promise<void> {
  const counts = {
    closed_at: CLOSE,
    relays: 5,
    verified: 5,
    by_other_places: 0,
    unverified: 0,
    rejected: 0,
    alarms: 1,
  };
  const epochs = (...numbers: number[]) => numbers.map((epoch) => ({ epoch, ...counts }));
  const answerWith = await openTimeline(page, "epochs", epochs(11_000, 11_001));
  const alarms = page.locator('a[href*="view=alarms"][href*="from=11000"]');
  await keepsFocus(page, alarms, async () => {
    answerWith(epochs(11_000, 11_001, 11_002));
    await page.getByRole("link", { name: "11002" }).waitFor();
  });
  answerWith(epochs(11_003));
  await alarms.waitFor({ state: "detached" });
  assert.equal(await page.locator("a:focus").count(), 0);
}

async function stall(page: Page): Promise<void> {
  const rows = [stretch(10_000, 10_999, "not-kept"), ...STRETCHES, stretch(11_961, 11_999, "not-kept")];
  await openTimeline(page, "relay", rows, { first_epoch: 10_000, epochs_missing: 1039, behind: true });
  assert.match(await page.getByRole("row", { name: /^11961/ }).innerText(), /not sealed here yet/);
  assert.match(await page.getByRole("row", { name: /^10000/ }).innerText(), /not kept here/);
  assert.doesNotMatch(await page.locator(".look-back").innerText(), /archive/);
}

async function bases(page: Page): Promise<void> {
  const made = {
    "own town only": { basis: "own-town" },
    "other places": { basis: "other-places" },
    "its record": { basis: "own-town", reason: "carried-over" },
  };
  const idOf = (words: string): string => `r${Object.keys(made).indexOf(words)}`;
  await openWith(
    page,
    Object.entries(made).map(([words, fields]) => row(idOf(words), "DE", 50.1, 8.7, fields)),
  );
  for (const words of Object.keys(made)) {
    await page.getByRole("searchbox").fill(words);
    assert.deepEqual(await relays(page).allInnerTexts(), [idOf(words)]);
    await page.getByRole("cell", { name: words }).waitFor();
  }
}

async function countryCard(page: Page): Promise<void> {
  await page.goto(`${PAGE}#/?country=DE`);
  const card = page.getByRole("region", { name: "Germany over time" });
  await card.locator("figure").waitFor();
  await page.route("**/history/epochs.json*", () => undefined);
  const before = await card.getByRole("link", { name: "Each epoch" }).getAttribute("href");
  await page.locator(`a[href="${before}"]`).waitFor({ state: "detached" });
  assert.equal(await card.locator("figure").count(), 1);

  await page.unroute("**/history/epochs.json*");
  const newest = card.locator("text", { hasText: /^Epoch/ }).last();
  await newest.filter({ hasNotText: (await newest.textContent())! }).waitFor();
}

async function isWithinScreen(part: Locator): Promise<void> {
  await part.waitFor();
  const right = await part.evaluate((element) => {
    const text = document.createRange();
    text.selectNodeContents(element);
    return text.getBoundingClientRect().right - element.closest(".scroll")!.getBoundingClientRect().right;
  });
  assert.ok(right <= 0, `${await part.innerText()} is cut off by ${right} px`);
}

async function phone(page: Page): Promise<void> {
  await openTimeline(page, "relay", STRETCHES);
  await isWithinScreen(page.getByRole("link", { name: "Changes in epoch 11901" }));
  await page.goto(`${PAGE}#/?relay=ada`);
  await isWithinScreen(page.getByRole("region", { name: "Witnesses" }).getByRole("button", { name: /^Needed/ }));
}

async function placeholders(page: Page): Promise<void> {
  await page.goto(PAGE);
  await page.getByText("Preview a new relay", { exact: true }).click();
  const pings = page.getByLabel("Pings, if any");
  await pings.fill((await pings.getAttribute("placeholder"))!);
  assert.equal(await pings.evaluate((input) => input.scrollWidth - input.clientWidth), 0);
}

export async function testReading(): Promise<void> {
  await test("a new epoch leaves the focus on its own row of a relay's timeline", () => visit({}, focusInStretches));
  await test("and on its own count of alarms, or on none", () => visit({}, focusInCounts));
  await test("the epochs of a stall are not said to be kept elsewhere", () => visit({}, stall));
  await test("search finds the words of the column Basis", () => visit({}, bases));
  await test("a country's timeline stays while the next is fetched", () => visit({}, countryCard));
  await test("a phone shows the time needed, and the links to changes", () => visit(PHONE, phone));
  await test("the example of pings fits its box", () => visit({}, placeholders));
}
