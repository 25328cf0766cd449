// Usage: node embed.js iso_3166-1.json OUTPUT.cc WITH_CHECKER
// Bundles the page, and writes the table that api/page_files.h declares.
import { readFileSync, writeFileSync } from "node:fs";
import { basename, extname } from "node:path";
import { buildSync } from "esbuild";

const TYPES: Record<string, string> = {
  ".css": "text/css; charset=utf-8",
  ".html": "text/html; charset=utf-8",
  ".js": "text/javascript; charset=utf-8",
  ".json": "application/json",
  ".svg": "image/svg+xml",
  ".txt": "text/plain; charset=utf-8",
};
const AS_THEY_ARE = [
  "index.html",
  "icon.svg",
  "node_modules/world-atlas/countries-110m.json",
  "node_modules/world-atlas/countries-50m.json",
];

const [isoFile, outputFile, withChecker] = process.argv.slice(2);
const hasChecker = withChecker === "1";
const iso = (JSON.parse(readFileSync(isoFile, "utf8")) as Record<string, Record<string, string>[]>)["3166-1"];
const isoNames = iso.map((each) => [
  each.alpha_2,
  [each.alpha_3, each.name, each.common_name, each.official_name].filter(Boolean),
]);

const { outputFiles, metafile } = buildSync({
  entryPoints: [
    { in: "src/main.ts", out: "page" },
    { in: "style/page.css", out: "page" },
    ...(hasChecker ? [{ in: "src/checker.ts", out: "checker" }] : []),
  ],
  external: ["./checker.js"],
  define: { ISO_NAMES: JSON.stringify(Object.fromEntries(isoNames)), HAS_CHECKER: String(hasChecker) },
  outdir: "page",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  metafile: true,
  write: false,
});

const packages = new Set([
  "world-atlas",
  ...Object.keys(metafile.inputs).flatMap((path) => /(?<=^node_modules\/)[^/]+/.exec(path) ?? []),
]);
const licences = [...packages]
  .sort()
  .map((name) => `${name}\n\n${readFileSync(`node_modules/${name}/LICENSE`, "utf8")}`);
if (hasChecker) licences.push(readFileSync("../javascript/src/wasm.licences.txt", "utf8"));

const files: [path: string, content: Uint8Array][] = [
  ...outputFiles.map(({ path, contents }): [string, Uint8Array] => [path, contents]),
  ...AS_THEY_ARE.map((path): [string, Uint8Array] => [path, readFileSync(path)]),
  ["licences.txt", Buffer.from(licences.join("\n\n"))],
];
const rows = files.map(([path, content]) => {
  const escaped = Array.from(content, (byte) => `\\${byte.toString(8)}`).join("");
  return `{"${basename(path)}", "${TYPES[extname(path)]}", {"${escaped}", ${content.length}}},\n`;
});
writeFileSync(
  outputFile,
  `#include "api/page_files.h"\nnamespace driftway {\nconstexpr PageFile kRows[] = {\n${rows.join("")}};\n` +
    "constinit const std::span<const PageFile> kPageFiles = kRows;\n}\n",
);
