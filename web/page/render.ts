/** Builds the elements of a verdict. Text only ever becomes a text node. */
import type { Verdict } from "../verifier/index.js";
import {
  describeCulprit,
  describeStatement,
  formatShare,
  groupByFirm,
  listFacts,
  summarizeVerdict,
  type Row,
} from "../verifier/report.js";
import type { SignedStatement } from "../verifier/schema.js";

export type Tone = "good" | "warning" | "bad" | "neutral";

export function createElement(tag: string, className: string, ...children: (Node | string)[]): HTMLElement {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag: string, attributes: Record<string, string>, ...children: (Node | string)[]): SVGElement {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

export function createCard(title: string, ...children: Node[]): HTMLElement {
  return createElement("section", "card", createElement("h2", "", title), ...children);
}

function createValue(tag: string, [label, value]: Row): HTMLElement {
  return createElement(tag, label.endsWith(" hash") ? "hash" : "", value);
}

export function renderBanner(tone: Tone, [headline, explanation]: Row): HTMLElement {
  return createElement("section", `card banner ${tone}`, createElement("h2", "", headline), createElement("p", "", explanation));
}

export function selectTone({ verdict, outcome }: Verdict): Tone {
  if (verdict === "valid") return outcome && outcome.status !== "settled" ? "warning" : "good";
  return (
    {
      culprits_named: "bad",
      fork_unattributed: "bad",
      double_payment: "bad",
      undetermined: "warning",
      invalid: "warning",
      untrusted: "warning",
      no_conflict: "neutral",
    } as const
  )[verdict];
}

function renderStatements([first, second]: [SignedStatement, SignedStatement]): HTMLElement {
  const secondRows = new Map(describeStatement(second));
  const rows = describeStatement(first).map(([label, value]) => {
    const secondValue = secondRows.get(label) ?? "";
    return createElement(
      "tr",
      value === secondValue || label === "Signer count" ? "" : "is-different",
      createElement("th", "", label),
      createValue("td", [label, value]),
      createValue("td", [label, secondValue]),
    );
  });
  const head = createElement(
    "tr",
    "",
    ...["", "First statement", "Second statement"].map((title) => createElement("th", "", title)),
  );
  return createCard(
    "The two signed statements",
    createElement("table", "statements", createElement("thead", "", head), createElement("tbody", "", ...rows)),
    createElement("p", "note", "Signed fields that differ are highlighted."),
  );
}

function renderNamedPower({ culprits, culprit_power: namedPower, total_power: totalPower }: Verdict): HTMLElement {
  const firms = groupByFirm(culprits).map((share) => ({ ...share, firm: share.firm || "No proven firm" }));
  const formatPercent = (power: bigint) => `${(100 * Number(power)) / Number(totalPower)}%`;
  let offset = 0n;
  const segments = firms.map(({ firm, power }) => {
    const attributes = { x: formatPercent(offset), y: "24", width: formatPercent(power), height: "26" };
    offset += power;
    return createShape("rect", attributes, createShape("title", {}, `${firm}: ${formatShare(power, totalPower)}`));
  });
  const comparison =
    3n * namedPower > totalPower
      ? "more than one third, which is enough to fork the chain"
      : "at most one third, which alone cannot fork the chain";
  const summary = `Power ${formatShare(namedPower, totalPower)} signed both statements: ${comparison}.`;
  const threshold = `${100 / 3}%`;
  return createCard(
    "Named power by firm",
    createElement("p", "", summary),
    createShape(
      "svg",
      { class: "power-bar bad", role: "img", "aria-label": summary },
      createShape("rect", { class: "track", y: "24", width: "100%", height: "26" }),
      ...segments,
      createShape("line", { x1: threshold, x2: threshold, y1: "19", y2: "54" }),
      createShape("text", { x: threshold, y: "13" }, "1/3 of the power"),
    ),
    createElement(
      "ul",
      "firms",
      ...firms.map(({ firm, power, culprits: members }) =>
        createElement(
          "li",
          "bad",
          createElement("strong", "", firm),
          createElement("span", "power", `power ${power}`),
          createElement("span", "note", members.map(describeCulprit).join(", ")),
        ),
      ),
    ),
  );
}

export function renderFacts(facts: readonly Row[]): HTMLElement {
  return createElement("dl", "facts", ...facts.flatMap((row) => [createElement("dt", "", row[0]), createValue("dd", row)]));
}

export function renderVerdict(verdict: Verdict): HTMLElement[] {
  const elements = [
    renderBanner(selectTone(verdict), summarizeVerdict(verdict)),
    createElement("section", "card", renderFacts([["Verdict", verdict.verdict], ...listFacts(verdict)])),
  ];
  if (verdict.statements) elements.push(renderStatements(verdict.statements));
  if (verdict.culprits.length > 0) elements.push(renderNamedPower(verdict));
  return elements;
}
