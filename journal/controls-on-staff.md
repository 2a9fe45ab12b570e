# Controls on staff

## The problem

A bank could not write "Alice may pay up to 50,000, and more takes a checker". A contract saw only the member, a file of payments could not
have two keys, and the gateway had only fixed tokens.

## The design

A grant has roles and named limits. The tree carries them, and each ledger compares them with its own grant, so no root can raise a limit
on another ledger. A member's own key passes every check, since it could grant itself anything.

**A segment that has read the keys, and then rejects as unauthorized, only refuses.** A call with two signatures is also a valid call with
one, unless that key is paired. So a lying leader, or a co-signer who submits early, could otherwise use up the id with a final rejection.

| option | verdict |
| --- | --- |
| let contracts reject as usual | a liar decides a call's outcome |
| a field of the call that demands two keys | binds only what the one who prepares it knows. A co-signer could not add four eyes later |
| the checker signs over the maker's key | stops the maker being stripped, but not the maker's signature being sent alone |
| offer only `require_*`, and hide the keys | safe, but a contract could not keep a daily total, or record who approved |
| **refuse after a look at the keys** | chosen |

We first gave contracts the keys as maker and checker, in order. But both sign the same digest and either may retry, so the order proves
nothing. They are sorted by name.

We also first put the signers of a draft in a new field of the inbox's answer. Released clients refuse a leaf with a new field, so one
clerk's draft would have closed a counterparty's whole inbox. They are in the trace of the draft's outcome.

## Files

One signature over a file's digest would need a new kind of signature on the ledger, and a proof in every call. Instead the maker signs an
ordinary draft of each line, and the checker compares each with its own reading of the file. The marks of a batch now need one key even if
that is paired. They only use up ids, as a withdrawal by one key does.

## Tokens

`github.com/coreos/go-oidc` checks them. With a provider the gateway makes no tokens of its own, which would be a way round it. A subject
gets only a delegate's key, and no two share one.

## What a tester found

A model that had not written this passed no limit, under three kinds of liars and a rotation. It found these, which are fixed:

- A checker whose key was not paired took the maker's place in the inbox, so the receipt named only the checker. Any key that signs after a delegate now approves it.
- A key that the provider had withdrawn went on working, and each forged token had the keys fetched.
- A limit covered any negative amount, `--approve --dry-run` rehearsed with one key, and the gateway said 503 where no retry could help.
