import { createHash } from "node:crypto";

/** Returns 32 bytes, in hexadecimal, that depend only on `label`. */
export function deriveHash(label: string): string {
  return createHash("sha256").update(label).digest("hex");
}

/** A seeded pseudo-random generator. */
export class Random {
  private drawCount = 0;

  constructor(private readonly seed: string) {}

  /** Returns an integer from 0 to `limit` - 1. */
  drawInteger(limit: number): number {
    return parseInt(deriveHash(`${this.seed}/${this.drawCount++}`).slice(0, 12), 16) % limit;
  }

  drawBoolean(percent: number): boolean {
    return this.drawInteger(100) < percent;
  }

  drawElement<T>(elements: readonly T[]): T {
    return getElement(elements, this.drawInteger(elements.length));
  }
}

export function getElement<T>(elements: readonly T[], index: number): T {
  const element = elements[index];
  if (element === undefined) throw new RangeError(`index ${index} is not below the length ${elements.length}`);
  return element;
}
