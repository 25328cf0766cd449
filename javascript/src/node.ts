// The package in Node.
import { randomUUID } from "node:crypto";
import { closeSync, fsyncSync, mkdirSync, openSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { Client, type Options, type Store } from "./client.js";
import { refusingStackedCodings } from "./codings.js";

export * from "./common.js";

function keptAt(path: string): Uint8Array | undefined {
  try {
    return readFileSync(path);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return undefined;
    throw error;
  }
}

function keepAt(path: string, state?: Uint8Array): void {
  if (!state) return;
  const draft = `${path}.${randomUUID()}`;
  mkdirSync(dirname(path), { recursive: true, mode: 0o700 });
  try {
    writeFileSync(draft, state, { mode: 0o600, flush: true });
    renameSync(draft, path);
  } finally {
    rmSync(draft, { force: true });
  }
  if (process.platform === "win32") return; // It syncs no folder.
  // Or after a power cut the name could be the older state's again.
  const folder = openSync(dirname(path), "r");
  try {
    fsyncSync(folder);
  } finally {
    closeSync(folder);
  }
}

/** It never waits, so no other client of this process comes between the reading and the writing. */
const storeAt = (path: string): Store => ({
  update: (change, suffix) => new Promise((resolve) => resolve(keepAt(path + suffix, change(keptAt(path + suffix))))),
});

const environment = (): string[] => Object.entries(process.env).map(([name, value]) => `${name}=${value}`);

/** Starts from the bytes of a checkpoint, and from the state if there is one. It downloads nothing yet. */
export function open(checkpoint: Uint8Array | ArrayBuffer, options: Options): Promise<Client> {
  return Client.open(checkpoint, options, {
    storeAt,
    environment,
    guarded: refusingStackedCodings,
    isHttpsOnly: false,
  });
}
