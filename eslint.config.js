import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: { eqeqeq: "error", "no-shadow": "error", "prefer-const": "error" },
  },
  {
    files: ["crates/tiwa/src/ui/page/**"],
    rules: {
      // The browser writes these to disk, and shares cookies between ports.
      "no-restricted-globals": ["error", "caches", "cookieStore", "indexedDB", "localStorage"],
      "no-restricted-properties": ["error", { property: "cookie" }, { property: "innerHTML" }],
    },
  },
  { files: ["crates/tiwa/tests/browser/**"], languageOptions: { globals: globals.node } },
];
