// Reads what a caller gives as options or as a filter. To miss one would loosen a filter, or send a request the wrong way.
import { DriftwayError } from "./error.js";

/**
 * Each value that `given` has as TypeScript sees it, so also by a getter, a method or a prototype. It keeps names that
 * are not `known`, for the core to refuse, but not a class's other methods.
 */
export function valuesOf<Given extends object>(given: Given, known: Record<keyof Given, true>): Given {
  if (Object.prototype.toString.call(given) !== "[object Object]") {
    throw new DriftwayError("BAD_ARGUMENT", 'settings must be an object, such as { country: "IS" }');
  }
  const names = new Set(Object.keys(known));
  for (let holder: object | null = given; holder !== null; holder = Object.getPrototypeOf(holder) as object | null) {
    if (holder === Object.prototype) break;
    for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(holder))) {
      if (name !== "__proto__" && (holder === given || typeof value !== "function")) names.add(name);
    }
  }
  const entries = Array.from(names, (name) => [name, (given as Record<string, unknown>)[name]]);
  return Object.fromEntries(entries.filter(([, value]) => value !== undefined)) as Given;
}

/** Names and values as the core takes them. It refuses a name that it does not know, so no misspelt filter is lost. */
export function settingsOf(values: object): [string, string][] {
  return Object.entries(values as Record<string, string | number | boolean | readonly string[]>).map(
    ([name, value]) => [
      name.replace(/[A-Z]/g, (capital) => `_${capital.toLowerCase()}`),
      String(typeof value === "boolean" ? Number(value) : value),
    ],
  );
}
