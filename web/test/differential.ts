/**
 * Compares this verifier with `zuvaro verify`, as a black box, on the vectors, on the evidence of scenario
 * runs, on seeded mutations, forks and directories. Every member of the verdict but `reason` must be equal.
 *
 * Usage: npm run differential -- --zuvaro BINARY [--mutations N] [--forks N] [--directories N] [--seed S] [--jobs N] [SCENARIO_DIRECTORY...]
 */
import { fork, spawnSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { join } from "node:path";
import { isDeepStrictEqual, parseArgs } from "node:util";
import { Audit, formatJson, getAuditExitStatus, getExitStatus, parseAnchor, ProofError, verifyFiles } from "../verifier/index.js";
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
    directories: { type: "string", default: "300" },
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
    const index = random.drawBoolean(original.name.includes("/history-") ? 50 : 4)
      ? 0
      : 1 + random.drawInteger(original.files.length);
    inputs[index] = mutateFile(random, getElement(inputs, index), random.drawElement(random.drawElement(vectors).files));
  } while (random.drawBoolean(20));
  return { name: `${name} of ${original.name}`, anchor: getElement(inputs, 0), files: inputs.slice(1) };
}

function createFork(name: string): Case {
  const random = new Random(name);
  return { name, ...new Forger(random, 4 + random.drawInteger(6), 4).drawCase() };
}

function createDirectory(name: string): Case {
  const random = new Random(name);
  return { name, ...new Forger(random, 4 + random.drawInteger(6), 4).drawDirectory() };
}

function createEvidenceDirectory(name: string): Case {
  const random = new Random(name);
  return { name, ...new Forger(random, 4 + random.drawInteger(6), 4).drawEvidenceDirectory() };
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
    ...listSeeded("directory", options.directories, createDirectory),
    ...listSeeded("evidence-directory", options.directories, createEvidenceDirectory),
  ];
}

function parseVerdict(text: string): Result["verdict"] {
  return JSON.parse(text) as Result["verdict"];
}

function runOwnVerifier({ anchor, files }: Case): Result {
  try {
    if (files.length > 2) {
      const audit = new Audit(parseAnchor(anchor));
      for (const [index, bytes] of files.entries()) audit.addFile(`proof${index}.json`, bytes);
      const report = audit.buildReport();
      return { exitStatus: getAuditExitStatus(report), verdict: parseVerdict(formatJson(report)) };
    }
    const verdict = verifyFiles(parseAnchor(anchor), getElement(files, 0), files[1]);
    return { exitStatus: getExitStatus(verdict), verdict: parseVerdict(formatJson(verdict)) };
  } catch (error) {
    if (error instanceof ProofError) return { exitStatus: 2, verdict: { reason: error.message } };
    throw error;
  }
}

function runGoVerifier({ anchor, files }: Case, directory: string): Result {
  const [anchorPath, proofDirectory] = [join(directory, "anchor.json"), join(directory, "proofs")];
  writeFileSync(anchorPath, anchor);
  mkdirSync(proofDirectory);
  const proofPaths = files.map((bytes, index) => {
    const path = join(proofDirectory, `proof${index}.json`);
    writeFileSync(path, bytes);
    return path;
  });
  const paths = [anchorPath, ...(files.length > 2 ? [proofDirectory] : proofPaths)];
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
  const removeReasons = ({ verdict }: Result): unknown =>
    JSON.parse(JSON.stringify(verdict, (name, value: unknown) => (name === "reason" ? undefined : value)));
  return own.exitStatus === go.exitStatus && isDeepStrictEqual(removeReasons(own), removeReasons(go));
}

function describeResult({ verdict }: Result): unknown[] {
  if (!("file_count" in verdict)) return [verdict.verdict ?? "unusable anchor", verdict.class];
  return ["forks", "double_payments", "copies"].filter((name) => (verdict[name] as unknown[]).length > 0);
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
        return [source, ...describeResult(own)].map((part) => (typeof part === "string" ? part : "")).join(" ");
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
