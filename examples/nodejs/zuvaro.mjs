// A minimal Zuvaro client over JSON, for Node.js 20 or later, without dependencies.
// docs/integration.md explains the steps, and docs/formats.md the bytes.
import { createHash, createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import http from "node:http";
import https from "node:https";
import { json as readJson } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const CREDENTIAL_LIFETIME_MS = 5 * 60_000;
const SUBMIT_TIMEOUT_MS = 10_000;
const CALL_TIMEOUT_MS = 15_000;
const RETRY_DELAY_MS = 250;
const MAX_ATTEMPT_COUNT = 40;
// The first rule of CheckReferences that finds lookalikes.
const MIN_REFERENCE_RULE = 2;
// These codes describe the node that answered, not the request.
const RETRYABLE_CODES = ["OVERLOADED", "NODE_BEHIND", "OUTCOME_UNKNOWN", "HISTORY_UNAVAILABLE", "INTERNAL"];
// The DER header that turns a 32-byte seed into a PKCS #8 Ed25519 key (RFC 8410).
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

/** A failed call. `code` is an error code of docs/api.md, or undefined if the node sent none. */
export class ApiError extends Error {
  constructor(code, message, isRetryable = RETRYABLE_CODES.includes(code)) {
    super(code ? `${code}: ${message}` : message);
    Object.assign(this, { code, isRetryable });
  }
}

function encodeUint(value, byteCount) {
  const buffer = Buffer.alloc(8);
  buffer.writeBigUInt64BE(BigInt(value));
  return buffer.subarray(8 - byteCount);
}

function encodeVarint(value) {
  const bytes = [];
  let rest = BigInt(value);
  if (rest < 0n) throw new RangeError(`${value} is negative`);
  for (; rest >= 0x80n; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
  return Buffer.from([...bytes, Number(rest)]);
}

function encodeText(text, encodeLength = encodeVarint) {
  return Buffer.concat([encodeLength(Buffer.byteLength(text)), Buffer.from(text)]);
}

/** Converts a decimal string such as "12.50" to minor units, without rounding or floating point. */
export function parseAmount(text, decimals) {
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(text) ?? [];
  if (typeof text !== "string" || whole === undefined || fraction.length > decimals) {
    throw new RangeError(`amount ${text} is not a decimal string with at most ${decimals} decimal places`);
  }
  return BigInt(whole + fraction.padEnd(decimals, "0"));
}

export class Client {
  /**
   * `urls` are nodes of the firm itself, because the client believes their answers. `chainId` is hexadecimal, `keyFile` is the parsed key file,
   * and `firm` is an entry of ListFirms: `{id, name}`.
   */
  constructor({ urls, chainId, firm, keyFile }) {
    Object.assign(this, { urls: [...urls], tokens: new Map(), firm, chainId: Buffer.from(chainId, "hex") });
    const key = Buffer.concat([PKCS8_PREFIX, Buffer.from(keyFile.seed, "hex")]);
    this.privateKey = createPrivateKey({ key, format: "der", type: "pkcs8" });
    this.publicKey = Buffer.from(createPublicKey(this.privateKey).export({ format: "jwk" }).x, "base64url");
  }

  /** Returns the cached credential for `url`, and renews it long before it expires. */
  getToken(url) {
    const ageMs = Date.now() - this.tokens.get(url)?.signingTime; // It is negative after the clock is set back.
    if (!(ageMs >= 0 && ageMs < CREDENTIAL_LIFETIME_MS / 5)) {
      this.tokens.set(url, { text: this.signToken(url), signingTime: Date.now() });
    }
    return this.tokens.get(url).text;
  }

  /** Returns a read credential that only the node at `url` accepts. */
  signToken(url) {
    const { hostname, port, protocol } = new URL(url);
    const audience = `${hostname}:${port || (protocol === "https:" ? 443 : 80)}`;
    const encodeLength = (length) => encodeUint(length, 1);
    const claims = Buffer.concat([
      Buffer.from("zuvaro/read-credential/v1\0"),
      this.chainId,
      this.publicKey,
      encodeUint(Date.now() + CREDENTIAL_LIFETIME_MS, 8),
      encodeText(this.firm.name, encodeLength),
      encodeText(audience, encodeLength),
    ]);
    return Buffer.concat([claims, sign(null, claims, this.privateKey)]).toString("base64url");
  }

  /**
   * Returns a signed batch of `{debitAccount, creditAccount, amount, asset: {code, decimals}, reference}`. It is valid only
   * on a chain whose block at `checkedHeight` has `checkedHash`. Its nonce tells it from another batch of the same transfers.
   */
  signBatch(transfers, checkedHeight, checkedHash) {
    const [version, kind, signerCount, nonceLength] = [2, 1, 1, 16];
    const body = Buffer.concat([
      Buffer.from([version, kind]),
      encodeUint(checkedHeight, 8),
      checkedHash,
      randomBytes(nonceLength),
      encodeVarint(signerCount),
      encodeUint(this.firm.id, 2),
      this.publicKey,
      encodeVarint(transfers.length),
      ...transfers.flatMap(({ debitAccount, creditAccount, amount, asset, reference }) => [
        encodeVarint(debitAccount),
        encodeVarint(creditAccount),
        encodeVarint(parseAmount(amount, asset.decimals)),
        encodeText(asset.code),
        encodeUint(asset.decimals, 1),
        encodeText(reference),
      ]),
    ]);
    const batchId = createHash("sha256").update(body).digest();
    const message = Buffer.concat([Buffer.from("zuvaro/batch/v1\0"), this.chainId, batchId]);
    return Buffer.concat([body, sign(null, message, this.privateKey)]);
  }

  /** Calls `method`, such as "LedgerService/GetAccount". After a retryable error it asks the next node. */
  async callMethod(method, request, checkResponse = () => {}) {
    for (let attemptCount = 1; ; attemptCount++) {
      const url = this.urls[0];
      try {
        const response = await postJson(url, method, request, { Authorization: `Bearer ${this.getToken(url)}` });
        checkResponse(response);
        return response;
      } catch (error) {
        if (!error.isRetryable || attemptCount === MAX_ATTEMPT_COUNT) throw error;
        if (this.urls[0] === url) this.urls.push(this.urls.shift());
        await sleep(RETRY_DELAY_MS);
      }
    }
  }

  /**
   * Settles independent transfers exactly once, and returns the rows of SubmitBatch in their order.
   * If it throws, the outcome is unknown: call it again with the same transfers.
   */
  async settleTransfers(transfers, { includeReceiptFiles = true } = {}) {
    const references = transfers.map((transfer) => transfer.reference);
    const terms = transfers.map(({ debitAccount, creditAccount, amount, asset }) => ({
      debit_account: String(debitAccount),
      credit_account: String(creditAccount),
      amount_minor_units: String(parseAmount(amount, asset.decimals)),
    }));
    const check = await this.callMethod("LedgerService/CheckReferences", { firm: this.firm.name, references, transfers: terms }, (response) => {
      // Only an index that starts at height 1, and finds lookalikes, shows that a row was never paid.
      if (response.covered_range.first_height !== "1") throw new ApiError("HISTORY_UNAVAILABLE", "the index has a gap");
      if (!(response.reference_rule >= MIN_REFERENCE_RULE)) throw new ApiError("NODE_BEHIND", "the node did not check for lookalikes");
      const hasNewRow = response.used_references.length < references.length;
      if (hasNewRow && !response.checked_hash) throw new ApiError("NODE_BEHIND", "no batch with this checked height can execute");
    });
    const usedIndexes = new Set(check.used_references.map((used) => used.reference_index));
    const rows = await Promise.all(
      check.used_references.map(async ({ reference_index: index, position }) => [index, await this.readFirstOutcome(transfers[index], position)]),
    );
    const newIndexes = [...transfers.keys()].filter((index) => !usedIndexes.has(index));
    if (newIndexes.length > 0) {
      // Every retry sends these same bytes, which the chain executes at most once.
      const batch = this.signBatch(newIndexes.map((index) => transfers[index]), check.covered_range.last_height, Buffer.from(check.checked_hash, "base64"));
      const response = await this.callMethod("LedgerService/SubmitBatch", {
        batch: batch.toString("base64"),
        timeout_ms: SUBMIT_TIMEOUT_MS,
        include_receipt_files: includeReceiptFiles,
        // checked_rule stays unset, so that the node refuses damaged references and those of a predecessor.
      });
      rows.push(...response.rows.map((row, offset) => [newIndexes[offset], row]));
    }
    return rows.sort(([left], [right]) => left - right).map(([, row]) => row);
  }

  /** Returns the row of a transfer whose reference or a lookalike is used at `position`, in the form of SubmitBatch. */
  async readFirstOutcome({ debitAccount, creditAccount, amount, asset, reference }, position) {
    const getTransfer = (key) => this.callMethod("LedgerService/GetTransfer", { ...key, include_receipt_file: true });
    let { transfer: first, receipt_file } = await getTransfer({ position });
    const expected = {
      reference,
      debit_account: BigInt(debitAccount),
      credit_account: BigInt(creditAccount),
      asset: asset.code,
      amount: parseAmount(amount, asset.decimals),
    };
    const findDifferingField = (outcome) =>
      !outcome.asset && outcome.reference === reference ? "kind" : Object.keys(expected).find((field) => String(expected[field]) !== outcome[field]);
    // An outcome without an asset is an action. If that posted a group, its reference leads to the group's first row.
    if (!first.asset) {
      ({ transfer: first, receipt_file } = await getTransfer({ firm: this.firm.name, reference: first.reference }));
      // Its other rows follow, with the same firm, reference and status. Another firm's outcome or the block's end comes next.
      for (let offset = 1; first.asset && findDifferingField(first); offset++) {
        const later = await getTransfer({ position: { ...first.position, index: (first.position.index ?? 0) + offset } }).catch((error) => {
          if (error.code !== "NOT_FOUND" && error.code !== "PERMISSION_DENIED") throw error;
        });
        if (!["firm", "reference", "status"].every((field) => later?.transfer[field] === first[field])) break;
        if (!findDifferingField(later.transfer)) ({ transfer: first, receipt_file } = later);
      }
    }
    const differingField = findDifferingField(first);
    const spelling = differingField === "reference" ? { first_reference: first.reference } : {};
    return differingField
      ? { reference, status: "duplicate_reference", is_repeat: false, differing_field: differingField, ...spelling }
      : { reference, status: first.status, position: first.position, is_repeat: true, receipt_file };
  }
}

// With hundreds of open calls, node:http costs much less CPU than fetch.
const transports = {
  "http:": { module: http, agent: new http.Agent({ keepAlive: true, maxFreeSockets: 1024 }) },
  "https:": { module: https, agent: new https.Agent({ keepAlive: true, maxFreeSockets: 1024 }) },
};

/** Makes one call to one node. */
export async function postJson(url, method, request, extraHeaders = {}) {
  const { module, agent } = transports[new URL(url).protocol];
  const options = { method: "POST", agent, timeout: CALL_TIMEOUT_MS, headers: { "Content-Type": "application/json", ...extraHeaders } };
  let response, body;
  try {
    response = await new Promise((resolve, reject) => {
      const call = module.request(`${url}/zuvaro.v1.${method}`, options, resolve);
      call.on("error", reject).on("timeout", () => call.destroy(new Error("timeout")));
      call.end(JSON.stringify(request));
    });
    body = await readJson(response);
  } catch (error) {
    throw new ApiError(undefined, `no answer from ${url}: ${error.message}`, true);
  }
  if (response.statusCode !== 200) throw new ApiError(response.headers["zuvaro-error-code"]?.replace("ERROR_CODE_", ""), body.message);
  return body;
}

/**
 * Returns those of `urls` that answer, and throws unless each is a current validator of the firm: the client would believe another
 * firm's false answer. A follower does not say who operates it, so an own one needs the prefix `own=`, which the result omits.
 * That finds a mistake in the list; it cannot find a node that lies about its name.
 */
export async function selectOwnUrls(urls, firmName) {
  const answers = await Promise.allSettled(urls.map(async (entry) => {
    const url = entry.replace(/^own=/, "");
    const [status, { validators }] = await Promise.all([postJson(url, "ChainService/GetStatus", {}), postJson(url, "ChainService/GetValidatorSet", {})]);
    return { url, firm: validators.find(({ name }) => name === status.validator)?.firm ?? (url === entry ? undefined : firmName) };
  }));
  const nodes = answers.filter(({ status }) => status === "fulfilled").map(({ value }) => value);
  const foreign = nodes.find(({ firm }) => firm !== firmName);
  if (foreign && !foreign.firm) throw new Error(`${foreign.url} is no current validator; if ${firmName} operates it, list it as own=${foreign.url}`);
  if (foreign) throw new Error(`${foreign.url} is a node of ${foreign.firm}; list only nodes of ${firmName}`);
  if (nodes.length === 0) throw answers[0].reason;
  return nodes.map(({ url }) => url);
}

/**
 * Returns a client and the chain's assets by code. It takes the chain id and the firm's number from the
 * first node; a production client pins both in its configuration.
 */
export async function connectClient(urls, firmName, keyFile) {
  const { chain_id: chainId } = await postJson(urls[0], "ChainService/GetStatus", {});
  const { firms } = await postJson(urls[0], "LedgerService/ListFirms", {});
  const { assets } = await postJson(urls[0], "LedgerService/ListAssets", {});
  const firm = firms.find((entry) => entry.name === firmName);
  if (!firm) throw new Error(`no firm is named ${firmName}`);
  return { client: new Client({ urls, chainId, firm, keyFile }), assets: new Map(assets.map((asset) => [asset.code, asset])) };
}
