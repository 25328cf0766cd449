// The package in Node.
import { randomUUID } from "node:crypto";
import { mkdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { Client, type Options, type Store } from "./client.js";
import { DriftwayError } from "./error.js";

export * from "./common.js";

/** It never waits, so no other client of this process comes between the reading and the writing. */
function storeAt(path: string): Store {
  const kept = (): Uint8Array | undefined => {
    try {
      return readFileSync(path);
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === "ENOENT") return undefined;
      throw error;
    }
  };
  const keep = (state?: Uint8Array): void => {
    if (!state) return;
    const draft = `${path}.${randomUUID()}`;
    mkdirSync(dirname(path), { recursive: true, mode: 0o700 });
    try {
      writeFileSync(draft, state, { mode: 0o600, flush: true });
      renameSync(draft, path);
    } finally {
      rmSync(draft, { force: true });
    }
  };
  return { update: (change) => new Promise((resolve) => resolve(keep(change(kept())))) };
}

const PROXY_VARIABLE = /^(https?|all|socks[45]?|ftp)_proxy$/i;
const LOOPBACK = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** Node's fetch ignores the proxy variables, and would ask the DNS for an onion's name. */
function checkWayTo(text: string): void {
  const url = text.includes("://") ? text : `http://${text}`;
  const host = URL.canParse(url) ? new URL(url).hostname.replace(/\.$/, "") : text;
  const refuse = (cause: string): never => {
    const advice = "Give the option `fetch`, with a function that takes the way that you want";
    throw new DriftwayError("BAD_ARGUMENT", `${cause}, so nothing was sent there. ${advice}`);
  };
  if (host.endsWith(".onion")) refuse(`${host} needs Tor`);
  if (LOOPBACK.test(host) || (process.env.no_proxy ?? process.env.NO_PROXY) === "*") return;
  const variable = Object.keys(process.env).find((name) => PROXY_VARIABLE.test(name) && process.env[name] !== "");
  if (variable !== undefined) refuse(`a request to ${host} would go around the proxy that ${variable} names`);
}

/** Starts from the bytes of a checkpoint, and from the state if there is one. It downloads nothing yet. */
export function open(checkpoint: Uint8Array | ArrayBuffer, options: Options): Promise<Client> {
  return Client.open(checkpoint, options, { storeAt, checkWayTo, defaults: {} });
}
