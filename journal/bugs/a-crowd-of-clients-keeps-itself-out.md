# A thousand clients kept one another out of a ledger

**Found by** the benchmark, with `--clients 2000`.

**How it showed.** After a cold start or a change of leader, deals took over 10 s or were refused, at a load that the ledgers carry easily.

**Cause.** A client whose session was late or had failed dialled every validator. Those handshakes made the other clients' sessions late, or pushed
them out of the places for strangers.

**Fix.** A validator with over 400 sessions says so, and its clients then [wait longer before they dial](../many-clients.md). A crowd that overloads its
leader is still a known issue.

**Test.** `crowd_test.go` in `client/internal/courier` and in `internal/validator/api`.

**Cost.** A crowd notices a frozen leader up to 0.4 s later.
