// Run by tests/operator/page_test.py, which launches a new network with two of the four relays once this says "open".
import assert from "node:assert/strict";
import { browser, drawn, openOverview, PAGE, relays, visit } from "./browser";

await visit({}, (evidence) =>
  visit({}, async (overview) => {
    await openOverview(overview);
    assert.equal(await relays(overview).count(), 4);
    await evidence.goto(`${PAGE}#/?relay=ada`);
    await drawn(evidence);
    console.log("open");

    await overview.getByRole("heading", { name: /of 2 relays verified/ }).waitFor({ timeout: 120_000 });
    assert.deepEqual(await relays(overview).allInnerTexts(), ["ada", "ben"]);
    await evidence.getByRole("alert").getByText("another network").waitFor();
    assert.equal(await evidence.locator(".facts").count(), 0);
    await evidence.getByRole("link", { name: /newest verdict/ }).click();
    await drawn(evidence);
  }),
);
await browser.close();
