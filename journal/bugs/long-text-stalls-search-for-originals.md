# The search for the originals of a long text took over 10 s

- **Found by** `FuzzListOriginals`, with about 1,000 random bytes. No release has this.
- **Cause.** The search tries each run of words, and reads the words on both sides of it.
- **Fix.** A text above 128 bytes has no originals. A valid reference has at most 64.
- **Test.** `TestTextThatIsLongerThanAnyReferenceIsNotSearched`.
