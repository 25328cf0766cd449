// Node's `fetch` runs every decoder that an answer names, and no abort stops them. Four layers of gzip keep a core busy
// for an hour, and with six it raises an error that nothing can catch. It has no option against that.
//
// To download by `node:http` instead would go around an app's global dispatcher, which may be its proxy, and would not
// help an app that gives its own `fetch`. But every copy of undici shows the headers on a channel before it reads them.
//
// An app's `fetch` may ask a gateway, under any URL, so nothing tells which answer is ours. While a download awaits its
// headers, this therefore holds for every answer in the process. No sound server stacks codings.
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import type { Fetch } from "./download.js";

const CHANNEL = "undici:request:headers";
const REFUSED = "refused-encoding";

interface Arrival {
  /** Each name is followed by its value. */
  response: { headers: unknown };
}

/** Takes out the codings, if there are several. */
function disarm(headers: (Buffer | string)[]): void {
  const places = [...headers.keys()].filter((at) => at % 2 === 0 && /^content-encoding$/i.test(String(headers[at])));
  if (places.length <= 1 && !places.some((at) => String(headers[at + 1]).includes(","))) return;
  for (const at of places) headers[at] = Buffer.from(REFUSED);
}

export function refusingStackedCodings(fetch: Fetch): Fetch {
  return async (url, init) => {
    const inspect = (message: unknown): void => {
      const { headers } = (message as Arrival).response;
      if (Array.isArray(headers)) disarm(headers as Buffer[]);
    };
    subscribe(CHANNEL, inspect);
    try {
      const response = await fetch(url, { ...init, headers: { ...init.headers, "Accept-Encoding": "gzip" } });
      if (response.headers.has(REFUSED)) throw new Error("it comes in a coding that was not asked for");
      return response;
    } finally {
      unsubscribe(CHANNEL, inspect);
    }
  };
}
