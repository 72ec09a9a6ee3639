/** The offline page: collects files, sends them to the worker and shows its verdict. */
import { escapeInvisible, MAX_FILE_BYTES } from "../verifier/json.js";
import { renderBanner, renderVerdict } from "./render.js";
import type { InputFile, WorkerRequest, WorkerResponse } from "./worker.js";

/** The bundle of worker.ts, which build.ts defines. */
declare const WORKER_SOURCE: string;

const MAX_PROOF_COUNT = 2;
const workerUrl = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));

let anchorFile: InputFile | undefined;
let proofFiles: InputFile[] = [];
let busyWorker: Worker | undefined;
let idleWorker: Worker | undefined;

function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** Returns the `kind` that a file claims, or "anchor". The worker decides whether the file is valid. */
function detectKind({ bytes }: InputFile): unknown {
  try {
    const value = JSON.parse(new TextDecoder().decode(bytes)) as Record<string, unknown>;
    return value.kind === "checkpoint" || (!("kind" in value) && "validators" in value) ? "anchor" : value.kind;
  } catch {
    return undefined;
  }
}

function showError(headline: string, message: string): void {
  getElement("result").replaceChildren(renderBanner("warning", [headline, message]));
}

function showResponse(response: WorkerResponse): void {
  if ("error" in response) {
    showError("The files could not be checked", response.error);
    return;
  }
  const { chainName, chainId, epoch, set } = response.anchor;
  // A checkpoint only claims its chain id, so the id does not authenticate it.
  const [source, hashName, hash] =
    chainName === undefined
      ? [`Checkpoint of epoch ${epoch}`, "validators hash", set.hash]
      : [`Genesis of ${chainName}`, "chain id", chainId];
  getElement("anchor-description").textContent =
    `${source}, ${set.validators.length} validators. Compare its ${hashName} with a source that you trust:`;
  getElement("anchor-hash").textContent = hash;
  getElement("result").replaceChildren(...(response.verdict ? renderVerdict(response.verdict) : []));
}

/** Discards the previous result and any running check, so that no verdict is shown for other files. */
function resetResult(): void {
  busyWorker?.terminate();
  busyWorker = undefined;
  getElement("anchor-name").textContent = anchorFile?.name ?? "No file yet";
  getElement("anchor-description").textContent =
    "The chain's genesis.json or a checkpoint, from a source that you trust, never from the accuser.";
  getElement("anchor-hash").textContent = "";
  getElement("proof-names").textContent = proofFiles.map(({ name }) => name).join(" and ") || "No file yet";
  getElement("result").replaceChildren();
}

function startCheck(): void {
  resetResult();
  if (!anchorFile) return;
  getElement("result").append(
    renderBanner("neutral", ["Checking signatures…", "This takes about a second for every 30 validators."]),
  );
  // An idle worker still holds the results of the anchor's signature checks.
  const worker = idleWorker ?? new Worker(workerUrl);
  [busyWorker, idleWorker] = [worker, undefined];
  worker.onmessage = (event: MessageEvent<WorkerResponse>) => {
    if (worker !== busyWorker) return;
    [busyWorker, idleWorker] = [undefined, worker];
    showResponse(event.data);
  };
  worker.onerror = (event) => {
    showResponse({ error: event.message });
  };
  worker.postMessage({ anchorFile, proofFiles } satisfies WorkerRequest);
}

async function readInputFile(file: File): Promise<InputFile> {
  // One byte more than the limit makes the verifier refuse the file.
  return { name: escapeInvisible(file.name), bytes: new Uint8Array(await file.slice(0, MAX_FILE_BYTES + 1).arrayBuffer()) };
}

async function addFiles(files: File[]): Promise<void> {
  const usageError = new Error(`Add one trust anchor and at most ${MAX_PROOF_COUNT} proofs at a time.`);
  if (files.length > 1 + MAX_PROOF_COUNT) throw usageError;
  const inputs = await Promise.all(files.map(readInputFile));
  const anchors = inputs.filter((input) => detectKind(input) === "anchor");
  const proofs = inputs.filter((input) => !anchors.includes(input));
  if (anchors.length > 1 || proofs.length > MAX_PROOF_COUNT) throw usageError;
  // Otherwise an accuser's file could replace the trusted anchor unnoticed.
  if (anchorFile && anchors[0])
    throw new Error(`${anchors[0].name} is a trust anchor, and one is loaded. To replace it, press "Clear all" first.`);
  anchorFile ??= anchors[0];
  // A second receipt or commit proof joins the first; any other proof replaces the earlier ones.
  const combined = [...proofFiles, ...proofs];
  const isComparable =
    combined.length === MAX_PROOF_COUNT && combined.map(detectKind).every((kind) => kind === "commit" || kind === "receipt");
  proofFiles = isComparable || proofs.length === 0 ? combined : proofs;
  startCheck();
}

function handleFiles(files: FileList | null | undefined): void {
  addFiles([...(files ?? [])]).catch((error: unknown) => {
    resetResult();
    showError("The files were not added", error instanceof Error ? error.message : String(error));
  });
}

const fileInput = getElement("files") as HTMLInputElement;
fileInput.addEventListener("change", () => {
  handleFiles(fileInput.files);
  fileInput.value = "";
});
getElement("choose").addEventListener("click", () => {
  fileInput.click();
});
getElement("clear").addEventListener("click", () => {
  proofFiles = [];
  startCheck();
});
getElement("reset").addEventListener("click", () => {
  [anchorFile, proofFiles] = [undefined, []];
  resetResult();
});
for (const type of ["dragover", "dragleave", "drop"] as const) {
  addEventListener(type, (event) => {
    event.preventDefault();
    document.body.classList.toggle("is-dragging", type === "dragover");
    if (type === "drop") handleFiles(event.dataTransfer?.files);
  });
}
resetResult();
