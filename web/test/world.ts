import type { Page } from "playwright-core";
import { openOverview } from "./browser";

interface Made {
  status?: string;
  reason?: string;
  basis?: string | null;
  address?: string;
  offered?: boolean | null;
}

export function row(id: string, country: string, lat: number, lon: number, made: Made = {}): unknown[] {
  const { status = "verified", reason = "supported", basis = "other-places", address = "192.0.2.1" } = made;
  const { offered = status === "verified" } = made;
  return [id, address, country, lat, lon, status, reason, 1, basis, offered];
}

/** Opens the overview with these relays in place of the verdict's. */
export async function openWith(page: Page, relays: unknown[][]): Promise<void> {
  await page.route("**/overview", async (route) => {
    await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), relays } });
  });
  await openOverview(page);
}
