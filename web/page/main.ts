/** The offline page: sends files to the worker and shows its results. */
import { listChosenFiles, listDroppedFiles } from "./inputs.js";
import type { Command, InputFile, Progress, SessionState, WorkerRequest, WorkerResponse } from "./messages.js";
import { createElement, renderBanner } from "./render.js";
import { renderResults } from "./results.js";

/** The bundle of worker.ts, which build.ts defines. */
declare const WORKER_SOURCE: string;

const workerUrl = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
const EMPTY_STATE: SessionState = { anchor: undefined, notices: [], files: [], report: undefined };

let worker: Worker | undefined;
let lastRequestId = 0;

function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

function showNotices(notices: readonly string[]): void {
  getElement("notices").replaceChildren(...notices.map((notice) => createElement("p", "card banner warning", notice)));
}

function showProgress(progress: Progress | undefined): void {
  getElement("progress").hidden = !progress;
  getElement("progress-description").textContent = progress?.description ?? "";
  if (progress?.fraction === undefined) getElement("progress-bar").removeAttribute("value");
  else getElement("progress-bar").setAttribute("value", String(progress.fraction));
}

function showAnchor(anchor: SessionState["anchor"]): void {
  let description = "The chain's genesis.json or a checkpoint, from a source that you trust, never from the accuser.";
  let hash = "";
  if (anchor) {
    // A checkpoint's chain id does not show that it is recent, or of the real branch.
    const [source, hashName] =
      anchor.chainName === undefined
        ? [`Checkpoint of epoch ${anchor.epoch}`, anchor.block ? `hash of block ${anchor.block.height}` : "validators hash"]
        : [`Genesis of ${anchor.chainName}`, "chain id"];
    description = `${source}, ${anchor.set.validators.length} validators. Compare its ${hashName} with a source that you trust:`;
    hash = anchor.chainName === undefined ? (anchor.block?.hash ?? anchor.set.hash) : anchor.chainId;
  }
  getElement("anchor-name").textContent = anchor?.fileName ?? "No file yet";
  getElement("anchor-description").textContent = description;
  getElement("anchor-hash").textContent = hash;
}

function showState(state: SessionState): void {
  const { files } = state;
  showAnchor(state.anchor);
  showNotices(state.notices);
  showProgress(undefined);
  getElement("proof-names").textContent = files.length > 1 ? `${files.length} files` : (files[0]?.name ?? "No file yet");
  getElement("result").replaceChildren(...renderResults(state));
}

function showFailure(message: string): void {
  showProgress(undefined);
  getElement("result").replaceChildren(renderBanner("warning", ["The files could not be checked", message]));
}

function startWorker(): Worker {
  const started = new Worker(workerUrl);
  started.onmessage = ({ data: response }: MessageEvent<WorkerResponse>) => {
    if (response.requestId !== lastRequestId) return;
    if ("progress" in response) showProgress(response.progress);
    else if ("state" in response) showState(response.state);
    else showFailure(response.error);
  };
  started.onerror = (event) => {
    showFailure(event.message);
  };
  return started;
}

/** Hides the results until the worker answers, so that none is shown for other files than the added ones. */
function sendCommand(command: Command): void {
  getElement("result").replaceChildren();
  showNotices([]);
  showProgress({ description: "Reading the files" });
  if (!getElement("anchor-hash").textContent) getElement("anchor-name").textContent = "Checking…";
  getElement("proof-names").textContent = "Checking…";
  (worker ??= startWorker()).postMessage({ id: ++lastRequestId, command } satisfies WorkerRequest);
}

function addFiles(files: InputFile[]): void {
  if (files.length > 0) sendCommand({ type: "add", files });
  else showNotices(["Nothing was added: the selection holds no file."]);
}

for (const id of ["files", "directory"]) {
  const input = getElement(id) as HTMLInputElement;
  input.addEventListener("change", () => {
    addFiles(listChosenFiles(input.files));
    input.value = "";
  });
  getElement(`choose-${id}`).addEventListener("click", () => {
    input.click();
  });
}
getElement("clear").addEventListener("click", () => {
  sendCommand({ type: "clear_proofs" });
});
getElement("reset").addEventListener("click", () => {
  worker?.terminate();
  worker = undefined;
  lastRequestId++;
  showState(EMPTY_STATE);
});
for (const type of ["dragover", "dragleave", "drop"] as const) {
  addEventListener(type, (event) => {
    event.preventDefault();
    document.body.classList.toggle("is-dragging", type === "dragover");
    if (type !== "drop") return;
    listDroppedFiles(event.dataTransfer).then(addFiles, () => {
      showNotices(['Nothing was added: the browser could not read the dropped folder. Use "Choose folder…" instead.']);
    });
  });
}
showState(EMPTY_STATE);
