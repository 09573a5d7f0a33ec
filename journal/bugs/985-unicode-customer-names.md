# Bug 985: Two Unicode forms of one name became two customers

Found by reading (a model), and confirmed by a unit test. `Müller` with a precomposed and with a combining umlaut got two bills that look the same.

**Cause.** The check of new names compared code points, apart from letter case and spaces.

**Fix.** It compares their canonical decompositions, from utf8proc, which replaces the use of the C locale. Stored names stay as they were written.
Full case folding and compatibility forms were rejected, because `Weiß` and `Weiss` may be two customers.

**Tests.** `RegistrationRulesTest.RefusesANameThatDiffersOnlyByUnicodeNormalization` failed before the fix.
`KeepsTwoNormalizationsThatAnEarlierReleaseRegistered` shows that an existing pair still works.

**Cost:** The library `libutf8proc2`.
