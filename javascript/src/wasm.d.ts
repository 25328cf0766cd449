// wasm/build writes wasm.js. As text in a module, it needs no request, and nothing from a bundler.

/** Base64 of gzip. Base64 alone would be two fifths larger on the line. */
export const PACKED_WASM: string;
