# `founding export` left out heights that the same home showed to be committed

- **Found by** a model tester of [another fix](signer-record-ignores-archived-snapshot.md), on real processes. 0.5.0 has it too.
- **Symptom.** A node was restored from its archive to height 50, and its mark and an archived snapshot showed height 65. The export took height 50 without a word, and the successor lacked a payment of height 54.
- **Cause.** It read only the tip of the log.
- **Fix.** It refuses below the signer mark, its witnesses and the archive, unless a proven fork disputes the later blocks. `--give-up-lost-blocks` turns that into a note, because a successor is the last resort. An unreadable source gives a note.
- **After a fork,** the archive can show the other branch's later heights, and the error then advised exporting those, as a model tester found. It and the runbook now name that case. The flag stays necessary: a snapshot above the segments does not show its branch.
- **Rejected.** Exporting the archived snapshot itself: no commit of its height survives to authenticate it, and the reference files need the blocks.
- **Test.** `TestExportRefusesToLeaveOutHeightsThatItsHomeShows`.
