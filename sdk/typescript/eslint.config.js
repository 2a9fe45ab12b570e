import js from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import ts from "typescript-eslint";

const explorerPage = {
  files: ["internal/ops/explorer/web/*.js"],
  languageOptions: {
    globals: {
      AbortSignal: false,
      addEventListener: false,
      history: false,
      location: false,
      document: false,
      fetch: false,
      FormData: false,
      setTimeout: false,
      URLSearchParams: false,
    },
  },
};

export default defineConfig(globalIgnores(["dist", "src/gen"]), js.configs.recommended, explorerPage, {
  files: ["**/*.ts"],
  extends: [ts.configs.strictTypeChecked, ts.configs.stylisticTypeChecked],
  languageOptions: { parserOptions: { projectService: true } },
  rules: {
    "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
    "@typescript-eslint/no-confusing-void-expression": [
      "error",
      { ignoreArrowShorthand: true, ignoreVoidReturningFunctions: true },
    ],
    "@typescript-eslint/no-floating-promises": [
      "error",
      { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: ["test", "describe"] }] },
    ],
  },
});
