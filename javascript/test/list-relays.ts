// Usage: node list-relays.js CHECKPOINT COUNTRY URL...
// Run by tests/packages/interfaces_test.py.
import { readFileSync } from "node:fs";
import { open } from "driftway-audit";

const [checkpoint, country, ...from] = process.argv.slice(2);
const client = await open(readFileSync(checkpoint), { state: `${checkpoint}.state`, from });
await client.refresh();
for (const relay of client.choose({ country })) console.log(relay.id);
