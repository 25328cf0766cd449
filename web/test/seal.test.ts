// Run by tests/operator/page_test.py. The browser reaches an honest node only through a mirror that lies.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { browser, PAGE } from "./browser";

type Lie = (path: string, honest: Buffer) => Buffer | undefined | Promise<Buffer | undefined>; // Undefined is a 404.
interface Overview {
  [field: string]: unknown;
  relays: unknown[][];
}

const EPOCH = 4; // Two handovers lead to it.
const honestly = async (path: string): Promise<Buffer> => Buffer.from(await (await fetch(PAGE + path)).arrayBuffer());

let lie: Lie = (_, honest) => honest;
const asked: string[] = [];
const mirror = createServer((request, response) => {
  const path = request.url!.slice(1);
  asked.push(path);
  void fetch(PAGE + path).then(async (answer) => {
    const body = await lie(path, Buffer.from(await answer.arrayBuffer()));
    const headers = [...answer.headers].filter(([name]) => /^content-(type|security-policy)$/.test(name));
    response.writeHead(body ? answer.status : 404, Object.fromEntries(headers)).end(body);
  });
}).listen(0, "127.0.0.1");
await once(mirror, "listening");
const MIRROR = `http://127.0.0.1:${(mirror.address() as AddressInfo).port}/`;

const at =
  (pattern: RegExp, change: (honest: Buffer, path: string) => ReturnType<Lie>): Lie =>
  (path, honest) =>
    pattern.test(path) ? change(honest, path) : honest;

const inJson = <Answer>(pattern: RegExp, change: (answer: Answer) => unknown): Lie =>
  at(pattern, (honest) => {
    const answer = JSON.parse(honest.toString()) as Answer;
    change(answer);
    return Buffer.from(JSON.stringify(answer));
  });

const inOverview = (change: (overview: Overview) => unknown): Lie => inJson(/overview$/, change);
const inRow = (column: number, value: unknown): Lie => inOverview(({ relays }) => (relays.at(-1)![column] = value));
const flipped = (fromEnd: number) => (honest: Buffer) => ((honest[honest.length - fromEnd] ^= 1), honest);
const ofEarlierEpoch = (_: Buffer, path: string) => honestly(path.replace(`/${EPOCH}/`, `/${EPOCH - 1}/`));

const seal = (page: Page) => page.getByRole("region", { name: "Seal" });

async function outcomeOn(page: Page): Promise<string> {
  await seal(page)
    .getByText(/^(Seal checked|Not checked|Do not believe)/)
    .waitFor();
  return seal(page).innerText();
}

async function through(told: Lie, query: string, use: (outcome: string, page: Page) => unknown): Promise<void> {
  lie = told;
  const page = await browser.newPage();
  await page.goto(`${MIRROR}#/?${query}`);
  await use(await outcomeOn(page), page);
  await page.close();
}

const isRefused = (told: Lie, query: string, cause: RegExp) =>
  through(told, query, async (outcome, page) => {
    assert.match(outcome, /^Do not believe this node/);
    assert.match(outcome, cause);
    assert.equal(await page.locator("main :is(h1, table, svg):visible").count(), 0);
  });

const truth: Lie = (_, honest) => honest;
const [OVERVIEW, RELAY] = [`epoch=${EPOCH}`, `relay=ben&epoch=${EPOCH}`];

async function testChecker(): Promise<void> {
  await test("honest answers are checked, and the page says what that proves", async () => {
    const { network } = JSON.parse((await honestly("v1/progress")).toString()) as { network: string };
    await through(truth, OVERVIEW, async (outcome, page) => {
      assert.match(outcome, /^Seal checked. For epoch 4, the committee signed these relays/);
      await page.getByRole("heading", { name: "4 of 5 relays verified" }).waitFor();
      await page.getByText("What that proves").click();
      assert.match(await seal(page).innerText(), RegExp(`${network}.*came from this same server`, "s"));
      asked.length = 0;
      await page.reload();
      assert.match(await outcomeOn(page), /^Seal checked/);
      assert.ok(!asked.some((path) => /genesis|handovers/.test(path)), "a second visit starts from the last committee");
      await page.goto(`${MIRROR}#/?epoch=1`);
      await seal(page).getByText("For epoch 1,").waitFor();
      await page.getByRole("link", { name: "Timeline" }).click();
      await seal(page).waitFor({ state: "hidden" });
    });
    for (const query of ["", "epoch=0", RELAY, "relay=absent", "relay=nobody", "relay=ada&epoch=0"]) {
      await through(truth, query, (outcome) => assert.match(outcome, /^Seal checked/, query));
    }
  });

  await test("no field of a row can be altered", async () => {
    const row = { id: "x", address: "192.0.2.1:1", country: "IS", lat: 1, lon: 1, status: "rejected", reason: "x" };
    const columns = Object.entries({ ...row, score: 0, basis: "proven", offered: false });
    for (const [column, [field, value]] of columns.entries()) {
      if (field !== "score") await isRefused(inRow(column, value), OVERVIEW, RegExp(`“${field}”`)); // That is not shown.
    }
  });

  await test("nor can the list or its date", async () => {
    const lies: [(overview: Overview) => unknown, RegExp][] = [
      [({ relays }) => relays.pop(), /numbers of relays/],
      [({ relays }) => (relays[0] = relays[1]), /“id”/],
      [(overview) => Object.assign(overview, { complete: false, relays: [] }), /numbers of relays/],
      [(overview) => (overview.directory_size = 9000), /numbers of relays/],
      [(overview) => (overview.closed_at_ms = Date.now() + 3_600_000), /date/],
    ];
    for (const [change, cause] of lies) await isRefused(inOverview(change), OVERVIEW, cause);
  });

  await test("nor can a relay's own page", async () => {
    const lies: [(answer: { id: string; finding: object | null }) => unknown, RegExp][] = [
      [(answer) => (answer.finding = { ...answer.finding, status: "rejected" }), /“status”/],
      [(answer) => (answer.finding = { ...answer.finding, claimed_country: "IS" }), /“country”/],
      [(answer) => (answer.finding = null), /Its relays/],
      [(answer) => (answer.id = "absent"), /“id”/],
    ];
    for (const [change, cause] of lies) await isRefused(inJson(/explanation/, change), RELAY, cause);
  });

  await test("a forged proof is refused", async () => {
    await isRefused(at(/\/seal$/, flipped(20)), OVERVIEW, /wrong signature/);
    await isRefused(at(/\/seal$/, ofEarlierEpoch), OVERVIEW, /another epoch/);
    await isRefused(at(/\/bundle$/, ofEarlierEpoch), OVERVIEW, /not the one that was sealed/);
    await isRefused(at(/\/bundle$/, flipped(12)), OVERVIEW, /proof is false/);
    await isRefused(
      at(/handovers/, (honest) => flipped(honest.length - 100)(honest)),
      OVERVIEW,
      /proof is false/,
    );
    const renamed = (honest: Buffer): Buffer =>
      Buffer.from(honest.toString("latin1").replace("trial", "trail"), "latin1");
    await isRefused(at(/genesis$/, renamed), OVERVIEW, /another network's/);
  });

  await test("what that proves stays open when another verdict comes", () =>
    through(truth, OVERVIEW, async (_, page) => {
      await page.getByText("What that proves").click();
      await page.getByRole("heading", { name: "4 of 5 relays verified" }).waitFor();
      await page.goto(`${MIRROR}#/?epoch=1`);
      await seal(page).getByText("For epoch 1,").waitFor();
      assert.match(await seal(page).innerText(), /Compare that id/);
    }));

  await test("a proof that is withheld checks nothing", async () => {
    for (const file of [/\/seal$/, /\/bundle$/, /handovers/, /genesis$/, /checker.js$/]) {
      const withheld = at(file, () => undefined);
      await through(withheld, OVERVIEW, (outcome) => assert.match(outcome, /^Not checked.*the node's word/));
    }
  });

  await test("the check of one answer does not pass to the next, of the same epoch", async () => {
    let release = (): void => undefined;
    const released = new Promise<void>((resolve) => (release = resolve));
    const altered = inJson<{ finding: { status: string } }>(
      /explanation/,
      ({ finding }) => (finding.status = "rejected"),
    );
    lie = async (path, honest) => (path.endsWith("/bundle") ? released.then(() => honest) : altered(path, honest));
    const page = await browser.newPage();
    await page.goto(`${MIRROR}#/?${OVERVIEW}`);
    await seal(page).getByText("Checking the seal").waitFor();
    await page.getByRole("region", { name: "Relays" }).getByRole("link", { name: "ben" }).click();
    await page.getByRole("region", { name: "Witnesses" }).waitFor();
    release();
    assert.match(await outcomeOn(page), /^Do not believe/);
    await page.goBack();
    await seal(page).getByText("Seal checked").waitFor();
    await page.goForward();
    await seal(page).getByText("Do not believe").waitFor();
    await page.close();
  });
}

if (process.env.HAS_CHECKER === "1") {
  await testChecker();
} else {
  await test("a page without the checker says so", () =>
    through(truth, OVERVIEW, (outcome) => assert.match(outcome, /^Not checked. This node was built without/)));
}
await browser.close();
mirror.close();
mirror.closeAllConnections();
