# An amendment passed its proposer's control characters to the signer's terminal

**Found by.** Independent testing of 34ed3f93.

**How it showed.** An authority's name held U+009B and `8m`, which conceal all later text in some terminals. The next line lowered a rival's priority.

**Cause.** The lines relied on JSON's escaping, which covers only the controls below U+0020.

**Fix.** They go through `plain`, as operators' commands do.

**Test.** `main.TestAnAmendmentShowsAProposersControlCharactersAsText`.
