export type { Basis, Choice, Filter, Relay } from "./choice.js";
export type { Client, Options, Store } from "./client.js";
export type { Fetch } from "./download.js";
export { type Code, DriftwayError } from "./error.js";
