/** A failed check. `verdict` is `untrusted` if the proof may be valid under another anchor. */
export class ProofError extends Error {
  constructor(
    message: string,
    readonly verdict: "invalid" | "untrusted" = "invalid",
  ) {
    super(message);
  }
}

/** Throws a ProofError with the verdict `invalid` unless `condition` holds. */
export function requireValid(condition: boolean, message: string): asserts condition {
  if (!condition) throw new ProofError(message);
}

/** Throws a ProofError with the verdict `untrusted` unless `condition` holds. */
export function requireTrusted(condition: boolean, message: string): asserts condition {
  if (!condition) throw new ProofError(message, "untrusted");
}

/** Runs `check` and prefixes the message of its ProofError with `label`. */
export function labelErrors<T>(label: string, check: () => T): T {
  try {
    return check();
  } catch (error) {
    throw error instanceof ProofError ? new ProofError(`${label}: ${error.message}`, error.verdict) : error;
  }
}
