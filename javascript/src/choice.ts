import type { Core, Fields, Pointer } from "./core.js";
import { DriftwayError } from "./error.js";

/** From the strongest. */
export type Basis = "proven" | "other-places" | "own-town" | "none";

/** The options of `driftway-audit fetch`. A country is a code such as "IS", or a group such as "@eu". */
export interface Filter {
  /** Of each, only the relays with the strongest evidence pass. */
  country?: string | readonly string[];
  /** The evidence must rule out all of these. */
  notIn?: string | readonly string[];
  leastBasis?: Exclude<Basis, "none">;
  /** So many witnesses would have to be lying. */
  leastMargin?: number;
  /** Fail if fewer relays pass. */
  leastCount?: number;
  /** A country's weaker relays pass too. */
  anyEvidence?: boolean;
  /** So do those that are not verified. */
  all?: boolean;
}

/** One row of the verdict. Its operator chose the id, so treat that as a stranger's text. */
export interface Relay {
  id: string;
  /** IP addresses, as measured. */
  addresses: string[];
  /** As claimed. */
  country: string;
  claimedLatitude: number;
  claimedLongitude: number;
  /** Only "verified" is acceptance. */
  status: "verified" | "unverified" | "rejected";
  reason: string;
  /** Empty if the evidence rules out none. */
  possibleCountries: string[];
  verifiedSinceEpoch: number | null;
  margin: number;
  /** 20015 if nothing is proven, and 0 unless verified. */
  withinKm: number;
  basis: Basis;
  /** `pick` draws in proportion to this. */
  weight: number;
}

const words = (text: string): string[] => text.split(/[ ,]/).filter(Boolean);

function relayOf({ text, f64, i64, u16, u32 }: Fields): Relay {
  const [id, addresses, country, status, reason, possible] = [text(), text(), text(), text(), text(), text()];
  for (let diagnostic = 0; diagnostic < 4; ++diagnostic) f64();
  const [since, margin, withinKm, basis] = [i64(), u16(), u16(), text()];
  for (let ofRouter = 0; ofRouter < 4; ++ofRouter) u32();
  const [weight, claimedLatitude, claimedLongitude] = [f64(), f64(), f64()];
  return {
    id,
    addresses: words(addresses),
    country,
    claimedLatitude,
    claimedLongitude,
    status: status as Relay["status"],
    reason,
    possibleCountries: words(possible),
    verifiedSinceEpoch: since < 0 ? null : since,
    margin,
    withinKm,
    basis: basis as Basis,
    weight,
  };
}

const unused = new FinalizationRegistry<[WeakRef<Core>, Pointer]>(([core, handle]) => {
  try {
    core.deref()?.call((exports) => exports.driftway_choice_free(handle));
  } catch {
    // A core that has crashed has said so to its user.
  }
});

/** The relays that passed a filter, in the order of their ids. It never changes, so choose again for each use. */
export class Choice implements Iterable<Relay> {
  /** Never 0. */
  readonly count: number;
  /** What each filter removed, in words. */
  readonly account: string;
  /** The network's id, in hex. */
  readonly network: string;
  readonly epoch: number;
  readonly closedAt: Date;
  readonly validUntil: Date;
  /** From then on a later verdict may exist. */
  readonly successorDue: Date;
  /** Always 0 without `allowExpired`. */
  readonly expiredForSeconds: number;
  /** The first epoch after the last restart of the network that the client has followed. */
  readonly restartedAtEpoch: number | null;
  readonly enrolled: number;
  /** All of the network's relays, also those that take no part. Null if the verdict does not say. */
  readonly directorySize: number | null;
  readonly #core: Core;
  readonly #rows: { handle: Pointer };

  /**
   * @internal It takes the handle. `earlier` is by the same filter, and its rows are shared if the verdict is the same
   * too: the collector cannot see what a handle weighs, so a busy caller's would pile up.
   */
  constructor(core: Core, handle: Pointer, earlier?: Choice) {
    this.#core = core;
    const fields = core.fields(handle);
    this.count = fields.u32();
    this.account = fields.text();
    fields.align(8);
    this.epoch = fields.u32();
    this.closedAt = fields.time();
    this.validUntil = fields.time();
    this.enrolled = fields.u32();
    this.directorySize = fields.u32() || null;
    this.successorDue = fields.time();
    this.expiredForSeconds = fields.i64();
    const restart = fields.i64();
    this.restartedAtEpoch = restart < 0 ? null : restart;
    this.network = fields.text();
    if (earlier?.epoch === this.epoch) {
      this.#rows = earlier.#rows;
      core.call((exports) => exports.driftway_choice_free(handle));
    } else {
      this.#rows = { handle };
      unused.register(this.#rows, [new WeakRef(core), handle]);
    }
  }

  /** One relay, drawn by weight, so that many relays on one machine count as one. */
  pick(): Relay {
    return this.#at(this.#core.call((exports) => exports.driftway_pick(this.#rows.handle, this.#core.lendEntropy())));
  }

  *[Symbol.iterator](): Iterator<Relay> {
    for (let place = 0; place < this.count; ++place) yield this.#at(place);
  }

  #at(place: number): Relay {
    return this.#core.call((exports) => {
      const row = exports.driftway_relay_at(this.#rows.handle, place);
      if (row === 0) throw new DriftwayError("OUT_OF_MEMORY", "memory has run out");
      const relay = relayOf(this.#core.fields(row));
      exports.driftway_relay_free(row);
      return relay;
    });
  }
}
