import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default [
  js.configs.recommended,
  ...typescript.configs.recommended.map((config) => ({ ...config, files: ["**/*.ts"] })),
  { ignores: ["**/src/main/resources/**"], languageOptions: { globals: globals.node } },
  { files: ["**/src/main/resources/**/*.js"], languageOptions: { globals: globals.browser } },
];
