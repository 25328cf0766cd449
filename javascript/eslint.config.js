import js from "@eslint/js";
import typescript from "typescript-eslint";

export default typescript.config(
  { ignores: ["dist"] },
  {
    files: ["**/*.ts"],
    extends: [js.configs.recommended, ...typescript.configs.recommendedTypeChecked, ...typescript.configs.stylistic],
    languageOptions: { parserOptions: { projectService: true } },
    rules: { eqeqeq: "error" },
  },
);
