/**
 * Compares this verifier with `zuvaro verify`, as a black box, on the vectors, on the evidence of scenario
 * runs, on seeded mutations and on seeded forks. Every member of the verdict but `reason` must be equal.
 *
 * Usage: npm run differential -- --zuvaro BINARY [--mutations N] [--forks N] [--seed S] [--jobs N] [SCENARIO_DIRECTORY...]
 */
import { fork, spawnSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { join } from "node:path";
import { isDeepStrictEqual, parseArgs } from "node:util";
import { formatJson, isProven, parseAnchor, ProofError, verifyFiles } from "../verifier/index.js";
import { listVectors, type Case } from "./cases.js";
import { Forger } from "./forger.js";
import { mutateFile } from "./mutation.js";
import { getElement, Random } from "./random.js";

const { values: options, positionals: scenarioDirectories } = parseArgs({
  allowPositionals: true,
  options: {
    zuvaro: { type: "string", default: "zuvaro" },
    mutations: { type: "string", default: "10000" },
    forks: { type: "string", default: "1500" },
    seed: { type: "string", default: "1" },
    jobs: { type: "string", default: String(availableParallelism()) },
    shard: { type: "string" },
  },
});

interface Result {
  exitStatus: number | null;
  verdict: Record<string, unknown>;
}

const vectors = listVectors();
const authenticVectors = vectors.filter(({ expected }) => expected.verdict !== "invalid");

function listJsonFiles(directory: string): string[] {
  const names = existsSync(directory) ? readdirSync(directory) : [];
  return names.filter((name) => name.endsWith(".json")).map((name) => join(directory, name));
}

/** Returns each evidence file of a scenario run, and each ordered pair of the proofs that it showed to the nodes. */
function listScenarioCases(directory: string): Case[] {
  const [evidencePaths, proofPaths] = [listJsonFiles(join(directory, "evidence")), listJsonFiles(join(directory, "proofs"))];
  if (evidencePaths.length === 0) throw new Error(`scenario directory ${directory} has no evidence file`);
  const anchor = readFileSync(join(directory, "genesis.json"));
  const pathLists = [
    ...evidencePaths.map((path) => [path]),
    ...proofPaths.flatMap((first) => proofPaths.map((second) => [first, second])),
  ];
  return pathLists.map((paths) => ({ name: paths.join(" "), anchor, files: paths.map((path) => readFileSync(path)) }));
}

function createMutation(name: string): Case {
  const random = new Random(name);
  const original = random.drawElement(random.drawBoolean(85) ? authenticVectors : vectors);
  const inputs = [original.anchor, ...original.files];
  do {
    const index = random.drawBoolean(4) ? 0 : 1 + random.drawInteger(original.files.length);
    inputs[index] = mutateFile(random, getElement(inputs, index), random.drawElement(random.drawElement(vectors).files));
  } while (random.drawBoolean(20));
  return { name: `${name} of ${original.name}`, anchor: getElement(inputs, 0), files: inputs.slice(1) };
}

function createFork(name: string): Case {
  const random = new Random(name);
  return { name, ...new Forger(random, 4 + random.drawInteger(6), 4).drawCase() };
}

/** Returns each case as its source and a function that builds it. */
function listCaseBuilders(): [source: string, buildCase: () => Case][] {
  const listSeeded = (source: string, count: string, createCase: (name: string) => Case) =>
    Array.from({ length: Number(count) }, (_, index): [string, () => Case] => [
      source,
      () => createCase(`${source} ${options.seed}.${index}`),
    ]);
  const listFixed = (source: string, cases: Case[]) => cases.map((fixedCase): [string, () => Case] => [source, () => fixedCase]);
  return [
    ...listFixed("vector", vectors),
    ...listFixed("scenario", scenarioDirectories.flatMap(listScenarioCases)),
    ...listSeeded("mutation", options.mutations, createMutation),
    ...listSeeded("fork", options.forks, createFork),
  ];
}

function parseVerdict(text: string): Result["verdict"] {
  return JSON.parse(text) as Result["verdict"];
}

function runOwnVerifier({ anchor, files }: Case): Result {
  try {
    const verdict = verifyFiles(parseAnchor(anchor), getElement(files, 0), files[1]);
    return { exitStatus: isProven(verdict) ? 0 : 1, verdict: parseVerdict(formatJson(verdict)) };
  } catch (error) {
    if (error instanceof ProofError) return { exitStatus: 2, verdict: { reason: error.message } };
    throw error;
  }
}

function runGoVerifier({ anchor, files }: Case, directory: string): Result {
  const paths = [anchor, ...files].map((bytes, index) => {
    const path = join(directory, index === 0 ? "anchor.json" : `proof${index}.json`);
    writeFileSync(path, bytes);
    return path;
  });
  const run = spawnSync(options.zuvaro, ["verify", "--json", "--genesis", ...paths], {
    encoding: "utf8",
    env: { ...process.env, GOMAXPROCS: "1" },
  });
  if (run.error) throw run.error;
  if (/^(panic|fatal error):/m.test(run.stderr)) return { exitStatus: null, verdict: { reason: run.stderr } };
  return { exitStatus: run.status, verdict: run.stdout ? parseVerdict(run.stdout) : { reason: run.stderr } };
}

function isAgreement(own: Result, go: Result): boolean {
  // A verifier may refuse a faulty genesis file itself, or refuse every proof under its chain id.
  const isGenesisRefused = (result: Result, other: Result) =>
    result.exitStatus === 2 && other.exitStatus === 1 && /\bgenesis\b/.test(String(result.verdict.reason));
  if (isGenesisRefused(own, go) || isGenesisRefused(go, own)) return true;
  return own.exitStatus === go.exitStatus && isDeepStrictEqual({ ...own.verdict, reason: "" }, { ...go.verdict, reason: "" });
}

/** Returns one label for each case of the shard, and keeps the files of each disagreement. */
function compareShard(shard: number): string[] {
  return listCaseBuilders()
    .filter((_, index) => index % Number(options.jobs) === shard)
    .map(([source, buildCase]) => {
      const testCase = buildCase();
      const directory = mkdtempSync(join(tmpdir(), "zuvaro-differential-"));
      const [own, go] = [runOwnVerifier(testCase), runGoVerifier(testCase, directory)];
      if (isAgreement(own, go)) {
        rmSync(directory, { recursive: true });
        return [source, own.verdict.verdict ?? "unusable anchor", own.verdict.class]
          .map((part) => (typeof part === "string" ? part : ""))
          .join(" ");
      }
      console.error(
        `${testCase.name} in ${directory}\n  TypeScript: ${JSON.stringify(own)}\n  Go:         ${JSON.stringify(go)}`,
      );
      return "DISAGREEMENT";
    });
}

async function runShardProcess(shard: number): Promise<string[]> {
  const child = fork(import.meta.filename, [...process.argv.slice(2), `--shard=${shard}`]);
  let labels: string[] | undefined;
  child.on("message", (message: string[]) => (labels = message));
  await once(child, "close");
  if (!labels) throw new Error(`shard ${shard} exited with status ${String(child.exitCode)} and no result`);
  return labels;
}

if (options.shard === undefined) {
  const labels = (await Promise.all(Array.from({ length: Number(options.jobs) }, (_, shard) => runShardProcess(shard)))).flat();
  for (const label of [...new Set(labels)].sort())
    console.log(String(labels.filter((other) => other === label).length).padStart(7), label);
  process.exitCode = labels.includes("DISAGREEMENT") ? 1 : 0;
} else {
  process.send?.(compareShard(Number(options.shard)));
}
