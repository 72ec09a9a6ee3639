// A row that waits for its funds, and a trade, between firm00 and firm01 of a devnet with the sample accounts.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { connectClient } from "./zuvaro.mjs";

if (process.argv.length !== 6) {
  console.error("usage: node instructions.mjs URL_OF_FIRM00 URL_OF_FIRM01 KEY_DIRECTORY RECEIPT_FILE");
  process.exit(2);
}
const [buyerUrl, sellerUrl, keyDirectory, receiptPath] = process.argv.slice(2);
const connectFirm = (url, name) => connectClient([url], name, JSON.parse(readFileSync(`${keyDirectory}/${name}.key`, "utf8")));
const { client: buyer, assets } = await connectFirm(buyerUrl, "firm00");
const { client: seller } = await connectFirm(sellerUrl, "firm01");
const [asset, deadline] = [assets.get("USD"), new Date(Date.now() + 3_600_000)];

// Account 101 has at most 1,000,000.00, so this row waits until firm01 has paid.
const row = { debitAccount: 101, creditAccount: 201, amount: "1000100.00", asset, reference: "WAIT-1", creditFirmId: seller.firm.id, deadline, wait: true, endToEndId: "E2E-1" };
assert.equal((await buyer.settleTransfers([row]))[0].status, "waiting");
const waiting = buyer.waitForEnds([row.reference]);
await seller.settleTransfers([{ debitAccount: 201, creditAccount: 101, amount: "5000.00", asset, reference: "FUNDING-1" }]);
const { transfer: end } = (await waiting).get(row.reference);
assert.deepEqual([end.status, end.end_to_end_id], ["settled", "E2E-1"]);
const [repeat] = await buyer.settleTransfers([{ ...row, deadline: new Date() }]);
assert.deepEqual([repeat.status, repeat.is_repeat], ["settled", true]);

// Each firm posts its side under a reference of its own.
const legs = [{ debitAccount: 101, creditAccount: 201, amount: "10.00", asset }, { debitAccount: 201, creditAccount: 102, amount: "9.00", asset }];
const purchase = { reference: "BUY-1", tradeId: "T-1", counterpartyId: seller.firm.id, legs, deadline };
assert.equal((await buyer.postTrade(purchase)).status, "pending");
const { instructions } = await seller.callMethod("LedgerService/ListInstructions", { firm: "firm01", is_alleged: true });
assert.deepEqual(instructions.map(({ trade_id, stage }) => [trade_id, stage]), [["T-1", "unmatched"]]);
await seller.postTrade({ reference: "SELL-1", tradeId: "T-1", counterpartyId: buyer.firm.id, legs, deadline });
const sale = (await seller.waitForEnds(["SELL-1"])).get("SELL-1");
assert.equal(sale.transfer.status, "settled");
writeFileSync(receiptPath, sale.receipt_file);
const repost = await buyer.postTrade({ ...purchase, deadline: new Date() });
assert.deepEqual([repost.status, repost.is_repeat], ["settled", true]);
const duplicate = await buyer.postTrade({ ...purchase, reference: "BUY-2" });
assert.deepEqual([duplicate.status, duplicate.differing_field], ["duplicate_reference", "trade_id"]);
console.log("Every result is as expected.");
