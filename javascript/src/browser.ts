// The package in a browser or a worker.
import { Client, type Options, type Store } from "./client.js";
import type { Fetch } from "./download.js";

export * from "./common.js";

const SHELF = "state";

function resultOf<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB failed"));
  });
}

/** Tabs may share it, since each update is one transaction. */
function storeAt(name: string): Store {
  return {
    async update(change, suffix) {
      const opening = indexedDB.open(name);
      opening.onupgradeneeded = () => opening.result.createObjectStore(SHELF);
      const database = await resultOf(opening);
      try {
        const transaction = database.transaction(SHELF, "readwrite", { durability: "strict" });
        const shelf = transaction.objectStore(SHELF);
        const state = change(await resultOf(shelf.get(SHELF + suffix) as IDBRequest<Uint8Array | undefined>));
        if (state) shelf.put(state, SHELF + suffix);
        await new Promise((resolve, reject) => {
          transaction.oncomplete = resolve;
          transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB failed"));
        });
      } finally {
        database.close();
      }
    },
  };
}

/**
 * A few KB of stacked gzip stop all of a browser's requests for minutes, and a page may not set Accept-Encoding. But
 * for a range the browser asks for no coding, and Chromium then refuses any. This range is the whole file.
 */
function refusingCodings(fetch: Fetch): Fetch {
  return async (url, init) => {
    const response = await fetch(url, { ...init, headers: { ...(init.headers as object), Range: "bytes=0-" } });
    return response.status === 206 ? new Response(response.body, { headers: response.headers }) : response;
  };
}

/** Starts from the bytes of a checkpoint, and from the state if there is one. It downloads nothing yet. */
export function open(checkpoint: Uint8Array | ArrayBuffer, options: Options): Promise<Client> {
  const isHttpsOnly = globalThis.origin?.startsWith("https:") === true;
  // A browser sends every request the way that its user has set.
  return Client.open(checkpoint, options, { storeAt, guarded: refusingCodings, isHttpsOnly });
}
