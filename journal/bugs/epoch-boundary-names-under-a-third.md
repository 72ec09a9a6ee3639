# Across a handover, a proven fork named a quarter of the power and no further proof

**Found by.** A model tester of the verifiers.

**How it showed.** A forged receipt of an epoch's last height and the real commit of the next named only the keys that were not rotated.

**Cause.** Only keys of both sets can sign both heights, and `further_proof` was set only without a conflict.

**Fix.** A conflict of different heights that names at most a third has `further_proof`, in both verifiers.

**Cost.** None.

**Test.** The vector `receipt-before-a-handover`.
