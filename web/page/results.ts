/** Builds the results for all added files: a summary, totals, each conflict, and a row for each file. */
import { RECEIPT_SET_ADVICE, type AuditReport, type Fork, type Verdict } from "../verifier/index.js";
import { escapeInvisible } from "../verifier/json.js";
import { findFurtherProof } from "../verifier/payments.js";
import {
  describeBasis,
  describeDispute,
  describeDoublePayment,
  describeFurtherProof,
  describeMovement,
  describeOmissions,
  formatAmount,
  summarizeVerdict,
  type Row,
} from "../verifier/report.js";
import type { FileResult, SessionState } from "./messages.js";
import { createCard, createElement, renderBanner, renderFacts, renderVerdict, selectTone, type Tone } from "./render.js";

const TONES_BY_SEVERITY: readonly Tone[] = ["bad", "warning", "neutral", "good"];

function formatCount(count: number, noun: string, plural = `${noun}s`): string {
  return `${count} ${count === 1 ? noun : plural}`;
}

/** Returns the text of each non-zero count. */
function listCounts(...counts: Parameters<typeof formatCount>[]): string[] {
  return counts.filter(([count]) => count > 0).map((count) => formatCount(...count));
}

function countTotals(files: readonly FileResult[], report: AuditReport) {
  const { valid = 0, culprits_named: named = 0, fork_unattributed: unattributed = 0 } = report.verdict_counts;
  const { settled = 0, disputed = 0 } = report.status_counts;
  const receipts = Object.values(report.status_counts).reduce((sum, count) => sum + count, 0);
  const evidence = named + unattributed;
  return {
    valid,
    settled,
    disputed,
    unsettled: receipts - settled - disputed,
    evidence,
    unproven: files.length - valid - evidence,
  };
}

function renderSummary(files: readonly FileResult[], report: AuditReport): HTMLElement {
  const { valid, unsettled, evidence, unproven } = countTotals(files, report);
  const conflicts = listCounts(
    [report.fork ? 1 : 0, "fork"],
    [report.double_payments.length, "double payment"],
    [evidence, "evidence file"],
  );
  const warnings = listCounts(
    [unproven, "file proves nothing", "files prove nothing"],
    [unsettled, "receipt is not of a settled payment", "receipts are not of settled payments"],
    [report.copies.length, "copy counts once", "copies count once"],
    [report.missing_leg_count ?? 0, "settled leg has no file", "settled legs have no file"],
  );
  if (conflicts.length > 0) {
    const explanation = report.disputed_height
      ? describeDispute(report.disputed_height)
      : "A file that is valid by itself is not final if another file conflicts with it.";
    return renderBanner("bad", [
      `Conflict proven: ${conflicts.join(", ")}`,
      [explanation, ...warnings.map((text) => `${text}.`)].join(" "),
    ]);
  }
  const heights = files.flatMap(({ verdict }) => (verdict?.verdict === "valid" ? verdict.height : []));
  const furtherProof = heights.length === 2 ? findFurtherProof(heights) : undefined;
  const explanation = [
    valid > 1 ? "No two of the valid files contradict each other." : "No two valid files to compare.",
    ...(furtherProof ? ["They can still be of two branches.", describeFurtherProof(furtherProof)[1]] : []),
  ].join(" ");
  if (warnings.length > 0) return renderBanner("warning", [`Of ${files.length} files, ${warnings.join("; ")}`, explanation]);
  return furtherProof
    ? renderBanner("warning", ["Undetermined: both files are valid, and neither show nor exclude a fork", explanation])
    : renderBanner("good", [`All ${files.length} files are valid`, explanation]);
}

function renderTotals(files: readonly FileResult[], report: AuditReport): HTMLElement {
  const { valid, settled, disputed, evidence, unproven } = countTotals(files, report);
  const counts: [string, number][] = [
    ["Valid", valid],
    ["Evidence", evidence],
    ["Prove nothing", unproven],
    ["Copies, counted once", report.copies.length],
    ["Status settled", settled],
    ...Object.entries(report.status_counts).flatMap(([status, count]): [string, number][] =>
      status === "settled" || status === "disputed" ? [] : [[`Status ${status}`, count]],
    ),
    ["Disputed by a fork, not counted", disputed],
    ...Object.entries(report.disputed_counts).map(([status, count]): [string, number] => [
      `Of those, ${status} on its branch`,
      count,
    ]),
  ];
  const totals = createCard(
    "Totals",
    renderFacts([
      ["Files", String(files.length)],
      ...counts.filter(([, count]) => count > 0).map(([label, count]): Row => [label, String(count)]),
      ...Object.entries(report.settled_amounts).map(([asset, amount]): Row => ["Settled amount", formatAmount(amount, asset)]),
      ...describeOmissions(report),
      describeBasis(report.basis),
    ]),
  );
  totals.id = "totals";
  return totals;
}

/** Returns a disclosure whose content is built when it is first opened. */
function createDisclosure(
  className: string,
  summary: (Node | string)[],
  renderContent: () => Node[],
  isOpen = false,
): HTMLElement {
  const content = createElement("div", "stack", ...(isOpen ? renderContent() : []));
  const details = createElement("details", className, createElement("summary", "", ...summary), content);
  details.toggleAttribute("open", isOpen);
  details.addEventListener("toggle", () => {
    if (!content.hasChildNodes()) content.append(...renderContent());
  });
  return details;
}

function renderFork({ height, files, conflicting_files: conflictingFiles, evidence }: Fork, index: number): HTMLElement {
  const others = conflictingFiles.length - new Set(files).size;
  const description = `${[...new Set(files)].join(" against ")}${others > 0 ? `, and ${formatCount(others, "more file")}` : ""}`;
  const summary = [
    createElement("strong", "", `${index === 0 ? "Fork" : "Further conflict"} at height ${height}`),
    ": ",
    description,
  ];
  const nextStep = `Next step: compare a receipt of height ${height} from each branch. Those can name the validators.`;
  const renderContent = () => [
    ...renderVerdict({ ...evidence, height }),
    ...(evidence.culprits.length === 0 ? [createElement("p", "", nextStep)] : []),
  ];
  return createDisclosure("card fork bad", summary, renderContent, index === 0);
}

function renderDoublePayment({ further_proof: furtherProof, ...doublePayment }: AuditReport["double_payments"][number]) {
  const card = createCard(
    "Double payment",
    createElement(
      "p",
      "",
      "One reference settled more than once, on two branches or on one chain. This alone names no validator.",
    ),
    renderFacts([...describeDoublePayment(doublePayment), ...(furtherProof ? [describeFurtherProof(furtherProof)] : [])]),
  );
  card.classList.add("double-payment", "bad");
  return card;
}

function summarizeFile({ verdict, error }: FileResult): [Tone, Row] {
  if (verdict) return [selectTone(verdict), summarizeVerdict(verdict)];
  if (error !== undefined) return ["warning", [error === RECEIPT_SET_ADVICE ? "Receipt set: not checked" : "Not a proof", error]];
  return ["neutral", ["Not checked yet", "Add the chain's genesis.json or a checkpoint."]];
}

/** Returns a function that is `summarizeFile` with what the comparison with the other files adds. */
function createSummarizer(report: AuditReport): typeof summarizeFile {
  const forkedNames = new Set(report.forks.flatMap((fork) => fork.conflicting_files));
  const doublePaidNames = new Set(report.double_payments.flatMap(({ payments }) => payments.map(({ file }) => file)));
  const originalByCopy = new Map(report.copies.map(({ file, original }) => [file, original]));
  const endByStage = new Map(report.earlier_stages?.map(({ file, original }) => [file, original]));
  return (file) => {
    let [tone, [headline, explanation]] = summarizeFile(file);
    const [verdict, original] = [file.verdict, originalByCopy.get(file.name)];
    const isDoublePaid = doublePaidNames.has(original ?? file.name);
    if (original !== undefined && tone === "good") tone = "neutral";
    const end = endByStage.get(original ?? file.name);
    if (end !== undefined) [tone, headline] = ["neutral", `${headline}. Its end is ${end}`];
    if (isDoublePaid)
      [tone, explanation] = ["bad", "A quorum confirmed this outcome, but the same reference settled more than once."];
    if (verdict?.verdict === "valid" && report.disputed_height && verdict.height >= report.disputed_height) {
      headline = verdict.outcome ? `Disputed: ${verdict.outcome.status} on its branch` : "Disputed";
      [tone, explanation] = ["bad", describeDispute(report.disputed_height)];
    }
    if (forkedNames.has(file.name)) [tone, headline] = ["bad", `${headline}. Part of a fork`];
    if (isDoublePaid) headline += ". Part of a double payment";
    if (original !== undefined) headline += `. Copy of ${original}`;
    return [tone, [headline, explanation]];
  };
}

function renderFile(file: FileResult, summary = summarizeFile(file)): HTMLElement[] {
  return [renderBanner(...summary), ...(file.verdict ? renderVerdict(file.verdict).slice(1) : [])];
}

function describeContent({ outcome, height }: Verdict): string | undefined {
  if (height === 0n) return undefined;
  const { kind, transfer, action } = outcome ?? {};
  const reference = (transfer ?? action)?.reference;
  return [reference && escapeInvisible(reference), kind && transfer && describeMovement({ kind, transfer }), `height ${height}`]
    .filter(Boolean)
    .join(", ");
}

function renderFileList(files: readonly FileResult[], report: AuditReport | undefined): HTMLElement {
  const summarize = report ? createSummarizer(report) : summarizeFile;
  const rows = files.map((file) => {
    const [tone, [headline, explanation]] = summarize(file);
    const summary = createElement(
      "span",
      "file-summary",
      createElement("span", "", file.name),
      createElement("strong", "", headline),
      createElement("span", "note", (file.verdict && describeContent(file.verdict)) ?? explanation),
    );
    return {
      severity: TONES_BY_SEVERITY.indexOf(tone),
      element: createDisclosure(`file ${tone}`, [summary], () => renderFile(file, [tone, [headline, explanation]])),
    };
  });
  const list = createElement("div", "");
  for (const { element } of rows.sort((a, b) => a.severity - b.severity)) list.append(element);
  return createCard("Each file, problems first", list);
}

export function renderResults({ files, report }: SessionState): HTMLElement[] {
  const [first] = files;
  if (!first) return [];
  // One file can hold a fork: its block can contradict its own epoch proofs.
  if (files.length === 1 && (!report?.fork || first.verdict?.is_fork)) return renderFile(first);
  if (!report) return [renderBanner(...summarizeFile({ name: "" })), renderFileList(files, report)];
  return [
    renderSummary(files, report),
    renderTotals(files, report),
    ...report.forks.map(renderFork),
    ...report.double_payments.map(renderDoublePayment),
    renderFileList(files, report),
  ];
}
