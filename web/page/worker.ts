/** Runs the signature checks off the page's thread. A set of 200 validators takes seconds. */
import type { WorkerRequest, WorkerResponse } from "./messages.js";
import { Session } from "./session.js";

let requestId = 0;
let queue = Promise.resolve();
let checks = new AbortController();
const session = new Session((progress) => {
  postMessage({ requestId, progress } satisfies WorkerResponse);
});

async function handleRequest({ id, command }: WorkerRequest, signal: AbortSignal): Promise<WorkerResponse> {
  requestId = id;
  try {
    if (command.type === "add") await session.addFiles(command.files, signal);
    else session.clearProofs();
    return { requestId, state: session.getState() };
  } catch (error) {
    return { requestId, error: error instanceof Error ? error.message : String(error) };
  }
}

// A request interrupts the checks of the one before it, and resumes those of the proofs that it keeps.
addEventListener("message", ({ data: request }: MessageEvent<WorkerRequest>) => {
  checks.abort();
  const { signal } = (checks = new AbortController());
  queue = queue.then(async () => {
    postMessage(await handleRequest(request, signal));
  });
});
