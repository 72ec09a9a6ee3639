# The receipts of a trade file lacked legs

**Found by.** A model tester of the desk's commands.

**How it showed.** The seller's audit had the first leg of each trade, and the buyer's had no total.

**Cause.** All rows of a trade shared one result.

**Fix.** Each row gets the position and the receipt of its leg, on both sides. One lookup for each trade took 4, 7 and 85 s for 5,000 trades, so the legs are fetched in bulk by position. The script that first showed it was adapted: its trade or cycle file now ends with an empty line, which the reader requires.

**Cost.** A rerun of 5,000 trades with a receipt set takes 0.82, 0.73 and 0.85 s instead of 0.81, 0.57 and 0.64.

**Test.** `TestBothSidesOfATradeGetTheReceiptOfEachLeg`.
