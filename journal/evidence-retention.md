# What evidence is kept, and how

## The log format

**Problem.** The evidence logs had their own framing, which cut the file at the first bad checksum. One flipped byte in the second of
100 records left one, with no report. A failed sync still answered the submitter, and a failed compaction could truncate the old file.

| Option | Result |
|---|---|
| Search for the next valid checksum in the old format | It cannot tell damage from a torn write, and a payload can imitate a record. Used only to migrate |
| Put evidence into the block log | Not built. Its errors stop signing, and anonymous callers would cause its syncs |
| Share the block log's framing and recovery, in separate files (chosen) | 29 bytes a record instead of 9. 99 of the 100 records remain, and the damage is reported |

Only synced bytes can be told from a torn tail, so statements are now synced too, every 64 heights. After a failed sync the pending log
is written anew from memory, because Linux may report success for pages that it has dropped. Old files are merged at every start
instead of converted once, because 0.2.0 may run again until the chain has upgraded.

## State that never expired

**Problem.** An offense expires by its own height, which the offender chooses. Five keys that equivocated near 2^50 for one epoch
left 277 MB of heap and 60 MB in every snapshot.

| Option | Result |
|---|---|
| Refuse offenses beyond the next epoch | Not built. A validator could sign for future heights without penalty |
| Expire by the height of the including block | Not built. The same evidence could then commit again |
| One such offense for each key (chosen) | 5 identities instead of 1,000 after a 200-height epoch. The limit is derived from the identities, so the state's encoding is unchanged |

What version 1 accumulated is removed only when the key is in no unexpired set, because until then it could commit twice. The key's
farthest leaf stays. If the firms later admit the same key again, a removed offense can commit again when the chain nears its height.

Outside the replicated state, the pool holds one such offense for each key, and statements under an expired set are removed from memory
and disk. The list of committed evidence grew by three entries a height for an offender that used its quota. It now drops expired
entries, but only beyond 4,096 and never a key's first offense or a fork, so an ordinary chain's list stays whole.
