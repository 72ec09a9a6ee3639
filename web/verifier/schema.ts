/** The JSON shapes of docs/formats.md. Byte strings stay hexadecimal, and every integer is a bigint. */
import { utf8ToBytes } from "@noble/hashes/utils.js";
import {
  createArrayDecoder,
  createEnumDecoder,
  createHexDecoder,
  createIntegerDecoder,
  createObjectDecoder,
  createOptionalDecoder,
  createStringDecoder,
  decodeBoolean,
  type Decoder,
  type Json,
} from "./json.js";
import { requireValid } from "./errors.js";

const MAX_VALIDATOR_COUNT = 4096;
const MAX_TOTAL_POWER = 1n << 50n;
const MAX_ADDRESS_BYTES = 255;
const MAX_END_TO_END_ID_BYTES = 140;
const MAX_TRADE_ID_BYTES = 52;
export const MAX_REFERENCE_BYTES = 64;

// In these lists a name's code is its index + 1.
export const STATEMENT_TYPES = ["proposal", "prevote", "precommit", "confirm", "timeout"] as const;
export const OUTCOME_KINDS = ["transfer", "action", "credit", "debit", "reference"] as const;
export const OUTCOME_STATUSES = [
  "settled",
  "unknown_account",
  "asset_mismatch",
  "insufficient_funds",
  "group_failed",
  "not_account_owner",
  "suspended",
  "duplicate_reference",
  "repeated_batch",
  "unauthorized",
  "group_refused",
  "approval_required",
  "invalid_action",
  "not_found",
  "already_exists",
  "not_permitted",
  "limit_exceeded",
  "expired",
  "no_quorum",
  "insufficient_bond",
  "bond_locked",
  "pending",
  "approved",
  "withdrawn",
  "applied",
  "waiting",
  "queue_full",
  "payee_mismatch",
  "revoked",
  "no_mandate",
  "superseded",
] as const;

/** Reports whether an outcome of `kind` has the member `action` instead of `transfer`. */
export function hasAction(kind: (typeof OUTCOME_KINDS)[number]): boolean {
  return kind === "action" || kind === "reference";
}

// A status's code is its index.
export const FIRM_STATUSES = ["active", "suspended", "removed"] as const;

const u8 = createIntegerDecoder(8);
const u16 = createIntegerDecoder(16);
const u32 = createIntegerDecoder(32);
const u64 = createIntegerDecoder(64);
const decimal = createIntegerDecoder(64, "string");
const nonzeroDecimal: Decoder<bigint> = (value, path) => {
  const decoded = decimal(value, path);
  requireValid(decoded > 0n, `${path} is 0, expected no such member`);
  return decoded;
};
const hash = createHexDecoder(32);
const salt = createHexDecoder(16);
const point = createHexDecoder(96);
// An escape of an unpaired surrogate stands for U+FFFD.
const text: Decoder<string> = (value, path) => createStringDecoder(/^/, "a string")(value, path).replace(/\p{Cs}/gu, "\ufffd");
const name = createStringDecoder(/^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/, "a name");
const asset = createStringDecoder(/^[A-Z0-9]{1,12}\/(\d|1[0-8])$/, 'an asset such as "USD/2"');
const bitmap = createStringDecoder(/^([0-9a-f]{2}){0,512}$/, "at most 512 bytes in lower-case hexadecimal");
function createVersionDecoder(...versions: bigint[]): Decoder<bigint> {
  return (value, path) => {
    const version = u64(value, path);
    requireValid(versions.includes(version), `${path} is ${version}, expected ${versions.join(" or ")}`);
    return version;
  };
}
const version = createVersionDecoder(1n, 2n, 3n, 4n, 5n);
const fileVersion = createVersionDecoder(1n, 2n, 3n, 4n);

const validator = createObjectDecoder({
  name,
  firm: name,
  power: u64,
  public_key: point,
  proof_of_possession: point,
  node_key: hash,
  address: text,
  registration_key: hash,
  registration_signature: createHexDecoder(64),
});
/** Checks every rule of a valid set except the proofs of possession. */
export function checkValidators(members: Validator[], path: string): Validator[] {
  const count = members.length;
  requireValid(
    count >= 1 && count <= MAX_VALIDATOR_COUNT,
    `${path} has ${count} validators, expected 1 to ${MAX_VALIDATOR_COUNT}`,
  );
  for (const key of ["name", "public_key", "node_key"] as const) {
    requireValid(new Set(members.map((member) => member[key])).size === count, `${path} repeats a ${key}`);
  }
  let totalPower = 0n;
  for (const [index, { power, address }] of members.entries()) {
    totalPower += power;
    requireValid(power >= 1n && totalPower <= MAX_TOTAL_POWER, `${path}[${index}].power is 0, or takes the total above 2^50`);
    requireValid(
      utf8ToBytes(address).length <= MAX_ADDRESS_BYTES,
      `${path}[${index}].address exceeds ${MAX_ADDRESS_BYTES} bytes`,
    );
  }
  return members;
}
const validators: Decoder<Validator[]> = (value, path) => checkValidators(createArrayDecoder(validator)(value, path), path);
const validatorChanges = createObjectDecoder({
  removed: createArrayDecoder(u16),
  inserted: createArrayDecoder(createObjectDecoder({ index: u16, validator })),
});
const firm = createObjectDecoder({
  name,
  keys: createArrayDecoder(createObjectDecoder({ public_key: hash, roles: u8 })),
  bond: decimal,
  used_references_hash: createOptionalDecoder(hash),
  inherited: createOptionalDecoder(
    createObjectDecoder({
      status: createEnumDecoder(FIRM_STATUSES),
      is_bond_frozen: decodeBoolean,
      account_allowance: decimal,
    }),
  ),
});
const auditors: Decoder<string[]> = (value, path) =>
  value === null || value === undefined ? [] : createArrayDecoder(hash)(value, path);

const genesis = createObjectDecoder({
  version,
  name,
  time: u64,
  // In the order of their encoding.
  parameters: createObjectDecoder({
    max_block_work: createOptionalDecoder(u64),
    block_interval_ms: u64,
    max_clock_drift_ms: u64,
    epoch_length: u64,
    reference_window: u64,
    max_block_bytes: u64,
    max_block_signatures: u64,
    evidence_max_age_heights: u64,
    evidence_max_age_ms: u64,
    bond_per_power: u64,
  }),
  firms: createArrayDecoder(firm),
  assets: createArrayDecoder(createObjectDecoder({ asset, issuer: name })),
  bond_asset: asset,
  auditors,
  validators,
  accounts_hash: hash,
});
export const decodeGenesis: Decoder<Genesis> = (value, path) => {
  const decoded = genesis(value, path);
  const work = decoded.parameters.max_block_work;
  requireValid(
    work === undefined || (work > 0n && decoded.version >= 4n),
    `${path} has a max_block_work of 0, or has one before version 4`,
  );
  return decoded;
};

const embeddedGenesis: Decoder<Genesis> = (value, path) => {
  requireValid(value instanceof Map && Array.isArray(value.get("auditors")), `${path} lacks the array auditors`);
  return decodeGenesis(value, path);
};

const context = createObjectDecoder({
  // Absent in a context of version 1.
  version: createOptionalDecoder(createVersionDecoder(2n, 4n)),
  // Absent if it is 0, and in a context of version 1.
  validators_epoch: createOptionalDecoder(u64),
  height: u64,
  parent_hash: hash,
  parent_time: u64,
  state_root: hash,
  results_root: hash,
  history_root: hash,
  validators_hash: hash,
  next_validators_hash: hash,
  parameters_hash: hash,
});
const payload = createObjectDecoder({
  time: u64,
  proposer: u16,
  transaction_root: hash,
  evidence_root: hash,
  participation_hash: hash,
});
const header = createObjectDecoder({ context, payload });
const aggregateMembers = { signers: bitmap, signature: point };
const aggregate = createObjectDecoder(aggregateMembers);
const commit = createObjectDecoder({ round: u32, ...aggregateMembers });
const epochProof = createObjectDecoder({
  header,
  commit,
  next_validators: createOptionalDecoder(validators),
  validator_changes: createOptionalDecoder(validatorChanges),
});
const epochProofs = createArrayDecoder(epochProof);

// In the order of their flags.
export const OPTION_NAMES = [
  "credit_firm",
  "deadline",
  "wait",
  "reserve",
  "end_to_end_id",
  "message_hash",
  "net",
  "trade_id",
] as const;

/** Reports whether `text` has 1 to `maxBytes` bytes and no control character. */
export function isIdentifier(text: string, maxBytes: number): boolean {
  return utf8ToBytes(text).length <= maxBytes && /^\P{Cc}+$/u.test(text);
}

const optionMembers = createObjectDecoder({
  credit_firm: createOptionalDecoder(u16),
  deadline: createOptionalDecoder(createIntegerDecoder(53)),
  wait: createOptionalDecoder(decodeBoolean),
  reserve: createOptionalDecoder(decodeBoolean),
  end_to_end_id: createOptionalDecoder(text),
  message_hash: createOptionalDecoder(hash),
  net: createOptionalDecoder(decodeBoolean),
  trade_id: createOptionalDecoder(text),
});
const options: Decoder<RowOptions> = (value, path) => {
  const decoded = optionMembers(value, path);
  const { deadline, wait, reserve, net, message_hash: messageHash, end_to_end_id: endToEndId, trade_id: tradeId } = decoded;
  requireValid(
    OPTION_NAMES.some((name) => decoded[name] !== undefined),
    `${path} is empty`,
  );
  requireValid(
    deadline !== 0n && ![wait, reserve, net].includes(false) && messageHash !== "00".repeat(32),
    `${path} has a zero value`,
  );
  requireValid(!wait || deadline !== undefined, `${path}.wait needs a deadline`);
  requireValid(!reserve || wait !== undefined, `${path}.reserve needs wait`);
  requireValid(
    endToEndId === undefined || isIdentifier(endToEndId, MAX_END_TO_END_ID_BYTES),
    `${path}.end_to_end_id is malformed`,
  );
  requireValid(tradeId === undefined || isIdentifier(tradeId, MAX_TRADE_ID_BYTES), `${path}.trade_id is malformed`);
  return decoded;
};

const outcome = createObjectDecoder({
  salt,
  kind: createEnumDecoder(OUTCOME_KINDS),
  status: createEnumDecoder(OUTCOME_STATUSES),
  firm: u16,
  group_size: u16,
  group_index: u16,
  transfer: createOptionalDecoder(
    createObjectDecoder({
      debit_account: decimal,
      credit_account: decimal,
      amount: decimal,
      asset,
      reference: text,
      options: createOptionalDecoder(options),
    }),
  ),
  action: createOptionalDecoder(createObjectDecoder({ reference: text, hash })),
});
const account = createObjectDecoder({
  id: decimal,
  firm: u16,
  asset,
  balance: decimal,
  is_closed: decodeBoolean,
  reserved: createOptionalDecoder(nonzeroDecimal),
});

const statement = createObjectDecoder({
  type: createEnumDecoder(STATEMENT_TYPES),
  height: u64,
  round: u32,
  parent_time: u64,
  context_hash: hash,
  value_hash: hash,
  ...aggregateMembers,
  validators_hash: hash,
});
const evidenceSide = createObjectDecoder({ epoch_proofs: epochProofs, statement });

function createEnvelopeMembers<const Kind extends string>(kind: Kind) {
  return { format: createEnumDecoder(["zuvaro-proof"]), version: fileVersion, kind: createEnumDecoder([kind]), chain_id: hash };
}

const ancestor = createObjectDecoder({ height: u64, context_hash: hash, payload_hash: hash });
const checkpoint = createObjectDecoder({
  ...createEnvelopeMembers("checkpoint"),
  genesis: embeddedGenesis,
  epoch_proofs: epochProofs,
  epoch_length: u64,
  epoch: u64,
  validators,
  block: createOptionalDecoder(
    createObjectDecoder({ header, commit, ancestors: createArrayDecoder(ancestor), proof: createArrayDecoder(hash) }),
  ),
});

const commitMembers = { epoch_proofs: epochProofs, header, commit };
const confirmationMembers = {
  next_context: context,
  confirm: createOptionalDecoder(aggregate),
  // The commit of the next height, in place of a confirm certificate.
  successor: createOptionalDecoder(createObjectDecoder({ payload, commit })),
};
const proofDecoders = {
  commit: createObjectDecoder({
    ...createEnvelopeMembers("commit"),
    ...commitMembers,
    parent: createOptionalDecoder(createObjectDecoder({ header, commit })),
  }),
  receipt: createObjectDecoder({
    ...createEnvelopeMembers("receipt"),
    ...commitMembers,
    receipt: createObjectDecoder({
      ...confirmationMembers,
      outcome_count: u32,
      index: u32,
      outcome,
      proof: createArrayDecoder(hash),
    }),
  }),
  account: createObjectDecoder({
    ...createEnvelopeMembers("account"),
    ...commitMembers,
    ...confirmationMembers,
    account_proof: createObjectDecoder({
      account,
      salt,
      index: u32,
      account_count: u32,
      path: createArrayDecoder(hash),
      remainder_hash: hash,
    }),
  }),
  evidence: createObjectDecoder({
    ...createEnvelopeMembers("evidence"),
    first: evidenceSide,
    second: evidenceSide,
    first_context: createOptionalDecoder(context),
    second_context: createOptionalDecoder(context),
  }),
};

export type ProofKind = keyof typeof proofDecoders;
export type ProofFile<Kind extends ProofKind> = ReturnType<(typeof proofDecoders)[Kind]>;

/** Returns the members that certify the next context, in a receipt or an account proof. */
export function findConfirmation(file: ProofFile<ProofKind>) {
  return file.kind === "receipt" ? file.receipt : file.kind === "account" ? file : undefined;
}

function listContexts(file: ProofFile<ProofKind>): (Context | undefined)[] {
  const listCutoffs = (proofs: readonly EpochProof[]) => proofs.map((proof) => proof.header.context);
  if (file.kind === "evidence")
    return [...listCutoffs([...file.first.epoch_proofs, ...file.second.epoch_proofs]), file.first_context, file.second_context];
  const otherContext = file.kind === "commit" ? file.parent?.header.context : findConfirmation(file)?.next_context;
  return [...listCutoffs(file.epoch_proofs), file.header.context, otherContext];
}

/** Decodes a proof file whose kind is one of `kinds`. */
export function decodeProofFile<Kind extends ProofKind>(value: Json, kinds: readonly Kind[]): ProofFile<Kind> {
  requireValid(value instanceof Map, "file is not a JSON object");
  const kind = createEnumDecoder(kinds)(value.get("kind"), "kind");
  const file = proofDecoders[kind](value, kind);
  const confirmation = findConfirmation(file);
  requireValid(
    !confirmation || !confirmation.confirm !== !confirmation.successor,
    "the proof needs exactly one of the members confirm and successor",
  );
  checkVersions(file, listContexts(file), confirmation?.successor ? 3n : 1n);
  return file as ProofFile<Kind>;
}

export function decodeCheckpoint(value: Json) {
  const file = checkpoint(value, "checkpoint");
  const contexts = file.epoch_proofs.map((proof) => proof.header.context);
  checkVersions(file, [...contexts, file.block?.header.context], file.block ? 4n : 1n);
  return file;
}

function checkVersions(file: { kind: string; version: bigint }, contexts: (Context | undefined)[], minVersion: bigint): void {
  requireValid(
    contexts.every(
      (context) => context?.validators_epoch === undefined || (context.version !== undefined && context.validators_epoch > 0n),
    ),
    "validators_epoch is 0, or is in a context of version 1",
  );
  const requiredVersion = contexts.map((context) => context?.version ?? 1n).reduce((a, b) => (a > b ? a : b), minVersion);
  requireValid(
    file.version === requiredVersion,
    `${file.kind}.version is ${file.version}, but its content requires ${requiredVersion}`,
  );
}

export type Validator = ReturnType<typeof validator>;
export type ValidatorChanges = ReturnType<typeof validatorChanges>;
export type Ancestor = ReturnType<typeof ancestor>;
export type Firm = ReturnType<typeof firm>;
export type Genesis = ReturnType<typeof genesis>;
export type Context = ReturnType<typeof context>;
export type Header = ReturnType<typeof header>;
export type Aggregate = ReturnType<typeof aggregate>;
export type Commit = ReturnType<typeof commit>;
export type EpochProof = ReturnType<typeof epochProof>;
export type RowOptions = ReturnType<typeof optionMembers>;
export type Outcome = ReturnType<typeof outcome>;
export type Account = ReturnType<typeof account>;
export type EvidenceSide = ReturnType<typeof evidenceSide>;
export type SignedStatement = Omit<ReturnType<typeof statement>, "validators_hash">;
export type Statement = Omit<SignedStatement, keyof Aggregate>;
