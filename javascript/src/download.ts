import { wordsOf } from "./error.js";

/** The part of the standard `fetch` that the client uses. */
export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

export interface Answer {
  /** 0 if there was no whole answer. The body is then the cause. */
  status: number;
  retryAfter: string | null;
  /** Of a redirect. */
  location?: string | null;
  body: Uint8Array;
}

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
  /** It never rejects. */
  readonly ended: Promise<void>;
  private readonly control = new AbortController();

  constructor(fetch: Fetch, url: string, mostBytes: number) {
    this.ended = this.run(fetch, url, mostBytes).then(
      (answer) => void (this.answer = answer),
      (error) => {
        this.drop();
        this.answer = { status: 0, retryAfter: null, body: new TextEncoder().encode(wordsOf(error)) };
      },
    );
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
    // Each piece is copied into one buffer, or a server could fill the memory with pieces of one byte.
    let body = new Uint8Array(0);
    const reader = response.body?.getReader();
    for (let read = await reader?.read(); read && !read.done; read = await reader?.read()) {
      const size = this.receivedBytes + read.value.length;
      if (size > mostBytes) throw new Error(`its answer is longer than ${mostBytes} bytes`);
      if (size > body.length) {
        const larger = new Uint8Array(Math.min(2 * size, mostBytes));
        larger.set(body);
        body = larger;
      }
      body.set(read.value, this.receivedBytes);
      this.receivedBytes = size;
    }
    const retryAfter = response.headers.get("Retry-After");
    const location = Math.floor(response.status / 100) === 3 ? response.headers.get("Location") : null;
    return { status: response.status, retryAfter, location, body: body.subarray(0, this.receivedBytes) };
  }
}
