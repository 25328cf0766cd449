// The cases that every language's client must pass alike, through the package's own interface.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Choice, type Client, type Code, DriftwayError, open, type Relay } from "driftway-audit";
import { CASES, fileOf } from "./vectors.js";

const NUMBERS: Partial<Record<Code, string>> = {
  TOO_FEW_RELAYS: "2",
  BAD_ARGUMENT: "3",
  CHECKPOINT_TOO_OLD: "5",
  NO_VERDICT: "6",
  EXPIRED: "7",
  WRONG_CLOCK: "8",
};

async function codeOf(work: () => unknown): Promise<string | undefined> {
  try {
    await work();
    return "0";
  } catch (error) {
    assert.ok(error instanceof DriftwayError, String(error));
    return NUMBERS[error.code];
  }
}

/** As a user would write them: `not_in=DE,FR all=1` is `{ notIn: ["DE", "FR"], all: true }`. */
function optionsOf(settings: string[]): object {
  const entries = settings.map((setting) => {
    const [name, text] = setting.split("=");
    const isSwitch = name === "all" || name === "any_evidence";
    const value = isSwitch ? text === "1" : text.includes(",") ? text.split(",") : Number(text) || text;
    return [name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()), value];
  });
  return Object.fromEntries(entries) as object;
}

assert.ok(CASES.size > 20);
for (const [name, lines] of CASES) {
  await test(name, async ({ mock }) => {
    const served = new Map<string, Buffer>();
    const fetch = (url: string): Promise<Response> => {
      const body = served.get(url.slice(new URL(url).origin.length));
      return Promise.resolve(new Response(body, { status: body ? 200 : 404 }));
    };
    let checkpoint!: Buffer, kept: Uint8Array | undefined, client: Client | undefined, choice!: Choice;
    let [nowMs, options, relays] = [0, {}, [] as Relay[]];
    mock.method(Date, "now", () => nowMs);
    const state = { update: (change: (old: typeof kept) => typeof kept) => Promise.resolve(void change(kept)) };
    const opened = async () => (client ??= await open(checkpoint, { state, from: "mirror", fetch, ...options }));

    const verbs: Record<string, (...words: string[]) => unknown> = {
      load: (file) => (checkpoint = fileOf(file)),
      resume: (file) => (kept = fileOf(file)),
      now: (seconds) => (nowMs = 1000 * Number(seconds)),
      set: (...settings) => (options = optionsOf(settings)),
      serve: (path, file) => served.set(path, fileOf(file)),
      refresh: async (code) => assert.equal(await codeOf(async () => (await opened()).refresh()), code),
      choose: async (code, ...settings) =>
        assert.equal(
          await codeOf(async () => (relays = [...(choice = (await opened()).choose(optionsOf(settings)))])),
          code,
        ),
      relay: (...expected) => {
        const relay = relays.shift();
        assert.deepEqual([relay?.id, relay?.weight.toFixed(6)], expected);
      },
      pick: (entropy, id) => {
        assert.deepEqual(relays, []);
        const drawn = mock.method(crypto, "getRandomValues", () => Buffer.from(entropy, "hex"));
        assert.equal(choice.pick().id, id);
        drawn.mock.restore();
      },
      expired_for: (seconds) => assert.equal(choice.expiredForSeconds, Number(seconds)),
      restarted_at_epoch: (epoch) => assert.equal(choice.restartedAtEpoch, Number(epoch)),
    };
    for (const [verb, ...words] of lines) await verbs[verb](...words);
  });
}
