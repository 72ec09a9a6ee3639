// Times the JSON path, open loop: each batch has its own reference check and SubmitBatch call, and its
// latency runs from its scheduled time to the response. Receipts are not verified. It uses the sample
// accounts of a devnet.
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { connectClient, parseAmount } from "./zuvaro.mjs";

if (process.argv.length !== 7) {
  console.error("usage: node benchmark.mjs URL KEY_FILE_OF_FIRM00 TRANSFERS_PER_SECOND BATCH_SIZE SECONDS");
  process.exit(2);
}
const [url, keyPath] = process.argv.slice(2);
const [rate, batchSize, seconds] = process.argv.slice(4).map(Number);
const { client, assets } = await connectClient([url], "firm00", JSON.parse(readFileSync(keyPath, "utf8")));
const asset = assets.get("USD");

async function readBalance() {
  const { account } = await client.callMethod("LedgerService/GetAccount", { id: "102" });
  return parseAmount(account.balance, asset.decimals);
}

async function measureLatency(scheduledTime) {
  const transfers = Array.from({ length: batchSize }, () => ({ debitAccount: 101, creditAccount: 102, amount: "0.01", asset, reference: randomUUID() }));
  const rows = await client.settleTransfers(transfers, { includeReceiptFiles: false }).catch(() => []);
  return rows.length === batchSize && rows.every((row) => row.status === "settled") ? performance.now() - scheduledTime : Infinity;
}

const openingBalance = await readBalance();
const batchCount = Math.round((rate * seconds) / batchSize);
const startTime = performance.now();
const calls = [];
for (let index = 0; index < batchCount; index++) {
  const scheduledTime = startTime + (1000 * index * batchSize) / rate;
  await sleep(Math.max(0, scheduledTime - performance.now()));
  calls.push(measureLatency(scheduledTime));
}
const latencies = (await Promise.all(calls)).sort((left, right) => left - right);
const getPercentile = (fraction) => Math.round(latencies[Math.ceil(fraction * latencies.length) - 1]);
const creditedCount = Number((await readBalance()) - openingBalance);
console.log(`${batchCount * batchSize} transfers, ${creditedCount} credited; p50 ${getPercentile(0.5)} ms, p99 ${getPercentile(0.99)} ms`);
process.exitCode = creditedCount === batchCount * batchSize ? 0 : 1;
