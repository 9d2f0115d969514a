import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { ignores: ["**/src/main/resources/**"], languageOptions: { globals: globals.node } },
  { files: ["**/src/main/resources/**/*.js"], languageOptions: { globals: globals.browser } },
];
