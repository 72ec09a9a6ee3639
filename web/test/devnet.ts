/** A devnet of real processes, driven through the `zuvaro` binary that ZUVARO names, or the one on PATH. */
import { execFile } from "node:child_process";
import { createHash, hkdfSync } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";
import { encodeStatementMessage } from "../verifier/encoding.js";
import { parseAnchor, type Anchor } from "../verifier/index.js";
import { MESSAGE_TAG } from "../verifier/signatures.js";
import { encodeFile, signBls } from "./forger.js";
import { deriveHash, getElement } from "./random.js";

export async function runZuvaro(...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(process.env.ZUVARO ?? "zuvaro", commandArguments)).stdout;
}

export interface Devnet {
  directory: string;
  anchor: Anchor;
  nodes: { name: string; firm: string; api_address: string }[];
}

/** Starts one validator for each firm, until the test file ends. */
export async function startDevnet(firmCount: number): Promise<Devnet> {
  const parentDirectory = mkdtempSync(join(tmpdir(), "zuvaro-status-"));
  const [directory, validatorsPath] = [join(parentDirectory, "devnet"), join(parentDirectory, "validators.csv")];
  after(async () => {
    await runZuvaro("devnet", "down", "--dir", directory);
    rmSync(parentDirectory, { recursive: true });
  });
  const rows = Array.from(
    { length: firmCount },
    (_, index) => `v${index},firm${String(index).padStart(2, "0")},${100 + 3 * (firmCount - index)}\n`,
  );
  writeFileSync(validatorsPath, `validator,firm,power\n${rows.join("")}`);
  await runZuvaro("devnet", "up", "--dir", directory, "--validators-file", validatorsPath);
  const nodes = JSON.parse(await runZuvaro("devnet", "status", "--dir", directory, "--json")) as Devnet["nodes"];
  return { directory, nodes, anchor: parseAnchor(readFileSync(join(directory, "genesis.json"))) };
}

/** Applies KeyGen of the IETF BLS signature draft to the seed in a devnet's key file. */
function readSecretKey(path: string): bigint {
  const { seed } = JSON.parse(readFileSync(path, "utf8")) as { seed: string };
  const salt = createHash("sha256").update("BLS-SIG-KEYGEN-SALT-").digest();
  return BigInt(
    `0x${Buffer.from(hkdfSync("sha256", Buffer.from(`${seed}00`, "hex"), salt, Uint8Array.of(0, 48), 48)).toString("hex")}`,
  );
}

/** Submits two contradicting prevotes of the validator at `index`. */
export async function submitEquivocation({ directory, anchor }: Devnet, index: number): Promise<void> {
  const { validators, hash } = anchor.set;
  const secretKey = readSecretKey(join(directory, "nodes", getElement(validators, index).name, "validator.key"));
  const signers = Buffer.alloc(Math.ceil(validators.length / 8));
  signers.writeUInt8(1 << (index % 8), index >> 3);
  const [first, second] = ["first", "second"].map((value) => {
    const statement = {
      type: "prevote",
      height: 1n,
      round: 0n,
      parent_time: 1n,
      context_hash: deriveHash("context"),
      value_hash: deriveHash(value),
    } as const;
    const signature = signBls(MESSAGE_TAG, secretKey, encodeStatementMessage(anchor.chainId, statement));
    return { epoch_proofs: [], statement: { ...statement, signers: signers.toString("hex"), signature, validators_hash: hash } };
  });
  const path = join(directory, "equivocation.json");
  writeFileSync(
    path,
    encodeFile({ format: "zuvaro-proof", version: 1, kind: "evidence", chain_id: anchor.chainId, first, second }),
  );
  await runZuvaro("evidence", "submit", "--devnet", directory, path);
}
