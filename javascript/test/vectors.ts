import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";

const FOLDER = process.env.VECTORS ?? assert.fail("VECTORS must be the folder tests/vectors/client");

export const fileOf = (name: string): Buffer => readFileSync(join(FOLDER, name));

/** By name, each with its lines as words. The top of cases.txt explains them. */
export const CASES = new Map(
  fileOf("cases.txt")
    .toString()
    .split(/^case /m)
    .slice(1)
    .map((text) => {
      const [name, ...lines] = text.split("\n").filter(Boolean);
      return [name, lines.map((line) => line.split(" "))];
    }),
);
