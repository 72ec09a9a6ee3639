/** Seeded edits of a JSON file: of its bytes, of its notation, and of its values. */
import { ProofError } from "../verifier/errors.js";
import { formatJson, JsonNumber, parseJson, type Json } from "../verifier/json.js";
import type { Random } from "./random.js";

const NUMBER_TEXTS = ["0", "1", "2", "4", "-0", "-1", "01", "1.0", "1e0", "255", "256", "65535", "65536"].concat(
  [32n, 50n, 53n, 63n, 64n].flatMap((bitCount) => [String((1n << bitCount) - 1n), String(1n << bitCount)]),
);
const STRINGS = [
  "",
  " ",
  "+1",
  "00",
  "é",
  "\0",
  "\ud800",
  "\ufffd",
  "x".repeat(65),
  "x".repeat(256),
  "ff".repeat(513),
  "USD/02",
  "USD/19",
  "usd/2",
  "USD",
  "commit",
  "receipt",
  "account",
  "evidence",
  "checkpoint",
  "proposal",
  "prevote",
  "precommit",
  "confirm",
  "timeout",
  "credit",
  "action",
  "unknown",
];
const INSERTED_TEXTS = [
  " ",
  "\t",
  "\r\n",
  "\f",
  "\v",
  "\u00a0",
  "\u2028",
  "\ufeff",
  "\0",
  ",",
  "/**/",
  "\\",
  "\\/",
  "\\u0030",
  "\\udc00",
  '"',
  "0",
  "[",
  "}",
];
const OPTIONAL_MEMBERS = [
  "version",
  "validators_epoch",
  "max_block_work",
  "validator_changes",
  "first_context",
  "next_validators",
  "second_context",
  "receipt",
  "action",
  "transfer",
  "options",
  "wait",
  "account_proof",
  "confirm",
  "block",
  "",
  "__proto__",
];

interface Node {
  name: string;
  value: Json;
  replaceValue: (value: Json) => void;
}

function listNodes(parent: Json, parentName = ""): Node[] {
  let children: Node[] = [];
  if (parent instanceof Map)
    children = [...parent].map(([name, value]) => ({ name, value, replaceValue: (next) => parent.set(name, next) }));
  if (Array.isArray(parent))
    children = parent.map((value, index) => ({ name: `${parentName}[]`, value, replaceValue: (next) => (parent[index] = next) }));
  return children.flatMap((child) => [child, ...listNodes(child.value, child.name)]);
}

function tryParseJson(file: Uint8Array): Json {
  try {
    return parseJson(file);
  } catch (error) {
    if (error instanceof ProofError) return null;
    throw error;
  }
}

function mutateString(random: Random, text: string): string {
  const index = random.drawBoolean(25) ? 0 : random.drawInteger(text.length + 1);
  const replaceDigit = text.slice(0, index) + random.drawInteger(16).toString(16) + text.slice(index + 1);
  return random.drawElement([
    replaceDigit,
    replaceDigit,
    replaceDigit,
    text.toUpperCase(),
    text.slice(2),
    `${text}00`,
    `${text}\n`,
    "0".repeat(text.length),
    random.drawElement(STRINGS),
    random.drawElement(STRINGS),
    random.drawElement(NUMBER_TEXTS),
  ]);
}

function mutateValue(random: Random, value: Json, donors: Node[]): Json {
  if (random.drawBoolean(8)) return random.drawElement<Json>([null, true, [], new Map(), "1", new JsonNumber("1")]);
  if (typeof value === "string") return mutateString(random, value);
  if (value instanceof JsonNumber) {
    const isShifted = /^\d+$/.test(value.text) && random.drawBoolean(50);
    return new JsonNumber(
      isShifted ? String(BigInt(value.text) + random.drawElement([1n, -1n, 6n, -6n])) : random.drawElement(NUMBER_TEXTS),
    );
  }
  if (Array.isArray(value))
    return random.drawElement([value.slice(1), value.slice(0, -1), value.toReversed(), [...value, ...value.slice(-1)]]);
  if (!(value instanceof Map)) return !value;
  const members = [...value];
  const removedIndex = random.drawInteger(members.length || 1);
  const addedName = random.drawElement(OPTIONAL_MEMBERS);
  const addedValue = random.drawElement<Json>([null, [], donors.find(({ name }) => name === addedName)?.value ?? ""]);
  return new Map(
    random.drawElement([
      members.toReversed(),
      members.toSpliced(removedIndex, 1),
      [...members, [addedName, addedValue] as const],
    ]),
  );
}

function mutateBytes(random: Random, file: Uint8Array): Uint8Array {
  const index = random.drawBoolean(20) ? random.drawElement([0, file.length]) : random.drawInteger(file.length + 1);
  const [head, tail] = [file.subarray(0, index), file.subarray(index)];
  const escaped = Buffer.from(`\\u00${Buffer.from(tail.subarray(0, 1)).toString("hex")}`);
  return Buffer.concat(
    random.drawElement([
      [head],
      [head, tail.subarray(1)],
      [head, Uint8Array.of(random.drawInteger(256)), tail.subarray(1)],
      [head, escaped, tail.subarray(1)],
      [head, Buffer.from(random.drawElement(INSERTED_TEXTS)), tail],
      [head, Buffer.from(random.drawElement(INSERTED_TEXTS)), tail],
    ]),
  );
}

/** Returns `file` with one edit. Some edits copy the value of an equally named member from `file` or `donorFile`. */
export function mutateFile(random: Random, file: Uint8Array, donorFile: Uint8Array): Uint8Array {
  const root = [tryParseJson(file)];
  const nodes = listNodes(root);
  if (root[0] === null || random.drawBoolean(15)) return mutateBytes(random, file);
  // Drawing the name first gives a rare member the same chance as a frequent one.
  const name = random.drawElement([...new Set(nodes.map((node) => node.name))]);
  const target = random.drawElement(nodes.filter((node) => node.name === name));
  const donors = [...listNodes(tryParseJson(donorFile)), ...listNodes(parseJson(file))];
  const namesakes = donors.filter((node) => node.name === name && formatJson(node.value) !== formatJson(target.value));
  const isCopied = namesakes.length > 0 && random.drawBoolean(35);
  target.replaceValue(isCopied ? random.drawElement(namesakes).value : mutateValue(random, target.value, donors));
  return Buffer.from(formatJson(root[0]));
}
