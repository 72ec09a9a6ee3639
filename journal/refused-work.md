# The work that did not ship

Commit `4c0dabd` holds work after `52c5fe7` that CI refused: deadlines, waiting for funds, netting, matching, debit limits, external
signers, flow control, vote groups and restructuring. The next commit restores the tree of `52c5fe7`, because only bug fixes follow
that release. The work's own commits were lost with the refusal, so `4c0dabd` is their sum.
