/** Builds the command and the page into dist/, each as one file. They are not minified, so that they can be read. */
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { buildSync, type BuildOptions } from "esbuild";

function buildBundle(entryPoint: string, options: BuildOptions = {}): string {
  const { outputFiles } = buildSync({
    entryPoints: [entryPoint],
    bundle: true,
    mainFields: ["module", "main"],
    ...options,
    write: false,
  });
  return outputFiles.map(({ text }) => text).join("");
}

function formatHashSource(text: string): string {
  return `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
}

function buildPage(): string {
  const style = buildBundle("page/style.css");
  const script = buildBundle("page/main.ts", { define: { WORKER_SOURCE: JSON.stringify(buildBundle("page/worker.ts")) } });
  // The policy forbids every network request, so the browser itself keeps the files private.
  const policy = `default-src 'none'; script-src ${formatHashSource(script)}; style-src ${formatHashSource(style)}; worker-src blob:; base-uri 'none'; form-action 'none'`;
  const elements = `<meta http-equiv="Content-Security-Policy" content="${policy}" /><style>${style}</style><script type="module">${script}</script>`;
  return readFileSync("page/index.html", "utf8").replace(/<!-- build\.ts .*-->/, () => elements);
}

writeFileSync("dist/zuvaro-verify.mjs", buildBundle("verifier/cli.ts", { platform: "node", format: "esm" }), { mode: 0o755 });
writeFileSync("dist/zuvaro-verify.html", buildPage());
