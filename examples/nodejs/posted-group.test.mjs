// Checks readFirstOutcome against fixed answers, because a devnet does not let a test choose what follows a group in its block.
import assert from "node:assert/strict";
import { test } from "node:test";
import { ApiError, Client } from "./zuvaro.mjs";

for (const code of ["NOT_FOUND", "PERMISSION_DENIED"]) {
  test(`${code} ends a posted group`, async () => {
    const common = { firm: "firm00", reference: "TRADE-1", status: "withdrawn" };
    const rows = ["500", "600"].map((amount) => ({ ...common, debit_account: "101", credit_account: "201", asset: "USD", amount }));
    const outcomes = [common, ...rows].map((outcome, index) => ({ ...outcome, position: { height: "2", index } }));
    const client = {
      firm: { name: "firm00" },
      async callMethod(_, { position }) {
        const transfer = outcomes[position?.index ?? 1];
        if (!transfer) throw new ApiError(code, "no outcome for this caller");
        return { transfer };
      },
    };
    const readRow = (amount) => Client.prototype.readFirstOutcome.call(
      client, { debitAccount: 101, creditAccount: 201, amount, asset: { code: "USD", decimals: 2 }, reference: "TRADE-1" }, outcomes[0].position);
    assert.equal((await readRow("6.00")).status, "withdrawn");
    assert.equal((await readRow("7.00")).differing_field, "amount");
  });
}

test("the reference of a pending post differs in its kind", async () => {
  const post = { firm: "firm00", reference: "TRADE-1", status: "pending", position: { height: "2", index: 0 } };
  const client = { firm: { name: "firm00" }, callMethod: async () => ({ transfer: post }) };
  const row = await Client.prototype.readFirstOutcome.call(
    client, { debitAccount: 101, creditAccount: 201, amount: "5.00", asset: { code: "USD", decimals: 2 }, reference: "TRADE-1" }, post.position);
  assert.deepEqual([row.status, row.differing_field], ["duplicate_reference", "kind"]);
});
