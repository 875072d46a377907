# Admitting a provider again brought back keys that it had replaced

- **Found by:** independent testing of the administrator's tools.
- **How it showed:** After `rotate-key`, a removal and an admission with its `card.json`, the charter listed the old keys, and its nodes could not rejoin.
- **Cause:** Only `init provider` wrote the card.
- **Fix:** Each change of its keys or nodes that a provider's own nodes confirm renews the card. A card from before the change still brings back the old keys. Refusing it needs the charter to keep every removed provider's keys, which changes its hash, and that was not tried.
- **Test:** `TestAProviderReturnsWithTheKeyThatItLeftWith`; what is left is `TestKnownIssueAnOldCopyOfACardBringsBackAReplacedKey`.
