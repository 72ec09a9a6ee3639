# A home of 0.5.0 that is restored in place can pass as the original

- **Found by** reading, as the remainder of [two](restore-over-legacy-home-forks-chain.md) [fixes](restored-legacy-mark-of-one-height-passes.md). **It is narrowed, and still open.**
- **Symptom.** A restore writes into the existing files, skips the lock files and preserves no times. The mark passes if the backup ends inside a lost round or a stall; or just after a lost round, if the restore comes within 10 s
  of the node's last start. With or without preserved times, it also passes if the node was not restarted after the backup. Any copy can pass while the clock is behind the time of the backup's last block, and one beside the old lock files for 2 s more,
  because [a power loss leaves such an original](power-loss-makes-legacy-mark-a-copy.md). A quorum of such homes decides acknowledged heights again. The first signature of this release ends the exposure.
- **Cause.** Release 0.5.0 wrote no file identity and no witness. Every file then keeps its birth time, and the mark is modified late, as in a validator that was restarted during a stall, or that ran through one.

| Attempt | Result |
|---|---|
| Refuse every mark that was born late | Built first. It [halted an ordinary upgrade](original-old-mark-is-taken-for-copy.md) |
| The birth and modification of both lock files | Built. It exposes a new directory and `cp -r`; `rsync` skips them |
| Two positions that were written at once | Built. It exposes a new mark file, unless its slots are equal |
| The birth of the active log file | Built. With equal slots, `rsync -r` forked the chain before it and was refused with it, and an upgrade during a stall resumed |
| Compare the mark's modification with its round | Not built. A stall can last any time in any round, while a validator is cut off or stopped |
| The mark's change time, or the modification of the keys and the genesis | Not built. An ordinary upgrade changes those too, by `chown` or by a secret that is mounted again, and would halt the chain |
| Later snapshots and log files that the restore has left | Not built. `rsync --delete` removes them, and a short run creates none |
| Refuse every mark of 0.5.0 | Not built. An upgrade of a third of the power at once, or during a stall, would halt the chain |

- **Why no rule closes it.** A restore in place can leave the bytes, births and modification times of a validator that signed late in a stall, and 0.5.0 wrote nothing outside the home. A rule that refuses one refuses the other.
- **Test.** `TestLegacyMarkOfALostRoundThatIsRestoredInPlaceIsACopy` and `TestLegacyMarkThatIsCopiedAtTheTimeOfItsBlockIsACopy`, both expected failures.
