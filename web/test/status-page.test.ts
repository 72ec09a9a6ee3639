/** Follows the status page of a real node through faults, without reloading it. FIRM_COUNT sets the devnet's size. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { verifyFiles } from "../verifier/index.js";
import { checkLayout, collectErrors, openPage } from "./browser.js";
import { runZuvaro, startDevnet, submitEquivocation } from "./devnet.js";
import { getElement } from "./random.js";

await test("the status page", async (suite) => {
  const firmCount = Number(process.env.FIRM_COUNT ?? 4);
  const devnet = await startDevnet(firmCount);
  const page = await openPage();
  const errors = collectErrors(page);
  const [ownNode, lastNode] = [getElement(devnet.nodes, 0), getElement(devnet.nodes, firmCount - 1)];
  const controlNodes = (action: string, nodes: typeof devnet.nodes) =>
    runZuvaro("devnet", action, "--dir", devnet.directory, ...nodes.map(({ name }) => name));
  const waitForHeading = (name: string) => page.getByRole("heading", { name }).waitFor();

  await suite.test("shows a settling ledger with every firm", async () => {
    await page.goto(`http://${ownNode.api_address}/`);
    await waitForHeading("The ledger is settling");
    await page.getByText("holds no evidence").waitFor();
    assert.equal(await page.locator(".firms li").count(), firmCount);
  });

  await suite.test("lists an offense, whose proof file verifies offline", async () => {
    await submitEquivocation(devnet, firmCount - 1);
    const row = page
      .getByRole("row")
      .filter({ hasText: lastNode.firm })
      .filter({ hasText: "equivocation" })
      .filter({ hasText: "committed" });
    const [download] = await Promise.all([page.waitForEvent("download"), row.getByRole("button").click()]);
    const verdict = verifyFiles(devnet.anchor, readFileSync(await download.path()));
    assert.deepEqual(
      verdict.culprits.map(({ validator }) => validator),
      [lastNode.name],
    );
  });

  await suite.test("is served by a node whose balance proofs verify offline", async () => {
    const path = join(devnet.directory, "balance.json");
    const { balance } = JSON.parse(
      await runZuvaro("account", "get", "101", "--devnet", devnet.directory, "--proof", path, "--json"),
    ) as { balance: string };
    assert.equal(verifyFiles(devnet.anchor, readFileSync(path)).account?.balance, balance.replace(".", ""));
  });

  await suite.test("names a missing firm while the ledger settles", async () => {
    await controlNodes("kill", [lastNode]);
    await page.locator(".firms li.bad", { hasText: lastNode.firm }).waitFor();
    await waitForHeading("The ledger is settling");
    await checkLayout(page, "status-settling");
  });

  await suite.test("shows a stall without a quorum, and its end", async () => {
    const pausedNodes = devnet.nodes.slice(firmCount / 2, -1);
    await controlNodes("pause", pausedNodes);
    await page.getByText("There is no quorum").waitFor();
    for (const { firm } of pausedNodes) await page.locator(".firms li.bad", { hasText: firm }).waitFor();
    await checkLayout(page, "status-stalled");
    await controlNodes("resume", pausedNodes);
    await waitForHeading("The ledger is settling");
  });

  await suite.test("marks itself as old while its node is down, also in a background tab", async () => {
    await page.evaluate(`Object.defineProperty(document, "hidden", { value: true })`);
    await controlNodes("kill", [ownNode]);
    await waitForHeading("This node does not answer");
    await page.getByText(/What follows is \d+ s old/).waitFor();
    assert.match(await page.title(), /^No answer for \d+ s/);
    await checkLayout(page, "status-no-answer");
    await controlNodes("restart", [ownNode]);
    await page.locator("#offline").waitFor({ state: "hidden" });
    assert.deepEqual(errors, []);
  });
});
