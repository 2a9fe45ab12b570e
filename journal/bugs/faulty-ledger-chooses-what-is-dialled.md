# A faulty ledger could make validators dial any address

**Found by** a model that reviewed the links between validators, by reading.

**How it showed.** Five validators of another ledger can certify a handover to newcomers at any address. Every validator then dialled it again and again, even if
it was a service on its own machine or behind its firewall.

**Cause.** A link dialled whatever the newest set listed.

**Fix.** Another ledger is dialled only at an address that is at least as public as the validator's own, which its own operators approved. Loopback, private and
public are the three steps, and link-local addresses are never dialled. The check is made on the resolved address, as the socket is about to connect, so a name
cannot evade it. Of any two validators one may dial the other, and either end can open a link.

**Tests.** `TestAnotherLedgerCannotHaveAServiceOnThisMachineDialled`, with a listener of its own, `TestOfAnyTwoValidatorsOneMayDialTheOther` and
`TestAPrivateValidatorOpensItsLinkWithAPublicOne`. It was not
tried with a wholly faulty ledger of real processes.

**What remains, and why.** A faulty ledger can still name a public host, or a private one where the validator is itself on a private network. An honest newcomer
may have any such address, and until a handshake has been tried nothing tells it from a false one. Waiting to be dialled would not do: when both ends of a link
are newcomers, neither would dial. Asking operators to approve each of another ledger's rotations would let one ledger's delay cut it off from another.
What is sent is a TLS hello in which the faulty ledger chooses no byte, and nothing follows unless the other end proves the listed key. No answer is passed back.
A SOCKS proxy resolves names itself, so there only literal addresses are judged.

**Cost.** A link between a private and a public validator is opened only by the private one, which may wait 30 s to dial again while it has nothing to send.
