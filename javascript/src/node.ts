// The package in Node.
import { randomUUID } from "node:crypto";
import * as fs from "node:fs";
import { dirname, resolve } from "node:path";
import { Client, type Options, type Store } from "./client.js";
import { refusingStackedCodings } from "./codings.js";

export * from "./common.js";

function keptAt(path: string): Uint8Array | undefined {
  try {
    return fs.readFileSync(path);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return undefined;
    throw error;
  }
}

/** The file, present or not, that links lead to. Reading it has shown that the system follows them. */
function targetOf(path: string): string {
  if (!fs.lstatSync(path, { throwIfNoEntry: false })?.isSymbolicLink()) return path;
  return targetOf(resolve(fs.realpathSync(dirname(path)), fs.readlinkSync(path)));
}

function ifAllowed(change: () => void): void {
  try {
    change();
  } catch {
    // Only root can give a file away, and some file systems have no modes.
  }
}

/** The file keeps its owner, its mode and any links to it. */
function keepAt(named: string, state?: Uint8Array): void {
  if (!state) return;
  const path = targetOf(named);
  const old = fs.statSync(path, { throwIfNoEntry: false });
  const draft = `${path}.${randomUUID()}`;
  fs.mkdirSync(dirname(path), { recursive: true, mode: 0o700 });
  try {
    fs.writeFileSync(draft, state, { mode: 0o600, flush: true });
    if (old) ifAllowed(() => fs.chmodSync(draft, old.mode));
    if (old) ifAllowed(() => fs.chownSync(draft, old.uid, old.gid));
    fs.renameSync(draft, path);
  } finally {
    fs.rmSync(draft, { force: true });
  }
  if (process.platform === "win32") return; // It syncs no folder.
  // Or after a power cut the name could be the older state's again.
  const folder = fs.openSync(dirname(path), "r");
  try {
    fs.fsyncSync(folder);
  } finally {
    fs.closeSync(folder);
  }
}

/** It never waits, so no other client of this process comes between the reading and the writing. */
const storeAt = (path: string): Store => ({
  update: (change, suffix) => new Promise((done) => done(keepAt(path + suffix, change(keptAt(path + suffix))))),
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
