/** The messages between the page and its worker. */
import type { Anchor, AuditReport, Verdict } from "../verifier/index.js";

export interface InputFile {
  /** The file's name, or its path in a chosen directory. */
  name: string;
  content: Blob;
}

export type Command = { type: "add"; files: InputFile[] } | { type: "clear_proofs" };

export interface WorkerRequest {
  id: number;
  command: Command;
}

/** `verdict` is absent while no trust anchor is loaded, and for a file with an `error`, which is no readable proof file. */
export interface FileResult {
  name: string;
  verdict?: Verdict;
  error?: string;
}

export interface SessionState {
  anchor: (Anchor & { fileName: string }) | undefined;
  /** Why the last request's trust anchors were not loaded. */
  notices: string[];
  files: FileResult[];
  report: AuditReport | undefined;
}

export interface Progress {
  description: string;
  /** Absent if the work has no countable steps. */
  fraction?: number;
}

export type WorkerResponse = { requestId: number } & ({ progress: Progress } | { state: SessionState } | { error: string });
