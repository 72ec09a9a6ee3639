// Settles one transfer and writes its receipt. Running it again pays nothing twice.
import { readFileSync, writeFileSync } from "node:fs";
import { connectClient, selectOwnUrls } from "./zuvaro.mjs";

if (process.argv.length !== 11) {
  console.error("usage: node pay.mjs OWN_URL[,OWN_URL...] FIRM KEY_FILE DEBIT CREDIT AMOUNT ASSET REFERENCE RECEIPT_FILE");
  process.exit(2);
}
const [urls, firmName, keyPath, debitAccount, creditAccount, amount, assetCode, reference, receiptPath] = process.argv.slice(2);

const { client, assets } = await connectClient(await selectOwnUrls(urls.split(","), firmName), firmName, JSON.parse(readFileSync(keyPath, "utf8")));
const asset = assets.get(assetCode);
if (!asset) throw new Error(`the chain has no asset ${assetCode}`);

const [{ receipt_file: receipt, ...row }] = await client.settleTransfers([{ debitAccount, creditAccount, amount, asset, reference }]);
if (receipt) writeFileSync(receiptPath, receipt);
console.log(JSON.stringify(row));
process.exitCode = row.status === "settled" ? 0 : 1;
