// Refreshes the status page in place, and downloads proof files through the public API.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;

let lastAnswerTime = Date.now();

async function refreshPage() {
  const response = await fetch(location.pathname, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`the status page returned HTTP ${response.status}`);
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  // Unchanged sections stay, and with them the keyboard focus and the text selection.
  for (const section of page.querySelectorAll("main > [id]")) {
    const current = document.getElementById(section.id);
    if (!current?.isEqualNode(section)) current?.replaceWith(section);
  }
  document.title = page.title;
}

/** @param {boolean} isStale */
function setStale(isStale) {
  document.body.classList.toggle("is-stale", isStale);
  document.getElementById("offline")?.toggleAttribute("hidden", !isStale);
  if (!isStale) {
    lastAnswerTime = Date.now();
    return;
  }
  const age = formatAge(Date.now() - lastAnswerTime);
  document.getElementById("data-age")?.replaceChildren(age);
  document.title = `No answer for ${age} · Zuvaro`;
}

/** @param {number} ageMs */
function formatAge(ageMs) {
  const seconds = Math.round(ageMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** A background tab is refreshed too, because its title shows the verdict. */
async function runRefreshLoop() {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    setStale(
      await refreshPage().then(
        () => false,
        () => true,
      ),
    );
  }
}

/** @param {string} id */
async function downloadProofFile(id) {
  const response = await fetch("zuvaro.v1.EvidenceService/ExportEvidence", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ id }),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  /** @type {unknown} */
  const body = await response.json();
  const { proof_file: proofFile, message } = /** @type {{ proof_file?: string, message?: string }} */ (body);
  if (proofFile === undefined) throw new Error(message ?? `HTTP ${response.status}`);
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([proofFile], { type: "application/json" }));
  link.download = `evidence-${id.slice(0, 12)}.json`;
  link.click();
  URL.revokeObjectURL(link.href);
}

document.addEventListener("click", ({ target }) => {
  const id = target instanceof HTMLElement ? target.dataset.caseId : undefined;
  if (id === undefined) return;
  downloadProofFile(id).catch((/** @type {unknown} */ error) => {
    alert(`The proof file was not downloaded. ${String(error)}`);
  });
});
void runRefreshLoop();
