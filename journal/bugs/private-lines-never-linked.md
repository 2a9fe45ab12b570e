# Ledgers joined by a private line never linked

**Found by** a tester of 397c831.

**How it showed.** Each side's hosts file gave the other's public names private addresses. No deal crossed, and no setting helped.

**Cause.** [The guard on dialling](faulty-ledger-chooses-what-is-dialled.md) took it that of two validators one is at least as private as the other. Here each found itself public, and the other private.

**Fix.** A validator also dials where its own operator has put the other ledger: at the private address that the hosts file gives to one of that ledger's names in the genesis, or on a
network in `private_lines`. Trusting the whole hosts file would let a faulty ledger name the operator's own database. Trusting a name server would let a founder point its name anywhere later.

**Cost.** Names that an internal name server gives, and those of newcomers, need the setting.

**Test.** `TestAPrivateLineIsWhereTheOperatorHasPutALedger`.
