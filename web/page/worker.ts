/** Runs the signature checks off the page's thread. A set of 200 validators takes seconds. */
import { labelErrors } from "../verifier/errors.js";
import { parseAnchor, verifyFiles, type Anchor, type Verdict } from "../verifier/index.js";

export interface InputFile {
  name: string;
  bytes: Uint8Array;
}

export interface WorkerRequest {
  anchorFile: InputFile;
  proofFiles: InputFile[];
}

export type WorkerResponse = { anchor: Anchor; verdict: Verdict | undefined } | { error: string };

function handleRequest({ anchorFile, proofFiles: [first, second] }: WorkerRequest): WorkerResponse {
  try {
    const anchor = labelErrors(anchorFile.name, () => parseAnchor(anchorFile.bytes));
    return { anchor, verdict: first && verifyFiles(anchor, first.bytes, second?.bytes) };
  } catch (error) {
    return { error: error instanceof Error ? error.message : String(error) };
  }
}

addEventListener("message", (event: MessageEvent<WorkerRequest>) => {
  postMessage(handleRequest(event.data));
});
