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
const MAX_REFERENCE_BYTES = 64;
// It is set in the length of a reference that optional fields follow.
const OPTIONS_BIT = 128;
const [TRANSFER_BATCH, ACTION_BATCH] = [1, 3];
const [ACTION_VERSION, POST_INSTRUCTION] = [1, 16];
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

function getTerms({ debitAccount, creditAccount, amount, asset }) {
  return { debit_account: String(debitAccount), credit_account: String(creditAccount), amount_minor_units: String(parseAmount(amount, asset.decimals)) };
}

function encodeAsset({ code, decimals }) {
  return [encodeText(code), encodeUint(decimals, 1)];
}

function encodeTransfer(transfer) {
  const { creditFirmId, deadline, wait, endToEndId } = transfer;
  const options = [
    creditFirmId !== undefined && { flag: 1, value: encodeUint(creditFirmId, 2) },
    deadline && { flag: 2, value: encodeUint(deadline.getTime(), 8) },
    wait && { flag: 4, value: Buffer.alloc(0) },
    endToEndId && { flag: 16, value: encodeText(endToEndId) },
  ].filter(Boolean);
  const flags = options.reduce((sum, { flag }) => sum + flag, 0);
  if (Buffer.byteLength(transfer.reference) > MAX_REFERENCE_BYTES) throw new RangeError(`reference ${transfer.reference} exceeds ${MAX_REFERENCE_BYTES} bytes`);
  return [
    ...Object.values(getTerms(transfer)).map(encodeVarint),
    ...encodeAsset(transfer.asset),
    encodeText(transfer.reference, (length) => encodeUint(length + (flags ? OPTIONS_BIT : 0), 1)),
    ...(flags ? [encodeVarint(flags), ...options.map(({ value }) => value)] : []),
  ];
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
   * Returns a signed batch of `kind` with the encoded `content`. It is valid only on a chain whose block at the end of `check`, an answer of
   * CheckReferences, has its checked hash. Its nonce tells it from another batch of the same content.
   */
  signBatch(kind, content, check) {
    const [version, signerCount, nonceLength] = [2, 1, 16];
    const body = Buffer.concat([
      Buffer.from([version, kind]),
      encodeUint(check.covered_range.last_height, 8),
      Buffer.from(check.checked_hash, "base64"),
      randomBytes(nonceLength),
      encodeVarint(signerCount),
      encodeUint(this.firm.id, 2),
      this.publicKey,
      ...content,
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

  /** Returns the answer of CheckReferences. `terms` has the accounts and the amount of each reference's row. */
  checkReferences(references, terms) {
    return this.callMethod("LedgerService/CheckReferences", { firm: this.firm.name, references, transfers: terms }, (response) => {
      // Only an index that starts at height 1, and finds lookalikes, shows that a row was never paid.
      if (response.covered_range.first_height !== "1") throw new ApiError("HISTORY_UNAVAILABLE", "the index has a gap");
      if (terms.length > 0 && !(response.reference_rule >= MIN_REFERENCE_RULE)) throw new ApiError("NODE_BEHIND", "the node did not check for lookalikes");
      const hasNewRow = references.length === 0 || response.used_references.length < references.length;
      if (hasNewRow && !response.checked_hash) throw new ApiError("NODE_BEHIND", "no batch with this checked height can execute");
    });
  }

  /** Returns the rows of SubmitBatch. Every retry sends the same bytes, which the chain executes at most once. */
  async submitBatch(batch, includeReceiptFiles) {
    // checked_rule stays unset, so that the node checks the references too, and refuses damaged ones and those of a predecessor.
    const request = { batch: batch.toString("base64"), timeout_ms: SUBMIT_TIMEOUT_MS, include_receipt_files: includeReceiptFiles };
    return (await this.callMethod("LedgerService/SubmitBatch", request)).rows;
  }

  /**
   * Settles independent transfers exactly once, and returns the rows of SubmitBatch in their order. A transfer is `{debitAccount,
   * creditAccount, amount, asset: {code, decimals}, reference}`, and optionally `creditFirmId`, `deadline` (a Date), `wait` and `endToEndId`.
   * If it throws, the outcome is unknown: call it again with the same transfers.
   */
  async settleTransfers(transfers, { includeReceiptFiles = true } = {}) {
    const check = await this.checkReferences(transfers.map((transfer) => transfer.reference), transfers.map(getTerms));
    const usedIndexes = new Set(check.used_references.map((used) => used.reference_index));
    const rows = await Promise.all(
      check.used_references.map(async ({ reference_index: index, position }) => [index, await this.readFirstOutcome(transfers[index], position)]),
    );
    const newIndexes = [...transfers.keys()].filter((index) => !usedIndexes.has(index));
    if (newIndexes.length > 0) {
      const content = [encodeVarint(newIndexes.length), ...newIndexes.flatMap((index) => encodeTransfer(transfers[index]))];
      const newRows = await this.submitBatch(this.signBatch(TRANSFER_BATCH, content, check), includeReceiptFiles);
      rows.push(...newRows.map((row, offset) => [newIndexes[offset], row]));
    }
    return rows.sort(([left], [right]) => left - right).map(([, row]) => row);
  }

  /**
   * Posts this firm's side of a trade, and returns its row of SubmitBatch. `legs` are transfers without a reference. The own node
   * checks the reference and the trade id, and answers a repeat with the status of its end.
   */
  async postTrade({ reference, tradeId, counterpartyId, legs, deadline }) {
    const payload = Buffer.concat([
      Buffer.from([ACTION_VERSION, POST_INSTRUCTION]),
      encodeVarint(legs.length),
      ...legs.flatMap((leg) => [...Object.values(getTerms(leg)).map((value) => encodeUint(value, 8)), ...encodeAsset(leg.asset)]),
      encodeUint(deadline.getTime(), 8),
      encodeUint(0, 1), // It reserves nothing.
      encodeText(tradeId),
      encodeUint(counterpartyId, 2),
      encodeText(""), // It has no end-to-end id and no message hash.
      Buffer.alloc(32),
    ]);
    const content = [encodeText(reference), encodeVarint(payload.length), payload];
    return (await this.submitBatch(this.signBatch(ACTION_BATCH, content, await this.checkReferences([], [])), true))[0];
  }

  /** Waits until each of `references`, which are "waiting" or "pending", has ended. It returns a Map to the answers of GetTransfer. */
  async waitForEnds(references) {
    const firm = this.firm.name;
    const { height, ends } = await this.callMethod("LedgerService/FindEnds", { firm, references });
    const openReferences = new Set(references);
    for (const end of ends) openReferences.delete(references[end.reference_index]);
    for (let cursor = { height: String(BigInt(height) + 1n) }; openReferences.size > 0; ) {
      const page = await this.callMethod("QueryService/ReadFeed", { firm, cursor, follow: true, selection: "FEED_SELECTION_ENDS" });
      for (const end of page.ends) openReferences.delete(end.reference);
      cursor = page.next_cursor;
    }
    const answers = new Map();
    for (const reference of references) answers.set(reference, await this.getTransfer({ firm, reference }));
    return answers;
  }

  getTransfer(selection) {
    return this.callMethod("LedgerService/GetTransfer", { ...selection, include_receipt_file: true });
  }

  /** Returns the row of a transfer whose reference or a lookalike is used at `position`, in the form of SubmitBatch. */
  async readFirstOutcome(transfer, position) {
    const { reference } = transfer;
    const expected = { reference, kind: "transfer", asset: transfer.asset.code, ...getTerms(transfer) };
    const findDifferingField = (outcome) => Object.keys(expected).find((field) => expected[field] !== outcome[field])?.replace("_minor_units", "");
    let { transfer: first, receipt_file } = await this.getTransfer({ position });
    // A waiting row or a post may have ended, and only the reference leads there. The legs of a post share it.
    if (first.status === "waiting" || first.kind !== "transfer") {
      const latest = await this.getTransfer({ firm: this.firm.name, reference: first.reference, include_legs: true });
      const leg = latest.legs.find((candidate) => !findDifferingField(candidate));
      ({ transfer: first, receipt_file } = leg ? await this.getTransfer({ position: leg.position }) : latest);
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
