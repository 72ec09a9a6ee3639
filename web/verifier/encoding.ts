/** The canonical encodings and hashes of docs/formats.md. All byte strings are hexadecimal. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  FIRM_STATUSES,
  OPTION_NAMES,
  OUTCOME_KINDS,
  OUTCOME_STATUSES,
  STATEMENT_TYPES,
  type Account,
  type Context,
  type Genesis,
  type Header,
  type Outcome,
  type RowOptions,
  type Statement,
  type Validator,
} from "./schema.js";

function encodeInteger(value: bigint | number, byteCount: number): string {
  return value.toString(16).padStart(2 * byteCount, "0");
}

function encodeVarint(value: bigint): string {
  return value < 0x80n ? encodeInteger(value, 1) : encodeInteger((value & 0x7fn) | 0x80n, 1) + encodeVarint(value >> 7n);
}

function encodeUtf8(text: string): string {
  return bytesToHex(utf8ToBytes(text));
}

function encodeText(text: string): string {
  return encodeVarint(BigInt(utf8ToBytes(text).length)) + encodeUtf8(text);
}

function encodeList<T>(elements: readonly T[], encodeElement: (element: T) => string[]): string {
  return encodeVarint(BigInt(elements.length)) + elements.flatMap(encodeElement).join("");
}

function encodeCode<T>(names: readonly T[], name: T): string {
  return encodeInteger(names.indexOf(name) + 1, 1);
}

/** Splits an asset such as "USD/2". */
export function splitAsset(asset: string): { code: string; decimals: number } {
  const separatorIndex = asset.indexOf("/");
  return { code: asset.slice(0, separatorIndex), decimals: Number(asset.slice(separatorIndex + 1)) };
}

function encodeAsset(asset: string): string {
  const { code, decimals } = splitAsset(asset);
  return encodeText(code) + encodeInteger(decimals, 1);
}

function encodeTagged(tag: string, parts: string[], version = 1n): string {
  return `${encodeUtf8(`zuvaro/${tag}/v${version}`)}00${parts.join("")}`;
}

export function hashBytes(...parts: string[]): string {
  return bytesToHex(sha256(hexToBytes(parts.join(""))));
}

function hashTagged(tag: string, ...parts: string[]): string {
  return hashBytes(encodeTagged(tag, parts));
}

export function hashValidators(validators: readonly Validator[]): string {
  return hashTagged(
    "validators",
    encodeList(validators, (validator) => [
      encodeText(validator.name),
      encodeText(validator.firm),
      encodeInteger(validator.power, 8),
      validator.public_key,
      validator.proof_of_possession,
      validator.node_key,
      encodeText(validator.address),
      validator.registration_key,
      validator.registration_signature,
    ]),
  );
}

export function encodeRegistration(validator: Pick<Validator, "name" | "firm" | "public_key" | "node_key">): string {
  return encodeTagged("registration", [
    encodeText(validator.name),
    encodeText(validator.firm),
    validator.public_key,
    validator.node_key,
  ]);
}

/** Returns the chain id. */
export function hashGenesis(genesis: Genesis): string {
  const { max_block_work: maxBlockWork, ...parameters } = genesis.parameters;
  return hashTagged(
    "genesis",
    encodeInteger(genesis.version, 1),
    encodeText(genesis.name),
    encodeInteger(genesis.time, 8),
    maxBlockWork === undefined ? "" : `80${encodeInteger(maxBlockWork, 8)}`,
    ...Object.values(parameters).map((value) => encodeInteger(value, 8)),
    encodeList(genesis.firms, (firm) => [
      encodeText(firm.name),
      encodeList(firm.keys, (key) => [key.public_key, encodeInteger(key.roles, 1)]),
      encodeInteger(firm.bond, 8),
    ]),
    encodeList(genesis.assets, ({ asset, issuer }) => [encodeAsset(asset), encodeText(issuer)]),
    encodeAsset(genesis.bond_asset),
    encodeList(genesis.auditors, (key) => [key]),
    hashValidators(genesis.validators),
    genesis.accounts_hash,
    ...genesis.firms.flatMap(({ used_references_hash: hash = "" }, index) =>
      /[^0]/.test(hash) ? [encodeInteger(BigInt(index), 2), hash] : [],
    ),
    ...genesis.firms.flatMap(({ inherited }, index) =>
      inherited === undefined
        ? []
        : [
            encodeInteger(0xffff, 2),
            encodeInteger(index, 2),
            encodeInteger(FIRM_STATUSES.indexOf(inherited.status), 1),
            encodeInteger(Number(inherited.is_bond_frozen), 1),
            encodeInteger(inherited.account_allowance, 8),
          ],
    ),
  );
}

export function hashContext(context: Context): string {
  const fields = [
    context.version === undefined ? "" : encodeInteger(context.version, 1) + encodeInteger(context.validators_epoch ?? 0n, 8),
    encodeInteger(context.height, 8),
    context.parent_hash,
    encodeInteger(context.parent_time, 8),
    context.state_root,
    context.results_root,
    context.history_root,
    context.validators_hash,
    context.next_validators_hash,
    context.parameters_hash,
  ];
  return hashBytes(encodeTagged("context", fields, context.version === undefined ? 1n : 2n));
}

function hashPayload(payload: Header["payload"]): string {
  return hashTagged(
    "payload",
    encodeInteger(payload.time, 8),
    encodeInteger(payload.proposer, 2),
    payload.transaction_root,
    payload.evidence_root,
    payload.participation_hash,
  );
}

/** Returns the hash of the block that a proposal, prevote or precommit is for. */
export function hashBlock(statement: Pick<Statement, "context_hash" | "value_hash">): string {
  return hashTagged("block", statement.context_hash, statement.value_hash);
}

function createStatement(type: Statement["type"], context: Context, round: bigint, valueHash: string): Statement {
  return {
    type,
    height: context.height,
    round,
    parent_time: context.parent_time,
    context_hash: hashContext(context),
    value_hash: valueHash,
  };
}

export function createPrecommit(header: Header, round: bigint): Statement {
  return createStatement("precommit", header.context, round, hashPayload(header.payload));
}

export function createConfirm(context: Context, nextContext: Context): Statement {
  return createStatement("confirm", context, 0n, hashContext(nextContext));
}

/** Returns the message that validators sign for `statement`, which is not a timeout. */
export function encodeStatementMessage(chainId: string, statement: Statement): string {
  return encodeTagged("statement", [
    chainId,
    encodeCode(STATEMENT_TYPES, statement.type),
    encodeInteger(statement.height, 8),
    encodeInteger(statement.round, 4),
    encodeInteger(statement.parent_time, 8),
    statement.context_hash,
    statement.value_hash,
  ]);
}

function encodeOptions(options: RowOptions): string {
  const flags = OPTION_NAMES.reduce((sum, name, index) => (options[name] === undefined ? sum : sum + (1n << BigInt(index))), 0n);
  return [
    encodeVarint(flags),
    options.credit_firm === undefined ? "" : encodeInteger(options.credit_firm, 2),
    options.deadline === undefined ? "" : encodeInteger(options.deadline, 8),
    options.end_to_end_id === undefined ? "" : encodeText(options.end_to_end_id),
    options.message_hash ?? "",
    options.trade_id === undefined ? "" : encodeText(options.trade_id),
  ].join("");
}

/** Adds 128 to the first of `bytes`. */
function setTopBit(bytes: string): string {
  return encodeInteger(parseInt(bytes.slice(0, 2), 16) | 0x80, 1) + bytes.slice(2);
}

/** Returns the leaf of an outcome that has exactly one of `action` and `transfer`. */
export function hashOutcome({ action, transfer, ...outcome }: Outcome): string {
  const isWide = outcome.group_size > 255n || outcome.group_index > 255n;
  const kind = encodeCode(OUTCOME_KINDS, outcome.kind);
  return hashBytes(
    outcome.salt,
    isWide ? setTopBit(kind) : kind,
    encodeCode(OUTCOME_STATUSES, outcome.status),
    encodeInteger(outcome.firm, 2),
    encodeInteger(outcome.group_size, isWide ? 2 : 1),
    encodeInteger(outcome.group_index, isWide ? 2 : 1),
    ...(action ? [action.hash, encodeUtf8(action.reference)] : []),
    ...(transfer
      ? [
          encodeVarint(transfer.debit_account),
          encodeVarint(transfer.credit_account),
          encodeVarint(transfer.amount),
          encodeAsset(transfer.asset),
          transfer.options
            ? setTopBit(encodeText(transfer.reference)) + encodeOptions(transfer.options)
            : encodeText(transfer.reference),
        ]
      : []),
  );
}

export function hashAccount(account: Account, salt: string): string {
  const { code, decimals } = splitAsset(account.asset);
  return hashBytes(
    salt,
    encodeInteger(account.id, 8),
    encodeInteger(account.balance, 8),
    encodeInteger(account.firm, 2),
    encodeInteger(Number(account.is_closed), 1),
    encodeInteger(decimals, 1),
    encodeInteger(code.length, 1),
    encodeUtf8(code).padEnd(2 * (12 + 7), "0"),
    encodeInteger(account.reserved ?? 0n, 8),
  );
}

export function hashState(accountsRoot: string, remainderHash: string): string {
  return hashTagged("state", accountsRoot, remainderHash);
}

export function hashMerkleRoot(leafCount: bigint, topNode: string): string {
  return hashTagged("merkle", encodeInteger(leafCount, 8), topNode);
}
