/** The trust anchor and the proofs that the user has added, with their verdicts. */
import {
  Audit,
  isReceiptSet,
  MAX_FILE_BYTES,
  parseAnchor,
  ProofError,
  RECEIPT_SET_ADVICE,
  type Anchor,
} from "../verifier/index.js";
import { escapeInvisible } from "../verifier/json.js";
import type { FileResult, InputFile, Progress, SessionState } from "./messages.js";

// A proof file can hold its members in any order, so these are searched in all of its text.
const PROOF_PATTERN = /"zuvaro-proof"|"epoch_proofs"/;
const CHECKPOINT_PATTERN = /"kind"\s*:\s*"checkpoint"/;
const GENESIS_PATTERN = /"(parameters|accounts_hash|validators)"\s*:/;

/** Returns what a file appears to be, even if it is damaged. This selects a message; the verifier decides validity. */
function detectRole(name: string, bytes: Uint8Array): "anchor" | "proof" | undefined {
  let text = new TextDecoder().decode(bytes);
  try {
    text = JSON.stringify(JSON.parse(text)); // Resolves string escapes.
  } catch {
    // Malformed JSON is searched as it is.
  }
  if (CHECKPOINT_PATTERN.test(text)) return "anchor";
  if (PROOF_PATTERN.test(text)) return "proof";
  return GENESIS_PATTERN.test(text) || /genesis[^/]*\.json/i.test(name) ? "anchor" : undefined;
}

/** Reports whether a damaged file has the name or the members of a genesis, and nothing of a proof. */
function resemblesOnlyAGenesis(name: string, bytes: Uint8Array): boolean {
  const text = new TextDecoder().decode(bytes);
  return !PROOF_PATTERN.test(text) && (/genesis/i.test(name) || /"(firms|accounts_hash)"\s*:/.test(text));
}

/** Reads one byte more than the limit, which the verifier then refuses. */
async function readBytes(content: Blob): Promise<Uint8Array> {
  return new Uint8Array(await content.slice(0, MAX_FILE_BYTES + 1).arrayBuffer());
}

function getAnchorIdentity({ chainId, epoch, epochLength, set, block }: Anchor): string {
  return [chainId, epoch, epochLength, set.hash, block?.hash, [...(block?.ancestors.keys() ?? [])]].join(" ");
}

interface AnchorFile {
  fileName: string;
  bytes: Uint8Array;
  content: Blob;
}

export class Session {
  private anchor: SessionState["anchor"];
  private audit: Audit | undefined;
  private notices: string[] = [];
  /** The notices of damaged files that have no row. Later selections keep them. */
  private readonly unlistedFileNotices = new Set<string>();
  /** Those of files that can be nothing but a genesis, which a loaded trust anchor replaces. */
  private readonly genesisNotices = new Set<string>();
  private readonly subdirectoryNotices = new Set<string>();
  private files: FileResult[] = [];
  private readonly nameCounts = new Map<string, number>();
  private readonly uncheckedContents = new Map<FileResult, Blob>();

  constructor(private readonly reportProgress: (progress: Progress) => void) {}

  getState(): SessionState {
    const notices = [
      ...new Set([
        ...this.unlistedFileNotices,
        ...(this.anchor ? [] : this.genesisNotices),
        ...this.subdirectoryNotices,
        ...this.notices,
      ]),
    ];
    return { anchor: this.anchor, notices, files: this.files, report: this.audit?.buildReport() };
  }

  clearProofs(): void {
    [this.files, this.notices, this.audit] = [[], [], this.anchor && new Audit(this.anchor)];
    this.unlistedFileNotices.clear();
    this.genesisNotices.clear();
    this.subdirectoryNotices.clear();
    this.nameCounts.clear();
    this.uncheckedContents.clear();
  }

  /** Loads a trust anchor among `inputs` if none is loaded, and checks every unchecked proof until `signal` aborts. */
  async addFiles(inputs: readonly InputFile[], signal: AbortSignal): Promise<void> {
    const anchorFiles: AnchorFile[] = [];
    for (const [index, { name, content }] of inputs.entries()) {
      this.reportProgress({ description: `Reading file ${index + 1} of ${inputs.length}`, fraction: index / inputs.length });
      const subdirectory = /^[^/]+\/[^/]+(?=\/)/.exec(name)?.[0];
      if (subdirectory !== undefined) {
        this.subdirectoryNotices.add(
          `The subfolder ${escapeInvisible(subdirectory)} was skipped. Choose it too to check its files.`,
        );
        continue;
      }
      const file: FileResult = { name: escapeInvisible(name) };
      const bytes = await this.readFile(file, content);
      if (bytes && isReceiptSet(bytes)) file.error = RECEIPT_SET_ADVICE;
      const role = bytes && !file.error ? detectRole(name, bytes) : undefined;
      if (bytes && role === "anchor") {
        anchorFiles.push({ fileName: file.name, bytes, content });
        continue;
      }
      if (!role) file.error ??= "This is not a Zuvaro receipt, commit proof, balance proof or evidence file.";
      this.listFile(file, role && content);
    }
    this.notices = this.loadAnchor(anchorFiles);
    await this.checkProofs(signal);
  }

  /** Adds a row for `file`, whose `content`, if any, is to be checked. */
  private listFile(file: FileResult, content: Blob | undefined): void {
    if (content) this.uncheckedContents.set(file, content);
    file.name = this.reserveName(file.name);
    this.files.push(file);
  }

  /** Returns `name`, with a number if an earlier file has it, because the report identifies files by name. */
  private reserveName(name: string): string {
    const count = (this.nameCounts.get(name) ?? 0) + 1;
    this.nameCounts.set(name, count);
    return count === 1 ? name : this.reserveName(`${name} (${count})`);
  }

  private async readFile(file: FileResult, content: Blob): Promise<Uint8Array | undefined> {
    try {
      return await readBytes(content);
    } catch {
      file.error = "The browser could not read this file. It may have been moved or changed; add it again.";
      return undefined;
    }
  }

  /** Returns a notice for each file that it does not load. A loaded anchor stays, or an accuser's file could replace it unnoticed. */
  private loadAnchor(anchorFiles: readonly AnchorFile[]): string[] {
    const notices: string[] = [];
    const anchors = anchorFiles.flatMap(({ fileName, bytes, content }) => {
      const onProgress = (doneCount: number, keyCount: number) => {
        this.reportProgress({
          description: `Checked ${doneCount} of ${keyCount} validator keys of ${fileName}`,
          fraction: doneCount / keyCount,
        });
      };
      try {
        return { ...parseAnchor(bytes, onProgress), fileName };
      } catch (error) {
        if (!(error instanceof ProofError)) throw error;
        const notice = `${fileName} is a damaged genesis or checkpoint, and was not loaded. Get it again from a source that you trust. Cause: ${error.message}.`;
        // Beside any other file it may be an altered proof, and a summary that left it out would call the others all.
        if (this.anchor || this.files.length > 0 || anchorFiles.length > 1) this.listFile({ name: fileName }, content);
        else (resemblesOnlyAGenesis(fileName, bytes) ? this.genesisNotices : this.unlistedFileNotices).add(notice);
        notices.push(notice);
        return [];
      }
    });
    if (!this.anchor && new Set(anchors.map(getAnchorIdentity)).size > 1) {
      const names = anchors.map(({ fileName }) => fileName).join(" and ");
      return [...notices, `${names} are different trust anchors, so none was loaded. Add only the one that you trust.`];
    }
    const loaded = (this.anchor ??= anchors[0]);
    if (!loaded) return notices;
    this.audit ??= new Audit(loaded);
    for (const anchor of anchors.filter((candidate) => candidate !== loaded)) {
      notices.push(
        getAnchorIdentity(anchor) === getAnchorIdentity(loaded)
          ? `${anchor.fileName} is the trust anchor that is already loaded. Nothing changed.`
          : `${anchor.fileName} is another trust anchor than the loaded one, and was ignored. To replace it, press "Clear all" first.`,
      );
    }
    return notices;
  }

  private async checkProofs(signal: AbortSignal): Promise<void> {
    for (const [file, content] of this.uncheckedContents) {
      if (!this.audit || signal.aborted) return;
      const checkedCount = this.files.length - this.uncheckedContents.size;
      const onProgress = (doneCount: number, proofCount: number) => {
        const detail = doneCount > 0 ? `, and ${doneCount} of ${proofCount} epoch proofs of the next` : "";
        const fraction = (checkedCount + doneCount / proofCount) / this.files.length;
        this.reportProgress({ description: `Checked ${checkedCount} of ${this.files.length} files${detail}`, fraction });
      };
      onProgress(0, 1);
      const bytes = await this.readFile(file, content);
      if (bytes) file.verdict = this.audit.addFile(file.name, bytes, onProgress);
      this.uncheckedContents.delete(file);
    }
  }
}
