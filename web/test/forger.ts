/**
 * Signs chains, forks and evidence with keys derived from public strings. An edited vector nearly always
 * fails at its signature, so only signed input reaches the rules that follow the signature check.
 */
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import {
  createConfirm,
  createPrecommit,
  encodeRegistration,
  encodeStatementMessage,
  hashAccount,
  hashBlock,
  hashBytes,
  hashGenesis,
  hashOutcome,
  hashState,
  hashValidators,
} from "../verifier/encoding.js";
import { createAncestor, createAncestorLeaf } from "../verifier/history.js";
import { formatJson } from "../verifier/json.js";
import { computeJointRoot, computeMerkleRoot } from "../verifier/merkle.js";
import {
  hasAction,
  OUTCOME_KINDS,
  OUTCOME_STATUSES,
  type Account,
  type Aggregate,
  type Ancestor,
  type Context,
  type EpochProof,
  type Genesis,
  type Header,
  type Outcome,
  type RowOptions,
  type Statement,
  type Validator,
} from "../verifier/schema.js";
import { MESSAGE_TAG, POSSESSION_TAG } from "../verifier/signatures.js";
import { sumPower } from "../verifier/validators.js";
import type { Case } from "./cases.js";
import { deriveHash, getElement, type Random } from "./random.js";

const EPOCH_LENGTH = 6;
const GENESIS_TIME = 1_800_000_000_000n;
const ZERO_HASH = "0".repeat(64);
const DECIMAL_STRING_MEMBERS = /"(bond|account_allowance|debit_account|credit_account|amount|id|balance|reserved)":(\d+)/g;
const { G2, fields, shortSignatures } = bls12_381;

const secretKeys = new Map<string, bigint>();
const keyPairs = new Map<number, Pick<Validator, "public_key" | "proof_of_possession">>();

/** Returns the signature, uncompressed. */
export function signBls(tag: string, secretKey: bigint, message: string): string {
  return shortSignatures.hash(hexToBytes(message), tag).multiplyUnsafe(fields.Fr.create(secretKey)).toHex(false);
}

function getKeyPair(keyIndex: number) {
  let keyPair = keyPairs.get(keyIndex);
  if (!keyPair) {
    const secretKey = BigInt(`0x${deriveHash(`bls ${keyIndex}`).slice(2)}`);
    const publicKey = G2.Point.BASE.multiplyUnsafe(secretKey).toHex(true);
    keyPair = { public_key: publicKey, proof_of_possession: signBls(POSSESSION_TAG, secretKey, publicKey) };
    secretKeys.set(publicKey, secretKey);
    keyPairs.set(keyIndex, keyPair);
  }
  return keyPair;
}

function deriveEd25519Key(owner: string) {
  const secretKey = hexToBytes(deriveHash(`ed25519 ${owner}`));
  return { secretKey, publicKey: bytesToHex(ed25519.getPublicKey(secretKey)) };
}

function createValidator(keyIndex: number, name: string, firm: string, power: bigint, registrar = `${firm} admin`): Validator {
  const identity = { name, firm, ...getKeyPair(keyIndex), node_key: deriveEd25519Key(`node ${keyIndex}`).publicKey };
  const { secretKey, publicKey } = deriveEd25519Key(registrar);
  const signature = bytesToHex(ed25519.sign(hexToBytes(encodeRegistration(identity)), secretKey));
  return {
    ...identity,
    power,
    address: `127.0.0.1:${26000 + keyIndex}`,
    registration_key: publicKey,
    registration_signature: signature,
  };
}

export function encodeFile(value: object): Buffer {
  return Buffer.from(formatJson(value).replace(DECIMAL_STRING_MEMBERS, '"$1":"$2"'));
}

/** A block with the validators of its epoch and, at a cutoff that changes them, those of the next. */
interface Block {
  header: Header;
  validators: Validator[];
  nextValidators: Validator[] | undefined;
}

/** An outcome and an account, with one position in a tree of four leaves. */
interface Leaves {
  outcome: Outcome;
  account: Account;
  index: bigint;
  path: string[];
}

// A repeated entry is drawn more often.
const DEVIATIONS = [
  "none",
  "payload",
  "payload",
  "payload",
  "state",
  "time",
  "far_time",
  "parent",
  "validators",
  "same_validators",
  "same_validators",
] as const;

export class Forger {
  readonly genesis: Genesis;
  private readonly chainId: string;
  /** The first heights with a context of version 2 and 4. */
  private readonly protocol2Height: bigint;
  private readonly protocol4Height: bigint;
  /** By height, the ancestor with which a checkpoint proves the last proof that was signed for it. */
  private readonly signedAncestors = new Map<bigint, Ancestor>();

  constructor(
    private readonly random: Random,
    validatorCount: number,
    firmCount: number,
  ) {
    const firms = Array.from({ length: firmCount }, (_, index) => ({
      name: `firm${String(index).padStart(2, "0")}`,
      bond: 1_000_000n,
      used_references_hash: index === 1 ? deriveHash("references") : undefined,
      inherited:
        index === 1
          ? {
              status: "active" as const,
              is_bond_frozen: true,
              account_allowance: 7n,
            }
          : undefined,
    })).map((firm) => ({
      ...firm,
      keys: [
        { public_key: deriveEd25519Key(`${firm.name} admin`).publicKey, roles: 15n },
        { public_key: deriveEd25519Key(`${firm.name} desk`).publicKey, roles: 2n },
      ],
    }));
    this.protocol2Height = random.drawElement([1n, 1n, 2n, 5n, 9n, 100n]);
    this.protocol4Height = this.protocol2Height + random.drawElement([0n, 0n, 3n, 10n, 100n]);
    this.genesis = {
      version: this.getContextVersion(1n) ?? 1n,
      name: "forgedchain",
      time: GENESIS_TIME,
      parameters: {
        max_block_work: this.protocol4Height === 1n && random.drawBoolean(50) ? 300_000n : undefined,
        block_interval_ms: 1000n,
        max_clock_drift_ms: 2000n,
        epoch_length: BigInt(EPOCH_LENGTH),
        reference_window: 120n,
        max_block_bytes: 1n << 24n,
        max_block_signatures: 65536n,
        evidence_max_age_heights: 1209600n,
        evidence_max_age_ms: 1209600000n,
        bond_per_power: 1n,
      },
      firms,
      assets: [{ asset: "USD/2", issuer: "firm00" }],
      bond_asset: "USD/2",
      auditors: [],
      accounts_hash: deriveHash("accounts"),
      validators: Array.from({ length: validatorCount }, (_, index) =>
        createValidator(
          index,
          `v${String(index).padStart(3, "0")}`,
          getElement(firms, index % firmCount).name,
          BigInt(5 + random.drawInteger(4)),
        ),
      ),
    };
    this.chainId = hashGenesis(this.genesis);
  }

  private getContextVersion(height: bigint): bigint | undefined {
    return height >= this.protocol4Height ? 4n : height >= this.protocol2Height ? 2n : undefined;
  }

  private encodeProof(kind: string, members: object): Uint8Array {
    const text = formatJson(members);
    const version = /"version":4|"ancestors":/.test(text)
      ? 4
      : text.includes('"successor":')
        ? 3
        : text.includes('"version":2')
          ? 2
          : 1;
    return encodeFile({ format: "zuvaro-proof", version, kind, chain_id: this.chainId, ...members });
  }

  /** Signs with a random quorum, or with any random subset. */
  private signStatement(validators: Validator[], statement: Statement, needsQuorum: boolean): Aggregate {
    const signers = new Set([this.random.drawElement(validators)]);
    while (needsQuorum ? 3n * sumPower([...signers]) <= 2n * sumPower(validators) : this.random.drawBoolean(75)) {
      signers.add(this.random.drawElement(validators));
    }
    const bitmap = Buffer.alloc(Math.ceil(validators.length / 8));
    let secretKey = 0n;
    for (const signer of signers) {
      const index = validators.indexOf(signer);
      bitmap.writeUInt8(bitmap.readUInt8(index >> 3) | (1 << (index % 8)), index >> 3);
      secretKey += secretKeys.get(signer.public_key) ?? 0n;
    }
    return {
      signers: bitmap.toString("hex"),
      signature: signBls(MESSAGE_TAG, secretKey, encodeStatementMessage(this.chainId, statement)),
    };
  }

  /** Reorders and reweights a set, and adds validators under true, borrowed and unregistered names. */
  private drawValidatorSet(current: Validator[]): Validator[] {
    const { random } = this;
    const next = current
      .filter((_, index) => index === 0 || random.drawBoolean(70))
      .reverse()
      .map((validator) => ({
        ...validator,
        power: BigInt(1 + random.drawInteger(9)),
        firm: random.drawBoolean(10) ? "firm01" : validator.firm,
      }));
    for (const keyIndex of [1, 100, 101]) {
      const firm = random.drawElement(["firm00", "firm01", "outsider"]);
      const name = random.drawElement(["v001", "v002", `n${keyIndex}`]);
      const added = createValidator(
        keyIndex,
        name,
        firm,
        BigInt(1 + random.drawInteger(30)),
        random.drawElement([`${firm} admin`, `${firm} admin`, `${firm} desk`, "firm02 admin"]),
      );
      const isRepeated = next.some((validator) => validator.name === name || validator.public_key === added.public_key);
      if (!isRepeated || random.drawBoolean(2)) next.push(added);
    }
    return next;
  }

  private createNextContext({ context, payload }: Header): Context {
    const parentHash = hashBlock(createPrecommit({ context, payload }, 0n));
    const height = context.height + 1n;
    return {
      ...context,
      version: this.getContextVersion(height),
      height,
      parent_hash: parentHash,
      parent_time: payload.time,
    };
  }

  /** Extends `prefix` to `height`. The first added block has the `deviation`, or the first cutoff for "validators". */
  extendBranch(prefix: Block[], height: number, deviation: (typeof DEVIATIONS)[number] = "none"): Block[] {
    const blocks = [...prefix];
    while (blocks.length < height) {
      const parent = blocks.at(-1);
      const offset = blocks.length % EPOCH_LENGTH;
      const validators =
        (offset === 0 ? blocks.at(-3)?.nextValidators : undefined) ?? parent?.validators ?? this.genesis.validators;
      const isCutoff = offset === EPOCH_LENGTH - 3;
      const nextValidators =
        isCutoff && deviation !== "same_validators" && (deviation === "validators" || this.random.drawBoolean(30))
          ? this.drawValidatorSet(validators)
          : undefined;
      const context: Context = parent
        ? this.createNextContext(parent.header)
        : {
            version: this.getContextVersion(1n),
            validators_epoch: undefined,
            height: 1n,
            parent_hash: this.chainId,
            parent_time: GENESIS_TIME,
            state_root: ZERO_HASH,
            results_root: ZERO_HASH,
            history_root: ZERO_HASH,
            validators_hash: ZERO_HASH,
            next_validators_hash: ZERO_HASH,
            parameters_hash: ZERO_HASH,
          };
      context.validators_hash = hashValidators(validators);
      context.next_validators_hash = isCutoff ? hashValidators(nextValidators ?? validators) : ZERO_HASH;
      const epoch = BigInt(Math.floor(blocks.length / EPOCH_LENGTH));
      if (context.version && offset === 0 && parent && validators !== parent.validators) context.validators_epoch = epoch;
      const applied = blocks.length === prefix.length ? deviation : "none";
      if (applied === "state") context.state_root = deriveHash("false state");
      if (applied === "parent") context.parent_hash = deriveHash("false parent");
      if (applied === "time") context.parent_time -= 1000n * BigInt(1 + this.random.drawInteger(8));
      const payload = {
        time: applied === "far_time" ? 1n << 63n : context.parent_time + 1000n,
        proposer: applied === "payload" ? 1n : 0n,
        transaction_root: ZERO_HASH,
        evidence_root: ZERO_HASH,
        participation_hash: ZERO_HASH,
      };
      blocks.push({ header: { context, payload }, validators, nextValidators });
    }
    return blocks;
  }

  private signCommit({ header, validators }: Block) {
    const round = this.random.drawBoolean(30) ? 1n : 0n;
    return { round, ...this.signStatement(validators, createPrecommit(header, round), this.random.drawBoolean(99)) };
  }

  private signEpochProofs(branch: Block[], epochCount: number): EpochProof[] {
    return branch
      .filter((_, index) => index % EPOCH_LENGTH === EPOCH_LENGTH - 3)
      .slice(0, epochCount)
      .filter(
        (block, index) =>
          index === epochCount - 1 || this.random.drawBoolean(block.nextValidators || !block.header.context.version ? 98 : 30),
      )
      .map((block) => {
        const { header, validators, nextValidators } = block;
        const isShort = nextValidators && this.random.drawBoolean(header.context.version ? 70 : 2);
        const changes = nextValidators && {
          removed: validators.map((_, index) => BigInt(index)),
          inserted: nextValidators.map((validator, index) => ({ index: BigInt(index), validator })),
        };
        return {
          header,
          commit: this.signCommit(block),
          next_validators: isShort ? undefined : nextValidators,
          validator_changes: isShort ? changes : undefined,
        };
      });
  }

  private drawOptions(): RowOptions {
    const { random } = this;
    const drawField = <T>(common: T, ...rare: T[]) =>
      random.drawBoolean(50) ? undefined : random.drawBoolean(92) ? common : random.drawElement(rare);
    return {
      credit_firm: drawField(0n, 65535n),
      deadline: drawField((1n << 53n) - 1n, 0n, 1n << 53n),
      wait: drawField(true, false),
      reserve: drawField(true, false),
      end_to_end_id: drawField("é".repeat(70), "", "x".repeat(141), "a\u0085"),
      message_hash: drawField(deriveHash("message"), ZERO_HASH),
      net: drawField(true, false),
      trade_id: drawField("é".repeat(26), "", "x".repeat(53), "a\n"),
    };
  }

  private drawLeaves(reference?: string): Leaves {
    const { random } = this;
    const drawAmount = () => random.drawElement([1n, 127n, 128n, 125_000n, 125_000n, (1n << 63n) - 1n, 0n, 1n << 63n]);
    const kind = random.drawBoolean(reference ? 60 : 0) ? "transfer" : random.drawElement(OUTCOME_KINDS);
    const asset = random.drawElement(["USD/2", "JPY/0", "ABCDEFGHIJ12/18"]);
    const text =
      reference ??
      random.drawElement(["INV-1", "INV-2", " ", "\u{1f600}\u202e\ufffd", "é".repeat(32), "é".repeat(32) + "x", "", "a\u0085"]);
    const firm = random.drawElement([0n, 0n, 0n, 0n, 1n, 65535n]);
    const transfer = {
      debit_account: random.drawElement([0n, 1n, (1n << 64n) - 1n]),
      credit_account: 1n,
      amount: reference ? 125_000n : drawAmount(),
      asset,
      reference: text,
      options: !reference && random.drawBoolean(40) ? this.drawOptions() : undefined,
    };
    return {
      outcome: {
        salt: deriveHash("salt").slice(32),
        kind,
        status: random.drawBoolean(70) ? "settled" : random.drawElement(OUTCOME_STATUSES),
        firm,
        group_size: random.drawElement([0n, 0n, 2n, 17n, 255n, 256n, 4096n, reference ? 0n : 4097n]),
        group_index: random.drawElement([0n, 0n, 1n, 2n, 255n, 256n, 4095n, reference ? 0n : 4096n]),
        transfer: hasAction(kind) ? undefined : transfer,
        action: hasAction(kind) ? { reference: text, hash: deriveHash("action") } : undefined,
      },
      account: {
        id: transfer.debit_account,
        firm,
        asset,
        balance: drawAmount(),
        is_closed: random.drawBoolean(30),
        reserved: random.drawBoolean(40) ? drawAmount() : undefined,
      },
      index: BigInt(random.drawInteger(4)),
      path: [hashBytes("00"), hashBytes("01")],
    };
  }

  /** Returns a proof of the last block of `branch`. A receipt with a `reference` is well formed. */
  signProof(branch: Block[], kind: "commit" | "receipt" | "account", reference?: string): Uint8Array {
    const block = getElement(branch, branch.length - 1);
    const epochCount = Math.floor((branch.length - 1) / EPOCH_LENGTH) + (this.random.drawBoolean(20) ? 1 : 0);
    const members = {
      epoch_proofs: this.signEpochProofs(branch, epochCount),
      header: block.header,
      commit: this.signCommit(block),
    };
    if (kind === "commit") this.signedAncestors.set(block.header.context.height, createAncestor(block.header));
    if (kind === "commit") return this.encodeProof(kind, members);

    const { outcome, account, index, path } = this.drawLeaves(reference);
    const nextContext = this.createNextContext(block.header);
    if (kind === "account")
      nextContext.state_root = hashState(computeMerkleRoot(hashAccount(account, outcome.salt), index, 4n, path), ZERO_HASH);
    else nextContext.results_root = computeMerkleRoot(hashOutcome(outcome), index, 4n, path);
    this.signedAncestors.set(nextContext.height, createAncestor({ ...block.header, context: nextContext }));
    const confirmation = {
      next_context: nextContext,
      // At an epoch's end, the block's own set signs the successor wrongly if the set changes.
      ...(this.random.drawBoolean(25)
        ? { successor: this.signSuccessor(block, nextContext) }
        : { confirm: this.signStatement(block.validators, createConfirm(block.header.context, nextContext), true) }),
    };
    return this.encodeProof(
      kind,
      kind === "receipt"
        ? { ...members, receipt: { ...confirmation, outcome_count: 4, index, outcome, proof: path } }
        : {
            ...members,
            ...confirmation,
            account_proof: { account, salt: outcome.salt, index, account_count: 4, path, remainder_hash: ZERO_HASH },
          },
    );
  }

  /** Returns a checkpoint that pins a random block of `branch`, whose history holds most of the proofs signed so far. */
  private signHistoryCheckpoint(branch: Block[]): Uint8Array {
    const ancestorCount = this.random.drawInteger(branch.length);
    const block = structuredClone(getElement(branch, ancestorCount));
    const ancestors = branch
      .slice(0, ancestorCount)
      .map(({ header }) => this.signedAncestors.get(header.context.height) ?? createAncestor(header));
    block.header.context.history_root = computeJointRoot(ancestors.map(createAncestorLeaf), BigInt(ancestorCount), []);
    const epoch = Math.floor(ancestorCount / EPOCH_LENGTH);
    return this.encodeProof("checkpoint", {
      epoch_length: EPOCH_LENGTH,
      epoch,
      validators: block.validators,
      genesis: this.genesis,
      epoch_proofs: this.signEpochProofs(branch, epoch),
      block: { header: block.header, commit: this.signCommit(block), ancestors, proof: [] },
    });
  }

  private signSuccessor(block: Block, context: Context) {
    const payload = { ...block.header.payload, time: context.parent_time };
    return { payload, commit: this.signCommit({ ...block, header: { context, payload } }) };
  }

  private signEvidenceSide(branch: Block[]) {
    const { random } = this;
    const { header } = getElement(branch, branch.length - 1);
    const type = random.drawElement([
      "proposal",
      "prevote",
      "precommit",
      "precommit",
      "precommit",
      "confirm",
      "confirm",
    ] as const);
    const statement =
      type === "confirm"
        ? createConfirm(header.context, this.createNextContext(header))
        : { ...createPrecommit(header, BigInt(random.drawInteger(2))), type };
    if (random.drawBoolean(3)) statement.parent_time++;
    const epoch = Math.floor((random.drawBoolean(85) ? branch.length - 1 : random.drawInteger(branch.length)) / EPOCH_LENGTH);
    const { validators } = getElement(branch, epoch * EPOCH_LENGTH);
    const aggregate = this.signStatement(validators, statement, random.drawBoolean(70));
    return {
      epoch_proofs: this.signEpochProofs(branch, epoch),
      statement: { ...statement, ...aggregate, validators_hash: hashValidators(validators) },
    };
  }

  /** Returns proofs from three branches. Two of the files are equal, and receipts share two references. */
  drawDirectory(): Omit<Case, "name"> {
    const { random } = this;
    const trunk = this.extendBranch([], 26);
    const drawBranch = () => this.extendBranch(trunk.slice(0, random.drawInteger(26)), 26, random.drawElement(DEVIATIONS));
    const branches = [trunk, trunk, drawBranch(), drawBranch()];
    const files = Array.from({ length: 2 + random.drawInteger(6) }, () =>
      this.signProof(
        random.drawElement(branches).slice(0, 1 + random.drawInteger(26)),
        random.drawElement(["commit", "receipt", "receipt", "account"] as const),
        random.drawElement(["INV-1", "INV-1", "INV-2"]),
      ),
    );
    const anchor = random.drawBoolean(25) ? this.signHistoryCheckpoint(trunk) : encodeFile(this.genesis);
    return { anchor, files: [...files, random.drawElement(files)] };
  }

  /** Returns two evidence files about two branches, and receipts of both near the height of the fork. */
  drawEvidenceDirectory(): Omit<Case, "name"> {
    const { random } = this;
    const sharedCount = 1 + random.drawInteger(20);
    const trunk = this.extendBranch([], sharedCount + 3);
    const other = this.extendBranch(trunk.slice(0, sharedCount), sharedCount + 3, random.drawElement(DEVIATIONS));
    const drawPrefix = (branch: Block[]) => branch.slice(0, sharedCount + random.drawElement([0, 1, 1, 1, 1, 2, 2, 3]));
    const drawEvidence = () => {
      const [first, second] = [drawPrefix(trunk), drawPrefix(other)];
      return this.encodeProof("evidence", {
        first: this.signEvidenceSide(first),
        second: this.signEvidenceSide(second),
        second_context: random.drawBoolean(50) ? second.at(-1)?.header.context : undefined,
      });
    };
    const drawReceipt = () => this.signProof(drawPrefix(random.drawElement([trunk, trunk, trunk, other])), "receipt");
    return { anchor: encodeFile(this.genesis), files: [drawReceipt(), drawEvidence(), drawReceipt(), drawEvidence()] };
  }

  /** Returns a proof, two proofs or evidence from two branches of a random fork. */
  drawCase(): Omit<Case, "name"> {
    const { random } = this;
    const height = 1 + random.drawInteger(28);
    const first = this.extendBranch([], height);
    const otherHeight = Math.max(1, height + random.drawElement([0, 0, 0, 0, 1, 1, -1, 2, -3, 6]));
    const sharedCount = Math.max(0, Math.min(height, otherHeight) - random.drawElement([0, 1, 1, 1, 2, 5, 12, 24]));
    const second = this.extendBranch(first.slice(0, sharedCount), otherHeight, random.drawElement(DEVIATIONS));
    const checkpointBlock = random.drawBoolean(15) ? first[EPOCH_LENGTH] : undefined;
    const anchor = checkpointBlock
      ? this.encodeProof("checkpoint", {
          epoch_length: EPOCH_LENGTH,
          epoch: 1,
          validators: checkpointBlock.validators,
          genesis: this.genesis,
          epoch_proofs: this.signEpochProofs(first, 1),
        })
      : encodeFile(this.genesis);
    const addAnchor = (files: Uint8Array[]) => ({
      anchor: random.drawBoolean(20) ? this.signHistoryCheckpoint(this.extendBranch(first, height + 10)) : anchor,
      files,
    });
    switch (random.drawElement(["proof", "pair", "pair", "evidence", "evidence"] as const)) {
      case "proof":
        return addAnchor([this.signProof(second, random.drawElement(["receipt", "receipt", "account"] as const))]);
      case "pair":
        return addAnchor(
          [first, second].map((branch) =>
            this.signProof(branch, random.drawElement(["commit", "commit", "receipt", "account"] as const), "INV-1"),
          ),
        );
      case "evidence": {
        const context = random.drawBoolean(50) ? second.at(-1)?.header.context : undefined;
        return {
          anchor,
          files: [
            this.encodeProof("evidence", {
              first: this.signEvidenceSide(first),
              second: this.signEvidenceSide(second),
              first_context: random.drawBoolean(50) ? first.at(-1)?.header.context : undefined,
              second_context: context,
            }),
          ],
        };
      }
    }
  }
}
