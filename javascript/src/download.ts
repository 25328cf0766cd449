import { wordsOf } from "./error.js";

/** The part of the standard `fetch` that the client uses. */
export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

export interface Answer {
  /** 0 if there was no whole answer. The body is then the cause. */
  status: number;
  retryAfter: string | null;
  /** Of a redirect. */
  location?: string | null;
  body: Uint8Array[];
}

const BLOCK_BYTES = 1 << 18;

/** `fetch` refuses a URL that has a password, and would show it in saying so. */
function withoutPassword(text: string): [string, Record<string, string>] {
  const url = new URL(text);
  if (url.username === "" && url.password === "") return [text, {}];
  const byteOf = (_: string, hex: string): string => String.fromCharCode(parseInt(hex, 16));
  const credentials = btoa(`${url.username}:${url.password}`.replace(/%([0-9a-f]{2})/gi, byteOf));
  url.username = url.password = "";
  return [url.href, { Authorization: `Basic ${credentials}` }];
}

/** One request, which tells its server nothing but the path: no cookie, referrer or validator. */
export class Download {
  receivedBytes = 0;
  statedBytes = -1;
  answer?: Answer;
  private readonly control = new AbortController();

  /** It calls `hasNews` at its end, and at each block, since all downloads share one budget. */
  constructor(
    fetch: Fetch,
    url: string,
    mostBytes: number,
    private readonly hasNews: () => void,
  ) {
    void this.run(fetch, url, mostBytes)
      .catch((error) => {
        this.drop();
        return { status: 0, retryAfter: null, body: [new TextEncoder().encode(wordsOf(error))] };
      })
      .then((answer) => {
        this.answer = answer;
        hasNews();
      });
  }

  drop(): void {
    this.control.abort();
  }

  private async run(fetch: Fetch, text: string, mostBytes: number): Promise<Answer> {
    const [url, headers] = withoutPassword(text);
    const response = await fetch(url, {
      signal: this.control.signal,
      headers,
      redirect: "manual",
      credentials: "omit",
      referrerPolicy: "no-referrer",
      cache: "no-store",
    });
    if (response.type === "opaqueredirect") throw new Error("it redirects, and a browser does not say where to");
    if (!response.headers.has("Content-Encoding")) {
      this.statedBytes = Number(/^\d{1,15}$/.exec(response.headers.get("Content-Length") ?? "")?.[0] ?? -1);
    }
    // Pieces are copied into blocks, or a server could fill the memory with pieces of one byte.
    const body: Uint8Array[] = [];
    const reader = response.body?.getReader();
    for (let read = await reader?.read(); read && !read.done; read = await reader?.read()) {
      this.control.signal.throwIfAborted(); // An app's `fetch` may ignore it.
      if (this.receivedBytes + read.value.length > mostBytes) {
        throw new Error(`its answer is longer than ${mostBytes} bytes`);
      }
      for (let rest = read.value; rest.length > 0;) {
        const at = this.receivedBytes % BLOCK_BYTES;
        if (at === 0) {
          body.push(new Uint8Array(BLOCK_BYTES));
          this.hasNews();
        }
        const part = rest.subarray(0, BLOCK_BYTES - at);
        body[body.length - 1].set(part, at);
        this.receivedBytes += part.length;
        rest = rest.subarray(part.length);
      }
    }
    const retryAfter = response.headers.get("Retry-After");
    const location = Math.floor(response.status / 100) === 3 ? response.headers.get("Location") : null;
    const filled = body.map((block, place) => block.subarray(0, this.receivedBytes - place * BLOCK_BYTES));
    return { status: response.status, retryAfter, location, body: filled };
  }
}
