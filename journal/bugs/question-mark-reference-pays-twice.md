# A reference paid again after a legacy encoding replaced its letters

**Found by.** A model tester of the desk's commands.

**How it showed.** `??-1001` paid after `請求-1001`.

**Cause.** No rule covered lossy encodings, and the original cannot be derived.

**Fix.** An unused reference or trade id with a question mark is refused, in files, the SDK and the API.

**Cost.** A genuine one needs an apostrophe or `IsReferenceOriginal`.

**Test.** `TestCheckDamage`.
