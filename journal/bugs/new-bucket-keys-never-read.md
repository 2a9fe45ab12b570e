# New keys for a bucket were never read

**Found by** a tester of e06120f6.

**How it showed.** Shipping stopped when the old keys were revoked, although `backup_credentials` had the new ones. `recover --credentials` was not
used for the storage in the settings either.

**Cause.** The file was read once, and the flag was applied after that storage had been opened.

**Fix.** The file is read for each request, and the flag replaces the setting.

**Test.** `TestNewCredentialsNeedNoRestart`, `TestRecoverUsesTheCredentialsThatItIsGiven`.

**Cost and limits.** One small read for each request.
