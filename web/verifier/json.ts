/** Strict JSON decoding. JSON.parse hides repeated members and rounds large integers. */
import { printParseErrorCode, visit } from "jsonc-parser";
import { ProofError, requireValid } from "./errors.js";

export const MAX_FILE_BYTES = 64 << 20;
const MAX_DEPTH = 16;
// A value takes about 50 bytes of memory, and a container four times that. A file may have one value for each
// BYTES_PER_VALUE of its length, plus VALUE_ALLOWANCE.
const BYTES_PER_VALUE = 8;
const VALUE_ALLOWANCE = 1 << 16;
const CONTAINER_VALUE_COUNT = 4;

/** A number with its source text. */
export class JsonNumber {
  constructor(readonly text: string) {}
}

export type Json = string | boolean | null | JsonNumber | Json[] | Map<string, Json>;

function decodeText(file: Uint8Array): string {
  requireValid(file.length <= MAX_FILE_BYTES, `file exceeds ${MAX_FILE_BYTES} bytes`);
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(file);
  } catch {
    throw new ProofError("file is not UTF-8");
  }
}

/** Parses one JSON value, after an optional byte order mark. */
export function parseJson(file: Uint8Array): Json {
  const text = decodeText(file);
  const root: Json[] = [];
  const containers: (Json[] | Map<string, Json>)[] = [];
  let memberName = "";
  let remainingValueCount = file.length / BYTES_PER_VALUE + VALUE_ALLOWANCE;
  const addValue = (value: Json): void => {
    remainingValueCount -= Array.isArray(value) || value instanceof Map ? CONTAINER_VALUE_COUNT : 1;
    requireValid(remainingValueCount >= 0, "lists have more elements than a file of this size can hold");
    const container = containers.at(-1) ?? root;
    if (Array.isArray(container)) {
      container.push(value);
      return;
    }
    requireValid(!container.has(memberName), `member ${quoteText(memberName)} is repeated`);
    container.set(memberName, value);
  };
  const openContainer = (container: Json[] | Map<string, Json>): void => {
    addValue(container);
    requireValid(containers.push(container) <= MAX_DEPTH, `JSON is nested deeper than ${MAX_DEPTH} levels`);
  };
  visit(
    text,
    {
      onObjectBegin: () => {
        openContainer(new Map());
      },
      onArrayBegin: () => {
        openContainer([]);
      },
      onObjectEnd: () => containers.pop(),
      onArrayEnd: () => containers.pop(),
      onObjectProperty: (name) => (memberName = name),
      onLiteralValue: (value: string | number | boolean | null, offset, length) => {
        addValue(typeof value === "number" ? new JsonNumber(text.slice(offset, offset + length)) : value);
      },
      onError: (code, _offset, _length, line, column) => {
        throw new ProofError(`malformed JSON at line ${line + 1}, column ${column + 1}: ${printParseErrorCode(code)}`);
      },
    },
    { disallowComments: true },
  );
  return root[0] ?? null;
}

/** Escapes the characters that could control a terminal, reorder text or hide in it. */
export function escapeInvisible(text: string): string {
  return text.replace(/[\p{C}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16) ?? ""}}`);
}

function quoteText(text: string): string {
  return `"${escapeInvisible(text.slice(0, 64))}"`;
}

/** Converts a JSON value to T or throws a ProofError that names `path`. An absent member is `undefined`. */
export type Decoder<T> = (value: Json | undefined, path: string) => T;

function requireShape(condition: boolean, value: Json | undefined, path: string, expected: string): asserts condition {
  requireValid(condition, value === undefined ? `${path} is missing` : `${path} is not ${expected}`);
}

export function createStringDecoder(pattern: RegExp, expected: string): Decoder<string> {
  return (value, path) => {
    requireShape(typeof value === "string" && pattern.test(value), value, path, expected);
    return value;
  };
}

export function createHexDecoder(byteCount: number): Decoder<string> {
  return createStringDecoder(new RegExp(`^[0-9a-f]{${2 * byteCount}}$`), `${byteCount} bytes in lower-case hexadecimal`);
}

/** Decodes an unsigned integer of `bitCount` bits from a JSON number or a decimal string. */
export function createIntegerDecoder(bitCount: number, notation: "number" | "string" = "number"): Decoder<bigint> {
  return (value, path) => {
    const numberText = value instanceof JsonNumber ? value.text : undefined;
    const text = notation === "number" ? numberText : value;
    const isValid = typeof text === "string" && /^(0|[1-9]\d{0,19})$/.test(text) && BigInt(text) >> BigInt(bitCount) === 0n;
    requireShape(isValid, value, path, `an unsigned ${bitCount}-bit integer written as a ${notation}`);
    return BigInt(text);
  };
}

export function createEnumDecoder<const T extends string>(names: readonly T[]): Decoder<T> {
  return (value, path) => {
    const name = names.find((candidate) => candidate === value);
    requireShape(name !== undefined, value, path, names.map(quoteText).join(" or "));
    return name;
  };
}

export const decodeBoolean: Decoder<boolean> = (value, path) => {
  requireShape(typeof value === "boolean", value, path, "true or false");
  return value;
};

export function createArrayDecoder<T>(decodeElement: Decoder<T>): Decoder<T[]> {
  return (value, path) => {
    requireShape(Array.isArray(value), value, path, "an array");
    return value.map((element, index) => decodeElement(element, `${path}[${index}]`));
  };
}

export function createOptionalDecoder<T>(decode: Decoder<T>): Decoder<T | undefined> {
  return (value, path) => (value === undefined ? undefined : decode(value, path));
}

/** Decodes an object that has no members other than those of `decoders`. */
export function createObjectDecoder<T extends object>(decoders: { [Name in keyof T]: Decoder<T[Name]> }): Decoder<T> {
  return (value, path) => {
    requireShape(value instanceof Map, value, path, "an object");
    const members = Object.entries<Decoder<unknown>>(decoders).map(([name, decode]) => [
      name,
      decode(value.get(name), `${path}.${name}`),
    ]);
    for (const name of value.keys()) {
      requireValid(Object.hasOwn(decoders, name), `${path} has the unknown member ${quoteText(name)}`);
    }
    return Object.fromEntries(members) as T;
  };
}

/** Serializes `value` like JSON.stringify, with each bigint as an exact JSON number. */
export function formatJson(value: unknown): string {
  if (typeof value === "bigint") return value.toString();
  if (value instanceof JsonNumber) return value.text;
  if (Array.isArray(value)) return `[${value.map(formatJson).join(",")}]`;
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  const members: [unknown, unknown][] = value instanceof Map ? [...(value as Map<unknown, unknown>)] : Object.entries(value);
  const texts = members.flatMap(([name, member]) =>
    member === undefined ? [] : `${JSON.stringify(name)}:${formatJson(member)}`,
  );
  return `{${texts.join(",")}}`;
}
