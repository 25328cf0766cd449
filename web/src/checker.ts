// The npm package's check of a past epoch. It is a file of its own, so that the page is drawn before it has come.
import { type Get, Past, type PastVerdict } from "../../javascript/src/past";
import type { VerdictId } from "./api";

const KEPT = "committee"; // The latest that this browser has reached, which spares the next visit the handovers.

let open: { network: string; past: Promise<Past> } | undefined;

/** A browser may refuse storage, and what it has may be another network's. Either costs only time. */
async function resumed(network: string): Promise<Past> {
  try {
    return await Past.open(network, Uint8Array.from(JSON.parse(localStorage.getItem(KEPT) ?? "") as number[]));
  } catch {
    return Past.open(network);
  }
}

export async function sealedVerdict({ network, epoch }: VerdictId, get: Get): Promise<PastVerdict> {
  if (open?.network !== network) open = { network, past: resumed(network) };
  const past = await open.past;
  const verdict = await past.verdict(epoch, (path) => get(path.slice(1)));
  try {
    localStorage.setItem(KEPT, JSON.stringify([...past.saved()]));
  } catch {
    // As above.
  }
  return verdict;
}
